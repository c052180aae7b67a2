//! Choosing which instructions to settle: the oldest first, alone if it can, and otherwise net with others or in part.

mod claims;
mod gridlock;
mod parts;
mod precedence;
mod queue;
#[cfg(test)]
mod random_books;
mod rings;
mod rule_shares;
mod suspensions;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use foldhash::HashMap;
use keelhaul_clearing::{AccountId, Amount, AssetId, Instruction, Item, Record, Row, RuleId, Status};
use keelhaul_protocol::{Io, Time, clerical::Fact};
use keelhaul_rule_engine::Runner;

pub(crate) use self::queue::Age;
use self::{
    gridlock::{Lessons, Search},
    queue::{Entry, Parked, Queue, Stage},
    rule_shares::RuleShares,
    suspensions::Suspension,
};
use crate::{
    draft::{Draft, Settlement},
    facts::{Cell, Change, Facts},
    probe::Trial,
};

/// The facts of so many instructions are read together, unless as many as four times that are ready.
const READ_TOGETHER: usize = 1_024;
/// Work is counted in *steps* of about a microsecond. A turn takes this many.
const TURN_STEPS: usize = 4_000;
const TRIAL_STEPS: usize = 3;
const RULE_COST_PER_STEP: u64 = 4_000;
/// How many instructions a search looks at when one has just failed, and when there is time.
const QUICK_SEARCH: usize = 32;
const FULL_SEARCH: usize = 2_048;
const SEARCHES_MAX: usize = 6;
/// One that has just failed gets a full search too, which includes the younger ones that are ready, while those have not taken
/// this much more than a fifth of the time. Settling these singly first would spend liquidity that rings could use.
/// At twice as much it is only tried in part, and becomes doubtful.
const FORESIGHT_BURST: Duration = Duration::from_secs(1);
/// A gain is offered at once, but past no more than so many debtors. The others get it within this time.
const PASSED_AT_ONCE: usize = 32;
const CROWD_PERIOD: Duration = Duration::from_millis(50);
/// How often the debtors of the balances that have grown become doubtful, if the last lot is done.
const STIR_PERIOD: Duration = Duration::from_millis(200);
/// After its second failure in a row an instruction is shelved for this long, and for twice as long after each further one.
const SHELF_TIME_MIN: Duration = Duration::from_millis(250);
const SHELF_TIME_MAX: Duration = Duration::from_secs(32);

#[derive(Default)]
pub(crate) struct Instructions {
    queue: Queue,
    runner: Runner,
    /// Those whose facts are being read. They become ready together, so that none overtakes an older one.
    reading: Vec<Age>,
    /// The oldest of those for each of their accounts. A younger instruction of that account joins them.
    oldest_reading: HashMap<AccountId, Age>,
    wanted: Vec<Fact>,
    /// The gains that have yet to be offered to all their debtors, and those that no search has followed.
    crowded: BTreeSet<Cell>,
    stirred: BTreeSet<Cell>,
    crowd_at: Time,
    stir_at: Time,
    doubt_at: Time,
    foresight_at: Time,
    /// The ready ones up to this one have been shown to searches.
    foreseen: Age,
    /// Whether the one that is being tried must wait, for facts or for an older one.
    is_set_aside: bool,
    /// Whether the last deferred one was tried ahead of its turn.
    has_jumped: bool,
    /// The last in the line of those to be tried, and when it was that.
    watched: Option<(Time, Age)>,
    shares: RuleShares,
    suspensions: BTreeMap<RuleId, Suspension>,
    /// The calls that were made since they were last charged.
    calls: Vec<AssetId>,
    steps: usize,
}

/// What trying an instruction is likely to read, as far as the known facts show that.
fn basic_facts(entry: &Entry, facts: &Facts) -> impl Iterator<Item = Fact> + use<> {
    let (id, asset) = (entry.id, entry.instruction().deal.asset);
    let record = facts.asset(asset);
    let cash = record.and_then(|it| Some(it.listing.security.as_ref()?.cash));
    let rule = record.map(|it| it.rule).filter(|&rule| rule != RuleId::NONE);
    [Fact::Asset(asset), Fact::Account(id.seller), Fact::Account(id.buyer), Fact::Balance(id.seller, asset)]
        .into_iter()
        .chain(cash.map(|cash| Fact::Balance(id.buyer, cash)))
        .chain(cash.filter(|_| entry.claim(facts) > 0).map(|cash| Fact::Balance(id.seller, cash)))
        .chain(rule.into_iter().flat_map(move |rule| [Fact::Rule(rule), Fact::Balance(id.buyer, asset)]))
}

impl Instructions {
    pub fn set(&mut self, row: &Row, now: Time) {
        self.queue.set(row, now);
    }

    pub fn note(&mut self, change: Change) {
        self.queue.note(change);
    }

    pub fn awaits(&self, fact: Fact) -> bool {
        self.queue.awaits(fact)
    }

    /// How many are matched, and how many of those were tried and cannot settle.
    pub fn counts(&self) -> (usize, usize) {
        (self.queue.entries.len(), self.queue.parked.len())
    }

    pub fn has_work(&mut self, facts: &Facts, now: Time) -> bool {
        self.queue.end_timers(now);
        self.end_suspensions(now);
        let Queue { ready, gains, changes, doubtful, .. } = &self.queue;
        let lengths =
            [ready.len(), gains.len(), changes.len(), doubtful.len(), self.reading.len(), self.stirred.len()];
        lengths != [0; _]
            || !self.crowded.is_empty()
            || !self.queue.unread_gains.is_empty()
            || !self.queue.deferred.is_empty()
            || !self.queue.behind_crowds.is_empty()
            || self.queue.has_unread(facts.date)
    }

    /// Times one instruction's way through the line after another's. A clerk that stands by has no backlog of its own.
    pub fn watch_backlog(&mut self, is_at_work: bool, facts: &Facts, now: Time) {
        let still = self.watched.filter(|&(_, age)| self.queue.is_waiting(age));
        self.watched =
            still.or_else(|| Some((now, self.queue.last_waiting(facts.date?)?))).filter(|_| is_at_work);
    }

    pub fn behind_since(&self) -> Option<Time> {
        self.watched.map(|(since, _)| since)
    }

    /// Takes in that these facts have been read.
    pub fn on_read(&mut self, facts: &[Fact]) {
        for &fact in facts {
            if matches!(fact, Fact::Balance(account, asset) if self.queue.unread_gains.remove(&(account, asset)))
            {
                self.queue.note_gain(fact);
            }
        }
    }

    /// Sets an instruction aside until all that is wanted has been read.
    fn await_facts(&mut self, age: Age) {
        let id = self.queue.entries[&age].id;
        for account in [id.seller, id.buyer] {
            self.oldest_reading.entry(account).and_modify(|oldest| *oldest = age.min(*oldest)).or_insert(age);
        }
        self.reading.push(age);
        self.is_set_aside = true;
    }

    /// Whether an older instruction, whose facts are being read, may want what this one would take.
    fn would_overtake(&self, age: Age, account: AccountId) -> bool {
        self.oldest_reading.get(&account).is_some_and(|&oldest| oldest < age)
    }

    /// The facts to read next. The instructions that need none become ready.
    pub fn wanted_facts(&mut self, facts: &Facts) -> impl Iterator<Item = Fact> + use<'_> {
        self.wanted.retain(|&fact| !facts.knows(fact));
        while self.wanted.is_empty() {
            let entries = self.reading.iter().filter_map(|age| self.queue.entries.get(age));
            self.wanted
                .extend(entries.flat_map(|entry| basic_facts(entry, facts)).filter(|&it| !facts.knows(it)));
            if !self.wanted.is_empty() {
                break;
            }
            self.reading.drain(..).for_each(|age| self.queue.wake(age));
            self.oldest_reading.clear();
            if self.queue.ready.len() >= 4 * READ_TOGETHER || !self.queue.has_unread(facts.date) {
                break;
            }
            while self.reading.len() < READ_TOGETHER
                && let Some(age) = self.queue.pop_unread(facts.date)
            {
                self.await_facts(age);
            }
        }
        self.wanted.sort_unstable();
        self.wanted.dedup();
        let gains = self.queue.unread_gains.iter().take(READ_TOGETHER);
        gains.map(|&(account, asset)| Fact::Balance(account, asset)).chain(self.wanted.iter().copied())
    }

    /// Adds a turn's worth to the draft. Says whether it stopped only because the turn was over.
    pub fn fill(&mut self, draft: &mut Draft, allowance: Duration, facts: &mut Facts, io: &dyn Io) -> bool {
        let now = io.now();
        self.steps = 0;
        if !self.crowded.is_empty() && now >= self.crowd_at {
            let passed = std::mem::take(&mut self.crowded)
                .into_iter()
                .map(|it| self.queue.offer(it, facts, usize::MAX));
            self.crowd_at = now + CROWD_PERIOD * (1 + passed.sum::<usize>() as u32 / 1_000_000);
        }
        if !self.stirred.is_empty() && self.queue.doubtful.is_empty() && now >= self.stir_at {
            let debtors =
                std::mem::take(&mut self.stirred).into_iter().flat_map(|cell| self.queue.debtors_of(cell));
            (self.queue.doubtful, self.stir_at) = (debtors.collect(), now + STIR_PERIOD);
        }
        let is_awaited = !self.queue.behind_crowds.is_empty() && self.queue.ready.is_empty();
        if now >= self.doubt_at || is_awaited {
            while self.steps < TURN_STEPS && draft.has_room(allowance) {
                if !self.wake_watchers(facts) {
                    let Some(age) = self.pop_doubtful(facts) else { break };
                    self.attempt_in_share(age, FULL_SEARCH, draft, facts, io);
                }
            }
            self.doubt_at = now + spare_time_for(std::mem::take(&mut self.steps), io.now() - now);
        }
        self.queue.end_waits_for_crowds();
        while draft.has_room(allowance) && self.reading.len() < 4 * READ_TOGETHER {
            self.offer_gains(facts);
            if self.steps >= TURN_STEPS {
                return true;
            } else if self.wake_watchers(facts) {
                continue;
            } else if let Some(age) = self.pop_ready(facts, now) {
                self.attempt_in_share(age, QUICK_SEARCH, draft, facts, io);
            } else {
                break;
            }
        }
        false
    }

    /// Wakes those that the next change may have freed. Says whether there was one.
    fn wake_watchers(&mut self, facts: &Facts) -> bool {
        let Some(fact) = self.queue.changes.pop_first() else { return false };
        // The patient ones may be in another asset, whose rule reads this one.
        let only_patient = self.is_still_suspended(fact, facts);
        self.steps += self.queue.wake_watchers(fact, only_patient, facts);
        if fact == Fact::Date {
            self.steps += self.queue.wake_claimants(facts);
        }
        true
    }

    fn offer_gains(&mut self, facts: &Facts) {
        while let Some(cell) = self.queue.gains.pop_first() {
            self.stirred.insert(cell);
            self.crowded
                .extend((self.queue.offer(cell, facts, PASSED_AT_ONCE) == PASSED_AT_ONCE).then_some(cell));
        }
    }

    /// The next doubtful one, unless an older instruction may have a claim on what it would take.
    fn pop_doubtful(&mut self, facts: &Facts) -> Option<Age> {
        self.offer_gains(facts);
        let (lap, next) = self.queue.turn;
        let age = *self.queue.doubtful.range(next..).next().or(self.queue.doubtful.first())?;
        self.queue.wake_unread_before(age);
        let Queue { doubtful, ready, .. } = &mut self.queue;
        if ready.first().is_some_and(|&first| first < age) {
            return None;
        }
        doubtful.remove(&age);
        self.queue.turn = (lap + u64::from(age < next), Age(age.0 + 1));
        Some(age)
    }

    /// The oldest that is ready. But those whose asset is in debt, or whose search has paused, wait until no other is.
    /// Then the oldest of them alternates with one that others wait behind.
    fn pop_ready(&mut self, facts: &Facts, now: Time) -> Option<Age> {
        loop {
            let awaited = self.queue.next_awaited().filter(|_| !self.has_jumped);
            let Queue { ready, deferred, .. } = &self.queue;
            if let Some(&first) = ready.first().or(awaited.as_ref()).or(deferred.first()) {
                self.queue.wake_unread_before(first);
            }
            let Queue { ready, deferred, entries, .. } = &mut self.queue;
            let is_slow = |age: &Age| {
                let entry = &entries[age];
                entry.part_search.is_some() || self.shares.is_in_debt(entry.instruction().deal.asset, now)
            };
            let is_next = |age| ready.first().map_or(awaited.is_none(), |it| age < it);
            if deferred.first().is_some_and(|age| !is_slow(age) && is_next(age)) {
                self.has_jumped = false;
                return deferred.pop_first();
            }
            let Some(age) = ready.pop_first() else { break };
            if entries[&age].stage != Stage::Open || !is_slow(&age) {
                return Some(age);
            }
            self.queue.defer(age, facts);
        }
        self.foreseen = Age::MIN;
        let is_reading = !self.reading.is_empty() || self.queue.has_unread(facts.date);
        if is_reading && self.steps > 0 {
            return None;
        }
        let awaited = self.queue.next_awaited().filter(|_| !self.has_jumped);
        self.has_jumped = awaited.is_some();
        let age = awaited.or(self.queue.deferred.first().copied())?;
        self.queue.deferred.take(&age)
    }

    fn attempt_in_share(
        &mut self,
        age: Age,
        search_steps: usize,
        draft: &mut Draft,
        facts: &mut Facts,
        io: &dyn Io,
    ) {
        let began = io.now();
        if self.queue.entries[&age].stage != Stage::Open {
            return;
        } else if self.park_if_suspended(age, facts) {
            self.queue.conclude(age);
            return self.pass_on_gains(age, facts);
        }
        self.is_set_aside = false;
        let was_ready = search_steps == QUICK_SEARCH;
        if !self.queue.only_resumes(age, was_ready) && self.attempt(age, was_ready, draft, facts) {
            let (owed, before, searched_from) =
                (self.foresight_at.saturating_sub(began), self.steps, io.now());
            if search_steps == FULL_SEARCH {
                self.net(age, FULL_SEARCH, draft, facts);
            } else if owed > 2 * FORESIGHT_BURST {
                self.net(age, 1, draft, facts);
            } else {
                if owed < FORESIGHT_BURST {
                    self.foresee(facts);
                }
                self.net(age, if owed < FORESIGHT_BURST { FULL_SEARCH } else { QUICK_SEARCH }, draft, facts);
                self.foresight_at =
                    began + owed + spare_time_for(self.steps - before, io.now() - searched_from);
            }
        }
        let may_be_split = |it: &Parked| it.is_patient || !it.nets.is_empty();
        if !self.is_set_aside && self.queue.parked.get(&age).is_some_and(may_be_split) {
            self.settle_part(age, draft, facts);
        }
        if !self.is_set_aside && self.queue.parked.contains_key(&age) {
            self.queue.conclude(age);
        }
        if !self.calls.is_empty() {
            self.shares.charge(&std::mem::take(&mut self.calls), io.now() - began, began);
        }
    }

    /// Lets searches see the next ready ones, by parking them too.
    fn foresee(&mut self, facts: &Facts) {
        let end = self.steps + TURN_STEPS;
        while self.steps < end
            && let Some(&age) = self.queue.ready.range(Age(self.foreseen.0 + 1)..).next()
        {
            self.foreseen = age;
            let entry = &self.queue.entries[&age];
            let (quantity, least) = (entry.instruction().deal.quantity.0, entry.least());
            if entry.stage == Stage::Open
                && !self.queue.parked.contains_key(&age)
                && !self.park_if_suspended(age, facts)
                && let (_, Trial { result: Ok(nets), .. }) = self.trial(&[(age, quantity)], facts)
            {
                self.queue.park(
                    age,
                    Parked { nets, causes: Vec::new(), is_patient: false, quantity, least },
                    facts,
                );
            }
        }
    }

    /// Settles it alone and in full, or parks it. Says whether it lacks only funds.
    fn attempt(&mut self, age: Age, was_woken: bool, draft: &mut Draft, facts: &mut Facts) -> bool {
        self.queue.unpark(age);
        let entry = &self.queue.entries[&age];
        let (quantity, least) = (entry.instruction().deal.quantity.0, entry.least());
        let Some((items, trial)) = self.try_out(age, &[(age, quantity)], facts) else { return false };
        if trial.result.as_ref().is_ok_and(|nets| shortfalls(nets, facts).next().is_none()) {
            self.commit(&[(age, quantity)], items, trial, draft, facts);
            return false;
        }

        let Trial { result, read: mut causes, calls, .. } = trial;
        // Without a rule, only a balance can cover an uncovered one, or the charge of a new rule if the buyer gets that.
        let awaits_charge = result.is_ok() && self.queue.entries[&age].pays_its_buyer(facts);
        if matches!(result, Ok(_) | Err((Status::Matured | Status::OnHold, _))) && calls.is_empty() {
            causes.retain(|fact| awaits_charge && matches!(fact, Fact::Asset(_)));
            causes.shrink_to_fit();
        }
        let is_patient = awaits_charge || !calls.is_empty();
        causes.sort_unstable();
        causes.dedup();
        let (is_uncovered, nets) = (result.is_ok(), result.unwrap_or_default());
        if was_woken {
            self.pass_on_gains(age, facts);
        }
        self.queue.park(age, Parked { nets, causes, is_patient, quantity, least }, facts);
        is_uncovered
    }

    /// One that cannot settle may have been offered what a younger one can use.
    fn pass_on_gains(&mut self, age: Age, facts: &Facts) {
        for fact in basic_facts(&self.queue.entries[&age], facts) {
            if matches!(fact, Fact::Balance(account, asset) if facts.available((account, asset)) > 0) {
                self.queue.note_gain(fact);
            }
        }
    }

    /// Looks for a way to settle a parked instruction with others, or in part.
    fn net(&mut self, seed: Age, steps_max: usize, draft: &mut Draft, facts: &mut Facts) {
        let mut lessons = Lessons::default();
        for _ in 0..SEARCHES_MAX {
            let (mut chosen, mut steps) = Search::run(seed, steps_max, &self.queue, facts, &lessons);
            self.steps += steps;
            if steps >= steps_max && steps_max < FULL_SEARCH {
                self.queue.doubtful.insert(seed);
            }
            gridlock::keep_needed(&mut chosen, seed, &self.queue, facts, &lessons);
            // With one supplier at most, that search had no choice to get wrong.
            if chosen.is_empty() && steps > 2 {
                (chosen, steps) = rings::search(seed, steps_max, &self.queue, facts, &lessons);
                self.steps += steps;
            }
            if chosen.is_empty() {
                return;
            }
            let Some((items, trial)) = self.try_out(seed, &chosen, facts) else { return };
            match trial.result {
                Ok(ref nets) if shortfalls(nets, facts).next().is_none() => {
                    return self.commit(&chosen, items, trial, draft, facts);
                }
                Ok(nets) => lessons.margins.extend(shortfalls(&nets, facts)),
                Err((_, place)) if items[place].quantity.is_some() => {
                    lessons.indivisible.push(chosen[place].0)
                }
                Err((_, place)) if chosen[place].0 == seed => return,
                Err((_, place)) => lessons.barred.push(chosen[place].0),
            }
        }
    }

    fn trial(&mut self, chosen: &[(Age, u64)], facts: &Facts) -> (Vec<Item>, Trial) {
        let pairs = chosen.iter().map(|&(age, quantity)| {
            let entry = &self.queue.entries[&age];
            let quantity = Some(Amount(quantity)).filter(|&part| part < entry.instruction().deal.quantity);
            (
                Item { id: entry.id, quantity },
                Row { key: Instruction::key(entry.id), value: entry.row.clone() },
            )
        });
        let (items, rows): (Vec<_>, Vec<_>) = pairs.unzip();
        let trial = Trial::of(&items, &rows, facts, &mut self.runner);
        self.steps += TRIAL_STEPS * items.len() + (trial.cost / RULE_COST_PER_STEP) as usize;
        self.calls.extend(&trial.calls);
        (items, trial)
    }

    /// Tries a `settle` of these quantities. If it or an older rival needs an unknown fact, `seed` is tried again once that has been read.
    fn try_out(&mut self, seed: Age, chosen: &[(Age, u64)], facts: &Facts) -> Option<(Vec<Item>, Trial)> {
        let (items, trial) = self.trial(chosen, facts);
        let debits = trial.result.iter().flatten().filter(|&&(_, net)| net < 0);
        let needed = trial.read.iter().copied().chain(debits.map(|&(cell, _)| Fact::Balance(cell.0, cell.1)));
        let before = self.wanted.len();
        self.wanted.extend(needed.filter(|&fact| !facts.knows(fact)));
        let covered = trial.result.as_ref().ok().filter(|nets| shortfalls(nets, facts).next().is_none());
        let is_contested = |&(cell, net): &(Cell, i64)| {
            net < 0
                && (self.would_overtake(seed, cell.0)
                    || self.queue.may_have_funded_rival(cell, seed, FULL_SEARCH, facts, &self.oldest_reading))
        };
        let must_wait = |nets: &Vec<_>| {
            nets.iter().any(is_contested)
                || (trial.changed_for_rules().next().is_some() && self.reading.iter().any(|&it| it < seed))
        };
        if self.wanted.len() > before || covered.is_some_and(must_wait) {
            let basic = chosen.iter().flat_map(|(age, _)| basic_facts(&self.queue.entries[age], facts));
            self.wanted.extend(basic.filter(|&fact| !facts.knows(fact)));
            self.await_facts(seed);
            return None;
        } else if covered.is_some() && self.queue.gives_way(seed, &trial, facts) {
            self.is_set_aside = true;
            return None;
        }
        Some((items, trial))
    }

    fn commit(
        &mut self,
        chosen: &[(Age, u64)],
        items: Vec<Item>,
        trial: Trial,
        draft: &mut Draft,
        facts: &mut Facts,
    ) {
        let may_share = chosen.iter().all(|(age, _)| self.queue.entries[age].failures == 0);
        for (&(age, _), item) in chosen.iter().zip(&items) {
            self.queue.set_stage(age, Stage::Sent, None);
            if item.quantity.is_some() {
                self.queue.sent_in_part.insert(age, &self.queue.entries[&age], facts);
            }
        }
        let mut nets = trial.result.expect("it is covered");
        facts.promise(&mut nets, |change| self.queue.note(change));
        let items = chosen.iter().map(|&(age, _)| age).zip(items).collect();
        let rule_time = Duration::from_micros(trial.cost / RULE_COST_PER_STEP);
        draft.add_settlement(Settlement { items, nets, may_share }, trial.calls, rule_time);
    }

    /// Ends a `settle` that the feed has shown to end with this status, or that was never applied.
    pub fn finish(&mut self, settlement: &Settlement, status: Option<Status>, facts: &mut Facts, now: Time) {
        facts.release(&settlement.nets, |change| self.queue.note(change));
        for &(age, _) in &settlement.items {
            let Some(entry) = self.queue.entries.get_mut(&age) else { continue };
            entry.failures = match status {
                None => entry.failures,
                Some(Status::Ok) => 0,
                Some(_) => (entry.failures + 1).min(16),
            };
            let (stage, time) = match (status, entry.failures) {
                (Some(_), count @ 2..) => {
                    (Stage::Shelved, Some(SHELF_TIME_MAX.min(SHELF_TIME_MIN * (1 << (count - 2)))))
                }
                _ => (Stage::Open, None),
            };
            self.queue.set_stage(age, stage, time.map(|time| now + time));
        }
    }

    pub fn check_invariants(&self) {
        self.queue.check_invariants();
    }
}

/// The time of which some work is a fifth. In a simulation only its steps take any.
fn spare_time_for(steps: usize, took: Duration) -> Duration {
    5 * took.max(Duration::from_micros(steps as u64))
}

/// The balances that do not cover these nets, each with what it lacks.
fn shortfalls(nets: &[(Cell, i64)], facts: &Facts) -> impl Iterator<Item = (Cell, i128)> {
    let debits = nets.iter().filter(|&&(_, net)| net < 0);
    debits.map(|&(cell, net)| (cell, -i128::from(net) - facts.available(cell))).filter(|&(_, lack)| lack > 0)
}
