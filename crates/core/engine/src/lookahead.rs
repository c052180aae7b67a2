//! Running costly rules side by side, when the serial pass cannot go on without one.
//!
//! This is Block-STM's idea, applied to calls to rules rather than to whole transactions. A transaction's legs hardly
//! depend on its rule, so one thread walks ahead through the legs alone, and keeps every *version* of each balance.
//! It guesses that each rule allows its movement. What the rule will charge is unknown, so the two balances that the
//! charge changes are marked as *estimates*. The workers then run the rules, each on the versions from before its
//! own transaction, and a rule that reads an estimate is abandoned at once.
//!
//! The outcome is only traces. The serial pass validates them like any others, so a wrong guess costs only time.

use std::{borrow::Cow, cell::Cell, collections::HashMap};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Leg, Movement, RuleId, Rules, Seq, Transaction, View, Write, answer,
    charge_leg, execute,
};
use keelhaul_protocol::speculation::{Key, ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::State;

use crate::verdicts::Verdicts;

#[derive(Clone, Copy)]
struct Version {
    amount: Amount,
    is_estimate: bool,
    /// Where the same balance's version before this one is.
    previous: Option<usize>,
}

/// Every value that balances are expected to take, in the order in which they will.
#[derive(Clone, Default)]
pub(crate) struct Versions {
    all: Vec<Version>,
    latest: HashMap<Key, usize, foldhash::fast::RandomState>,
}

/// A call that has no valid trace.
pub(crate) struct Call {
    seq: Seq,
    rule: RuleId,
    arguments: Arguments,
    /// How many versions came before it.
    versions: usize,
    /// What came of it, unless it was abandoned or never begun.
    pub trace: Option<Trace>,
}

/// Walks ahead from the transaction numbered `first`, until it has found `calls_max` calls or spent `budget`.
pub(crate) fn find_calls(
    state: &State,
    first: Seq,
    transactions: &[Transaction],
    verdicts: Verdicts<'_>,
    calls_max: usize,
    budget: u64,
) -> (Versions, Vec<Call>) {
    let mut view = Expected::new(state, Cow::Owned(Versions::default()), usize::MAX);
    let mut guesser = Guesser { verdicts, seq: first, calls: Vec::new() };
    for transaction in transactions {
        guesser.verdicts.begin(guesser.seq);
        let calls_before = guesser.calls.len();
        execute(transaction, &mut view, &mut guesser);
        if guesser.calls.len() > calls_before {
            transaction.movements().iter().for_each(|movement| view.mark_charge(movement));
        }
        if guesser.calls.len() >= calls_max || guesser.verdicts.spent > budget {
            break;
        }
        guesser.seq.0 += 1;
    }
    (view.versions.into_owned(), guesser.calls)
}

impl Call {
    /// Runs the rule on what the state is expected to be at its turn, and returns what that cost.
    pub fn run(&mut self, state: &State, versions: &Versions, runner: &mut Runner) -> u64 {
        let view = Expected::new(state, Cow::Borrowed(versions), self.versions);
        let mut read_set = ReadSet::new();
        let mut host = |question| {
            let answer = answer(&view, question);
            read_set.push((question, answer));
            (!view.has_read_estimate.get()).then_some(answer)
        };
        let Self { seq, rule, arguments, .. } = *self;
        let module = state.rule(rule).expect("an asset's rule is installed");
        let run = runner.run(rule.0, module, &arguments, &mut host);
        if !view.has_read_estimate.get() {
            self.trace = Some(Trace { seq, rule, arguments, read_set, verdict: run.verdict, cost: run.cost });
        }
        run.cost
    }
}

/// The exact state, with the first `visible` versions on top. Records are taken not to change.
struct Expected<'a> {
    state: &'a State,
    versions: Cow<'a, Versions>,
    visible: usize,
    has_read_estimate: Cell<bool>,
}

impl<'a> Expected<'a> {
    fn new(state: &'a State, versions: Cow<'a, Versions>, visible: usize) -> Self {
        Self { state, versions, visible, has_read_estimate: Cell::new(false) }
    }

    fn version(&self, key: Key) -> Version {
        let all = &self.versions.all;
        let mut places =
            std::iter::successors(self.versions.latest.get(&key).copied(), |&it| all[it].previous);
        match places.find(|&place| place < self.visible) {
            Some(place) => all[place],
            None => Version { amount: self.state.balance(key.0, key.1), is_estimate: false, previous: None },
        }
    }

    /// Marks as estimates the two balances that a movement's charge would change.
    fn mark_charge(&mut self, movement: &Movement) {
        let asset = self.state.asset(movement.asset());
        let charging = asset.filter(|asset| asset.rule != RuleId::NONE && asset.charge_max > Amount(0));
        if let Some(security) = charging.and_then(|asset| asset.listing.security) {
            let leg = charge_leg(movement, security.terms(), Amount(0));
            for key in [(leg.from, leg.asset), (leg.to, leg.asset)] {
                self.push(key, Version { is_estimate: true, ..self.version(key) });
            }
        }
    }

    fn push(&mut self, key: Key, version: Version) {
        let versions = self.versions.to_mut();
        let previous = versions.latest.insert(key, versions.all.len());
        versions.all.push(Version { previous, ..version });
    }
}

impl View for Expected<'_> {
    keelhaul_clearing::read_records_from!(state);

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        let version = self.version((account, asset));
        self.has_read_estimate.update(|has_read| has_read || version.is_estimate);
        version.amount
    }

    /// A charge is seldom large enough to change the answer, so an estimate will do.
    fn holds(&self, account: AccountId, asset: AssetId, amount: Amount) -> bool {
        self.version((account, asset)).amount >= amount
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        let payer = self.version((leg.from, leg.asset));
        let Some(left) = payer.amount.0.checked_sub(leg.amount.0) else { return false };
        self.push((leg.from, leg.asset), Version { amount: Amount(left), ..payer });
        let payee = self.version((leg.to, leg.asset));
        self.push((leg.to, leg.asset), Version { amount: Amount(payee.amount.0 + leg.amount.0), ..payee });
        true
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.try_leg(leg.reversed());
    }

    fn write(&mut self, _: Write) {}
}

/// Gives verdicts without running any rule, and lists the calls at which it had to guess.
struct Guesser<'a> {
    verdicts: Verdicts<'a>,
    seq: Seq,
    calls: Vec<Call>,
}

impl Rules<Expected<'_>> for Guesser<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &Expected<'_>) -> Verdict {
        if let (Some((verdict, _)), _) = self.verdicts.find_valid_trace(rule, arguments, view) {
            return verdict;
        }
        let versions = view.versions.all.len();
        self.calls.push(Call { seq: self.seq, rule, arguments: *arguments, versions, trace: None });
        Verdict::Charge(0)
    }
}
