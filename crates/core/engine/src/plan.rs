//! The first stage of a wave: executing every transaction at once, on a snapshot of the records.
//!
//! Each worker runs the ordinary [`execute`](keelhaul_clearing::execute) on a view that has no balances. It assumes
//! that every leg can be paid, and that a balance is as a rule's trace says it was. It notes all that it assumed and
//! read, and those notes are the transaction's *plan*. A worker plans one *slice* of the wave at a time.

use std::{cell::RefCell, collections::VecDeque, ops::Range};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, Detail, FeatureLevel, Leg,
    Movement, Operation, Outcome, RuleId, Seq, Status, Transaction, View, Write, execute_in_detail,
};
use keelhaul_protocol::speculation::{Key, Trace};
use keelhaul_rules::{HostCall, Module};
use keelhaul_state::prefetch;

use crate::{
    prices::UpcomingPrices,
    records::RecordId,
    snapshot::Snapshot,
    verdicts::{RuleCall, TraceView, Verdicts},
};

/// A transaction that needs more actions or records than this is left to the serial pass, which bounds a wave's
/// memory. The largest group fits if each of its rules reads a few balances.
const NOTES_MAX: usize = 128;
/// How far ahead plans are prefetched, which is longer than a miss in another core's cache takes.
const PLANS_AHEAD: usize = 24;
/// A planner remembers recent balances in a table with this many bits of index. The serial pass need not prefetch
/// those, as they will still be in its cache.
const RECENT_BITS: u32 = 8;

/// What all of a wave's planners share.
pub(crate) struct Wave<'a> {
    pub snapshot: &'a Snapshot,
    pub prices: &'a UpcomingPrices,
    /// The transactions from the first that the snapshot does not reflect, and that one's number.
    pub transactions: &'a [Transaction],
    pub first: Seq,
}

/// Something that a transaction did with balances.
#[derive(Clone, Copy)]
pub(crate) enum Action {
    /// A leg, laid out so that its padding holds the variant.
    Leg { from: AccountId, to: AccountId, asset: AssetId, amount: Amount },
    /// A read. The rest of the plan holds only if, at this point, the balance has this relation to the amount.
    Guard { account: AccountId, asset: AssetId, relation: Relation, amount: Amount },
}

impl Action {
    #[inline]
    pub fn leg(&self) -> Option<Leg> {
        match *self {
            Self::Leg { from, to, asset, amount } => Some(Leg { from, to, asset, amount }),
            Self::Guard { .. } => None,
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Relation {
    Below,
    Exactly,
    AtLeast,
}

impl Relation {
    #[inline]
    pub fn holds(self, balance: Amount, amount: Amount) -> bool {
        match self {
            Self::Below => balance < amount,
            Self::Exactly => balance == amount,
            Self::AtLeast => balance >= amount,
        }
    }
}

/// One transaction's plan.
pub(crate) struct Plan<'a> {
    /// Its outcome, provided that no record has changed, every guard holds and every leg is paid.
    pub outcome: Outcome,
    pub detail: Option<&'a Detail>,
    pub is_group: bool,
    pub actions: &'a [Action],
    pub records: &'a [RecordId],
}

/// The fixed-size part of a plan. The serial pass fetches every one from another core, so it is kept to 16 bytes.
#[derive(Clone, Copy, Default)]
struct Header {
    amount: Amount,
    /// `None` if the transaction has no plan.
    status: Option<Status>,
    has_detail: bool,
    is_group: bool,
    actions: u8,
    records: u8,
}

/// The parts of a slice's plans that vary in size, one plan after another.
#[derive(Default)]
struct Notes {
    actions: Vec<Action>,
    records: Vec<RecordId>,
    details: Vec<Detail>,
    /// Where those of the present transaction begin.
    first_action: usize,
    first_record: usize,
    /// Whether the present transaction did something that a plan cannot express.
    is_unplannable: bool,
    /// The balance reads of the trace that is being validated, from the first that validation has not yet repeated.
    traced: VecDeque<(HostCall, i64)>,
}

/// The plans of one slice, which one worker makes. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Plans {
    headers: Vec<Header>,
    notes: Notes,
    /// The balances that the serial pass should prefetch, and where those of each batch end.
    balances: Vec<Key>,
    batch_ends: Vec<u32>,
    /// The verdicts that were taken from traces. They count only if their plans hold.
    pub validated: Vec<RuleCall>,
}

impl Plans {
    /// Balances are prefetched for so many transactions at a time.
    pub const BATCH: usize = 16;

    /// Plans one slice of a wave, until `verdicts` has spent `budget`.
    pub fn make(&mut self, wave: &Wave<'_>, slice: Range<usize>, verdicts: &mut Verdicts<'_>, budget: u64) {
        self.clear();
        let Wave { snapshot, prices, transactions, first } = *wave;
        let mut planner = Planner { snapshot, prices, place: 0, notes: RefCell::new(&mut self.notes) };
        let mut recent = RecentBalances::default();
        let batch = |start: usize| start.min(slice.end)..slice.end.min(start + Self::BATCH);
        for start in slice.clone().step_by(Self::BATCH) {
            let next = transactions[batch(start + Self::BATCH)].iter().flat_map(Transaction::movements);
            next.flat_map(Movement::accounts).for_each(|account| snapshot.prefetch(account));
            let first_action = planner.notes.get_mut().actions.len();
            for place in batch(start) {
                let transaction = &transactions[place];
                let mut header = Header::default();
                // A transaction without movements writes records, which a plan cannot express.
                if !transaction.movements().is_empty() && verdicts.spent <= budget {
                    verdicts.begin(Seq(first.0 + place as u64));
                    header = planner.plan(place, transaction, verdicts);
                }
                if header.status.is_none() {
                    for movement in transaction.movements() {
                        self.balances.extend(movement.accounts().map(|account| (account, movement.asset())));
                    }
                }
                self.headers.push(header);
            }
            for leg in planner.notes.get_mut().actions[first_action..].iter().filter_map(Action::leg) {
                let keys = [(leg.from, leg.asset), (leg.to, leg.asset)];
                self.balances.extend(keys.into_iter().filter(|&key| recent.insert(key)));
            }
            self.batch_ends.push(self.balances.len() as u32);
        }
    }

    /// For each batch in turn, the balances that it needs and that may not be in the cache.
    pub fn balances(&self) -> impl Iterator<Item = &[Key]> {
        let ranges = self.batch_ends.iter().scan(0, |start, &end| Some(std::mem::replace(start, end)..end));
        ranges.map(|range| &self.balances[range.start as usize..range.end as usize])
    }

    /// The plan of each transaction in turn, where it has one.
    pub fn iter(&self) -> impl Iterator<Item = Option<Plan<'_>>> {
        let (mut actions, mut records) = (&self.notes.actions[..], &self.notes.records[..]);
        let mut details = self.notes.details.iter();
        self.headers.iter().map(move |header| {
            // All of this is in the cache of the core that planned it. Most plans' actions take up one or two lines.
            prefetch(std::ptr::from_ref(header).wrapping_add(PLANS_AHEAD));
            prefetch(details.as_slice().as_ptr().wrapping_add(PLANS_AHEAD / 2));
            prefetch(actions.as_ptr().wrapping_add(2 * PLANS_AHEAD));
            prefetch(actions.as_ptr().wrapping_add(2 * PLANS_AHEAD + 2));
            let outcome = Outcome { status: header.status?, amount: header.amount };
            let actions = actions.split_off(..usize::from(header.actions))?;
            let records = records.split_off(..usize::from(header.records))?;
            let detail = if header.has_detail { details.next() } else { None };
            Some(Plan { outcome, detail, is_group: header.is_group, actions, records })
        })
    }

    fn clear(&mut self) {
        self.headers.clear();
        self.balances.clear();
        self.batch_ends.clear();
        self.validated.clear();
        self.notes.actions.clear();
        self.notes.records.clear();
        self.notes.details.clear();
    }
}

/// The last balance that was named with each hash.
struct RecentBalances([Key; 1 << RECENT_BITS]);

impl Default for RecentBalances {
    fn default() -> Self {
        Self([(AccountId(0), AssetId(0)); _])
    }
}

impl RecentBalances {
    /// Remembers a balance, and says whether it is new.
    #[inline]
    fn insert(&mut self, key: Key) -> bool {
        let hash = (key.0.0 ^ key.1.0.rotate_left(16)).wrapping_mul(0x9e37_79b9) >> (u32::BITS - RECENT_BITS);
        std::mem::replace(&mut self.0[hash as usize], key) != key
    }
}

impl Notes {
    /// What the trace was told, if it asked this. Questions that need no balance, such as one about an id that is
    /// out of range, never come here, and are passed over.
    fn traced_answer(&mut self, question: HostCall) -> Option<i64> {
        std::iter::from_fn(|| self.traced.pop_front()).find(|&(asked, _)| asked == question).map(|it| it.1)
    }

    fn guard(&mut self, account: AccountId, asset: AssetId, relation: Relation, amount: Amount) {
        if self.actions.len() - self.first_action < NOTES_MAX {
            self.actions.push(Action::Guard { account, asset, relation, amount });
        } else {
            self.is_unplannable = true;
        }
    }
}

/// The view that plans are made on. It reads records from the snapshot, and notes legs instead of taking them.
struct Planner<'a> {
    snapshot: &'a Snapshot,
    prices: &'a UpcomingPrices,
    /// The place in the wave of the transaction that is being planned.
    place: usize,
    notes: RefCell<&'a mut Notes>,
}

impl Planner<'_> {
    #[inline]
    fn plan(&mut self, place: usize, transaction: &Transaction, verdicts: &mut Verdicts<'_>) -> Header {
        self.place = place;
        let notes = self.notes.get_mut();
        notes.first_action = notes.actions.len();
        notes.first_record = notes.records.len();
        notes.is_unplannable = false;
        notes.traced.clear();

        let (Outcome { status, amount }, detail) = execute_in_detail(transaction, self, verdicts);

        let notes = self.notes.get_mut();
        let actions = notes.actions.len() - notes.first_action;
        let records = notes.records.len() - notes.first_record;
        if notes.is_unplannable || verdicts.is_deferred || actions.max(records) > NOTES_MAX {
            notes.actions.truncate(notes.first_action);
            notes.records.truncate(notes.first_record);
            return Header::default();
        }
        let has_detail = detail.is_some();
        notes.details.extend(detail);
        let is_group = matches!(transaction.operation, Operation::Atomic(_));
        Header {
            amount,
            status: Some(status),
            has_detail,
            is_group,
            actions: actions as u8,
            records: records as u8,
        }
    }

    #[inline]
    fn read(&self, record: RecordId) -> &Snapshot {
        let mut notes = self.notes.borrow_mut();
        // A rule tends to ask several things about one asset in a row.
        if notes.records[notes.first_record..].last() != Some(&record) {
            notes.records.push(record);
        }
        self.snapshot
    }
}

impl TraceView for Planner<'_> {
    fn expect(&self, trace: &Trace) {
        let traced = &mut self.notes.borrow_mut().traced;
        traced.clear();
        let is_of_balance = |question| matches!(question, HostCall::Balance { .. } | HostCall::Holds { .. });
        traced.extend(trace.read_set.iter().filter(|&&(question, _)| is_of_balance(question)));
    }
}

impl View for Planner<'_> {
    fn date(&self) -> Date {
        self.read(RecordId::DATE).catalog.date()
    }

    fn date_limit(&self) -> u16 {
        self.read(RecordId::DATE).catalog.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.read(RecordId::FEATURE_LEVEL).catalog.feature_level()
    }

    #[inline]
    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        let snapshot = self.read(RecordId::asset(asset));
        self.prices.before(self.place, asset).or_else(|| snapshot.catalog.asset(asset))
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.snapshot.catalog.rule(rule)
    }

    #[inline]
    fn account(&self, account: AccountId) -> Option<Account> {
        self.read(RecordId::account(account)).account(account)
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.read(RecordId::authority(account, broker)).authority(account, broker)
    }

    /// Without a trace there is no guessing an exact balance, so a sweep has no plan.
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let mut notes = self.notes.borrow_mut();
        let traced =
            notes.traced_answer(HostCall::Balance { account: account.0.into(), asset: asset.0.into() });
        let Some(amount) = traced.and_then(|traced| u64::try_from(traced).ok()).map(Amount) else {
            notes.is_unplannable = true;
            return Amount(0);
        };
        notes.guard(account, asset, Relation::Exactly, amount);
        amount
    }

    /// Without a trace the guess is no, as it is for a limit on holdings. A wrong guess only voids the plan.
    fn holds(&self, account: AccountId, asset: AssetId, amount: Amount) -> bool {
        let mut notes = self.notes.borrow_mut();
        let question = HostCall::Holds {
            account: account.0.into(),
            asset: asset.0.into(),
            amount: amount.0.cast_signed(),
        };
        let holds = notes.traced_answer(question) == Some(1);
        notes.guard(account, asset, if holds { Relation::AtLeast } else { Relation::Below }, amount);
        holds
    }

    #[inline]
    fn try_leg(&mut self, Leg { from, to, asset, amount }: Leg) -> bool {
        self.notes.get_mut().actions.push(Action::Leg { from, to, asset, amount });
        true
    }

    /// The actions stay, because a leg that cannot be paid would have ended the group with another status.
    fn undo_leg(&mut self, _: Leg) {}

    fn write(&mut self, _: Write) {
        self.notes.get_mut().is_unplannable = true;
    }
}
