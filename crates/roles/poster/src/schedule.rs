//! When in a slot to post.
//!
//! An append is included as the second slot after the running one begins, however early in the slot it
//! was sent. So the venue sends one append in every slot, on top of the one still pending, and sends it as
//! late as is safe: a header then waits at most a slot for its entry, and that entry a little over a slot.

use std::time::Duration;

/// An append is sent this fraction of a slot before its end: 2 s of 12, which allows for several tries.
const LEADS_PER_SLOT: u32 = 6;
/// A busy machine needs this long to get an append accepted, however short the slot is.
const LEAD_MIN: Duration = Duration::from_millis(60);

/// What the timing of an append depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SlotState {
    pub slot: Duration,
    pub slot_left: Duration,
    /// No pending append has taken the slot that an append sent now would get.
    pub slot_is_free: bool,
    /// The stream has all that the next entry could carry, or the certificate that is wanted is at hand.
    pub body_is_ready: bool,
    /// Another archive could anchor later headers.
    pub lacks_headers: bool,
    /// The last pending entry does not count, so somebody else competes for the ledger's queue.
    pub is_contested: bool,
}

/// What to do about the running slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Action {
    /// Nothing: an entry sent now would only queue, and its headers grow stale.
    Skip,
    /// Look again after this long.
    Wait(Duration),
    /// Send what there is.
    Post,
}

/// A node goes later for each thing that it lacks, so that one with a fuller entry gets the slot.
pub(crate) fn next_action(state: SlotState) -> Action {
    let lead = (state.slot / LEADS_PER_SLOT).max(LEAD_MIN);
    let lead = lead / (1 + u32::from(!state.body_is_ready) + 2 * u32::from(state.lacks_headers));
    match state.slot_left.saturating_sub(lead) {
        _ if state.is_contested => Action::Post,
        _ if !state.slot_is_free => Action::Skip,
        Duration::ZERO => Action::Post,
        early => Action::Wait(early),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_append_goes_late_in_a_slot_that_is_free() {
        let ms = Duration::from_millis;
        let cases = [
            ("a slot has just begun", 12_000, 11_900, true, true, Action::Wait(ms(9900))),
            ("its last two seconds", 12_000, 2000, true, true, Action::Post),
            ("the first try was lost", 12_000, 1750, true, true, Action::Post),
            ("the other poster was first", 12_000, 1900, false, true, Action::Skip),
            ("just restarted: the other may do better", 12_000, 2000, true, false, Action::Wait(ms(1000))),
            ("just restarted, and there is no other", 12_000, 1000, true, false, Action::Post),
            ("a test's short slot", 100, 70, true, true, Action::Wait(ms(10))),
            ("a slot shorter than any lead", 20, 20, true, true, Action::Post),
        ];
        for (case, slot_ms, left_ms, slot_is_free, body_is_ready, expected) in cases {
            let state = SlotState {
                slot: ms(slot_ms),
                slot_left: ms(left_ms),
                slot_is_free,
                body_is_ready,
                lacks_headers: false,
                is_contested: false,
            };
            assert_eq!(next_action(SlotState { is_contested: true, ..state }), Action::Post, "{case}");
            assert_eq!(next_action(state), expected, "{case}");
        }
    }
}
