//! The one part of execution that goes in sequence order, on one thread.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Leg, Seq, Status, Transaction, Unopened, View, Write, execute_in_detail,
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

/// What a pass executes on: the whole state, or what the shards have leased.
pub(crate) trait Store: View {
    fn catalog(&self) -> &Catalog;
    /// As [`State::transfer`].
    fn transfer(&mut self, leg: Leg) -> Option<[Amount; 2]>;
    /// As [`State::apply`].
    fn apply(&mut self, write: &Write);
    /// How many reads have had to lock a shard.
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

/// Gets a whole state ready for the first of some transactions.
pub(crate) fn prefetch(state: &mut State, _: Seq, transactions: &[Transaction]) -> usize {
    state.prepare(transactions)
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

/// Executes transactions, of which the first is numbered `first`, until it has spent its budget or must defer one.
/// `prepare` gets ready for the first of some transactions, and says for how many it did. With 0 it ends the pass.
pub(crate) fn serial_pass<S: Store>(
    state: &mut S,
    mut prepare: impl FnMut(&mut S, Seq, &[Transaction]) -> usize,
    journal: &mut Journal,
    mut verdicts: Verdicts<'_>,
    first: Seq,
    transactions: &[Transaction],
    [switched_at, blocks_switched_at]: [Option<Seq>; 2],
) -> PassResult {
    let budget = verdicts.budget + FAR_READ_COST * state.far_reads();
    let mut exact = Exact {
        state,
        journal,
        spent: 0,
        formats: Formats::V0_4,
        is_undoable: false,
        is_irreversible: false,
    };
    let (mut passed, mut prepared) = (PassResult::default(), 0);
    for (place, transaction) in transactions.iter().enumerate() {
        if verdicts.spent + exact.spent + FAR_READ_COST * exact.state.far_reads() > budget {
            break;
        }
        if place == prepared {
            prepared += prepare(exact.state, Seq(first.0 + place as u64), &transactions[place..]);
            if place == prepared {
                break;
            }
        }
        exact.is_undoable = exact.state.catalog().rules_digest() != 0;
        let steps = transaction.operation.steps();
        verdicts.begin(Seq(first.0 + place as u64), steps);
        if switched_at.is_some_and(|at| at < verdicts.seq) {
            exact.formats = Formats::V0_5;
        }
        let (outcome, mut detail) = execute_in_detail(transaction, &mut exact, &mut verdicts);
        if verdicts.is_deferred {
            exact.journal.discard();
            passed.needs_rule = !verdicts.is_paused();
            break;
        }
        let failed_since_switch = outcome.status != Status::Ok && !exact.formats.is_old();
        if failed_since_switch {
            Unopened::note(transaction, outcome.status, &exact, &mut detail);
        }
        exact.journal.end(outcome, detail);
        if failed_since_switch && transaction.begins_batch() {
            exact.journal.restate(Write::Date(exact.state.date()));
            exact.is_irreversible = true;
        }
        if blocks_switched_at.is_some_and(|at| at < verdicts.seq) {
            exact.journal.name_brokers(&Brokers::of(transaction, outcome.status, &exact));
        }
        exact.spent += STEP_COST * u64::from(steps - 1);
        passed.transactions += 1;
        if std::mem::take(&mut exact.is_irreversible) || !exact.is_undoable {
            passed.irreversible = verdicts.seq;
        }
    }
    passed
}

/// The state after every transaction before the present one. It writes each change in the journal.
struct Exact<'a, S> {
    state: &'a mut S,
    journal: &'a mut Journal,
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
