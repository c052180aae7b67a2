//! All that a clerk has at feature level 2, and its turn: apply the feed, read what is lacking, plan, and submit.

use std::{collections::VecDeque, time::Duration};

use keelhaul_clearing::{RowKey, Seq, Status, Table, Write};
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    clerical::{Extract, Fact, Inquiry, Receipt},
    keys::KeyProof,
};

use crate::{
    IDLE_READ_PERIOD,
    draft::{Draft, Task},
    facts::Facts,
    feed::Feed,
    instructions::Instructions,
    metrics::Totals,
    outbox::{Outbox, Sent},
    ranges::Ranges,
    reader::{Asked, Reader},
    shift::Shift,
};

/// The tables that it follows whole, in the order in which it loads them.
const TABLES: [Table; 3] = [Table::Instruction, Table::PaidRange, Table::Lifecycle];
/// A read keeps a resolver for about a third of a millisecond. A module counts for many facts.
const READ_FACTS_MAX: usize = 4_096;
const RULE_FACTS: usize = 64;
const TURN_WRITES: usize = 32_768;
/// A plan on older facts would often fail.
const LAG_MAX: Duration = Duration::from_secs(1);
/// While it has work, it looks at its timers and at the stream this often.
const TICK: Duration = Duration::from_millis(5);
const BUSY_READ_PERIOD: Duration = Duration::from_millis(50);
const IDLE_TICK: Duration = Duration::from_millis(50);

pub(crate) struct Desk {
    pub feed: Feed,
    /// The next page to load.
    pub loading: Option<(u16, RowKey)>,
    /// The pages agree with each other once the feed has come so far.
    loaded_at: Seq,
    pub facts: Facts,
    pub instructions: Instructions,
    pub ranges: Ranges,
    pub shift: Shift,
    draft: Draft,
    pub outbox: Outbox,
    /// The requests that were applied and that the feed has yet to show, each with its last transaction and its statuses.
    applied: VecDeque<(Seq, Draft, Vec<Status>)>,
}

impl Desk {
    /// Unless the venue `has_rows` where the feed begins, nothing need be loaded.
    pub fn new(id: NodeId, topology: &Topology, feed: Feed, has_rows: bool) -> Self {
        let (facts, instructions, ranges, draft, applied) = Default::default();
        let (shift, outbox) = (Shift::new(id), Outbox::new(ReplicaClient::new(id, Role::Gateway, topology)));
        let loading = has_rows.then_some((0, RowKey::first(TABLES[0], 0)));
        Self { feed, loading, loaded_at: Seq(0), facts, instructions, ranges, shift, draft, outbox, applied }
    }

    fn apply(&mut self, write: &Write, now: Time) {
        self.facts.apply(write, |change| self.instructions.note(change));
        match write {
            Write::Row(row) if row.key.table == Table::Instruction => self.instructions.set(row, now),
            Write::Row(row) if row.key.table == Table::Lifecycle => self.ranges.on_lifecycle(row),
            Write::Row(row) if row.key.table == Table::Reserved => self.ranges.on_reserved(row),
            _ => {}
        }
    }

    pub fn on_extract(&mut self, asked: Asked, seq: Seq, extract: &Extract, now: Time) {
        match asked.inquiry {
            Inquiry::Facts(facts) => {
                self.facts.learn(&facts, extract.writes.iter());
                self.instructions.on_read(&facts);
                self.facts.evict(2 * facts.len(), |fact| self.instructions.awaits(fact));
            }
            Inquiry::Rows(_, from) => {
                extract.writes.iter().for_each(|write| self.apply(&write, now));
                let next_table = TABLES.into_iter().skip_while(|&table| table != from.table).nth(1);
                self.loading = extract.resume.or(next_table.map(|table| (0, RowKey::first(table, 0))));
                self.loaded_at = self.loaded_at.max(seq);
                if self.loading.is_none() {
                    tracing::info!(instructions = self.instructions.counts().0, "loaded the open work");
                }
            }
        }
        if let Some(passed) = self.outbox.take_if_passed(extract.next_number) {
            self.withdraw(passed, now);
        }
        if self.outbox.sent.is_none() && self.shift.hear(extract.next_number, extract.sequenced, asked.at) {
            self.outbox.trouble = None;
            self.withdraw(Draft::default(), now);
            self.ranges.start_over();
        }
    }

    pub fn on_receipt(&mut self, id: u64, receipt: Receipt, totals: &mut Totals, now: Time) {
        let Some(Sent { draft, sendings, .. }) = self.outbox.on_receipt(id, &receipt, now) else { return };
        match receipt {
            // A repeat of a request that was sent only once repeats another clerk's.
            Receipt::Applied { last, statuses, time }
                if statuses.len() == draft.tasks.len() && (time.is_some() || sendings > 1) =>
            {
                draft.tasks.iter().zip(&statuses).for_each(|(task, &status)| totals.count(task, status));
                self.shift.win(statuses.len());
                self.applied.push_back((last, draft, statuses));
            }
            Receipt::Applied { .. } | Receipt::Overtaken => {
                totals.overtaken += 1;
                self.shift.lose();
                self.withdraw(draft, now);
                self.ranges.start_over();
            }
            Receipt::Suspended(rules) => {
                self.instructions.suspend(&rules, &self.facts, now);
                self.withdraw(draft, now);
            }
            Receipt::Busy | Receipt::Failed(_) => {
                totals.refused += 1;
                self.withdraw(draft, now);
            }
        }
    }

    /// Takes back a request, and the next, which may depend on it. If it was applied after all, the stream will show that.
    fn withdraw(&mut self, request: Draft, now: Time) {
        let next = std::mem::take(&mut self.draft);
        request.tasks.into_iter().chain(next.tasks).rev().for_each(|task| self.finish(task, None, now));
    }

    fn finish(&mut self, task: Task, status: Option<Status>, now: Time) {
        match task {
            Task::Settle(settlement) => self.instructions.finish(&settlement, status, &mut self.facts, now),
            Task::Range(range) => self.ranges.finish(range, status),
        }
    }

    /// Applies a turn's worth of the feed, and says whether more waits.
    ///
    /// Nothing is applied that is later than an unanswered read or request. The read's answer could be older, and the
    /// request's effects would count twice, since only its receipt says which they are.
    fn follow(&mut self, reader: &Reader, now: Time) -> bool {
        let limits = reader.asked.iter().map(|it| it.after).chain(self.outbox.sent.iter().map(|it| it.after));
        let (through, mut count) = (limits.min().unwrap_or(self.feed.received), 0);
        while count < TURN_WRITES
            && let Some(writes) = self.feed.take(through)
        {
            count += writes.len();
            writes.iter().for_each(|write| self.apply(&write, now));
        }
        while let Some((_, draft, statuses)) = self.applied.pop_front_if(|it| it.0 <= self.feed.applied) {
            for (task, status) in draft.tasks.into_iter().zip(statuses) {
                // One that met a closed day was not tried at all.
                self.finish(task, Some(status).filter(|&it| it != Status::DayClosed), now);
            }
        }
        count >= TURN_WRITES
    }

    fn next_inquiry(&mut self, may_work: bool) -> Option<Inquiry> {
        if let Some((partition, from)) = self.loading {
            return Some(Inquiry::Rows(partition, from));
        }
        let of_instructions = may_work.then(|| self.instructions.wanted_facts(&self.facts));
        let date = Some(Fact::Date).filter(|&date| !self.facts.knows(date));
        let mut size = 0;
        let wanted = date
            .into_iter()
            .chain(self.ranges.wanted_facts(&self.facts))
            .chain(of_instructions.into_iter().flatten());
        let facts = Vec::from_iter(wanted.take_while(|fact| {
            size += if matches!(fact, Fact::Rule(_)) { RULE_FACTS } else { 1 };
            size <= READ_FACTS_MAX
        }));
        (!facts.is_empty()).then_some(Inquiry::Facts(facts))
    }

    /// Says whether more could be planned at once. Ranges and instructions get half of a request each, if both can use it.
    fn plan(&mut self, io: &dyn Io) -> bool {
        let allowance = self.outbox.allowance;
        self.ranges.fill(&mut self.draft, allowance / 2);
        let has_more = self.instructions.fill(&mut self.draft, allowance, &mut self.facts, io);
        if !has_more {
            self.ranges.fill(&mut self.draft, allowance);
        }
        has_more
    }

    pub fn turn(
        &mut self,
        reader: &mut Reader,
        topology: &Topology,
        key: impl Fn() -> KeyProof,
        io: &mut dyn Io,
    ) -> Time {
        let now = io.now();
        let is_behind = self.follow(reader, now);
        // Nothing can settle or be paid while the day is closed, so all work waits as it is.
        let is_open = !self.facts.is_day_closed();
        if !is_open {
            self.withdraw(Draft::default(), now);
            self.ranges.start_over();
        }
        let has_work = (self.instructions.has_work(&self.facts, now)
            || self.ranges.has_work()
            || !self.draft.tasks.is_empty())
            && is_open;
        let may_work = self.shift.may_work(has_work, self.feed.applied, now)
            && is_open
            && self.loading.is_none()
            && self.feed.applied >= self.loaded_at
            && now <= self.feed.current_at + LAG_MAX;
        self.instructions.watch_backlog(self.shift.is_ours && is_open, &self.facts, now);
        if !has_work && self.outbox.sent.is_none() {
            self.outbox.trouble = None;
        }

        let may_send = |desk: &Self| may_work && !desk.draft.tasks.is_empty() && desk.outbox.is_free(now);
        if may_send(self) {
            self.outbox.put(std::mem::take(&mut self.draft), self.shift.next_number, self.feed.received, now);
        }
        if let Some(unanswered) = self.outbox.poll(key, io) {
            self.withdraw(unanswered, now);
        }
        if reader.is_free(now) {
            let period = if has_work { BUSY_READ_PERIOD } else { IDLE_READ_PERIOD };
            reader.ask(self.next_inquiry(may_work), period, self.feed.received, io);
        }
        if may_work {
            self.ranges.poll(self.feed.applied, &self.facts, topology, io);
        }
        let feed_due = self.feed.poll(io);
        io.flush();

        if is_behind || (may_work && self.plan(io)) || may_send(self) {
            return now;
        }
        feed_due.min(now + if has_work { TICK } else { IDLE_TICK })
    }

    /// What has kept it from its work for longest, and since when.
    pub fn trouble(&self) -> Option<(Time, &str)> {
        let feed = (self.feed.current_at, "the archives do not keep it current");
        let search =
            self.ranges.asking_since().map(|since| (since, "no executor searches some shard for it"));
        let request = self.outbox.trouble.as_ref().map(|(since, reason)| (*since, reason.as_str()));
        [feed].into_iter().chain(search).chain(request).chain(self.instructions.trouble()).min()
    }

    pub fn check_invariants(&self) {
        self.instructions.check_invariants();
        let has_promises =
            !self.draft.tasks.is_empty() || self.outbox.sent.is_some() || !self.applied.is_empty();
        self.facts.check_invariants(has_promises);
    }
}
