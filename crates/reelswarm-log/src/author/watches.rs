//! Signs and finds `Unwatch` entries, which keep a restored backup from reviving a removed watch.
//!
//! The *generation* of a watch counts the earlier removals of its rule ID. An Ed25519 signature is deterministic, so the
//! device finds its entry by signing it again. The fold keeps no state for these entries.

use reelswarm_crypto::Digest;

use super::{Author, AuthorResult};
use crate::{Payload, VerifiedEntry};

const TOKEN_CONTEXT: &str = "reelswarm v2 unwatch token";

impl Author<'_> {
    pub fn remove_watch(&self, rule_id: &str, generation: u32) -> AuthorResult {
        self.require_current()?;
        let entry = self.sign_unwatch(rule_id, generation);
        Ok(Vec::from_iter((!self.log.contains_entry(entry.id())).then_some(entry)))
    }

    pub fn is_watch_removed(&self, rule_id: &str, generation: u32) -> bool {
        self.log.contains_entry(self.sign_unwatch(rule_id, generation).id())
    }

    /// Returns the lowest generation that is not removed.
    pub fn find_watch_generation(&self, rule_id: &str) -> u32 {
        (0..u32::MAX).find(|&generation| !self.is_watch_removed(rule_id, generation)).unwrap_or(u32::MAX)
    }

    /// A rule ID is a hash of a path, so other members could test guesses against it. They cannot compute the token.
    fn sign_unwatch(&self, rule_id: &str, generation: u32) -> VerifiedEntry {
        let signature = self.signing_key.sign(TOKEN_CONTEXT, &[&generation.to_le_bytes(), rule_id.as_bytes()].concat());
        let token = Digest::from_bytes(blake3::hash(signature.as_bytes()).into());
        self.sign_payload(&Payload::Unwatch { token }).expect("every token is valid")
    }
}
