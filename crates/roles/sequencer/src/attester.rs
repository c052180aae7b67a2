//! The sequencer's side of the [receipts](keelhaul_protocol::log::receipts).

use std::collections::BTreeSet;

use keelhaul_protocol::{
    Fatal, NodeId, Time,
    keys::HaltKeys,
    log::receipts::{Attestation, LogReceipt, Testimony},
    timing::FAILOVER_MAX,
};
use keelhaul_replicated_log::Replica;

use crate::payload;

/// Each `Time` here is an uptime.
#[derive(Default)]
pub struct Attester {
    /// The gateways whose receipts this log was found to hold. Looking only once keeps them from causing reads of old files.
    compared: BTreeSet<NodeId>,
    /// The log counts as checked until then. That lapses without a leader, as the others may meanwhile be put back.
    checked_until: Time,
}

impl Attester {
    /// Call it in every turn.
    pub fn advance(&mut self, replica: &Replica, now: Time) {
        if now < self.checked_until && replica.outage().is_none() {
            self.checked_until = now + FAILOVER_MAX;
        }
    }

    /// Answers a gateway's ping. The signature of its receipt must have been verified.
    pub fn answer(
        &mut self,
        gateway: NodeId,
        testimony: Option<Testimony>,
        replica: &mut Replica,
        keys: &HaltKeys,
        now: Time,
    ) -> Result<Option<Attestation>, Fatal> {
        if replica.outage().is_some() {
            return Ok(None);
        }
        if let Some(Testimony { receipt, verdict, .. }) = testimony {
            if !self.compared.contains(&gateway) && !holds(replica, receipt)? {
                return Ok(None);
            }
            self.compared.insert(gateway);
            if let Some(has_passed) = verdict {
                self.checked_until = if has_passed { now + FAILOVER_MAX } else { Time::ZERO };
            }
        }
        let (index, is_checked) = (replica.committed(), now < self.checked_until);
        let hash = payload::hash_through(replica, index)?;
        Ok(hash.map(|hash| Attestation { receipt: keys.sign_receipt(index, hash), is_checked }))
    }
}

fn holds(replica: &mut Replica, LogReceipt { index, hash, .. }: LogReceipt) -> Result<bool, Fatal> {
    Ok(index <= replica.committed() && payload::hash_through(replica, index)?.is_none_or(|ours| ours == hash))
}
