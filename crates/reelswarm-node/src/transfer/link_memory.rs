//! Keeps what the swarm has learned about this device's link across restarts, in the file `learned-link`.
//!
//! The file is only a hint. If it is lost, damaged or outdated, the next crowd learns the same again.

use std::path::PathBuf;

use reelswarm_proto::swarm::{LearnedLink, ZoneId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::data_directory::{Record, replace_private_file};

/// No measurement shows that a zone has become needless, for example after a faster switch, so it is forgotten.
const ZONE_LIFETIME_SECONDS: u64 = 30 * 24 * 3600;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct StoredLink {
    link: LearnedLink,
    /// When the device entered its zone.
    zone_unix_seconds: u64,
}

impl Record for StoredLink {
    const TYPE_NAME: &'static str = "learned-link";
}

/// A task writes each change to the file.
pub struct LinkMemory(watch::Sender<StoredLink>);

impl LinkMemory {
    pub fn load(path: PathBuf) -> Self {
        let stored_link = std::fs::read(&path).ok().and_then(|bytes| StoredLink::decode(&bytes).ok());
        let (sender, mut changes) = watch::channel(stored_link.unwrap_or_default());
        tokio::spawn(async move {
            while changes.changed().await.is_ok() {
                let (path, content) = (path.clone(), changes.borrow_and_update().encode());
                if let Ok(Err(error)) = spawn_blocking(move || replace_private_file(&path, &content)).await {
                    tracing::debug!(%error, "cannot write the file learned-link");
                }
            }
        });
        Self(sender)
    }

    pub fn get_link(&self) -> LearnedLink {
        self.0.borrow().link
    }

    /// Stores a new zone or a very different rate. Returns `link`, without its zone if that has expired.
    pub fn update_link(&self, mut link: LearnedLink, unix_seconds: u64) -> LearnedLink {
        self.0.send_if_modified(|stored| {
            if link.zone != stored.link.zone {
                stored.zone_unix_seconds = unix_seconds;
            } else if unix_seconds.abs_diff(stored.zone_unix_seconds) > ZONE_LIFETIME_SECONDS {
                link.zone = ZoneId::REST;
            }
            let has_changed = link.zone != stored.link.zone
                || link.rate.is_far_below(stored.link.rate)
                || stored.link.rate.is_far_below(link.rate);
            if has_changed {
                stored.link = link;
            }
            has_changed
        });
        link
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use reelswarm_proto::swarm::RateLevel;

    use super::*;

    const LINK: LearnedLink = LearnedLink { zone: ZoneId(7), rate: RateLevel(135) };

    #[tokio::test]
    async fn link_survives_a_restart_until_its_zone_expires() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("learned-link");
        assert_eq!(LinkMemory::load(path.clone()).update_link(LINK, 1000), LINK);
        while !path.exists() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        let memory = LinkMemory::load(path);
        assert_eq!(memory.update_link(memory.get_link(), 1000 + ZONE_LIFETIME_SECONDS), LINK);
        assert_eq!(memory.update_link(LINK, 1001 + ZONE_LIFETIME_SECONDS), LearnedLink { zone: ZoneId::REST, ..LINK });
    }

    #[tokio::test]
    async fn damaged_file_is_ignored() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), "damaged").unwrap();
        assert_eq!(LinkMemory::load(file.path().into()).get_link(), LearnedLink::default());
    }
}
