//! Derives the role of one open file in the swarm from the transfers that use it.

use serde::{Deserialize, Serialize};

use crate::swarm::{Role, TrafficClass};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileUse {
    Seal,
    Fetch(TrafficClass),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Sealing,
    Fetching,
    /// An output or a new copy is complete, and the rest of it is read back. The driver knows that, and [`FileUses`] does not.
    Verifying,
    Serving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExchangeChange {
    /// Add the file to the swarm again, with its present role and pieces.
    Restart,
    /// Remove the file from the swarm.
    Close,
}

#[derive(Default)]
pub struct FileUses {
    is_sealing: bool,
    fetch_classes: Vec<TrafficClass>,
}

impl FileUses {
    pub fn get_phase(&self) -> Phase {
        match (self.is_sealing, self.fetch_classes.len()) {
            (true, _) => Phase::Sealing,
            (false, 0) => Phase::Serving,
            (false, _) => Phase::Fetching,
        }
    }

    /// Returns `None` without a fetch. A job's fetch starts in the default class, which one of `job_classes` replaces.
    pub fn get_traffic_class(&self, job_classes: &[TrafficClass]) -> Option<TrafficClass> {
        let mut job_classes = job_classes.to_vec();
        job_classes.sort_unstable();
        let replace_class =
            |&class| if class == TrafficClass::default() { job_classes.pop().unwrap_or(class) } else { class };
        self.fetch_classes.iter().map(replace_class).max()
    }

    pub fn get_role(&self, job_classes: &[TrafficClass]) -> Role {
        self.get_traffic_class(job_classes).filter(|_| !self.is_sealing).map_or(Role::Source, Role::Fetcher)
    }

    /// `is_complete` is whether the swarm has every piece of the file.
    pub fn add_use(&mut self, file_use: FileUse, is_complete: bool) -> Option<ExchangeChange> {
        let previous_phase = self.get_phase();
        match file_use {
            FileUse::Seal => self.is_sealing = true,
            FileUse::Fetch(class) => self.fetch_classes.push(class),
        }
        (previous_phase == Phase::Serving && !is_complete).then_some(ExchangeChange::Restart)
    }

    /// Panics unless `file_use` was added.
    pub fn release_use(&mut self, file_use: FileUse, is_complete: bool) -> Option<ExchangeChange> {
        let previous_phase = self.get_phase();
        match file_use {
            FileUse::Seal => self.is_sealing = false,
            FileUse::Fetch(class) => {
                let index = self.fetch_classes.iter().position(|other| *other == class);
                self.fetch_classes.swap_remove(index.expect("`add_use` has added the class"));
            }
        }
        match (previous_phase, self.get_phase()) {
            _ if is_complete => None,
            (_, Phase::Serving) => Some(ExchangeChange::Close),
            // A fetch that started during sealing has an exchange with `Role::Source`, which downloads nothing.
            (Phase::Sealing, Phase::Fetching) => Some(ExchangeChange::Restart),
            _ => None,
        }
    }
}
