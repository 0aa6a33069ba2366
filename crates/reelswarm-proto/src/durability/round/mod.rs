//! Decides which receipts count toward `saved` and toward the release of a pin. `model` checks it exhaustively.
//!
//! A pin counts only if its holder confirmed it both before and after the present nonce was drawn. All counted pins
//! therefore existed at that instant, and a pin that is handed over during a round never counts beside its successor.

#[cfg(test)]
mod model;

use std::collections::BTreeMap;
use std::time::Duration;

use reelswarm_log::MIN_COPY_COUNT;

use super::message::{Claim, Nonce, PinId};

/// Receipts decide only while their nonce is at most this old. A holder that confirmed its copy long ago, while the
/// share lacked something else, may have lost it since.
const ROUND_VALIDITY: Duration = Duration::from_secs(10);

/// The receipts of one device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Evidence {
    claim: Option<Claim>,
    /// Whether `claim` answers the present nonce.
    is_fresh: bool,
    /// The pin that the device had confirmed when the present nonce was drawn.
    prior_pin_id: Option<PinId>,
    /// The pin that the device created to succeed the requester, unless the requester has confirmed its own since.
    takeover_pin_id: Option<PinId>,
}

/// Soft state: after a restart, the requester begins with an empty round.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ReceiptRound<Device> {
    nonce: Nonce,
    start_time: Duration,
    evidence: BTreeMap<Device, Evidence>,
}

pub(super) enum Decision<Device> {
    /// Receipts are missing.
    Wait,
    /// The latest receipts suffice, but count only after [`ReceiptRound::renew_nonce`].
    RenewNonce,
    /// These claims held at one recent instant, and suffice.
    Confirm(Vec<(Device, Claim)>),
}

/// Returns how many more successors a releaser needs, given the number of other pins and whether one is a takeover.
///
/// A takeover alone is not enough: across a partition, the other holder may hand over to the successor's clone.
pub(super) fn count_missing_successors(pin_count: usize, has_takeover: bool) -> usize {
    usize::from(MIN_COPY_COUNT).saturating_sub(pin_count).max(usize::from(!has_takeover))
}

impl<Device: Copy + Ord> ReceiptRound<Device> {
    pub fn new(nonce: Nonce, now: Duration) -> Self {
        Self { nonce, start_time: now, evidence: BTreeMap::new() }
    }

    pub fn nonce(&self) -> Nonce {
        self.nonce
    }

    pub fn renew_nonce(&mut self, nonce: Nonce, now: Duration) {
        (self.nonce, self.start_time) = (nonce, now);
        for evidence in self.evidence.values_mut() {
            (evidence.is_fresh, evidence.prior_pin_id) = (false, evidence.claim.and_then(|claim| claim.pin_id));
        }
    }

    /// A releaser must call this when it confirms its own pin. The other device may rely on that pin, so only later
    /// receipts may release it. It may also count the successor, so no takeover replaces the pin any longer.
    pub fn handle_own_confirmation(&mut self, nonce: Nonce, now: Duration) {
        self.evidence.values_mut().for_each(|evidence| evidence.takeover_pin_id = None);
        self.renew_nonce(nonce, now);
    }

    /// Records the answer of `device` to the present nonce. `None` withdraws its earlier claim.
    pub fn record_claim(&mut self, device: Device, claim: Option<Claim>) {
        let evidence = self.evidence.entry(device).or_default();
        (evidence.claim, evidence.is_fresh) = (claim, true);
        if let Some(claim) = claim.filter(|claim| claim.is_takeover) {
            evidence.takeover_pin_id = claim.pin_id;
        }
    }

    /// Keeps the claim of `device` from deciding until the device repeats it.
    pub fn suspend_claim(&mut self, device: Device) {
        self.evidence.entry(device).and_modify(|evidence| evidence.is_fresh = false);
    }

    pub fn retain_devices(&mut self, is_retained: impl Fn(Device) -> bool) {
        self.evidence.retain(|&device, _| is_retained(device));
    }

    pub fn get_latest_claim(&self, device: Device) -> Option<Claim> {
        self.evidence.get(&device)?.claim
    }

    /// Returns the latest claims whatever their age. They guide placement and decide nothing.
    pub fn list_latest_claims(&self) -> Vec<(Device, Claim)> {
        self.list_claims(false, false)
    }

    pub fn evaluate_claims(
        &self,
        is_sufficient: impl Fn(&[(Device, Claim)]) -> bool,
        now: Duration,
    ) -> Decision<Device> {
        if !is_sufficient(&self.list_latest_claims()) {
            return Decision::Wait;
        }
        if now > self.start_time + ROUND_VALIDITY || !is_sufficient(&self.list_claims(true, false)) {
            return Decision::RenewNonce;
        }
        let claims = self.list_claims(true, true);
        if is_sufficient(&claims) { Decision::Confirm(claims) } else { Decision::Wait }
    }

    /// Returns the claims without the pins and takeovers that do not count.
    fn list_claims(&self, requires_prior_pin: bool, requires_fresh_claim: bool) -> Vec<(Device, Claim)> {
        let restrict_claim = |(&device, evidence): (&Device, &Evidence)| {
            let claim = evidence.claim.filter(|_| evidence.is_fresh || !requires_fresh_claim)?;
            let pin_id = claim.pin_id.filter(|_| claim.pin_id == evidence.prior_pin_id || !requires_prior_pin);
            let is_takeover = pin_id.is_some() && pin_id == evidence.takeover_pin_id;
            Some((device, Claim { pin_id, is_takeover, ..claim }))
        };
        self.evidence.iter().filter_map(restrict_claim).collect()
    }
}
