//! How much may be on its way to a peer.
//!
//! A replica stores with one sync all that came during the last, and acknowledges nothing meanwhile. So a fixed window
//! would bound what a sync stores, and these grow with the time that one takes.

use std::time::Duration;

use raft::{ProgressState, eraftpb::Message};

use crate::{
    log::weight,
    member::{MESSAGE_BYTES_MAX, Member},
    ranking::Ranking,
};

/// Appends on their way to one follower. At one batch a millisecond, it covers the time of an election.
pub const APPENDS_IN_FLIGHT_MAX: usize = 64;
/// The same for large ones, as when a follower catches up. More would hold up the leader's other traffic, and
/// overflow the link's queue, after which all would be sent again.
const LARGE_APPENDS_IN_FLIGHT_MAX: usize = 4;
/// A slow disk is allowed one append for each such time that its sync takes. Batches are twice as far apart, and the
/// window must hold those of two syncs: the one that runs, and the next.
const SYNC_TIME_PER_APPEND: Duration = Duration::from_millis(1);
/// But no more than this, which leaves a quarter of the link's queue free.
const SLOW_WINDOW_BYTES_MAX: usize = 12 << 20;
/// A replica that recovers asks for one range at a time, so it asks for one message's worth for each such time.
const SYNC_TIME_PER_RANGE_MESSAGE: Duration = Duration::from_millis(5);
/// Reading and encoding more would hold up the source's turn.
pub const RANGE_BYTES_MAX: usize = 6 * MESSAGE_BYTES_MAX;

/// Bounds what an append, and those after it, put on the link to a follower that is behind.
pub fn bound_in_flight(member: &mut Member, ranking: &Ranking, append: &mut Message) {
    // The library repeats a probe at every heartbeat until it is answered, and one entry probes as well as many.
    if member.raft.prs().get(append.to).is_some_and(|follower| follower.state == ProgressState::Probe) {
        append.entries.truncate(1);
    }
    let bytes: usize = append.entries.iter().map(|entry| weight(&entry.data)).sum();
    if let Some(room) = SLOW_WINDOW_BYTES_MAX.checked_div(bytes) {
        let usual =
            if bytes > MESSAGE_BYTES_MAX / 2 { LARGE_APPENDS_IN_FLIGHT_MAX } else { APPENDS_IN_FLIGHT_MAX };
        let for_its_disk = ranking.sync_time(append.to).div_duration_f64(SYNC_TIME_PER_APPEND) as usize;
        member.raft.adjust_max_inflight_msgs(append.to, usual.max(for_its_disk.min(room)));
    }
}

/// Sends one more append to each slow follower that is behind and has room. The library fills a window only as it is
/// answered, and then only as far as one turn may read.
pub fn refill(member: &mut Member, ranking: &Ranking) {
    if !member.is_leader() || member.is_unheard() {
        return;
    }
    for peer in member.peers().iter() {
        let lacks_entries = member.raft.prs().get(peer).is_some_and(|sent| {
            sent.state == ProgressState::Replicate && sent.next_idx <= member.raft.raft_log.last_index()
        });
        if lacks_entries && ranking.sync_time(peer) > member.timers.heartbeat {
            member.raft.send_append(peer);
        }
    }
}

/// How much a replica that recovers asks for at once.
pub fn range_bytes(member: &Member) -> usize {
    let messages = member.timers.sync_time.div_duration_f64(SYNC_TIME_PER_RANGE_MESSAGE) as usize;
    messages.saturating_mul(MESSAGE_BYTES_MAX).clamp(MESSAGE_BYTES_MAX, RANGE_BYTES_MAX)
}
