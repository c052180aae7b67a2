//! Paying events and filling struck cycles, over only the ranges in which something is due.
//!
//! Each event or cycle is a *job*, and one `sweep` finds the accounts of all the jobs that wait. Nobody becomes entitled
//! later, so one sweep is enough. A holder who is passed over is sought again when less of its holding is reserved.

mod sweep;

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use keelhaul_clearing::{
    AccountId, AssetId, Claim, Event, Lifecycle, Operation, Record, Reserved, Row, Seq, Status,
};
use keelhaul_protocol::{
    Io, Time, Topology,
    clerical::{Fact, Findings, Sought},
};

use self::sweep::Sweep;
use crate::{draft::Draft, facts::Facts, probe::Probe};

const ALL_ACCOUNTS: RangeInclusive<AccountId> = AccountId(0)..=AccountId(u32::MAX);
/// Each page's request lists them.
const SWEEP_ASSETS_MAX: usize = 16_384;
/// An executor may have been in the middle of a transaction. So a job that outlasts its sweep gets another, this much later.
const SWEEP_AGAIN_DELAY: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Duty {
    Pay,
    Fill,
}

/// Each has one sweep at a time, so that a short one need not wait for a pass over all accounts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Holders,
    Released,
    Orders,
}

/// One `pay_holders` or `fill_orders`.
pub(crate) struct Range {
    sweep: u64,
    pub duty: Duty,
    asset: AssetId,
    first: AccountId,
    pub count: u32,
    /// For how many of its accounts something is due.
    pub claims: u32,
}

impl Range {
    pub fn operation(&self) -> Operation {
        let &Self { asset, first, count, .. } = self;
        match self.duty {
            Duty::Pay => Operation::PayHolders { asset, first, count },
            Duty::Fill => Operation::FillOrders { asset, first, count },
        }
    }

    /// About how long a resolver takes over it.
    pub fn time(&self) -> Duration {
        let each_claim = if self.duty == Duty::Pay { 250 } else { 1_000 };
        Duration::from_nanos((2_000 + 50 * self.count + each_claim * self.claims).into())
    }
}

#[derive(Clone, Copy)]
enum Job {
    Event(Event),
    Cycle { is_odd: bool },
}

impl Job {
    /// Whether `later` is the same event or cycle. Numbers are used again, so this takes every change to be shown.
    fn goes_on_as(self, later: Self) -> bool {
        match (self, later) {
            (Self::Event(one), Self::Event(later)) => {
                one.number == later.number && later.entitled <= one.entitled
            }
            (Self::Cycle { is_odd }, Self::Cycle { is_odd: later }) => is_odd == later,
            _ => false,
        }
    }

    fn is_retiring(self) -> bool {
        matches!(self, Self::Event(event) if event.retire_ppm > 0)
    }
}

#[derive(Default)]
pub(crate) struct Ranges {
    jobs: BTreeMap<(Duty, AssetId), Job>,
    /// The accounts that each job has yet to be swept for, and the time before which it is not.
    unswept: BTreeMap<(Lane, AssetId), (RangeInclusive<AccountId>, Time)>,
    /// The assets whose issuers may not be known yet.
    unread: Vec<AssetId>,
    sweeps: BTreeMap<Lane, Sweep>,
    sweep_count: u64,
}

impl Duty {
    fn lane(self) -> Lane {
        if self == Self::Pay { Lane::Holders } else { Lane::Orders }
    }
}

impl Ranges {
    pub fn job_count(&self) -> usize {
        self.jobs.len()
    }

    pub fn has_work(&self) -> bool {
        !self.sweeps.is_empty() || !self.unswept.is_empty()
    }

    /// Since when some shard has not been searched, though it was asked.
    pub fn asking_since(&self) -> Option<Time> {
        self.sweeps.values().filter_map(Sweep::asking_since).min()
    }

    pub fn on_lifecycle(&mut self, Row { key, value }: &Row) {
        let lifecycle = if value.is_empty() { Lifecycle::default() } else { Lifecycle::decode(value) };
        let cycle = lifecycle.strike.map(|_| Job::Cycle { is_odd: !lifecycle.is_open_odd });
        self.set_job(Duty::Pay, AssetId(key.owner), lifecycle.event.map(Job::Event));
        self.set_job(Duty::Fill, AssetId(key.owner), cycle);
    }

    fn set_job(&mut self, duty: Duty, asset: AssetId, job: Option<Job>) {
        let before = match job {
            Some(job) => self.jobs.insert((duty, asset), job),
            None => self.jobs.remove(&(duty, asset)),
        };
        if before.zip(job).is_some_and(|(before, job)| before.goes_on_as(job)) {
            return;
        }
        if before.is_some() {
            self.unswept.remove(&(duty.lane(), asset));
            if duty == Duty::Pay {
                self.unswept.remove(&(Lane::Released, asset));
            }
            self.sweeps.values_mut().filter(|it| it.duty == duty).for_each(|it| _ = it.assets.remove(&asset));
        }
        if job.is_some() {
            self.unswept.insert((duty.lane(), asset), (ALL_ACCOUNTS, Time::ZERO));
            self.unread.extend((duty == Duty::Pay).then_some(asset));
        }
    }

    pub fn on_reserved(&mut self, Row { key, value }: &Row) {
        let (account, asset, _) = Reserved::in_row((*key, value));
        if self.jobs.get(&(Duty::Pay, asset)).is_some_and(|job| job.is_retiring()) {
            let (accounts, _) =
                self.unswept.entry((Lane::Released, asset)).or_insert((account..=account, Time::ZERO));
            *accounts = account.min(*accounts.start())..=account.max(*accounts.end());
        }
    }

    pub fn wanted_facts(&mut self, facts: &Facts) -> impl Iterator<Item = Fact> {
        self.unread.retain(|&asset| !facts.knows(Fact::Asset(asset)));
        self.unread.iter().copied().map(Fact::Asset)
    }

    /// Gives up its sweeps, as another clerk has been at work.
    pub fn start_over(&mut self) {
        for sweep in std::mem::take(&mut self.sweeps).into_values() {
            let lane = sweep.duty.lane();
            self.unswept
                .extend(sweep.assets.into_keys().map(|asset| ((lane, asset), (ALL_ACCOUNTS, Time::ZERO))));
        }
    }

    /// Ends and begins sweeps, and has them ask for their next pages. The feed has come to `seq`.
    pub fn poll(&mut self, seq: Seq, facts: &Facts, topology: &Topology, io: &mut dyn Io) {
        let now = io.now();
        for (lane, sweep) in self.sweeps.extract_if(.., |_, sweep| sweep.is_over()) {
            for (asset, had_range) in sweep.assets.into_iter().filter(|_| lane != Lane::Released) {
                if had_range || !self.jobs[&(sweep.duty, asset)].is_retiring() {
                    self.unswept.insert((lane, asset), (ALL_ACCOUNTS, now + SWEEP_AGAIN_DELAY));
                }
            }
        }
        for lane in [Lane::Released, Lane::Holders, Lane::Orders] {
            if !self.sweeps.contains_key(&lane)
                && let Some((sought, accounts)) = self.take_unswept(lane, facts, now)
            {
                self.sweep_count += 1;
                self.sweeps.insert(lane, Sweep::new(self.sweep_count, sought, accounts, seq, topology));
            }
        }
        self.sweeps.values_mut().for_each(|sweep| sweep.poll(io));
    }

    fn take_unswept(
        &mut self,
        lane: Lane,
        facts: &Facts,
        now: Time,
    ) -> Option<(Sought, RangeInclusive<AccountId>)> {
        let duty = if lane == Lane::Orders { Duty::Fill } else { Duty::Pay };
        let may_begin = |asset| {
            (duty == Duty::Fill || facts.knows(Fact::Asset(asset)))
                && !self.sweeps.values().any(|sweep| sweep.duty == duty && sweep.assets.contains_key(&asset))
        };
        let waiting = self
            .unswept
            .extract_if((lane, AssetId(0))..=(lane, AssetId(u32::MAX)), |&(_, asset), &mut (_, at)| {
                at <= now && may_begin(asset)
            });
        let (mut events, mut cycles, mut first, mut last) =
            (Vec::new(), Vec::new(), AccountId(u32::MAX), None);
        for ((_, asset), (accounts, _)) in waiting.take(SWEEP_ASSETS_MAX) {
            (first, last) = (first.min(*accounts.start()), last.max(Some(*accounts.end())));
            match self.jobs[&(duty, asset)] {
                Job::Event(event) => events.push((asset, event.retire_ppm)),
                Job::Cycle { is_odd } => cycles.push((asset, is_odd)),
            }
        }
        Some((
            if duty == Duty::Pay { Sought::Holders(events) } else { Sought::Orders(cycles) },
            first..=last?,
        ))
    }

    pub fn on_findings(&mut self, id: u64, findings: Option<&Findings>, facts: &Facts, now: Time) {
        let probe = Probe::new(facts);
        let holds = |asset, account, claim| match self.jobs.get(&(Duty::Pay, asset)) {
            Some(Job::Event(event)) if claim == Claim::Holding => {
                facts.asset(asset).and_then(|it| it.listing.security).is_some_and(|it| it.issuer != account)
                    && !event.has_passed(&probe, asset, account)
            }
            _ => true,
        };
        self.sweeps.values_mut().for_each(|sweep| sweep.on_findings(id, findings, holds, now));
    }

    /// The sweeps take turns in adding to the draft.
    pub fn fill(&mut self, draft: &mut Draft, allowance: Duration) {
        while self.sweeps.values().any(|sweep| !sweep.ranges.is_empty()) {
            for sweep in self.sweeps.values_mut().rev() {
                if !draft.has_room(allowance) {
                    return;
                }
                if let Some(range) =
                    sweep.ranges.pop_front().filter(|range| sweep.assets.contains_key(&range.asset))
                {
                    sweep.sent += 1;
                    draft.add_range(range);
                }
            }
        }
    }

    /// Ends a range that the feed has shown to end with this status, or that was never applied.
    pub fn finish(&mut self, range: Range, status: Option<Status>) {
        if let Some(sweep) = self.sweeps.values_mut().find(|sweep| sweep.number == range.sweep) {
            sweep.sent -= 1;
            if status.is_none() {
                sweep.ranges.push_front(range);
            }
        }
    }
}
