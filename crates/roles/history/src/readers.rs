//! Answering gateways' questions, each on one of a few workers.
//!
//! After an outage brokers ask about thousands of ids of about the same time. Those lie together in the index, so one
//! worker answers all of them at once. Brokers take turns, since some cannot open a stream without an answer.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_disk::Task;
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::{Lookup, LookupResult},
    log::Reference,
    timing::{GATEWAY_CALL_TIMEOUT, log_limited},
};
use keelhaul_store::{Store, is_damage};

use crate::{by_reference, moment, statement::statement, view::HistoryView};

const WORKERS: usize = 3;
/// A statement waits for a distant store ten times as long as it computes, so three workers would answer only 100 a second.
const DISTANT_WORKERS: usize = 24;
/// An answer from the store stops at this many transactions, whatever was asked for.
const ENTRIES_MAX: u32 = 8_192;
/// Ids are looked for together if their times are this close, which keeps one search to a few dozen row groups.
const TOGETHER_MS: u64 = 2_000;
const WAITING_MAX: usize = 4096;
/// A gateway asks again for as long as it cares, so a question that has waited this long is dropped.
const WAIT_MAX: Duration = GATEWAY_CALL_TIMEOUT.checked_div(2).expect("two is not zero");
/// A search that finds no worker by then is left to the next archive. If it were begun later, both would make it, just when
/// the store or the cores are full.
const SEARCH_WAIT_MAX: Duration = Lookup::SEARCH_PATIENCE.checked_div(2).expect("two is not zero");

/// Who asked, and its number for the question.
pub type Asker = (NodeId, u64);

type Reader = Task<io::Result<Vec<LookupResult>>>;

pub(crate) struct Readers {
    /// Each with those whose questions it is working on.
    workers: Vec<(Reader, Vec<Asker>)>,
    /// Each with when it came.
    waiting: VecDeque<(Asker, Lookup, Time)>,
    /// When a worker last began on each broker's question, and on one that names no broker.
    turns: BTreeMap<Option<BrokerId>, u64>,
    turn_count: u64,
    pub answers: Vec<(Asker, LookupResult)>,
    pub answer_count: u64,
}

/// The last transaction that a view must hold to answer a question. `None` if it is not for the historian.
pub(crate) fn reach(lookup: &Lookup) -> Option<Seq> {
    match *lookup {
        Lookup::Entries { from, .. } | Lookup::Transactions { from, .. } => Some(from),
        Lookup::Statement(query) => Some(query.to),
        Lookup::ByReference(ref query) => Some(query.to),
        Lookup::Steps(ref query) => Some(query.to),
        Lookup::Moment { query, .. } => Some(query.reach()),
        Lookup::Reference { min_seq, .. } => Some(min_seq),
        Lookup::Recall { through, .. } | Lookup::Moves { through, .. } => Some(through),
        Lookup::Skip { .. } | Lookup::Annexes { .. } => Some(Seq(0)),
        _ => None,
    }
}

fn broker_of(lookup: &Lookup) -> Option<BrokerId> {
    match lookup {
        Lookup::Reference { reference, .. } => Some(reference.broker()),
        Lookup::Recall { stream, .. } => Some(stream.broker),
        Lookup::Entries { repeater, .. } => *repeater,
        Lookup::Moment { reader, .. } => Some(*reader),
        Lookup::Statement(query) => Some(query.reader),
        Lookup::ByReference(query) => Some(query.reader),
        _ => None,
    }
}

/// The id that a question is about, and when that was made.
fn id_of(lookup: &Lookup) -> Option<(Reference<&str>, u64)> {
    let Lookup::Reference { reference, .. } = lookup else { return None };
    Some((reference.borrowed(), reference.id()?.made_at_ms()))
}

/// Answers one question, or several about ids.
fn answer(view: &HistoryView, lookups: &[Lookup]) -> io::Result<Vec<LookupResult>> {
    let ids: Vec<_> = lookups.iter().filter_map(id_of).map(|(id, _)| id).collect();
    if !ids.is_empty() {
        return Ok(view.find_ids(&ids)?.into_iter().map(LookupResult::Reference).collect());
    }
    Ok(vec![match lookups[0] {
        Lookup::Entries { from, limit, .. } if from <= view.catalog.stored() => {
            let read = view.stored_entries(from.max(Seq(1)), limit.clamp(1, ENTRIES_MAX) as usize);
            match (read, view.kept_after_loss) {
                (Err(error), Some(kept)) if is_damage(&error) => {
                    LookupResult::Pruned(view.end_of_loss(from)?.min(kept))
                }
                (read, _) => LookupResult::Entries(read?),
            }
        }
        Lookup::Entries { from, limit, repeater, .. } => {
            let found = LookupResult::Entries(Vec::from_iter(
                view.tail.iter().next_back().map(|it| it.bundle.clone()),
            ));
            if repeater.is_some() { found.cut(from, limit) } else { found }
        }
        Lookup::Transactions { from, limit } => {
            let entries = Lookup::Entries { from, limit, min_seq: from, repeater: None };
            answer(view, &[entries])?.remove(0).into_transactions()
        }
        Lookup::Statement(query) => LookupResult::Statement(statement(view, query)?),
        Lookup::Reference { ref reference, .. } => {
            LookupResult::Reference(view.find_number(reference.borrowed())?)
        }
        Lookup::Recall { ref stream, through } => LookupResult::Recall(view.recall(stream, through)?),
        Lookup::Moves { after, through } => {
            let (moves, end) = view.moves(after, through);
            LookupResult::Moves(moves, end)
        }
        // An answer without the annex would say that it is lost, and a mirror would keep the body alone.
        Lookup::Annexes { last, .. } if last > view.catalog.stored() => {
            return Err(io::Error::other(format!("the index has yet to reach transaction {last}")));
        }
        Lookup::Annexes { from, first, last } => {
            let annex = view.stored_annex(first, last)?;
            LookupResult::Annexes(Vec::from_iter(annex.map(|annex| (from, annex))))
        }
        Lookup::Moment { query, .. } => LookupResult::Moment(moment::answer(view, query)?),
        Lookup::ByReference(ref query) => LookupResult::ByReference(by_reference::find(view, query)?),
        Lookup::Steps(ref query) => LookupResult::Steps(crate::instructions::history(view, query)?),
        Lookup::Skip { broker, from } => LookupResult::Skip(view.skip(broker, from)?),
        _ => unreachable!("only a question with a reach is taken in"),
    }])
}

impl Readers {
    /// Its threads have this name, and give way to the node's main job if it `yields`.
    pub fn new(name: &'static str, store: &dyn Store, yields: bool) -> Self {
        // A page of the whole book makes its own calls side by side.
        let count = if store.is_distant() && !yields { DISTANT_WORKERS } else { WORKERS };
        let mut workers =
            Vec::from_iter((0..count).map(|_| (Task::new(name, store.is_simulated()), Vec::new())));
        workers.iter_mut().for_each(|(worker, _)| worker.set_late(!yields));
        let (waiting, turns, answers) = Default::default();
        Self { workers, waiting, turns, turn_count: 0, answers, answer_count: 0 }
    }

    pub fn is_busy(&self) -> bool {
        self.workers.iter().any(|(worker, _)| worker.is_busy())
    }

    /// Lines a question up, unless it repeats one that is being answered.
    pub fn ask(&mut self, asker: Asker, lookup: Lookup, now: Time) {
        // Another firm may run a mirror, so it has one place in the line.
        if asker.0.role == Role::Mirror {
            self.waiting.retain(|&((node, _), ..)| node != asker.0);
        }
        let is_repeat = self.workers.iter().any(|(_, current)| current.contains(&asker))
            || self.waiting.iter().any(|&(waiting, ..)| waiting == asker);
        let is_first = || self.waiting.iter().all(|(_, other, _)| broker_of(other) != broker_of(&lookup));
        if !is_repeat && (self.waiting.len() < WAITING_MAX || is_first()) {
            self.waiting.push_back((asker, lookup, now));
        }
    }

    /// Collects finished answers, and says whether a read failed. Its asker gets no answer, and asks another node.
    pub fn poll(&mut self, now: Time) -> bool {
        let mut has_failed = false;
        for (worker, current) in &mut self.workers {
            let Some(result) = worker.poll(now) else { continue };
            let askers = std::mem::take(current);
            match result {
                Ok(results) => {
                    self.answer_count += results.len() as u64;
                    self.answers.extend(askers.into_iter().zip(results));
                }
                Err(error) => {
                    has_failed = true;
                    log_limited!(warn, %error, "cannot read history from the store");
                }
            }
        }
        has_failed
    }

    /// Gives each idle worker a question that history up to `end` can answer: the oldest of whoever had a turn longest ago.
    pub fn advance(&mut self, end: Seq, view: impl Fn(Seq) -> HistoryView, now: Time) {
        while self.waiting.pop_front_if(|&mut (.., asked_at)| now >= asked_at + WAIT_MAX).is_some() {}
        for (worker, current) in self.workers.iter_mut().filter(|(worker, _)| !worker.is_busy()) {
            let ready =
                self.waiting.iter().enumerate().filter(|(_, (_, lookup, _))| reach(lookup) <= Some(end));
            let next = ready
                .min_by_key(|(_, (_, lookup, _))| self.turns.get(&broker_of(lookup)))
                .map(|(place, _)| place);
            let Some((asker, lookup, _)) = next.and_then(|place| self.waiting.remove(place)) else { break };
            self.turn_count += 1;
            self.turns.insert(broker_of(&lookup), self.turn_count);
            let made_at = id_of(&lookup).map(|(_, time)| time);
            let mut lookups = vec![lookup];
            current.push(asker);
            self.waiting.retain(|(asker, other, _)| {
                let is_near =
                    made_at.zip(id_of(other)).is_some_and(|(own, (_, it))| own.abs_diff(it) <= TOGETHER_MS);
                let is_taken = is_near && reach(other) <= Some(end);
                current.extend(is_taken.then_some(asker));
                lookups.extend(is_taken.then(|| other.clone()));
                !is_taken
            });
            let view = view(lookups.iter().filter_map(reach).max().expect("each question has a reach"));
            worker.start(async move { answer(&view, &lookups) });
        }
        let is_stale = |&(.., asked_at): &(_, _, Time)| now >= asked_at + SEARCH_WAIT_MAX;
        if self.waiting.front().is_some_and(is_stale) {
            self.waiting.retain(|it| !(is_stale(it) && it.1.is_search() && reach(&it.1) <= Some(end)));
        }
    }
}
