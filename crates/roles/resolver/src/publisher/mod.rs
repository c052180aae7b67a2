//! Entries on their way out of the pipeline, as blocks and results.
//!
//! Any worker *packs* what the entries of a release did. One lane then *publishes* them in the log's order, which makes
//! their blocks, charges their requests, and answers their repeats. The node's thread only collects what comes out. While
//! little waits, it does both itself, and wakes nobody.

mod past;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use keelhaul_clearing::{BrokerId, Date, Packed, Seq, View, Write};
use keelhaul_engine::{Executed, Guard, Lane, Scheduler, Ticket, Workers};
use keelhaul_protocol::{
    archive::{Block, EncodedBlock},
    history::Particulars,
    log::Command,
    results::{BundleResult, Disposition},
    timing::log_limited,
};
use keelhaul_sequencing::{Admitted, Registry};
use parking_lot::Mutex;

use self::past::Past;
use crate::{
    block_buffer::size_of_block,
    entry::NumberedEntry,
    intake::Numbering,
    pipeline::{Pipeline, Release},
    recent_requests::RecentRequests,
    usage_meter::{UsageMeter, UsageNotes},
};

/// With so many releases under way, the node's thread helps with them before it executes more.
const UNDER_WAY_MAX: usize = 32;

/// An entry that is finished.
pub(crate) struct Published {
    pub block: Arc<EncodedBlock>,
    pub size_bytes: usize,
    /// The size of its transactions that got sequence numbers.
    pub sequenced_bytes: usize,
    pub writes: Packed<Write>,
    pub has_requests: bool,
    /// The senders of the requests whose rules took any time, and that time.
    pub rule_times: Vec<(BrokerId, Duration)>,
    /// Only a bundle that counted has one.
    pub result: Option<BundleResult>,
    /// How many of its requests their keys did not allow.
    pub unauthorized_count: usize,
}

pub(crate) struct Publisher {
    lane: Lane<Press>,
    under_way: VecDeque<Ticket<Vec<Published>>>,
    /// They come before those that are under way.
    done: VecDeque<Published>,
}

/// What the lane owns.
pub(crate) struct Press {
    /// The business date after the last entry.
    date: Date,
    numbering: Arc<Mutex<Numbering>>,
    past: Past,
    recent_requests: RecentRequests,
    pub usage: UsageMeter,
}

impl Publisher {
    /// One for a pipeline that is new.
    pub fn new(pipeline: &Pipeline, scheduler: &Scheduler) -> Self {
        let press = Press {
            date: pipeline.book.date(),
            numbering: pipeline.numbering.clone(),
            past: Past::new(pipeline.registry().clone()),
            recent_requests: RecentRequests::default(),
            usage: UsageMeter::default(),
        };
        Self { lane: scheduler.lane(press), under_way: VecDeque::new(), done: VecDeque::new() }
    }

    /// Takes the next entries, and the `usage` that was noted since the last.
    pub fn push(&mut self, release: Release, usage: &mut UsageNotes, executors: usize, workers: &Workers) {
        let size = release.entries.iter().map(|entry| entry.length).sum();
        let notes = usage.take();
        let Release { entries, runs, spent } = release;
        let pack = move || {
            drop(spent);
            runs.pack()
        };
        let publish = move |press: &mut Press, packed: Vec<Executed>| {
            press.usage.take_in(notes);
            press.recent_requests.trim();
            let mut packed = packed.into_iter();
            Vec::from_iter(entries.into_iter().map(|entry| press.publish(entry, packed.next(), executors)))
        };
        if self.is_idle() && !workers.pay_for(size) {
            self.done.extend(publish(&mut self.lane.lock(), pack()));
        } else {
            self.under_way.push_back(self.lane.ask_after(pack, publish));
            workers.scheduler().share();
            self.settle(UNDER_WAY_MAX);
        }
    }

    /// The next entry, if it is finished.
    pub fn pop(&mut self) -> Option<Published> {
        if self.done.is_empty() {
            self.done.extend(self.under_way.front()?.try_take()?);
            self.under_way.pop_front();
        }
        self.done.pop_front()
    }

    /// Waits until at most so many releases are under way.
    pub fn settle(&mut self, under_way_max: usize) {
        for ticket in self.under_way.drain(..self.under_way.len().saturating_sub(under_way_max)) {
            self.done.extend(ticket.wait());
        }
    }

    /// What the lane has made of all that was released, unless some of that is under way.
    pub fn press(&self) -> Option<Guard<'_, Press>> {
        self.is_idle().then(|| self.lane.lock())
    }

    fn is_idle(&self) -> bool {
        self.under_way.is_empty()
    }
}

impl Press {
    /// The registry as of the last entry.
    pub fn registry(&mut self) -> Registry {
        self.past.replay()
    }

    /// An entry that was not `packed` here has come with its block.
    fn publish(&mut self, entry: NumberedEntry, packed: Option<Executed>, executors: usize) -> Published {
        let NumberedEntry { index, link, command, credentials, admitted, last, fetched, .. } = entry;
        let Executed { outcomes, details, writes, runs, brokers, new_date, new_entries } =
            packed.or(fetched).expect("an entry is executed or copied");
        let particulars = Particulars { date: self.date, details };
        self.date = new_date.unwrap_or(self.date);
        let block = Block { index, link, command, outcomes, particulars, writes, runs, brokers };
        let mut published = Published {
            block: Arc::new((&block).into()),
            size_bytes: size_of_block(&block),
            sequenced_bytes: 0,
            writes: block.writes.clone(),
            has_requests: !block.command.requests().is_empty(),
            rule_times: Vec::new(),
            result: None,
            unauthorized_count: 0,
        };
        self.past.push(&published.block, published.size_bytes, || self.numbering.lock().registry.clone());
        let (Command::Bundle(bundle), Admitted::Bundle(dispositions, _)) = (&block.command, admitted) else {
            return published;
        };
        let sequenced = bundle.requests.iter().zip(&dispositions);
        let sequenced = sequenced.filter(|(_, it)| matches!(it, Disposition::Sequenced { .. }));
        published.sequenced_bytes = sequenced.map(|(request, _)| request.transaction_bytes()).sum();
        let (refused, gateway) =
            (credentials.map_or(0, |it| it.unauthorized_count(bundle)), bundle.channel.gateway);
        if refused > 0 {
            log_limited!(warn, %gateway, refused, "left out requests that their keys did not allow, or that need a feature level which the venue has yet to activate: a key has just ended, or the gateway lies");
        }
        let seq = |place| Seq(last.0 - block.outcomes.len() as u64 + 1 + u64::from(place));
        let details = block.particulars.details.iter();
        let reasons: Vec<_> =
            details.filter_map(|(place, detail)| Some((seq(place), detail.reason()?))).collect();
        let result = BundleResult {
            usage: self.usage.take(&dispositions, &block.outcomes, &new_entries, executors),
            originals: self.recent_requests.finish(&block, &published.block, &dispositions, &reasons),
            channel: bundle.channel,
            number: bundle.number,
            index,
            seq: last,
            dispositions,
            outcomes: block.outcomes.clone(),
            reasons,
            timing: Default::default(),
        };
        published.rule_times = rule_times(&block.command, result.usage.iter().map(|usage| usage.rule_time));
        Published { result: Some(result), unauthorized_count: refused, ..published }
    }
}

/// Those of the `times` of an entry's requests that are not 0, each with its sender.
pub(crate) fn rule_times(
    command: &Command,
    times: impl Iterator<Item = Duration>,
) -> Vec<(BrokerId, Duration)> {
    let slow = command.requests().iter().zip(times).filter(|(_, time)| !time.is_zero());
    slow.filter_map(|(request, time)| Some((request.sender()?, time))).collect()
}
