//! The first phase of a wave: executing every transaction at once, on the state as it was when the wave began.
//!
//! That state is a *snapshot*, and planning does not change it. Each worker runs the ordinary [`execute`] on a view
//! that assumes every leg can be paid, and that notes all it was asked. The notes are the transaction's *plan*. They
//! include the snapshot's value of each balance, so the serial pass never has to wait for the state's memory.

use std::cell::RefCell;

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, Detail, Leg, Outcome, RuleId, Seq,
    Transaction, View, Write, execute_in_detail,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::Module;
use keelhaul_state::{PREFETCH_BATCH, State};

use crate::{records::RecordId, verdicts::Verdicts};

/// A transaction that needs more steps or records than this is left to the serial pass, which bounds a wave's memory.
/// The largest group fits if each of its rules reads a few balances.
const NOTES_MAX: usize = 128;

/// Something that a transaction did with balances. `start` is always a balance's value in the snapshot.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    /// A leg, with the start of the balance that pays and of the one that is paid.
    Leg { from: AccountId, to: AccountId, asset: AssetId, amount: Amount, starts: [Amount; 2] },
    /// A read. The rest of the plan holds only if, at this point, the balance lies in `least..=most`.
    Guard { key: Key, start: Amount, least: Amount, most: Amount },
}

/// One transaction's plan.
pub(crate) struct Plan<'a> {
    /// Its outcome, provided that no record has changed, every guard holds and every leg is paid.
    pub outcome: Outcome,
    pub detail: Option<&'a Detail>,
    pub steps: &'a [Step],
    pub records: &'a [RecordId],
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
}

impl Plans {
    /// Plans transactions from the one numbered `first`, until `verdicts` has spent `budget`.
    pub fn make(
        &mut self,
        snapshot: &State,
        first: Seq,
        transactions: &[Transaction],
        verdicts: &mut Verdicts<'_>,
        budget: u64,
    ) {
        self.headers.clear();
        self.notes.steps.clear();
        self.notes.records.clear();
        self.notes.details.clear();
        let mut planner = Planner { snapshot, notes: RefCell::new(&mut self.notes) };
        for (place, transaction) in transactions.iter().enumerate() {
            if place % PREFETCH_BATCH == 0 {
                snapshot.prefetch_for(transactions[place..].iter().take(PREFETCH_BATCH));
            }
            // What is not a movement exists to write, so there is nothing to gain from trying it.
            if transaction.movements().is_empty() || verdicts.spent > budget {
                self.headers.push(Header::UNPLANNED);
                continue;
            }
            planner.notes.get_mut().begin();
            verdicts.begin(Seq(first.0 + place as u64));
            let result = execute_in_detail(transaction, &mut planner, verdicts);
            planner.notes.get_mut().is_unplannable |= verdicts.is_put_off;
            self.headers.push(planner.notes.get_mut().end(result));
        }
    }

    /// The plan of each transaction in turn, where it has one.
    pub fn iter(&self) -> impl Iterator<Item = Option<Plan<'_>>> {
        let (mut steps, mut records) = (&self.notes.steps[..], &self.notes.records[..]);
        let mut details = self.notes.details.iter();
        self.headers.iter().map(move |header| {
            let steps = steps.split_off(..usize::from(header.steps))?;
            let records = records.split_off(..usize::from(header.records))?;
            let detail = if header.has_detail { details.next() } else { None };
            Some(Plan { outcome: header.outcome?, detail, steps, records })
        })
    }
}

impl Notes {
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
        let start = self.snapshot.balance(key.0, key.1);
        let mut value = start;
        for step in notes.steps[notes.first_step..].iter().take(NOTES_MAX) {
            if let Step::Leg { from, to, asset, amount, .. } = *step {
                if (from, asset) == key {
                    value.0 = value.0.saturating_sub(amount.0);
                }
                if (to, asset) == key {
                    value = Amount(value.0.saturating_add(amount.0)).min(Amount::MAX);
                }
            }
        }
        let (least, most) = bounds(value);
        notes.steps.push(Step::Guard { key, start, least, most });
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
        self.read(RecordId::asset(asset)).asset(asset)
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
        let starts = [from, to].map(|account| self.snapshot.balance(account, asset));
        self.notes.get_mut().steps.push(Step::Leg { from, to, asset, amount, starts });
        true
    }

    /// The steps stay, because a leg that cannot be paid would have ended the group with another status.
    fn undo_leg(&mut self, _: Leg) {}

    fn write(&mut self, _: Write) {
        self.notes.get_mut().is_unplannable = true;
    }
}
