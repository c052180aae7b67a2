//! Executing a batch ahead of its turn, on an earlier version of the state, to make its [`Plans`].
//!
//! A runner runs no rule. It takes a verdict from a valid trace, or else leaves the transaction to the ordered stage, which
//! keeps the budgets and the debts. So what it spends on a batch is bounded, whatever the rules are.

use std::cell::{Cell, RefCell};

use foldhash::HashSet;
use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Instruction,
    InstructionId, Leg, Mandate, Outcome, Packer, Ranges, Reach, RowKey, RuleId, Rules, Scope, Seq, Status,
    Touch, Transaction, View, Write, answer, execute_in_detail,
};
use keelhaul_protocol::brokers::Brokers;
use keelhaul_rules::{Arguments, Module, Verdict};
use keelhaul_state::State;

use super::{
    cells::{Cells, RecordCell},
    plans::{Effect, Guard, Mark, Plan, Plans},
    scratch::{Origin, Pad, Scratch},
};
use crate::{
    traces::{Cursor, Traces},
    verdicts::{BUDGET, RuleCall},
};

thread_local! {
    static KEPT: Cell<(Pad, Plans)> = Cell::default();
}

/// Executes transactions, of which the first is numbered `first`.
pub(super) fn run(
    state: &State,
    first: Seq,
    transactions: &[Transaction],
    traces: &Traces,
) -> (Cells, Plans) {
    let (pad, Plans { mut each, reads, guards, effects, calls, brokers }) = KEPT.take();
    let mut view = Recorder {
        scratch: Scratch::new(state, pad),
        reads: reads.into(),
        guards: guards.into(),
        effects,
        brokers,
        start: Mark::default(),
        new_mandates: HashSet::default(),
        has_undone: false,
    };
    let mut verdicts = Traced { cursor: traces.cursor(), calls, seq: first, spent: 0, has_guessed: false };
    let mut loaded = 0;
    for (place, transaction) in transactions.iter().enumerate() {
        if place == loaded {
            loaded += view.scratch.prepared.prepare(&transactions[place..]);
        }
        (view.scratch.writer, verdicts.seq) = (place as u32, Seq(first.0 + place as u64));
        each.push(view.plan(transaction, &mut verdicts));
    }
    let Recorder { scratch, reads, guards, effects, brokers, .. } = view;
    let (reads, guards) = (reads.into_inner(), guards.into_inner());
    let ((cells, pad), mut kept) =
        (scratch.finish(), Plans { each, reads, guards, effects, calls: verdicts.calls, brokers });
    let plans = kept.take();
    KEPT.set((pad, kept));
    (cells, plans)
}

/// Gives verdicts from traces.
struct Traced<'a> {
    cursor: Cursor<'a>,
    calls: Vec<RuleCall>,
    seq: Seq,
    spent: u64,
    has_guessed: bool,
}

impl<V: View> Rules<V> for Traced<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        if self.spent <= BUDGET {
            if let (Some(trace), source) =
                self.cursor.find_valid(self.seq, rule, arguments, view, &mut self.spent)
            {
                self.calls.push(RuleCall::new(self.seq, rule, arguments, trace.cost, Some(trace), source));
                return trace.verdict;
            }
            // What the rule asked before, it will probably ask again, and the ordered stage should have that at hand.
            let stale = self.cursor.seek(self.seq).iter().filter(|trace| trace.rule == rule).take(1);
            stale.flat_map(|trace| &trace.read_set).for_each(|&(question, _)| _ = answer(view, question));
        }
        // The least charge brings in the balances that any would move.
        self.has_guessed = true;
        let record = view.asset(AssetId(arguments.asset as u32));
        Verdict::Charge(record.map_or(0, |record| record.charge_max.0.min(1)))
    }
}

/// A view that notes all that it is asked, and told to do.
struct Recorder<'a> {
    scratch: Scratch<'a>,
    reads: RefCell<Vec<RecordCell>>,
    guards: RefCell<Vec<Guard>>,
    effects: Vec<Effect>,
    brokers: Vec<u8>,
    /// Where the present transaction's plan begins.
    start: Mark,
    /// The authorities whose mandates the batch has changed.
    new_mandates: HashSet<(AccountId, BrokerId)>,
    has_undone: bool,
}

impl Recorder<'_> {
    #[inline]
    fn plan(&mut self, transaction: &Transaction, verdicts: &mut Traced<'_>) -> Plan {
        let (outcome, detail) = if transaction.operation.level() <= self.feature_level() {
            execute_in_detail(transaction, self, verdicts)
        } else {
            self.go_blind();
            (Outcome { status: Status::NotPermitted, amount: Amount(0) }, None)
        };
        let (brokers, is_ok) = (Brokers::of(transaction, outcome.status, self), outcome.status == Status::Ok);
        Packer::encode_onto(&mut self.brokers, &brokers);
        let is_blind = self.scratch.is_blind.take()
            | std::mem::take(&mut verdicts.has_guessed)
            | (std::mem::take(&mut self.has_undone) & is_ok);
        if !is_ok && transaction.operation.scope() == Scope::Search {
            self.bring_footprint(transaction);
        }
        if is_blind || !is_ok {
            self.effects.truncate(self.start.effects as usize);
        }
        self.start = Mark {
            reads: self.reads.get_mut().len() as u32,
            guards: self.guards.get_mut().len() as u32,
            effects: self.effects.len() as u32,
            calls: verdicts.calls.len() as u32,
            brokers: self.brokers.len() as u32,
        };
        Plan { end: self.start, steps: transaction.operation.steps(), is_blind, outcome, detail }
    }

    /// What failed here may get further in its turn, as when an earlier batch declares the event that it pays.
    /// A range of accounts would then take a far read for each.
    #[cold]
    fn bring_footprint(&self, transaction: &Transaction) {
        let scratch = &self.scratch;
        let bring = |Touch { accounts, asset, reach, .. }| {
            let terms = scratch.asset(asset).and_then(|record| record.listing.security);
            for account in accounts {
                scratch.account(account);
                let cash = terms.filter(|_| reach >= Reach::Cash).map(|terms| terms.cash);
                let held = (reach >= Reach::Balances).then_some(asset);
                held.into_iter().chain(cash).for_each(|asset| _ = scratch.cell(account, asset));
            }
        };
        transaction.for_each_touch(Ranges::Whole, |key| scratch.row(key), bring);
    }

    fn go_blind(&self) {
        self.scratch.is_blind.set(true);
    }

    /// What an earlier transaction of the batch wrote may never be written.
    #[inline]
    fn rely_on<T>(&self, (record, origin): (T, Origin)) -> T {
        match origin {
            Origin::State(cell) => self.reads.borrow_mut().push(cell),
            Origin::Batch(writer) if writer != self.scratch.writer => self.go_blind(),
            Origin::Batch(_) | Origin::Unused => {}
        }
        record
    }

    /// Guards that a balance could now be lower by `below`, or higher by `above`, and no more.
    #[inline]
    fn guard(&self, cell: u32, below: u64, above: u64) {
        let Amount(before) = self.scratch.before(cell);
        let (least, most) = (Amount(before.saturating_sub(below)), Amount(before.saturating_add(above)));
        self.guards.borrow_mut().push(Guard::Balance { cell, least, most });
    }

    #[inline]
    fn compare(&self, cell: u32, amount: Amount) -> bool {
        let now = self.scratch.now(cell);
        match now.0.checked_sub(amount.0) {
            Some(spare) => self.guard(cell, spare, u64::MAX),
            None => self.guard(cell, u64::MAX, amount.0 - now.0 - 1),
        }
        now >= amount
    }

    fn own_effects(&self) -> &[Effect] {
        &self.effects[self.start.effects as usize..]
    }

    /// What a tally comes to is known only in its turn. So even the same transaction may not rely on what it wrote.
    fn tally<R>(&mut self, effect: Effect, add: impl FnOnce(&mut Scratch<'_>) -> R) -> R {
        self.effects.push(effect);
        let writer = std::mem::replace(&mut self.scratch.writer, Scratch::NOBODY);
        let result = add(&mut self.scratch);
        self.scratch.writer = writer;
        result
    }
}

impl View for Recorder<'_> {
    #[inline]
    fn date(&self) -> Date {
        self.scratch.date()
    }

    #[inline]
    fn is_day_closed(&self) -> bool {
        self.scratch.is_day_closed()
    }

    fn date_limit(&self) -> u16 {
        self.scratch.date_limit()
    }

    #[inline]
    fn feature_level(&self) -> FeatureLevel {
        self.scratch.feature_level()
    }

    #[inline]
    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.rely_on(self.scratch.read_asset(asset))
    }

    fn has_symbol(&self, symbol: &str) -> bool {
        self.scratch.has_symbol(symbol)
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.scratch.rule(rule)
    }

    #[inline]
    fn account(&self, account: AccountId) -> Option<Account> {
        self.rely_on(self.scratch.read_account(account))
    }

    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.go_blind();
        self.scratch.authority(account, broker)
    }

    fn authorized(&self, account: AccountId) -> Vec<BrokerId> {
        self.scratch.authorized(account)
    }

    #[inline]
    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.rely_on(self.scratch.read_row(key))
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        self.scratch.next_row(from)
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let cell = self.scratch.cell(account, asset);
        self.guard(cell, 0, 0);
        self.scratch.now(cell)
    }

    #[inline]
    fn holds(&self, account: AccountId, asset: AssetId, amount: Amount) -> bool {
        self.compare(self.scratch.cell(account, asset), amount)
    }

    #[inline]
    fn try_leg(&mut self, Leg { from, to, asset, amount }: Leg) -> bool {
        let (from, to) = (self.scratch.cell(from, asset), self.scratch.cell(to, asset));
        let is_covered = self.compare(from, amount);
        if is_covered {
            self.scratch.shift(from, to, amount);
            self.effects.push(Effect::Leg { from, to, amount });
        }
        is_covered
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.has_undone = true;
        self.scratch.undo_leg(leg);
    }

    fn write(&mut self, write: Write) {
        match write {
            // Later guards on it count from its value before the transaction, so that must be known.
            Write::Balance { account, asset, .. } => _ = self.balance(account, asset),
            Write::Authority { account, broker, ref record }
                if self.scratch.mandate(account, broker) != record.as_ref().map(|it| it.mandate()) =>
            {
                self.new_mandates.insert((account, broker));
            }
            _ => {}
        }
        self.scratch.apply(&write);
        self.effects.push(Effect::Write(write));
    }

    #[inline]
    fn mandate(&self, account: AccountId, broker: BrokerId) -> Option<Mandate> {
        let authority = if self.new_mandates.contains(&(account, broker)) {
            self.authority(account, broker)
        } else {
            self.rely_on(self.scratch.find_authority(account, broker))
        };
        authority.map(|authority| authority.mandate())
    }

    fn has_headroom(&self, account: AccountId, broker: BrokerId, due: Amount) -> bool {
        let (answer, mut due) = (self.scratch.has_headroom(account, broker, due), due);
        for effect in self.own_effects() {
            match *effect {
                Effect::UseLimit { account: of, broker: by, due: used } if (of, by) == (account, broker) => {
                    due = Amount(due.0.saturating_add(used.0));
                }
                Effect::Write(_) => self.go_blind(),
                _ => {}
            }
        }
        self.guards.borrow_mut().push(Guard::Headroom { account, broker, due, answer });
        answer
    }

    fn use_limit(&mut self, account: AccountId, broker: BrokerId, due: Amount) -> Authority {
        self.tally(Effect::UseLimit { account, broker, due }, |it| it.use_limit(account, broker, due))
    }

    fn has_room(&self, broker: BrokerId) -> bool {
        if !self.own_effects().is_empty() {
            self.go_blind();
        }
        let answer = self.scratch.has_room(broker);
        self.guards.borrow_mut().push(Guard::Room { broker, answer });
        answer
    }

    fn count_open(&mut self, broker: BrokerId, change: i64) {
        self.tally(Effect::CountOpen { broker, change }, |it| it.count_open(broker, change));
    }

    fn store_match(&mut self, id: InstructionId, instruction: Instruction) {
        self.tally(Effect::Match(Box::new((id, instruction))), |it| it.store_match(id, instruction));
    }
}
