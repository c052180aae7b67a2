//! The one part of execution that goes in sequence order, on one thread.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Detail, Leg, Outcome, Seq, Status, Transaction, Unopened, View, Write,
    execute_in_detail,
};
use keelhaul_protocol::{Formats, brokers::Brokers};
use keelhaul_state::{Catalog, State};

use crate::{
    journal::Journal,
    undo::Replaced,
    verdicts::{LOOKUP_COST, Verdicts},
};

/// What each further member, item or account of a transaction takes, in a rule's instructions.
const STEP_COST: u64 = 4 * LOOKUP_COST;

/// What a far read takes, in a rule's instructions.
const FAR_READ_COST: u64 = 40 * LOOKUP_COST;

/// What a pass executes on: the whole state, or what is leased of it.
pub(crate) trait Store: View {
    fn catalog(&self) -> &Catalog;
    /// As [`State::transfer`].
    fn transfer(&mut self, leg: Leg) -> Option<[Amount; 2]>;
    /// As [`State::apply`].
    fn apply(&mut self, write: &Write);
    /// How many reads have had to lock the state.
    fn far_reads(&self) -> u64;
}

impl Store for State {
    #[inline]
    fn catalog(&self) -> &Catalog {
        Self::catalog(self)
    }

    #[inline]
    fn transfer(&mut self, leg: Leg) -> Option<[Amount; 2]> {
        Self::transfer(self, leg)
    }

    fn apply(&mut self, write: &Write) {
        Self::apply(self, write);
    }

    #[inline]
    fn far_reads(&self) -> u64 {
        0
    }
}

/// How far a pass came.
#[derive(Default)]
pub(crate) struct PassResult {
    /// The transactions that now have their outcomes.
    pub transactions: usize,
    /// Whether it stopped because the next one needs a rule to be run.
    pub needs_rule: bool,
    /// The last transaction that cannot be undone, or 0.
    pub irreversible: Seq,
}

/// Executes transactions on a whole state, until the pass has spent its budget or must defer one.
pub(crate) fn serial_pass(mut pass: Pass<'_, State>, transactions: &[Transaction]) -> PassResult {
    let mut prepared = 0;
    for (place, transaction) in transactions.iter().enumerate() {
        if !pass.has_budget() {
            break;
        }
        if place == prepared {
            prepared += pass.exact.state.prepare(&transactions[place..]);
        }
        if !pass.execute(transaction) {
            break;
        }
    }
    pass.passed
}

/// Takes one transaction after another through the state and into the journal.
pub(crate) struct Pass<'a, S> {
    pub exact: Exact<'a, S>,
    pub verdicts: Verdicts<'a>,
    pub passed: PassResult,
    first: Seq,
    switched_at: Option<Seq>,
    blocks_switched_at: Option<Seq>,
    budget: u64,
}

impl<'a, S: Store> Pass<'a, S> {
    /// Its first transaction is numbered `first`.
    pub fn new(
        state: &'a mut S,
        journal: &'a mut Journal,
        verdicts: Verdicts<'a>,
        first: Seq,
        [switched_at, blocks_switched_at]: [Option<Seq>; 2],
    ) -> Self {
        let budget = verdicts.budget + FAR_READ_COST * state.far_reads();
        let exact = Exact {
            state,
            journal,
            spent: 0,
            formats: Formats::V0_4,
            is_undoable: false,
            is_irreversible: false,
        };
        Self {
            exact,
            verdicts,
            passed: PassResult::default(),
            first,
            switched_at,
            blocks_switched_at,
            budget,
        }
    }

    #[inline]
    pub fn done(&self) -> usize {
        self.passed.transactions
    }

    #[inline]
    pub fn next(&self) -> Seq {
        Seq(self.first.0 + self.done() as u64)
    }

    #[inline]
    pub fn has_budget(&self) -> bool {
        self.verdicts.spent + self.exact.spent + FAR_READ_COST * self.exact.state.far_reads() <= self.budget
    }

    /// Executes the next transaction, unless it must be deferred. The pass is then over.
    #[inline]
    pub fn execute(&mut self, transaction: &Transaction) -> bool {
        let steps = transaction.operation.steps();
        self.begin(steps);
        let (outcome, detail) = execute_in_detail(transaction, &mut self.exact, &mut self.verdicts);
        if self.verdicts.is_deferred {
            self.exact.journal.discard();
            self.passed.needs_rule = !self.verdicts.is_paused();
            return false;
        }
        self.end(transaction, steps, outcome, detail, None);
        true
    }

    /// Begins the next transaction, which has so many members or items.
    #[inline]
    pub fn begin(&mut self, steps: u32) {
        self.exact.is_undoable = self.exact.state.catalog().rules_digest() != 0;
        self.verdicts.begin(self.next(), steps);
        if self.switched_at.is_some_and(|at| at < self.verdicts.seq) {
            self.exact.formats = Formats::V0_5;
        }
    }

    /// Ends it, once it has had its effects. Its `brokers` may be encoded already.
    #[inline]
    pub fn end(
        &mut self,
        transaction: &Transaction,
        steps: u32,
        outcome: Outcome,
        mut detail: Option<Detail>,
        brokers: Option<&[u8]>,
    ) {
        let (exact, seq) = (&mut self.exact, self.verdicts.seq);
        let failed_since_switch = outcome.status != Status::Ok && !exact.formats.is_old();
        if failed_since_switch {
            Unopened::note(transaction, outcome.status, exact, &mut detail);
        }
        exact.journal.end(outcome, detail);
        if failed_since_switch && transaction.begins_batch() {
            exact.journal.restate(Write::Date(exact.state.date()));
            exact.is_irreversible = true;
        }
        if self.blocks_switched_at.is_some_and(|at| at < seq) {
            match brokers {
                Some(brokers) => exact.journal.name_encoded_brokers(brokers),
                None => exact.journal.name_brokers(&Brokers::of(transaction, outcome.status, exact)),
            }
        }
        exact.spent += STEP_COST * u64::from(steps - 1);
        self.passed.transactions += 1;
        if std::mem::take(&mut exact.is_irreversible) || !exact.is_undoable {
            self.passed.irreversible = seq;
        }
    }
}

/// The state after every transaction before the present one. It writes each change in the journal.
pub(crate) struct Exact<'a, S> {
    pub state: &'a mut S,
    pub journal: &'a mut Journal,
    /// The work that long transactions have taken, in a rule's instructions.
    spent: u64,
    formats: Formats,
    /// Whether it notes what writes replace. While no asset has a rule, nothing can be struck.
    is_undoable: bool,
    /// Whether the present transaction has made a write that cannot be taken back.
    is_irreversible: bool,
}

impl<S: Store> View for Exact<'_, S> {
    keelhaul_clearing::read_records_from!(state);

    #[inline]
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.state.balance(account, asset)
    }

    #[inline]
    fn try_leg(&mut self, leg: Leg) -> bool {
        let Some([left, reached]) = self.state.transfer(leg) else { return false };
        self.journal.push_leg(leg, left, reached);
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.state.undo_leg(leg);
    }

    fn write(&mut self, write: Write) {
        if let Write::Credit { count, .. } | Write::Accounts { count, .. } = write {
            self.spent += LOOKUP_COST * u64::from(count);
        }
        let new_balances = match write {
            Write::Balance { account, asset, amount } => {
                i8::from(amount.0 > 0) - i8::from(self.balance(account, asset).0 > 0)
            }
            _ => 0,
        };
        let replaced = self.is_undoable.then(|| Replaced::by(&write, self.state)).flatten();
        self.is_irreversible |= replaced.is_none();
        self.state.apply(&write);
        self.journal.push_write(write, new_balances, self.formats, replaced);
    }
}
