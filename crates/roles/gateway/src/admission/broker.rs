//! What a gateway keeps for one broker: its queue of admitted requests, and what it has in flight and has used.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::Time;

use super::{
    cost::Cost,
    pace::Pace,
    shares::Shares,
    trial::Trial,
    usage::{OVERRUN_TOLERANCE, UsageRecord},
    window::Work,
};
use crate::call::Submission;

/// About what a request costs in memory, besides its transactions.
const REQUEST_BYTES: u64 = 256;

/// What an admitted request holds until it ends.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reservation {
    pub(super) broker: BrokerId,
    /// How many transactions it has, and their size.
    pub(super) count: u64,
    pub(super) bytes: u64,
    pub(super) cost: Cost,
    /// Whether the venue is stopping an abuse with it.
    pub(super) is_urgent: bool,
    /// What its broker's pace was charged for it.
    pub(super) charged: Duration,
    /// Whether it counts towards the window that heavy brokers share.
    pub(super) is_heavy: bool,
    /// The running totals of rule time when it was sent on: its broker's, and that of all who are not heavy.
    pub(super) rule_time_before: Duration,
    pub(super) ordinary_rule_time_before: Duration,
}

impl Reservation {
    pub(super) fn new(submission: &Submission, cost: Cost) -> Self {
        Self {
            broker: submission.broker,
            count: submission.transactions.len() as u64,
            bytes: submission.transactions.bytes().len() as u64,
            cost,
            is_urgent: false,
            charged: Duration::ZERO,
            is_heavy: false,
            rule_time_before: Duration::ZERO,
            ordinary_rule_time_before: Duration::ZERO,
        }
    }

    /// What it takes up in its broker's window.
    pub(super) fn work(&self) -> Work {
        Work { rules: self.cost.rules, transactions: self.count }
    }

    pub(super) fn memory_bytes(&self) -> u64 {
        REQUEST_BYTES + self.bytes
    }
}

/// An admitted request that has not been sent on yet.
pub(super) struct Queued<Job> {
    pub job: Job,
    pub reservation: Reservation,
    pub since: Time,
    pub trial: Trial,
}

pub(super) struct Broker<Job> {
    pub queue: VecDeque<Queued<Job>>,
    pub queued_bytes: u64,
    /// What was sent on and has no result yet.
    pub in_flight: Work,
    pub pace: Pace,
    /// A broker has one trial at a time.
    pub is_on_trial: bool,
    /// The running total of the time that its rules have taken here.
    pub rule_time: Duration,
    pub usage: UsageRecord,
}

impl<Job> Default for Broker<Job> {
    fn default() -> Self {
        Self {
            queue: VecDeque::new(),
            queued_bytes: 0,
            in_flight: Work::default(),
            pace: Pace::default(),
            is_on_trial: false,
            rule_time: Duration::ZERO,
            usage: UsageRecord::default(),
        }
    }
}

impl<Job> Broker<Job> {
    /// Adds a request at the back. An urgent one passes all others, except those that it `must_follow`.
    pub fn enqueue(&mut self, request: Queued<Job>, must_follow: fn(&Job, &Job) -> bool) {
        self.queued_bytes += request.reservation.memory_bytes();
        let place = if request.reservation.is_urgent {
            let before = self.queue.iter().rposition(|queued| must_follow(&request.job, &queued.job));
            before.map_or(0, |before| before + 1)
        } else {
            self.queue.len()
        };
        self.queue.insert(place, request);
    }

    pub fn dequeue(&mut self) -> Option<Job> {
        let Queued { job, reservation, .. } = self.queue.pop_front()?;
        self.queued_bytes -= reservation.memory_bytes();
        Some(job)
    }

    /// Whether it has any request here that has not ended.
    pub fn is_busy(&self) -> bool {
        self.in_flight.transactions > 0 || !self.queue.is_empty() || self.is_on_trial
    }

    /// Whether the request at the front of the queue must pass a trial before it is sent on.
    pub fn awaits_trial(&self, shares: &Shares) -> bool {
        match self.queue[0].trial {
            Trial::Needed(_) => !shares.is_quiet(&self.usage),
            Trial::Running => true,
            Trial::Passed | Trial::Failed(_) => false,
        }
    }

    /// How much of the `rule_time` of a request that has just ended counts as an overrun. `of_others` is the time that
    /// the rules of brokers who are not heavy took while it was in flight.
    pub fn overrun(
        &self,
        request: &Reservation,
        rule_time: Duration,
        of_others: Duration,
        shares: &Shares,
    ) -> Duration {
        // What it had in flight before the request counts too, so many small requests overrun as a large one does.
        let beyond = (self.rule_time - request.rule_time_before).saturating_sub(OVERRUN_TOLERANCE);
        if request.cost.needs_trial() {
            beyond.min(rule_time)
        } else if shares.has_lighter_competitor(&self.usage, rule_time) {
            // A large honest broker's short calls add up too, before they are compiled or on a machine that stutters.
            // So short calls count half, and only beyond what the others' calls took meanwhile.
            beyond.saturating_sub(of_others).min(rule_time) / 2
        } else {
            Duration::ZERO
        }
    }
}
