//! What to post and when, as pure functions of what the ledger shows and what is at hand.
//!
//! An append is included as the second slot after the running one begins, however early in the slot it
//! was sent. So the poster sends one append in every slot, on top of the one still pending, and sends it as
//! late as is safe: a header then waits at most a slot for its entry, and that entry a little over a slot.

use std::time::Duration;

use bytes::Bytes;
use keelhaul_protocol::{ledger::ENTRY_BYTES_MAX, settle::Header};

use crate::{Boundary, Entry, Mark, Stream};

/// An append is sent this fraction of a slot before its end: 2 s of 12, which allows for several tries.
const LEADS_PER_SLOT: u32 = 6;
/// A busy machine needs this long to get an append accepted, however short the slot is.
const LEAD_MIN: Duration = Duration::from_millis(60);
/// The most by which a mark's encoding can grow as a body is added: seven varints.
const MARK_GROWTH_BYTES: usize = 64;

/// The entry that follows the one marked `tip`: the `waiting` headers as far as they continue the chain,
/// then as much of the stream as is ready, is anchored and fits. `None` if there is nothing to add.
pub fn compose(tip: &Mark, waiting: &[Header], stream: &Stream) -> Option<Entry> {
    let mut entry = Entry { headers: Vec::new(), mark: *tip, body: Bytes::new() };
    for header in waiting {
        if header.parent != entry.mark.header_hash {
            break;
        }
        (entry.mark.anchored, entry.mark.header_hash) = (Boundary::after(header), header.hash());
        entry.headers.push(*header);
    }
    let room = ENTRY_BYTES_MAX - MARK_GROWTH_BYTES - entry.encode().len();
    let ready = stream.following(tip.cursor, entry.mark.anchored.batch).unwrap_or_default();
    entry.body = Bytes::copy_from_slice(&ready[..ready.len().min(room)]);
    entry.mark.cursor = tip.cursor.past(&entry.body);
    if let Some(end) = stream.last_body_by(entry.mark.cursor.offset).filter(|_| !entry.body.is_empty()) {
        (entry.mark.published, entry.mark.segment) = (end.boundary, end.segment);
    }
    (entry.mark != *tip).then_some(entry)
}

/// What the timing of an append depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Situation {
    pub slot: Duration,
    pub slot_left: Duration,
    /// No pending append has taken the slot that an append sent now would get.
    pub slot_is_free: bool,
    /// The stream has all that the next entry could carry.
    pub stream_is_ready: bool,
}

/// What to do about the running slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Plan {
    /// Nothing: an entry sent now would only queue, and its headers grow stale.
    Rest,
    /// Look again after this long.
    Wait(Duration),
    /// Send what there is.
    Post,
}

/// A poster that is still making its stream goes later, so that one with a fuller entry gets the slot.
pub(crate) fn plan(situation: Situation) -> Plan {
    let lead = (situation.slot / LEADS_PER_SLOT).max(LEAD_MIN);
    let lead = if situation.stream_is_ready { lead } else { lead / 2 };
    match situation.slot_left.saturating_sub(lead) {
        _ if !situation.slot_is_free => Plan::Rest,
        Duration::ZERO => Plan::Post,
        early => Plan::Wait(early),
    }
}

#[cfg(test)]
mod tests;
