//! Every matched instruction, and what each waits for.
//!
//! One is *unread* until it is due and its facts are known, and then *ready* to be tried. If it cannot settle it is *parked*,
//! and costs nothing until a fact changes that stood in its way.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use foldhash::HashMap;
use keelhaul_clearing::{
    AccountId, AssetId, Date, Instruction, InstructionId, Record, Ref, Row, RowValue, RuleId, Sides,
};
use keelhaul_protocol::{Time, clerical::Fact};

use super::{
    parts::PartSearch,
    precedence::{Demands, Turn, Yields},
};
use crate::facts::{Cell, Change, Facts, Nets};

/// After a part has settled, an instruction *rests* for this long. A little liquidity that goes round a ring would otherwise make
/// transactions for ever, so a second *small* part in a row doubles the time, and a third makes it long.
const REST_TIME: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u8 = 2;
const LONG_REST_TIME: Duration = Duration::from_secs(3_600);
/// A part is small if it is less than one in so many of what was left. While an instruction rests, it settles in no small parts.
const SMALL_PART_DIVISOR: u64 = 8;

/// Orders instructions by their settlement date, and then by when they were matched. One from before level 4 has no number, so it
/// goes ahead of those that do, by when this clerk saw it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Age(pub u64);

impl Age {
    pub const MIN: Self = Self(0);
    pub const MAX: Self = Self(u64::MAX);
    /// A date has 18 bits, and the highest of the others says that the instruction is numbered.
    const NUMBER_BITS: u32 = 46;
    const NUMBERED: u64 = 1 << (Self::NUMBER_BITS - 1);

    /// That of an instruction which this clerk saw as its `count`th.
    fn of(instruction: &Instruction, count: u64) -> Self {
        let place = instruction
            .number
            .map_or(count % Self::NUMBERED, |it| Self::NUMBERED + it.get() % Self::NUMBERED);
        Self(u64::from(instruction.deal.settle_date.0) << Self::NUMBER_BITS | place)
    }

    fn date(self) -> Date {
        Date((self.0 >> Self::NUMBER_BITS) as u32)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Open,
    /// It is in a transaction that the feed has yet to show.
    Sent,
    /// It is left alone until its timer ends.
    Shelved,
}

pub(super) struct Entry {
    pub id: InstructionId,
    pub row: RowValue,
    pub stage: Stage,
    /// How many of its `settle`s in a row have failed.
    pub failures: u8,
    pub yields: Yields,
    /// The search for a part of it, while that pauses.
    pub part_search: Option<Box<PartSearch>>,
    is_resting: bool,
    small_parts: u8,
}

impl Entry {
    pub fn instruction(&self) -> Instruction {
        Instruction::decode(&self.row)
    }

    /// The least quantity of it that may settle now.
    pub fn least(&self) -> u64 {
        let deal = self.instruction().deal;
        match (deal.partial, self.is_resting) {
            (false, _) => deal.quantity.0,
            (true, true) => deal.quantity.0.div_ceil(SMALL_PART_DIVISOR),
            (true, false) => 1,
        }
    }

    /// Takes in its new row, and says for how long it rests if that shows a part to have settled.
    fn update(&mut self, row: &RowValue) -> Option<Duration> {
        let before = self.instruction().deal.quantity.0;
        (self.row, self.part_search) = (row.clone(), None);
        let part = before.checked_sub(self.instruction().deal.quantity.0).filter(|&part| part > 0)?;
        let is_small = part < before / SMALL_PART_DIVISOR;
        let doublings = if is_small { self.small_parts.min(DOUBLINGS_MAX) } else { 0 };
        (self.is_resting, self.small_parts) = (true, doublings + u8::from(is_small));
        Some(if doublings < DOUBLINGS_MAX { REST_TIME * (1 << doublings) } else { LONG_REST_TIME })
    }
}

/// What a parked instruction takes from a balance.
#[derive(Clone, Copy)]
struct Need {
    whole: u64,
    /// It is tried again once so much is available. It is `u64::MAX` if this balance was enough.
    least: u64,
}

pub(super) struct Parked {
    /// Its nets, if they were all that stopped it.
    pub nets: Nets,
    /// The facts whose every change has it tried again, and whether that can wait.
    pub causes: Vec<Fact>,
    pub is_patient: bool,
    /// What is left of it, and the least of that which may settle.
    pub quantity: u64,
    pub least: u64,
}

#[derive(Default)]
pub(super) struct Queue {
    pub entries: BTreeMap<Age, Entry>,
    ages: HashMap<InstructionId, Age>,
    count: u64,
    unread: BTreeSet<Age>,
    pub ready: BTreeSet<Age>,
    /// Ready too, but in an asset whose rule has had its share of the time.
    pub deferred: BTreeSet<Age>,
    /// The deferred ones that others wait behind, in the order in which they came to. Some may have been tried since.
    pub awaited: VecDeque<Age>,
    pub parked: HashMap<Age, Parked>,
    /// The parked ones, by the balances that they take from, by those that they add to, and by their causes and patience.
    debtors: BTreeMap<(Cell, Age), Need>,
    pub suppliers: BTreeSet<(Cell, Age)>,
    watchers: BTreeSet<(Fact, bool, Age)>,
    /// The debtors by their sellers and by their assets. Under a rule they compete for more than their nets show.
    sales: BTreeSet<(AccountId, Age)>,
    in_asset: BTreeSet<(AssetId, Age)>,
    /// The debtors that lack a balance, by how much of it they wait for.
    thresholds: BTreeSet<(Cell, u64, Age)>,
    /// The balances with debtors that have grown, and the facts with watchers that have changed.
    pub gains: BTreeSet<Cell>,
    pub changes: BTreeSet<Fact>,
    /// The balances with debtors that have grown by an unknown amount. They are offered once they have been read.
    pub unread_gains: BTreeSet<Cell>,
    /// Parked ones that are worth another try when there is time.
    pub doubtful: BTreeSet<Age>,
    /// They take turns in a circle.
    pub turn: Turn,
    /// Those of them that only their rule may have stopped, by its denial or its charge.
    pub denied: Demands,
    /// Those that were deferred or gave way, and have not been tried to the end since.
    pub postponed: Demands,
    pub sent_in_part: Demands,
    /// What each waits for that gave way: one of those, or a turn of the doubtful.
    pub behind: BTreeSet<(Age, Age)>,
    pub behind_crowds: BTreeSet<(Turn, Age)>,
    timers: BTreeSet<(Time, Age)>,
}

impl Queue {
    /// Takes in an instruction's row, or its removal.
    pub fn set(&mut self, Row { key, value }: &Row, now: Time) {
        let id = InstructionId { seller: key.home(), buyer: AccountId(key.minor), reference: Ref(key.major) };
        let instruction =
            (!value.is_empty()).then(|| Instruction::decode(value)).filter(Instruction::is_matched);
        if let Some(&age) = self.ages.get(&id) {
            self.unpark(age);
            if instruction.is_some_and(|it| Age::of(&it, age.0) == age) {
                let rest = self.entries.get_mut(&age).expect("each age has its entry").update(value);
                self.timers.extend(rest.map(|rest| (now + rest, age)));
                self.unread.insert(age);
                return;
            }
            self.conclude(age);
            self.ages.remove(&id);
            self.entries.remove(&age);
            self.unread.remove(&age);
            self.ready.remove(&age);
            self.deferred.remove(&age);
            if self.ages.capacity() > 16 * self.ages.len().max(4_096) {
                self.ages.shrink_to(2 * self.ages.len());
            }
        }
        let Some(instruction) = instruction else { return };
        self.count += 1;
        let age = Age::of(&instruction, self.count);
        self.ages.insert(id, age);
        self.entries.insert(
            age,
            Entry {
                id,
                row: value.clone(),
                stage: Stage::Open,
                failures: 0,
                yields: Yields::default(),
                part_search: None,
                is_resting: false,
                small_parts: 0,
            },
        );
        self.unread.extend((instruction.held == Sides::NEITHER).then_some(age));
    }

    pub fn has_unread(&self, date: Option<Date>) -> bool {
        self.unread.first().is_some_and(|age| Some(age.date()) <= date)
    }

    /// The youngest that is due and has yet to be tried.
    pub fn last_waiting(&self, date: Date) -> Option<Age> {
        let due = self.unread.range(..Age(u64::from(date.0 + 1) << Age::NUMBER_BITS)).next_back();
        due.max(self.ready.last())
            .max(self.deferred.last())
            .max(self.behind_crowds.last().map(|it| &it.1))
            .copied()
    }

    pub fn is_waiting(&self, age: Age) -> bool {
        [&self.unread, &self.ready, &self.deferred].iter().any(|it| it.contains(&age))
            || self.postponed.contains(age)
    }

    /// Makes the oldest unread one ready, if it is older than this one, which is due.
    pub fn wake_unread_before(&mut self, age: Age) {
        if let Some(&older) = self.unread.first().filter(|&&first| first < age) {
            self.unread.remove(&older);
            self.wake(older);
        }
    }

    pub fn pop_unread(&mut self, date: Option<Date>) -> Option<Age> {
        if self.has_unread(date) { self.unread.pop_first() } else { None }
    }

    pub fn wake(&mut self, age: Age) {
        self.unpark(age);
        self.ready.extend(self.entries.contains_key(&age).then_some(age));
    }

    /// As [`Self::wake`], but its facts are read first.
    pub fn read_again(&mut self, age: Age) {
        self.unpark(age);
        self.unread.insert(age);
    }

    /// Moves it to a stage that lasts `until` then, if it is still there.
    pub fn set_stage(&mut self, age: Age, stage: Stage, until: Option<Time>) {
        let Some(entry) = self.entries.get_mut(&age) else { return };
        entry.stage = stage;
        self.conclude(age);
        self.unpark(age);
        self.timers.extend(until.map(|until| (until, age)));
        self.ready.extend((stage == Stage::Open).then_some(age));
    }

    pub fn end_timers(&mut self, now: Time) {
        while let Some(&(_, age)) = self.timers.first().filter(|&&(until, _)| until <= now) {
            self.timers.pop_first();
            let Some(entry) = self.entries.get_mut(&age) else { continue };
            entry.is_resting = false;
            if entry.stage != Stage::Sent {
                self.set_stage(age, Stage::Open, None);
            }
        }
    }

    pub fn park(&mut self, age: Age, parked: Parked, facts: &Facts) {
        for &(cell, net) in &parked.nets {
            if net > 0 {
                self.suppliers.insert((cell, age));
                continue;
            }
            let whole = net.unsigned_abs();
            let for_least =
                (u128::from(whole) * u128::from(parked.least)).div_ceil(parked.quantity.into()) as u64;
            let least = [for_least, whole].into_iter().find(|&it| i128::from(it) > facts.available(cell));
            self.thresholds.extend(least.map(|least| (cell, least, age)));
            self.debtors.insert((cell, age), Need { whole, least: least.unwrap_or(u64::MAX) });
        }
        if !parked.nets.is_empty() {
            let entry = &self.entries[&age];
            self.sales.insert((entry.id.seller, age));
            self.in_asset.insert((entry.instruction().deal.asset, age));
        }
        self.watchers.extend(parked.causes.iter().map(|&fact| (fact, parked.is_patient, age)));
        self.parked.insert(age, parked);
    }

    pub fn unpark(&mut self, age: Age) {
        let Some(Parked { nets, causes, is_patient, .. }) = self.parked.remove(&age) else { return };
        let entry = &self.entries[&age];
        self.sales.remove(&(entry.id.seller, age));
        self.in_asset.remove(&(entry.instruction().deal.asset, age));
        for (cell, net) in nets {
            let was_there = if net > 0 {
                self.suppliers.remove(&(cell, age))
            } else {
                let need = self.debtors.remove(&(cell, age));
                need.inspect(|need| _ = self.thresholds.remove(&(cell, need.least, age))).is_some()
            };
            assert!(was_there, "a parked instruction is listed by each of its balances");
        }
        causes.into_iter().for_each(|fact| _ = self.watchers.remove(&(fact, is_patient, age)));
        self.doubtful.remove(&age);
        self.denied.remove(age);
    }

    /// Adds to a parked one's causes.
    pub fn watch(&mut self, age: Age, causes: impl Iterator<Item = Fact>) {
        let parked = self.parked.get_mut(&age).expect("it is parked");
        let is_patient = parked.is_patient;
        parked.causes.extend(causes.filter(|&fact| self.watchers.insert((fact, is_patient, age))));
    }

    /// The older debtors that a balance has become enough for. Either index has them all, so the shorter ends the search.
    pub fn funded_debtors_before(
        &self,
        cell: Cell,
        age: Age,
        few: usize,
        facts: &Facts,
    ) -> impl Iterator<Item = Age> {
        let available = u64::try_from(facts.available(cell)).unwrap_or(u64::MAX - 1);
        let older = self.debtors.range((cell, Age::MIN)..(cell, age));
        let funded = self.thresholds.range((cell, 0, Age::MIN)..=(cell, available, Age::MAX));
        let both = older.zip(funded).flat_map(move |((&(_, older), need), &(.., funded))| {
            [(need.least <= available).then_some(older), (funded < age).then_some(funded)]
        });
        let oldest = self.debtors_of(cell).take(few).take_while(move |&it| it < age);
        // A charge can be more than the price of a part, though that of the whole covers it.
        let may_charge = move |older: &Age| {
            let record = facts.asset(self.entries[older].instruction().deal.asset);
            record.is_some_and(|it| {
                it.rule != RuleId::NONE && it.listing.security.is_some_and(|it| it.cash == cell.1)
            })
        };
        let sales = self.sales.range((cell.0, Age::MIN)..(cell.0, age)).take(few).map(|it| it.1);
        both.flatten()
            .chain(oldest.chain(sales.filter(may_charge)).filter(move |&it| self.is_funded(it, facts)))
    }

    /// Those of the few oldest debtors in an asset that a balance has become enough for.
    pub fn funded_in_asset_before(
        &self,
        asset: AssetId,
        age: Age,
        few: usize,
        facts: &Facts,
    ) -> impl Iterator<Item = Age> {
        let oldest = self.in_asset.range((asset, Age::MIN)..(asset, age)).take(few).map(|it| it.1);
        oldest.filter(move |&it| self.is_funded(it, facts))
    }

    /// It is still parked if that balance was offered to an older one, which has yet to pass it on.
    fn is_funded(&self, age: Age, facts: &Facts) -> bool {
        self.parked[&age].nets.iter().any(|&(cell, net)| {
            net < 0 && i128::from(self.debtors[&(cell, age)].least) <= facts.available(cell)
        })
    }

    pub fn debtors_of(&self, cell: Cell) -> impl DoubleEndedIterator<Item = Age> {
        self.debtors.range((cell, Age::MIN)..=(cell, Age::MAX)).map(|(&(_, age), _)| age)
    }

    /// Whether an older debtor of a balance may be funded by a gain that is yet to be read, itself or through those that
    /// supply it. It looks at only a few.
    pub fn may_have_funded_rival(
        &self,
        cell: Cell,
        age: Age,
        few: usize,
        facts: &Facts,
        oldest_reading: &HashMap<AccountId, Age>,
    ) -> bool {
        if self.unread_gains.is_empty() {
            return false;
        }
        let mut found = Vec::from_iter(self.debtors_of(cell).take(few).take_while(|&it| it < age));
        // A rule that came after one was parked may charge its seller more than the price.
        let has_rule = |age: &Age| {
            facts.asset(self.entries[age].instruction().deal.asset).is_some_and(|it| it.rule != RuleId::NONE)
        };
        let unread = self.unread_gains.range((cell.0, AssetId(0))..=(cell.0, AssetId(u32::MAX)));
        let sales = unread.flat_map(|&cell| self.debtors_of(cell).take_while(|&it| it < age));
        let sales = sales.chain(self.suppliers.range((cell, Age::MIN)..(cell, age)).map(|it| it.1));
        found.extend(sales.take(few - found.len()).filter(has_rule));
        let (mut followed, mut place) = (BTreeSet::new(), 0);
        while let Some(rival) = found.get(place) {
            for &(cell, net) in self.parked[rival].nets.iter().filter(|it| it.1 < 0) {
                // A supplier that already waits for that read is no longer parked, but has a claim.
                if self.unread_gains.contains(&cell)
                    || oldest_reading.get(&cell.0).is_some_and(|&it| it < age)
                {
                    return true;
                } else if facts.available(cell) < -i128::from(net) && followed.insert(cell) {
                    let older = self.suppliers.range((cell, Age::MIN)..(cell, age));
                    found.extend(older.map(|it| it.1).take(few - found.len()));
                }
            }
            place += 1;
        }
        false
    }

    fn watchers_of(&self, fact: Fact, only_patient: bool) -> impl Iterator<Item = Age> {
        self.watchers.range((fact, only_patient, Age::MIN)..=(fact, true, Age::MAX)).map(|&(.., age)| age)
    }

    pub fn awaits(&self, fact: Fact) -> bool {
        matches!(fact, Fact::Balance(account, asset) if self.debtors_of((account, asset)).next().is_some())
            || self.watchers_of(fact, false).next().is_some()
    }

    pub fn note_gain(&mut self, fact: Fact) {
        if let Fact::Balance(account, asset) = fact
            && self.debtors_of((account, asset)).next().is_some()
        {
            self.gains.insert((account, asset));
        }
    }

    pub fn note(&mut self, Change { fact, is_gain }: Change) {
        if is_gain {
            self.note_gain(fact);
        }
        if (fact == Fact::Date && !self.parked.is_empty()) || self.watchers_of(fact, false).next().is_some() {
            self.changes.insert(fact);
        }
    }

    /// Has those tried again that watch a fact, and says how many they are.
    pub fn wake_watchers(&mut self, fact: Fact, only_patient: bool, facts: &Facts) -> usize {
        let watchers = Vec::from_iter(self.watchers_of(fact, only_patient));
        for &age in &watchers {
            if self.parked[&age].is_patient {
                self.watchers.remove(&(fact, true, age));
                self.doubtful.insert(age);
                let (parked, entry) = (&self.parked[&age], &self.entries[&age]);
                if parked.nets.is_empty() || !facts.knows(fact) || entry.ceiling(facts) >= parked.least {
                    self.denied.insert(age, entry, facts);
                } else if let Some(lacking) = entry.lacking(facts).filter(|it| parked.causes.contains(it)) {
                    // That may come before its turn does, and it must then have its claim.
                    self.watchers.insert((lacking, true, age));
                }
            } else {
                self.read_again(age);
            }
        }
        watchers.len()
    }

    /// Wakes the oldest debtors that a balance is now enough for. It passes over at most so many others, and says how many.
    pub fn offer(&mut self, cell: Cell, facts: &Facts, passed_max: usize) -> usize {
        if !facts.knows(Fact::Balance(cell.0, cell.1)) {
            self.unread_gains.insert(cell);
            return 0;
        }
        let mut left = facts.available(cell);
        let (mut woken, mut passed) = (Vec::new(), 0);
        for (&(_, age), need) in self.debtors.range((cell, Age::MIN)..=(cell, Age::MAX)) {
            if left <= 0 || passed == passed_max {
                break;
            } else if i128::from(need.least) <= left {
                left -= i128::from(need.whole);
                woken.push(age);
            } else {
                passed += 1;
            }
        }
        woken.into_iter().for_each(|age| self.wake(age));
        passed
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.ages.len(), self.entries.len());
        assert!(
            self.unread
                .iter()
                .chain(&self.ready)
                .chain(&self.deferred)
                .all(|age| self.entries.contains_key(age))
        );
        assert!(self.parked.keys().all(|age| self.entries[age].stage == Stage::Open));
        assert!(
            self.watchers
                .iter()
                .map(|it| &it.2)
                .chain(&self.doubtful)
                .chain(self.denied.ages())
                .all(|age| self.parked.contains_key(age))
        );
        assert!(self.denied.ages().all(|age| self.doubtful.contains(age)));
        assert!(self.postponed.ages().all(|age| self.entries.contains_key(age)));
        assert!(self.sent_in_part.ages().all(|age| self.entries[age].stage == Stage::Sent));
        let is_untried = |age| self.postponed.contains(age) || self.sent_in_part.contains(age);
        assert!(self.behind.iter().all(|&(older, younger)| older < younger && is_untried(older)));
        let nets: usize = self.parked.values().map(|parked| parked.nets.len()).sum();
        let debtor_count = self.parked.values().filter(|it| !it.nets.is_empty()).count();
        assert_eq!([self.sales.len(), self.in_asset.len()], [debtor_count; 2]);
        assert_eq!(nets, self.debtors.len() + self.suppliers.len());
    }
}
