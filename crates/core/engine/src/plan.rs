//! The first phase of a wave: executing every transaction at once, on the state as it was when the wave began.
//!
//! That state is a *snapshot*, and planning does not change it. Each worker runs the ordinary [`execute`] on a view
//! that assumes every leg can be paid, and that notes all it was asked. The notes are the transaction's *plan*. A
//! worker plans one *slice* of the wave at a time, and lists the balances that the slice needs, by stripe.

use std::{cell::RefCell, ops::Range};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, Detail, Leg, Movement, Outcome,
    RuleId, Seq, Transaction, View, Write, execute_in_detail,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::{PREFETCH_BATCH, STRIPES, State, stripe_of};

use crate::{prices::NewPrices, records::RecordId, verdicts::Verdicts};

/// A transaction that needs more steps or records than this is left to the serial pass, which bounds a wave's memory.
/// The largest group fits if each of its rules reads a few balances.
const NOTES_MAX: usize = 128;
/// The table of recently listed balances fits the nearest cache with room to spare.
const RECENT_BITS: u32 = 10;

/// What all of a wave's planners share.
pub(crate) struct Wave<'a> {
    pub snapshot: &'a State,
    pub prices: &'a NewPrices,
    /// The number of the first transaction.
    pub first: Seq,
    pub transactions: &'a [Transaction],
}

/// Something that a transaction did with balances. A balance is named by where its slice has listed it.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// A leg, with the balance that pays and the one that is paid.
    Leg { from: AccountId, to: AccountId, asset: AssetId, amount: Amount, balances: [Listed; 2] },
    /// A read. The rest of the plan holds only if, at this point, the balance lies in `least..=most`.
    Guard { balance: Listed, least: Amount, most: Amount },
}

/// A place in one of a slice's lists of balances, and which stripe's list that is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Listed(u32);

impl Listed {
    #[inline]
    fn new(stripe: usize, place: usize) -> Self {
        Self((place * STRIPES + stripe) as u32)
    }

    #[inline]
    fn stripe(self) -> usize {
        self.0 as usize % STRIPES
    }

    #[inline]
    fn place(self) -> u32 {
        self.0 / STRIPES as u32
    }
}

/// One transaction's plan.
pub(crate) struct Plan<'a> {
    /// Its outcome, provided that no record has changed, every guard holds and every leg is paid.
    pub outcome: Outcome,
    pub detail: Option<&'a Detail>,
    pub steps: &'a [Step],
    pub records: &'a [RecordId],
    list_starts: &'a [u32; STRIPES],
}

impl Plan<'_> {
    /// A balance's place among the lists of all slices.
    #[inline]
    pub fn place(&self, balance: Listed) -> u32 {
        self.list_starts[balance.stripe()] + balance.place()
    }
}

#[derive(Clone, Copy)]
struct Header {
    /// `None` if the transaction has no plan.
    outcome: Option<Outcome>,
    has_detail: bool,
    steps: u8,
    records: u8,
}

impl Header {
    const UNPLANNED: Self = Self { outcome: None, has_detail: false, steps: 0, records: 0 };
}

#[derive(Default)]
struct Notes {
    steps: Vec<Step>,
    records: Vec<RecordId>,
    details: Vec<Detail>,
    lists: [Vec<Key>; STRIPES],
    /// By a balance's hash, where one with that hash was last listed. It keeps most repeats out of the lists, and
    /// so spares the worker that gathers a hot account. It is never cleared, since what it says is checked.
    recent: Vec<Listed>,
    /// Where those of the present transaction begin.
    first_step: usize,
    first_record: usize,
    /// Whether the present transaction did something that a plan cannot express.
    is_unplannable: bool,
}

/// The plans of a run of transactions, which one worker makes. It is aligned so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct Plans {
    headers: Vec<Header>,
    notes: Notes,
    /// Where each of its lists begins among those of all slices. The overlay sets these.
    pub list_starts: [u32; STRIPES],
}

impl Plans {
    /// Plans one slice of a wave, until `verdicts` has spent `budget`.
    pub fn make(&mut self, wave: &Wave<'_>, slice: Range<usize>, verdicts: &mut Verdicts<'_>, budget: u64) {
        self.headers.clear();
        self.notes.clear();
        let Wave { snapshot, prices, .. } = *wave;
        let mut planner = Planner { snapshot, prices, place: 0, notes: RefCell::new(&mut self.notes) };
        let transactions = &wave.transactions[..slice.end];
        for place in slice.clone() {
            let transaction = &transactions[place];
            if (place - slice.start).is_multiple_of(PREFETCH_BATCH) {
                prefetch(snapshot, &transactions[place..slice.end.min(place + PREFETCH_BATCH)]);
            }
            // What is not a movement exists to write, so there is nothing to gain from trying it.
            if transaction.movements().is_empty() || verdicts.spent > budget {
                self.headers.push(Header::UNPLANNED);
                continue;
            }
            planner.place = place;
            planner.notes.get_mut().begin();
            verdicts.begin(Seq(wave.first.0 + place as u64));
            let result = execute_in_detail(transaction, &mut planner, verdicts);
            planner.notes.get_mut().is_unplannable |= verdicts.is_put_off;
            self.headers.push(planner.notes.get_mut().end(result));
        }
    }

    /// The balances of one stripe that its plans need. Some may be there more than once.
    pub fn listed(&self, stripe: usize) -> &[Key] {
        &self.notes.lists[stripe]
    }

    /// The plan of each transaction in turn, where it has one.
    pub fn iter(&self) -> impl Iterator<Item = Option<Plan<'_>>> {
        let (mut steps, mut records) = (&self.notes.steps[..], &self.notes.records[..]);
        let mut details = self.notes.details.iter();
        self.headers.iter().map(move |header| {
            let steps = steps.split_off(..usize::from(header.steps))?;
            let records = records.split_off(..usize::from(header.records))?;
            let detail = if header.has_detail { details.next() } else { None };
            Some(Plan { outcome: header.outcome?, detail, steps, records, list_starts: &self.list_starts })
        })
    }
}

/// Starts loading what planning will read: the accounts' records, and the balances of those movements that are
/// likely to read any. All other balances are left to the worker that gathers their stripe.
fn prefetch(snapshot: &State, batch: &[Transaction]) {
    let (mut accounts, mut balances) = (Vec::with_capacity(2 * batch.len()), Vec::new());
    for movement in batch.iter().flat_map(Transaction::movements) {
        let has_rule = snapshot.asset(movement.asset()).is_some_and(|asset| asset.rule != RuleId::NONE);
        if has_rule || matches!(movement, Movement::Sweep { .. }) {
            movement.accounts().for_each(|account| balances.push((account, movement.asset())));
        } else {
            movement.accounts().for_each(|account| accounts.push(account));
        }
    }
    snapshot.prefetch_records(accounts.iter().copied());
    snapshot.prefetch_balances(balances.iter().copied());
}

impl Notes {
    fn clear(&mut self) {
        self.steps.clear();
        self.records.clear();
        self.details.clear();
        self.lists.iter_mut().for_each(Vec::clear);
        self.recent.resize(1 << RECENT_BITS, Listed::default());
    }

    #[inline]
    fn list(&mut self, key: Key) -> Listed {
        let hash = (key.0.0 ^ key.1.0.rotate_left(16)).wrapping_mul(0x9e37_79b9) >> (u32::BITS - RECENT_BITS);
        let (stripe, recent) = (stripe_of(key.0), &mut self.recent[hash as usize]);
        if self.lists[recent.stripe()].get(recent.place() as usize) != Some(&key) {
            *recent = Listed::new(stripe, self.lists[stripe].len());
            self.lists[stripe].push(key);
        }
        *recent
    }

    #[inline]
    fn begin(&mut self) {
        self.first_step = self.steps.len();
        self.first_record = self.records.len();
        self.is_unplannable = false;
    }

    #[inline]
    fn end(&mut self, (outcome, detail): (Outcome, Option<Detail>)) -> Header {
        let (steps, records) = (self.steps.len() - self.first_step, self.records.len() - self.first_record);
        if self.is_unplannable || steps.max(records) > NOTES_MAX {
            self.steps.truncate(self.first_step);
            self.records.truncate(self.first_record);
            return Header::UNPLANNED;
        }
        let has_detail = detail.is_some();
        self.details.extend(detail);
        Header { outcome: Some(outcome), has_detail, steps: steps as u8, records: records as u8 }
    }
}

struct Planner<'a> {
    snapshot: &'a State,
    prices: &'a NewPrices,
    /// The place in the wave of the transaction that is being planned.
    place: usize,
    notes: RefCell<&'a mut Notes>,
}

impl Planner<'_> {
    #[inline]
    fn read(&self, record: RecordId) -> &State {
        let mut notes = self.notes.borrow_mut();
        // A rule tends to ask several things about one asset in a row.
        if notes.records[notes.first_record..].last() != Some(&record) {
            notes.records.push(record);
        }
        self.snapshot
    }

    /// Notes a read of a balance, whose answer stays the same within the bounds that `bounds` gives for its value.
    /// The value need not be right, since the serial pass checks the guard.
    #[inline]
    fn guard(&self, key: Key, bounds: impl FnOnce(Amount) -> (Amount, Amount)) -> Amount {
        let mut notes = self.notes.borrow_mut();
        let mut value = self.snapshot.balance(key.0, key.1);
        for step in notes.steps[notes.first_step..].iter() {
            if let Step::Leg { from, to, asset, amount, .. } = *step {
                if (from, asset) == key {
                    value.0 = value.0.saturating_sub(amount.0);
                }
                if (to, asset) == key {
                    value = Amount(value.0.saturating_add(amount.0)).min(Amount::MAX);
                }
            }
        }
        if notes.steps.len() - notes.first_step < NOTES_MAX {
            let (balance, (least, most)) = (notes.list(key), bounds(value));
            notes.steps.push(Step::Guard { balance, least, most });
        } else {
            notes.is_unplannable = true;
        }
        value
    }
}

impl View for Planner<'_> {
    fn date(&self) -> Date {
        self.read(RecordId::DATE).date()
    }

    fn date_limit(&self) -> u16 {
        self.read(RecordId::DATE).date_limit()
    }

    #[inline]
    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        let snapshot = self.read(RecordId::asset(asset));
        self.prices.before(self.place, asset).or_else(|| snapshot.asset(asset))
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.snapshot.rule(rule)
    }

    #[inline]
    fn account(&self, account: AccountId) -> Option<Account> {
        self.read(RecordId::account(account)).account(account)
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.read(RecordId::authority(account, broker)).authority(account, broker)
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.guard((account, asset), |value| (value, value))
    }

    fn holds(&self, account: AccountId, asset: AssetId, amount: Amount) -> bool {
        let side_of_amount =
            |value| if value >= amount { (amount, Amount::MAX) } else { (Amount(0), Amount(amount.0 - 1)) };
        self.guard((account, asset), side_of_amount) >= amount
    }

    #[inline]
    fn try_leg(&mut self, Leg { from, to, asset, amount }: Leg) -> bool {
        let notes = self.notes.get_mut();
        let balances = [notes.list((from, asset)), notes.list((to, asset))];
        notes.steps.push(Step::Leg { from, to, asset, amount, balances });
        true
    }

    /// The steps stay, because a leg that cannot be paid would have ended the group with another status.
    fn undo_leg(&mut self, _: Leg) {}

    fn write(&mut self, _: Write) {
        self.notes.get_mut().is_unplannable = true;
    }
}
