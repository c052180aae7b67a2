//! How much of one broker's work may be in the log and not yet executed.
//!
//! Whatever is sequenced holds up all that comes after it, and cannot be taken back. So a broker has a window, and
//! what does not fit waits at the gateway, behind only that broker's own requests. The window counts what the work
//! *can* take, so it bounds the wait that a broker can cause however well it has behaved before.
//!
//! On top of its own window, a broker is *lent* a part of what the others have in flight, so that windows grow when
//! results are slow for everybody.

use std::time::Duration;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::Time;

use super::{
    cost::Cost,
    overload::Overload,
    shares::{FRACTION_OF_OTHERS, Shares},
    usage::UsageRecord,
};

/// However slow the cluster is, a window holds this many transactions: 100 ms of a broker that sends half the peak.
const TRANSACTIONS_MIN: f64 = 4_096.0;
/// On a faster one, it holds as many as get their results in this time, on top of a commit.
const TRANSACTIONS_TIME: Duration = Duration::from_millis(20);
/// Where the log is far away, a window grows to this many commits' time. The rules of a broker that sends half the
/// peak *can* take about seven seconds each second, and each call is in flight for about two commits' time.
const WINDOW_COMMITS: u32 = 16;
/// A broker counts towards what is lent with at most a window divided by this, so a few cannot lend each other much.
const LENDING_CAP_DIVISOR: u32 = 2;
/// For short calls to popular rules so many times as much is lent, which is half of what the others have in flight.
/// A broker that sends half the peak then keeps up even while results take four times as long as usual.
const SHORT_CALLS_FACTOR: u32 = 4;
/// The venue is lent so many times as many transactions, as it submits the trades between brokers, which are more than
/// an eighth of all.
const VENUE_FACTOR: u64 = 4;
/// A slow rule does not stop commits, so this long without a commit is no broker's doing.
const LOG_STALL_MIN: Duration = Duration::from_millis(50);

/// An amount of work in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Work {
    /// The longest that its rules can take.
    pub rules: Duration,
    pub transactions: u64,
}

impl std::ops::Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { rules: self.rules + other.rules, transactions: self.transactions + other.transactions }
    }
}

impl std::ops::Sub for Work {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { rules: self.rules - other.rules, transactions: self.transactions - other.transactions }
    }
}

/// What all windows at this gateway have in common.
pub(super) struct Windows {
    /// A broker's window at all gateways together, before anything is lent.
    pub time: Duration,
    pub gateways: usize,
    /// What all brokers have in flight here, as far as it counts towards lending.
    lendable: Work,
    /// When the log last committed anything of this gateway's, and whether that is as long ago as in a failover.
    pub committed_at: Time,
    pub is_log_stalled: bool,
}

impl Windows {
    pub fn new(time: Duration, gateways: usize) -> Self {
        Self {
            time,
            gateways: gateways.max(1),
            lendable: Work::default(),
            committed_at: Time::ZERO,
            is_log_stalled: false,
        }
    }

    pub fn advance(&mut self, now: Time) {
        if self.lendable == Work::default() {
            self.committed_at = now;
        }
        self.is_log_stalled = now > self.committed_at + LOG_STALL_MIN;
    }

    /// How much of what one broker has in flight counts towards lending.
    fn counted(&self, in_flight: Work) -> Work {
        Work {
            rules: in_flight.rules.min(self.time / LENDING_CAP_DIVISOR),
            transactions: in_flight
                .transactions
                .min(TRANSACTIONS_MIN as u64 / u64::from(LENDING_CAP_DIVISOR)),
        }
    }

    /// Whether rules that can take this long are more than one gateway's part of a window.
    pub fn exceeds_gateway_part(&self, rules: Duration) -> bool {
        rules > self.time / self.gateways as u32
    }

    /// Changes what a broker has in flight.
    pub fn set(&mut self, in_flight: &mut Work, to: Work) {
        self.lendable = self.lendable + self.counted(to) - self.counted(*in_flight);
        *in_flight = to;
    }

    /// What a broker may have in flight on top of its own window. When everybody has much in flight, as after a
    /// failover, a small part of that cannot be what keeps the others waiting.
    fn lent(&self, in_flight: Work, usage: &UsageRecord) -> Work {
        // The others are taken to have as much in flight at each of the other gateways as they have here.
        let fraction = FRACTION_OF_OTHERS * self.gateways as f64 * usage.local_fraction(self.gateways);
        let others = self.lendable - self.counted(in_flight);
        Work {
            rules: others.rules.mul_f64(fraction),
            transactions: (others.transactions as f64 * fraction) as u64,
        }
    }

    /// Whether a broker's window has room for a request. An empty window takes any one.
    pub fn has_room(
        &self,
        (id, in_flight, usage): (BrokerId, Work, &UsageRecord),
        (work, cost): (Work, Cost),
        shares: &Shares,
        overload: &Overload,
    ) -> bool {
        // The venue's bulk work, such as its set-up, delays nobody while no broker is sending.
        let is_alone = overload.in_flight == in_flight.transactions && !shares.are_others_active(usage);
        if in_flight == Work::default() || (id == BrokerId::VENUE && is_alone) {
            return true;
        }
        let (after, lent, local_fraction) =
            (in_flight + work, self.lent(in_flight, usage), usage.local_fraction(self.gateways));
        let own_time = self.time.max(WINDOW_COMMITS * overload.commit_floor()).mul_f64(local_fraction);
        let own_count =
            (overload.in_flight_at(TRANSACTIONS_TIME) * shares.part_of_idle(usage)).max(TRANSACTIONS_MIN);
        let lent_count =
            if id == BrokerId::VENUE { VENUE_FACTOR * lent.transactions } else { lent.transactions };
        // Time is lent for popular rules, which could stall the venue without this broker's help. With any other rule
        // a broker could cause a queue and then borrow against it, so it borrows only while the log is the cause.
        let lent_time = match cost.calls_unpopular_rule {
            true if !self.is_log_stalled => Duration::ZERO,
            false if !cost.needs_trial() => SHORT_CALLS_FACTOR * lent.rules,
            _ => lent.rules,
        };
        after.rules <= own_time + lent_time && after.transactions <= own_count as u64 + lent_count
    }
}
