//! The replies of blocks that are on their way to a resolver.
//!
//! A busy archive's round trip takes longer than a reply takes to apply. So one that is far behind is sent the next
//! replies unasked, and its requests acknowledge them.

use std::collections::VecDeque;

use keelhaul_protocol::{archive::REPLIES_AHEAD_MAX, log::LogIndex, timing::FAR_BEHIND_ENTRIES};

/// The last block of each reply that is not acknowledged.
#[derive(Default)]
pub(super) struct Window(VecDeque<LogIndex>);

impl Window {
    /// Takes a request, and says after which block to go on. One that acknowledges no reply starts afresh.
    pub fn on_request(&mut self, after: LogIndex) -> LogIndex {
        let acknowledged = self.0.iter().position(|&end| end == after).map_or(self.0.len(), |it| it + 1);
        self.0.drain(..acknowledged);
        self.0.back().copied().unwrap_or(after)
    }

    /// Notes a reply, and says whether the next should follow unasked.
    pub fn on_reply(&mut self, last: LogIndex, stored: LogIndex) -> bool {
        self.0.push_back(last);
        self.0.len() <= REPLIES_AHEAD_MAX && stored.0 > last.0 + FAR_BEHIND_ENTRIES
    }
}
