//! Requests for files that the driver has not opened. They wait without an answer, so an overload causes no retries.

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_crypto::{DeviceId, FileId};

use super::message::Update;
use super::traffic_class::Demand;
use super::{PEER_SHARE_DIVISOR, has_room};

/// At this limit, a request replaces one with a lower demand, or is refused.
const MAX_REQUEST_COUNT: usize = 16_384;
/// A request counts once more for each this many numbers in its list of pieces, which bounds their memory.
const NUMBERS_PER_REQUEST: usize = 256;

pub struct OpenRequest {
    pub peer: DeviceId,
    pub is_source: bool,
    pub update: Update,
}

impl OpenRequest {
    fn get_demand(&self) -> Demand {
        self.update.interest.unwrap_or_default().demand
    }

    /// Returns its part of `MAX_REQUEST_COUNT`.
    fn compute_weight(&self) -> usize {
        1 + self.update.new_pieces.count_numbers() / NUMBERS_PER_REQUEST
    }
}

/// A file that peers wait for.
#[derive(Clone, Copy, Debug)]
pub struct RequestedFile {
    pub file_id: FileId,
    /// The highest of its requests.
    pub demand: Demand,
    pub first_request_time: Duration,
}

/// For each file, the time of its first request, and at most one request of each peer.
#[derive(Default)]
pub struct OpenRequests(BTreeMap<FileId, (Duration, Vec<OpenRequest>)>);

impl OpenRequests {
    pub fn contains_file(&self, file_id: FileId) -> bool {
        self.0.contains_key(&file_id)
    }

    pub fn iterate_files(&self) -> impl Iterator<Item = RequestedFile> + '_ {
        self.0.iter().map(|(&file_id, (first_request_time, requests))| RequestedFile {
            file_id,
            demand: requests.iter().map(OpenRequest::get_demand).max().unwrap_or_default(),
            first_request_time: *first_request_time,
        })
    }

    /// Returns the file and the peer of the request that is refused for lack of room, which may be this one.
    pub fn insert_request(
        &mut self,
        file_id: FileId,
        request: OpenRequest,
        now: Duration,
    ) -> Option<(FileId, DeviceId)> {
        let (peer, demand, weight) = (request.peer, request.get_demand(), request.compute_weight());
        let first_request_time = self.0.get(&file_id).map_or(now, |(time, _)| *time);
        self.remove_request(file_id, peer);
        let usage = || self.iterate_requests().map(|(_, request)| (request.peer, request.compute_weight()));
        let mut refused_key = None;
        if !has_room(usage(), peer, MAX_REQUEST_COUNT) {
            let peer_usage = usage().filter(|(other, _)| *other == peer).map(|(_, weight)| weight).sum::<usize>();
            let is_peer_full = peer_usage >= MAX_REQUEST_COUNT / PEER_SHARE_DIVISOR;
            let replaceable_requests = self.iterate_requests().filter(|(_, other)| {
                other.get_demand() < demand && other.compute_weight() >= weight && (!is_peer_full || other.peer == peer)
            });
            let Some((other_id, other)) = replaceable_requests.min_by_key(|(_, other)| other.get_demand()) else {
                return Some((file_id, peer));
            };
            let other_peer = other.peer;
            self.remove_request(other_id, other_peer);
            refused_key = Some((other_id, other_peer));
        }
        self.0.entry(file_id).or_insert((first_request_time, Vec::new())).1.push(request);
        refused_key
    }

    pub fn take_requests(&mut self, file_id: FileId) -> Vec<OpenRequest> {
        self.0.remove(&file_id).unwrap_or_default().1
    }

    pub fn remove_peer(&mut self, peer: DeviceId) {
        self.0.values_mut().for_each(|(_, requests)| requests.retain(|request| request.peer != peer));
        self.0.retain(|_, (_, requests)| !requests.is_empty());
    }

    fn remove_request(&mut self, file_id: FileId, peer: DeviceId) {
        let Some((_, requests)) = self.0.get_mut(&file_id) else { return };
        requests.retain(|request| request.peer != peer);
        if requests.is_empty() {
            self.0.remove(&file_id);
        }
    }

    fn iterate_requests(&self) -> impl Iterator<Item = (FileId, &OpenRequest)> {
        self.0.iter().flat_map(|(file_id, (_, requests))| requests.iter().map(|request| (*file_id, request)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::swarm::TrafficClass;
    use crate::swarm::message::Interest;

    #[test]
    fn full_queue_refuses_the_request_with_the_lowest_priority() {
        let (mut requests, peer) = (OpenRequests::default(), DeviceId::from_bytes([1; _]));
        let to_file_id = |index: usize| FileId::from_bytes(std::array::from_fn(|byte| (index >> (byte % 2 * 8)) as u8));
        let mut insert_request = |index, priority| {
            let demand = Demand { class: TrafficClass::Fetch { priority }, crowd_exponent: 0 };
            let update = Update { interest: Some(Interest { demand, ..Interest::default() }), ..Update::default() };
            let request = OpenRequest { peer, is_source: false, update };
            requests.insert_request(to_file_id(index), request, Duration::ZERO).map(|(file_id, _)| file_id)
        };
        let limit = MAX_REQUEST_COUNT / PEER_SHARE_DIVISOR;
        assert!((0..limit).all(|index| insert_request(index, if index == 7 { -1 } else { 0 }).is_none()));
        assert_eq!(insert_request(3, 0), None);
        assert_eq!(insert_request(limit, 100), Some(to_file_id(7)));
        assert_eq!(insert_request(limit + 1, 0), Some(to_file_id(limit + 1)));
    }
}
