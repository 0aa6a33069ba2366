//! Shares the device's uplink, or its downlink, among files.
//!
//! Files divide the bytes of each [`Window`] by weight. That alone is too coarse, since one piece in flight can take a tenth of a
//! link. So a file that is above its weighted rate also pauses while it shares a long queue with a heavier file.
//! Without such a queue nothing pauses, so capacity that the heavier file cannot use is not wasted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use reelswarm_crypto::PieceLayout;

use super::message::SwarmId;
use super::meter::{MovingAverage, RateMeter};
use super::traffic_class::{Demand, FileDemand, TrafficClass};
use super::window::{Route, Window};

/// The least weight of larger first replicas beside any fetch, on the uplink and on the downlink. Other devices make up for
/// the uploads of a crowd's member, but not for its downloads.
const MIN_REPLICA_WEIGHTS: [f64; 2] = [0.25, 0.0625];
/// The weight of other uploads, except repairs, beside a file that relays also upload.
const UNRELAYED_WEIGHT: f64 = 4.0;
/// On the uplink of a crowd's member, a file's only copy has a weight of 1 for each neighbour that can make up for the
/// member, up to this number. That is divided by one more than the number of stripes that the member imports.
const MAX_ONLY_COPY_WEIGHT: usize = 8;
/// A file with at most this weight beside a larger one gets too little of the link to supply others.
const MAX_OUTWEIGHED_RATIO: f64 = 0.25;
/// The part of its minimum window that an oversubscribed flow keeps while the queue is long. For all flows, that costs a
/// crowd behind switches a tenth (`journal/unreachable-devices.md`).
const OVERSUBSCRIBED_WINDOW_FRACTION: f64 = 0.3;
/// A first replica that the link carries in this time counts as small beside any file.
const SHORT_REPLICA_SECONDS: f64 = 10.0;
/// A file counts toward the size of its class for this long after it had a piece in flight, which outlasts a pause.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(8);
/// A queue is long when it holds this part of a file's minimum window.
const CONGESTED_FRACTION: f64 = 0.1;
/// A longer queue in one direction delays the acknowledgements of the other until its TCP windows run out.
const MAX_QUEUE_DELAY_SECONDS: f64 = 0.026;
/// On a slow link, the queue may instead hold the larger of these two.
const MAX_QUEUED_BYTES: f64 = 221_184.0;
const MAX_QUEUED_PIECES: f64 = 4.0;
/// The factor by which the peak of the queueing delay falls at each tick.
const PEAK_DELAY_DECAY: f64 = 0.98;
/// A site's link is congested above this part of the longest delay that a device's link may have.
const SITE_DELAY_FRACTION: f64 = 0.3;
/// A saturated link's queue has this many pieces, and more delay than the jitter of a busy host.
const SATURATED_QUEUE_PIECES: f64 = 0.7;
const MAX_JITTER_SECONDS: f64 = 0.008;
/// The weight of one piece in `payload_fraction`.
const PAYLOAD_GAIN: f64 = 1.0 / 32.0;
/// Bounds the queue that arises when a run of unchanged pieces ends.
const MIN_PAYLOAD_FRACTION: f64 = 1.0 / 8.0;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Up,
    Down,
}

/// How much the receivers of a file depend on the uploads of this device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum UploadRole {
    /// No other device has the whole file, so it is at risk until it has been uploaded.
    OnlyHolder,
    #[default]
    Holder,
    /// Its neighbours have the same pieces, except for the `stripe_count` stripes that it imports for its site or zone.
    /// With `is_relayed`, relays make up for what it does not upload.
    Member { neighbour_count: usize, stripe_count: u32, is_relayed: bool },
}

/// The traffic of one file.
struct Flow {
    demand: Demand,
    layout: PieceLayout,
    /// The mean size of recent pieces on the wire over their full size. It is below 1 only in a delta transfer.
    payload_fraction: f64,
    /// The bytes in flight, by route.
    loads: [f64; 2],
    activity_end_time: Duration,
    /// The number of active files in its class at the last tick, and at least 1.
    class_size: f64,
    role: UploadRole,
    /// Its receivers are always ready, so its whole window would be queued at this link and delay this device's claims.
    is_oversubscribed: bool,
    rate: RateMeter,
    delay: MovingAverage,
}

impl Flow {
    fn get_file_demand(&self) -> FileDemand {
        FileDemand { demand: self.demand, size_bytes: self.layout.size_bytes(), class_size: self.class_size }
    }

    /// Returns the least weight that its role gives it beside `other`, whatever its receivers' priorities are.
    fn get_min_weight_ratio(&self, other: &Self) -> Option<f64> {
        let is_urgent = self.role == UploadRole::OnlyHolder
            && self.demand.class != TrafficClass::Repair
            && other.demand.class != TrafficClass::Playback;
        let weight = match other.role {
            UploadRole::OnlyHolder | UploadRole::Holder => 0.0,
            UploadRole::Member { neighbour_count, stripe_count, .. } => {
                neighbour_count.min(MAX_ONLY_COPY_WEIGHT) as f64 / f64::from(1 + stripe_count)
            }
        };
        is_urgent.then_some(weight.max(MIN_REPLICA_WEIGHTS[Direction::Up as usize]) / self.class_size)
    }

    fn piece_bytes(&self) -> f64 {
        self.layout.piece_bytes() as f64 * self.payload_fraction.clamp(MIN_PAYLOAD_FRACTION, 1.0)
    }
}

/// Methods that take a `swarm_id` panic unless [`Self::add_file`] has added it.
pub struct LinkScheduler {
    direction: Direction,
    /// By route.
    windows: [Window; 2],
    flows: BTreeMap<SwarmId, Flow>,
    /// The flows with bytes in flight. Thousands of others may wait for a peer, and no event visits those.
    loaded_ids: BTreeSet<SwarmId>,
    /// The queueing delay that the messages of all peers share, which is that of this device's link.
    queue_delay: MovingAverage,
    peak_delay_seconds: f64,
    /// The further delay that the messages of all other sites share, which is that of this site's link.
    site_delay: MovingAverage,
    is_duplex: bool,
    rate: RateMeter,
}

impl LinkScheduler {
    pub fn new(direction: Direction) -> Self {
        Self {
            direction,
            loaded_ids: BTreeSet::new(),
            windows: [Route::Import, Route::Mesh].map(Window::new),
            flows: BTreeMap::new(),
            queue_delay: MovingAverage::default(),
            peak_delay_seconds: 0.0,
            site_delay: MovingAverage::default(),
            is_duplex: false,
            rate: RateMeter::default(),
        }
    }

    pub fn add_file(&mut self, swarm_id: SwarmId, layout: PieceLayout) {
        let (demand, loads, activity_end_time, role, rate, delay) = Default::default();
        self.flows.insert(
            swarm_id,
            Flow {
                demand,
                layout,
                payload_fraction: 1.0,
                loads,
                activity_end_time,
                class_size: 1.0,
                role,
                is_oversubscribed: false,
                rate,
                delay,
            },
        );
    }

    pub fn remove_file(&mut self, swarm_id: SwarmId) {
        self.flows.remove(&swarm_id);
        self.loaded_ids.remove(&swarm_id);
        if self.flows.is_empty() {
            *self = Self::new(self.direction);
        }
    }

    /// `is_duplex` is whether pieces flow in both directions. If so, the queue of this one is kept short.
    pub fn handle_tick(&mut self, is_duplex: bool, now: Duration) {
        let mut class_sizes = BTreeMap::<TrafficClass, f64>::new();
        for flow in self.flows.values().filter(|flow| now < flow.activity_end_time) {
            *class_sizes.entry(flow.demand.class).or_default() += 1.0;
        }
        for flow in self.flows.values_mut() {
            flow.class_size = class_sizes.get(&flow.demand.class).copied().unwrap_or(1.0);
        }
        self.is_duplex = is_duplex;
        self.peak_delay_seconds = (PEAK_DELAY_DECAY * self.peak_delay_seconds).max(self.queue_delay.value());
    }

    pub fn set_role(&mut self, swarm_id: SwarmId, role: UploadRole) {
        self.get_flow(swarm_id).role = role;
    }

    pub fn set_oversubscribed(&mut self, swarm_id: SwarmId, is_oversubscribed: bool) {
        self.get_flow(swarm_id).is_oversubscribed = is_oversubscribed;
    }

    pub fn set_demand(&mut self, swarm_id: SwarmId, demand: Demand) {
        self.get_flow(swarm_id).demand = demand;
    }

    pub fn get_file_demand(&self, swarm_id: SwarmId) -> FileDemand {
        self.flows[&swarm_id].get_file_demand()
    }

    /// `piece_counts` has the pieces in flight by route.
    pub fn set_load(&mut self, swarm_id: SwarmId, piece_counts: [usize; 2], now: Duration) {
        let flow = self.get_flow(swarm_id);
        flow.loads = piece_counts.map(|count| count as f64 * flow.piece_bytes());
        if piece_counts == [0; 2] {
            self.loaded_ids.remove(&swarm_id);
        } else {
            flow.activity_end_time = now + ACTIVITY_TIMEOUT;
            self.loaded_ids.insert(swarm_id);
        }
    }

    pub fn get_window(&self, route: Route) -> &Window {
        &self.windows[route as usize]
    }

    /// In bytes per second.
    pub fn rate(&self) -> &RateMeter {
        &self.rate
    }

    pub fn get_file_rate(&self, swarm_id: SwarmId, now: Duration) -> f64 {
        self.flows[&swarm_id].rate.get_rate(now)
    }

    pub fn is_saturated(&self, piece_bytes: f64, now: Duration) -> bool {
        self.queue_delay.value()
            > MAX_JITTER_SECONDS.max(SATURATED_QUEUE_PIECES * piece_bytes / self.rate.get_rate(now))
    }

    /// Returns whether the file has at least `window_size` pieces in flight, and they cause a long queue.
    pub fn is_overloaded(&self, swarm_id: SwarmId, window_size: usize, now: Duration) -> bool {
        let flow = &self.flows[&swarm_id];
        flow.loads.iter().sum::<f64>() >= window_size as f64 * flow.piece_bytes()
            && self.is_saturated(flow.piece_bytes(), now)
            && self.queue_delay.value() > MAX_QUEUE_DELAY_SECONDS
    }

    pub fn is_site_link_congested(&self, piece_bytes: f64, now: Duration) -> bool {
        self.site_delay.value() > SITE_DELAY_FRACTION * self.compute_max_delay_seconds(piece_bytes, now)
    }

    /// Returns the queueing delay that transfers may cause on this link and its site's. Without a rate, it is infinite.
    pub fn estimate_delay_seconds(&self, piece_bytes: f64, now: Duration) -> f64 {
        self.compute_max_delay_seconds(piece_bytes, now) + self.site_delay.value()
    }

    fn compute_max_delay_seconds(&self, piece_bytes: f64, now: Duration) -> f64 {
        MAX_QUEUE_DELAY_SECONDS
            .max(MAX_QUEUED_BYTES.max(MAX_QUEUED_PIECES * piece_bytes) / self.rate.get_peak_rate(now))
    }

    pub fn record_piece(&mut self, swarm_id: SwarmId, route: Route, now: Duration) {
        let piece_bytes = self.get_flow(swarm_id).piece_bytes();
        self.get_flow(swarm_id).rate.add_amount(piece_bytes, now);
        self.rate.add_amount(piece_bytes, now);
        self.windows[route as usize].record_piece(piece_bytes, now);
    }

    /// Has no effect if the file was removed.
    pub fn record_payload(&mut self, swarm_id: SwarmId, payload_bytes: usize) {
        if let Some(flow) = self.flows.get_mut(&swarm_id) {
            flow.payload_fraction +=
                PAYLOAD_GAIN * (payload_bytes as f64 / flow.layout.piece_bytes() as f64 - flow.payload_fraction);
        }
    }

    /// Returns the expected size of the file's next piece on the wire.
    pub fn get_payload_bytes(&self, swarm_id: SwarmId) -> f64 {
        self.flows[&swarm_id].piece_bytes()
    }

    /// Records how long a piece waited in queues on its way.
    pub fn record_piece_delay(&mut self, swarm_id: SwarmId, delay_seconds: f64) {
        self.get_flow(swarm_id).delay.add_sample(delay_seconds);
    }

    /// The same for a message. Unlike a piece, it does not wait for a TCP window, so it measures the links alone.
    pub fn record_message_delay(&mut self, is_same_site: bool, delay_seconds: f64) {
        if !is_same_site {
            self.site_delay.add_floor_sample(delay_seconds - self.queue_delay.value());
        }
        self.queue_delay.add_floor_sample(delay_seconds);
        let [import_window, mesh_window] = &mut self.windows;
        mesh_window.set_queue_delay(self.queue_delay.value());
        import_window.set_queue_delay(self.queue_delay.value() + self.site_delay.value().max(0.0));
    }

    /// See [`Window::record_latency`].
    pub fn record_latency(
        &mut self,
        swarm_id: SwarmId,
        route: Route,
        latency_seconds: f64,
        round_trip_seconds: f64,
        now: Duration,
    ) {
        let piece_bytes = self.get_flow(swarm_id).piece_bytes();
        self.windows[route as usize].record_latency(piece_bytes, latency_seconds, round_trip_seconds, now);
    }

    /// Returns how many pieces the file may have in flight: its share by weight, or whatever the other files leave.
    pub fn compute_window_size(&self, swarm_id: SwarmId, route: Route, now: Duration) -> usize {
        let flow = &self.flows[&swarm_id];
        let others = || self.iterate_other_loaded_flows(swarm_id).filter(|other| other.loads[route as usize] > 0.0);
        // All files divide the same number of bytes, or the one with the largest pieces would fill the queue.
        let piece_bytes = others().map(Flow::piece_bytes).fold(flow.piece_bytes(), f64::max);
        let max_delay_seconds = self.compute_max_delay_seconds(piece_bytes, now);
        let headrooms = [self.queue_delay.value(), self.peak_delay_seconds]
            .map(|delay_seconds| if self.is_duplex { (1.0 - delay_seconds / max_delay_seconds).max(0.0) } else { 1.0 });
        let min_fraction = if flow.is_oversubscribed { OVERSUBSCRIBED_WINDOW_FRACTION } else { 1.0 };
        let window_bytes = self.get_window(route).compute_size_bytes(piece_bytes, headrooms, min_fraction, now);
        let (mut free_bytes, mut total_weight) = (window_bytes, 1.0);
        for other in others() {
            free_bytes -= other.loads[route as usize];
            total_weight += self.compute_weight_ratio(other, flow, now);
        }
        ((free_bytes.max(window_bytes / total_weight) / flow.piece_bytes()) as usize).max(1)
    }

    /// Returns whether the file has to pause because it delays heavier files.
    pub fn is_paused(&self, swarm_id: SwarmId, now: Duration) -> bool {
        let flow = &self.flows[&swarm_id];
        self.iterate_other_loaded_flows(swarm_id).any(|other| {
            let weight_ratio = self.compute_weight_ratio(flow, other, now);
            weight_ratio < 1.0 && {
                let other_rate = other.rate.get_rate(now);
                let [import_bytes, mesh_bytes] =
                    self.windows.each_ref().map(|window| window.compute_min_bytes(other.piece_bytes(), now));
                let window_bytes = if other.loads[Route::Mesh as usize] > 0.0 { mesh_bytes } else { import_bytes };
                let mut delay_seconds = flow.delay.value().min(other.delay.value());
                // A slow replica has a queue at its own downlink, and leaves the rest of this uplink to the crowd.
                if other.role == UploadRole::OnlyHolder && matches!(flow.role, UploadRole::Member { .. }) {
                    delay_seconds = delay_seconds.min(self.queue_delay.value());
                }
                flow.rate.get_rate(now) > weight_ratio * other_rate
                    && other_rate * delay_seconds > CONGESTED_FRACTION * window_bytes
            }
        })
    }

    /// Returns whether a larger and much heavier file is active on the link.
    pub fn is_outweighed(&self, swarm_id: SwarmId, now: Duration) -> bool {
        let flow = &self.flows[&swarm_id];
        self.iterate_other_loaded_flows(swarm_id).any(|other| {
            other.layout.size_bytes() > flow.layout.size_bytes()
                && self.compute_weight_ratio(flow, other, now) <= MAX_OUTWEIGHED_RATIO
        })
    }

    /// Returns the weight of `flow` over that of `other`.
    fn compute_weight_ratio(&self, flow: &Flow, other: &Flow, now: Duration) -> f64 {
        let is_relayed = |flow: &Flow| matches!(flow.role, UploadRole::Member { is_relayed: true, .. });
        let outweighs = |flow: &Flow, other: &Flow| {
            is_relayed(other) && !is_relayed(flow) && flow.demand.class != TrafficClass::Repair
        };
        let ratio = if outweighs(flow, other) {
            UNRELAYED_WEIGHT / flow.class_size
        } else if outweighs(other, flow) {
            other.class_size / UNRELAYED_WEIGHT
        } else {
            let short_replica_bytes = SHORT_REPLICA_SECONDS * self.rate.get_peak_rate(now);
            let min_replica_weight = MIN_REPLICA_WEIGHTS[self.direction as usize];
            flow.get_file_demand().compute_weight_ratio(
                other.get_file_demand(),
                min_replica_weight,
                short_replica_bytes,
            )
        };
        let max_ratio = other.get_min_weight_ratio(flow).map_or(f64::INFINITY, f64::recip);
        ratio.max(flow.get_min_weight_ratio(other).unwrap_or(0.0)).min(max_ratio)
    }

    fn iterate_other_loaded_flows(&self, swarm_id: SwarmId) -> impl Iterator<Item = &Flow> {
        self.loaded_ids.iter().filter(move |id| **id != swarm_id).map(|id| &self.flows[id])
    }

    fn get_flow(&mut self, swarm_id: SwarmId) -> &mut Flow {
        self.flows.get_mut(&swarm_id).expect("every exchange has a flow")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CUT: SwarmId = SwarmId([0; 10]);
    const OTHER: SwarmId = SwarmId([1; 10]);
    const CUT_BYTES: u64 = 8 << 30;
    const NOW: Duration = Duration::from_secs(5);

    /// Both files have had 240 pieces a second. The cut has priority 10 and 32 fetchers.
    fn create_scheduler(other_class: TrafficClass, other_bytes: u64, delays_seconds: [f64; 2]) -> LinkScheduler {
        let mut scheduler = LinkScheduler::new(Direction::Down);
        scheduler.add_file(CUT, PieceLayout::new(CUT_BYTES).unwrap());
        scheduler.add_file(OTHER, PieceLayout::new(other_bytes).unwrap());
        scheduler.set_demand(CUT, Demand { class: TrafficClass::Fetch { priority: 10 }, crowd_exponent: 5 });
        scheduler.set_demand(OTHER, Demand { class: other_class, crowd_exponent: 0 });
        for now in (1..=1200).map(|step| NOW * step / 1200) {
            for (swarm_id, delay_seconds) in [CUT, OTHER].into_iter().zip(delays_seconds) {
                scheduler.set_load(swarm_id, [0, 1000], now);
                scheduler.record_piece(swarm_id, Route::Mesh, now);
                scheduler.record_piece_delay(swarm_id, delay_seconds);
            }
        }
        scheduler
    }

    #[test]
    fn lighter_file_pauses_in_a_shared_queue() {
        for (other_class, expected) in [
            (TrafficClass::Repair, [false, true]),
            (TrafficClass::Fetch { priority: 0 }, [false, true]),
            (TrafficClass::Fetch { priority: 10 }, [false, true]),
            (TrafficClass::Fetch { priority: 11 }, [true, false]),
            (TrafficClass::Playback, [true, false]),
        ] {
            let scheduler = create_scheduler(other_class, CUT_BYTES / 2, [0.05; 2]);
            assert_eq!([CUT, OTHER].map(|id| scheduler.is_paused(id, NOW)), expected, "{other_class:?}");
        }
    }

    #[test]
    fn relayed_file_gives_way_to_all_but_repairs() {
        for (other_class, expected) in [(TrafficClass::Repair, [false, true]), (TrafficClass::Replica, [true, false])] {
            let mut scheduler = create_scheduler(other_class, CUT_BYTES / 2, [0.05; 2]);
            scheduler.set_role(CUT, UploadRole::Member { neighbour_count: 8, stripe_count: 0, is_relayed: true });
            assert_eq!([CUT, OTHER].map(|id| scheduler.is_paused(id, NOW)), expected, "{other_class:?}");
        }
    }

    /// The other file is an only copy that a user fetches at a lower priority. Both have had the same rate.
    fn create_sharing_scheduler(cut_role: UploadRole, queue_delay_seconds: f64) -> LinkScheduler {
        let mut scheduler = create_scheduler(TrafficClass::default(), CUT_BYTES / 2, [0.05; 2]);
        scheduler.set_role(CUT, cut_role);
        scheduler.set_role(OTHER, UploadRole::OnlyHolder);
        (0..1000).for_each(|_| scheduler.record_message_delay(true, queue_delay_seconds));
        scheduler
    }

    #[test]
    fn only_copy_outweighs_a_crowd_by_how_little_that_depends_on_the_device() {
        let to_member =
            |neighbour_count, stripe_count| UploadRole::Member { neighbour_count, stripe_count, is_relayed: false };
        for (cut_role, expected_ratio) in [
            (to_member(20, 0), 8.0),
            (to_member(20, 3), 2.0),
            (to_member(1, 4), 0.25),
            (UploadRole::Holder, 0.25),
            (UploadRole::OnlyHolder, 0.25),
        ] {
            let scheduler = create_sharing_scheduler(cut_role, 0.05);
            let (cut, other) = (&scheduler.flows[&CUT], &scheduler.flows[&OTHER]);
            let ratios = [(other, cut), (cut, other)].map(|pair| scheduler.compute_weight_ratio(pair.0, pair.1, NOW));
            assert_eq!(ratios, [expected_ratio, 1.0 / expected_ratio], "{cut_role:?}");
        }
    }

    #[test]
    fn member_pauses_for_an_only_copy_only_in_the_queue_of_its_own_link() {
        for (queue_delay_seconds, expected) in [(0.05, [true, false]), (0.0, [false, false])] {
            let role = UploadRole::Member { neighbour_count: 8, stripe_count: 0, is_relayed: false };
            let scheduler = create_sharing_scheduler(role, queue_delay_seconds);
            assert_eq!([CUT, OTHER].map(|id| scheduler.is_paused(id, NOW)), expected, "delay={queue_delay_seconds}");
        }
    }

    #[test]
    fn only_a_larger_file_outweighs_a_download() {
        for (other_class, expected) in [(TrafficClass::default(), [false, true]), (TrafficClass::Playback, [false; 2])]
        {
            let scheduler = create_scheduler(other_class, CUT_BYTES / 2, [0.05; 2]);
            assert_eq!([CUT, OTHER].map(|id| scheduler.is_outweighed(id, NOW)), expected, "{other_class:?}");
        }
    }

    #[test]
    fn files_with_separate_bottlenecks_do_not_pause() {
        for delays_seconds in [[0.001, 0.2], [0.2, 0.001]] {
            assert!(!create_scheduler(TrafficClass::Repair, CUT_BYTES, delays_seconds).is_paused(OTHER, NOW));
        }
    }

    #[test]
    fn paused_file_resumes_at_its_weighted_rate() {
        let mut scheduler = create_scheduler(TrafficClass::Repair, CUT_BYTES, [0.05; 2]);
        let mut other_count = 0;
        for now in (1..=30_000).map(|step| NOW + Duration::from_millis(2) * step) {
            let is_paused = scheduler.is_paused(OTHER, now);
            scheduler.record_piece(if is_paused { CUT } else { OTHER }, Route::Mesh, now);
            other_count += usize::from(!is_paused);
        }
        assert!((400..550).contains(&other_count), "other_count={other_count}");
    }

    #[test]
    fn files_of_a_lower_class_share_its_weight() {
        let mut scheduler = create_scheduler(TrafficClass::default(), CUT_BYTES, [0.05; 2]);
        let expected = scheduler.compute_window_size(CUT, Route::Mesh, NOW);
        for swarm_id in (2..48).map(|byte| SwarmId([byte; 10])) {
            scheduler.add_file(swarm_id, PieceLayout::new(CUT_BYTES).unwrap());
            scheduler.set_load(swarm_id, [0, 1], NOW);
        }
        scheduler.handle_tick(false, NOW);
        assert_eq!(scheduler.compute_window_size(CUT, Route::Mesh, NOW), expected);
    }

    #[test]
    fn small_fetch_of_lower_priority_gets_half_of_the_window() {
        let sizes = [CUT_BYTES / 30, CUT_BYTES / 2].map(|other_bytes| {
            let mut scheduler = create_scheduler(TrafficClass::default(), other_bytes, [0.05; 2]);
            let shared_size = scheduler.compute_window_size(CUT, Route::Mesh, NOW);
            scheduler.set_load(OTHER, [0; 2], NOW);
            (shared_size, scheduler.compute_window_size(CUT, Route::Mesh, NOW))
        });
        assert!(sizes[0].0 == sizes[0].1 / 2 && sizes[1].0 + 1 >= sizes[1].1, "sizes={sizes:?}");
    }
}
