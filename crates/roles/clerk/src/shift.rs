//! Which clerk works.
//!
//! The clerks elect nobody, and never hear each other. They share one stream, whose every number the log applies once. A clerk
//! plans only on a state that includes all the stream's earlier transactions, so no work is sequenced twice. Whoever got the
//! last request in goes on. Another begins only if it has work, and the stream stands still for a while.

use std::time::Duration;

use keelhaul_clearing::Seq;
use keelhaul_protocol::{NodeId, Time};

/// How long the first clerk waits, and how much longer each of the next few, so that they seldom begin together.
const PATIENCE: Duration = Duration::from_millis(200);
const STAGGER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Shift {
    patience: Duration,
    /// The number that the stream expects, or 0 if that is not known.
    pub next_number: u64,
    /// Whether this clerk made the stream's last request.
    pub is_ours: bool,
    /// It plans nothing until the feed has come so far.
    min_seq: Seq,
    /// Since when it has had work while the stream stood still, and until when it knows that it did.
    waiting_since: Option<Time>,
    still_at: Time,
}

impl Shift {
    pub fn new(id: NodeId) -> Self {
        Self { patience: PATIENCE + STAGGER * u32::from(id.index % 4), ..Self::default() }
    }

    /// Takes in where the stream stood, at some time after `asked_at`. Says whether another clerk has moved it.
    pub fn hear(&mut self, next_number: u64, sequenced: Seq, asked_at: Time) -> bool {
        self.still_at = asked_at;
        // Both numbers go back when a request is struck. But not past one that has its receipt.
        let has_moved = next_number > self.next_number || (next_number < self.next_number && !self.is_ours);
        if has_moved {
            self.lose();
            (self.next_number, self.min_seq) = (next_number, sequenced);
        } else if next_number == self.next_number {
            self.min_seq = self.min_seq.min(sequenced);
        }
        has_moved
    }

    pub fn lose(&mut self) {
        if std::mem::take(&mut self.is_ours) {
            tracing::info!("standing by, as another clerk may be at work");
        }
        (self.next_number, self.waiting_since) = (0, None);
    }

    pub fn win(&mut self, transactions: usize) {
        if !std::mem::replace(&mut self.is_ours, true) {
            tracing::info!("this clerk is now the one at work");
        }
        self.next_number += transactions as u64;
    }

    pub fn may_work(&mut self, has_work: bool, applied: Seq, now: Time) -> bool {
        self.waiting_since = has_work.then(|| self.waiting_since.unwrap_or(now));
        let has_waited = self.waiting_since.is_some_and(|since| self.still_at >= since + self.patience);
        self.next_number > 0 && applied >= self.min_seq && (self.is_ours || has_waited)
    }
}

#[test]
fn a_clerk_does_not_wait_for_transactions_that_were_struck() {
    for number_afterwards in [3, 5] {
        let mut shift = Shift::default();
        assert!(shift.hear(5, Seq(90), Time::ZERO) && !shift.may_work(true, Seq(80), Time::ZERO));
        shift.hear(number_afterwards, Seq(80), Time::ZERO);
        assert!(shift.may_work(true, Seq(80), Time::ZERO) && shift.next_number == number_afterwards);
    }
}
