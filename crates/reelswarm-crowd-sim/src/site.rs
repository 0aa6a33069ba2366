//! The event loop of one site.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use rand::RngExt;
use rand::rngs::StdRng;
use reelswarm_proto::swarm::{TICK_INTERVAL, TrafficClass};

use crate::daemon::{Context, Daemon, DaemonEvent};
use crate::group::Group;
use crate::network::{Network, NodeState, PeerEvent};
use crate::plan::{Environment, Plan};
use crate::report::Report;
use crate::schedule::Schedule;
use crate::to_duration;

pub struct SiteSimulation {
    pub network: Network,
    group: Arc<Group>,
    environment: Environment,
    first_node: usize,
    daemons: Vec<Daemon>,
    schedule: Schedule<(usize, DaemonEvent)>,
    now: Duration,
    /// Both have (node, file index).
    unfinished_fetches: BTreeSet<(usize, usize)>,
    unpublished_holders: Vec<(usize, usize)>,
    /// The pieces that the nodes of the site received, by (receiver, sender, file index).
    piece_counts: HashMap<(u32, u32, u32), u32>,
}

impl SiteSimulation {
    pub fn new(plan: &Plan, group: &Arc<Group>, site_index: usize, rng: &mut StdRng) -> Self {
        let first_node = group.node_sites.partition_point(|index| *index < site_index);
        let nodes = first_node..first_node + plan.sites[site_index].node_links.len();
        let mut site = Self {
            network: Network::new(plan, group, site_index, first_node, rng),
            group: group.clone(),
            environment: plan.environment,
            first_node,
            daemons: nodes.clone().map(|node| Daemon::new(plan, group, node, rng)).collect(),
            schedule: Schedule::default(),
            now: Duration::ZERO,
            unfinished_fetches: BTreeSet::new(),
            unpublished_holders: Vec::new(),
            piece_counts: HashMap::default(),
        };
        nodes.for_each(|node| site.schedule_node(plan, node, rng));
        site
    }

    fn schedule_node(&mut self, plan: &Plan, node: usize, rng: &mut StdRng) {
        let mut push_event = |time_s, event| self.schedule.push(to_duration(time_s), (node, event));
        push_event(TICK_INTERVAL.as_secs_f64() * rng.random::<f64>(), DaemonEvent::Tick);
        for (file_index, (share, file)) in plan.shares.iter().zip(&self.group.files).enumerate() {
            if share.sharer == node {
                push_event(share.start_s, DaemonEvent::Share { file_index });
            }
            if let Some(&viewing) = share.viewings.get(&node) {
                let delay_s = plan.environment.max_start_delay_ms / 1e3 * rng.random::<f64>();
                push_event(viewing.start_s + delay_s, DaemonEvent::Play { file_index, viewing });
                self.unfinished_fetches.insert((node, file_index));
            }
            let job =
                share.arrivals_s.get(&node).map(|time_s| (*time_s, TrafficClass::Fetch { priority: share.priority }));
            let replica_fetch = (file.replica == Some(node)).then_some((share.start_s, TrafficClass::Replica));
            for (arrival_s, class) in job.into_iter().chain(replica_fetch) {
                let delay_s = plan.environment.max_start_delay_ms / 1e3 * rng.random::<f64>();
                push_event(arrival_s.max(share.start_s) + delay_s, DaemonEvent::Fetch { file_index, class });
                self.unfinished_fetches.extend((!plan.unawaited_nodes.contains(&node)).then_some((node, file_index)));
            }
        }
        for &(_, start_s, duration_s) in plan.sleeps.iter().filter(|sleep| sleep.0 == node) {
            push_event(start_s, DaemonEvent::SetState(NodeState::Asleep));
            push_event(start_s + duration_s, DaemonEvent::SetState(NodeState::Awake));
        }
        for &(_, time_s) in plan.kills.iter().filter(|kill| kill.0 == node) {
            push_event(time_s, DaemonEvent::SetState(NodeState::Killed));
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished_fetches.is_empty()
    }

    pub fn get_next_time(&self) -> Duration {
        self.network.get_next_time().min(self.schedule.get_next_time())
    }

    pub fn run_until(&mut self, end_time: Duration) {
        loop {
            let (network_time, daemon_time) = (self.network.get_next_time(), self.schedule.get_next_time());
            if network_time.min(daemon_time) > end_time {
                return;
            }
            // Rounding can put an event a nanosecond into the past.
            self.now = self.now.max(network_time.min(daemon_time));
            let context = &mut Context {
                now: self.now,
                now_s: self.now.as_secs_f64(),
                group: &self.group,
                environment: &self.environment,
                network: &mut self.network,
                schedule: &mut self.schedule,
            };
            if network_time <= daemon_time {
                context.network.handle_next_event(context.now_s);
            } else if let Some((node, event)) = context.schedule.pop()
                && context.network.get_node_state(node) != NodeState::Killed
            {
                match event {
                    DaemonEvent::SetState(NodeState::Killed) => self.unfinished_fetches.retain(|fetch| fetch.0 != node),
                    DaemonEvent::Committed { file_index } => {
                        self.unfinished_fetches.remove(&(node, file_index));
                        self.unpublished_holders.push((node, file_index));
                    }
                    DaemonEvent::Played { file_index } => _ = self.unfinished_fetches.remove(&(node, file_index)),
                    _ => {}
                }
                self.daemons[node - self.first_node].handle_event(event, context);
            }
            while let Some((node, peer, event)) = context.network.poll_peer_event(context.now_s) {
                if let PeerEvent::Piece(header) = &event {
                    let file_index = self.group.get_file_index(header.swarm_id);
                    *self.piece_counts.entry((node as u32, peer as u32, file_index as u32)).or_default() += 1;
                }
                self.daemons[node - self.first_node].handle_peer_event(peer, event, context);
            }
        }
    }

    /// Must be called while no site runs, or the result would depend on the timing of the threads.
    pub fn publish_holders(&mut self) {
        self.unpublished_holders.drain(..).for_each(|(node, file_index)| self.group.files[file_index].add_holder(node));
    }

    pub fn add_to_report(&self, report: &mut Report) {
        for &(node, file_index) in &self.unfinished_fetches {
            report.shares[file_index].fetches.entry(node).or_default();
        }
        for (node, daemon) in (self.first_node..).zip(&self.daemons) {
            daemon.add_to_report(&self.group, self.network.get_node_state(node) == NodeState::Killed, report);
        }
        for (&(receiver, sender, file_index), &count) in BTreeMap::from_iter(&self.piece_counts) {
            report.shares[file_index as usize].piece_counts.push((sender as usize, receiver as usize, count));
        }
        self.network.router.add_to_report(report);
    }
}
