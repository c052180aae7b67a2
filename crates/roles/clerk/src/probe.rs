//! Trying a `settle` on the clerk's facts, with the code that will execute it.

use std::cell::RefCell;

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Item, Leg, Row,
    RowKey, RuleId, Rules, Status, Table, View, Write, answer, settlement_legs,
};
use keelhaul_protocol::clerical::Fact;
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Module, Run, Verdict};

use crate::facts::{Cell, Facts, Nets};

/// What a `settle` would come to, if every fact that it `read` is known.
pub(crate) struct Trial {
    /// Its nets, which may not be covered. Or else why an item fails, and that item's place.
    pub result: Result<Nets, (Status, usize)>,
    pub read: Vec<Fact>,
    /// The asset of each call to a rule, and what those cost in all.
    pub calls: Vec<AssetId>,
    pub cost: u64,
}

impl Trial {
    /// `instructions` are the rows of the items.
    pub fn of(items: &[Item], instructions: &[Row], facts: &Facts, runner: &mut Runner) -> Self {
        let probe = Probe { instructions, ..Probe::new(facts) };
        let mut rules = CountedRules { runner, calls: Vec::new(), cost: 0 };
        let result = settlement_legs(&probe, items, &mut rules).map(|legs| {
            let sides = legs.iter().flat_map(|leg| {
                let amount = i128::from(leg.amount.0);
                let both = leg.from.zip(Some(-amount)).into_iter().chain(leg.to.zip(Some(amount)));
                both.map(|(account, change)| ((account, leg.asset), change))
            });
            let mut sides = Vec::from_iter(sides);
            sides.sort_unstable();
            let nets = sides.chunk_by(|one, other| one.0 == other.0).map(|same| {
                // No balance covers a debit that is cut to this range.
                let net =
                    same.iter().map(|side| side.1).sum::<i128>().clamp(i64::MIN.into(), i64::MAX.into());
                (same[0].0, net as i64)
            });
            nets.filter(|&(_, net)| net != 0).collect()
        });
        Self { result, read: probe.read.take(), calls: rules.calls, cost: rules.cost }
    }

    /// The balances that a rule read and that the `settle` changes. After it, that rule may deny what it would have allowed.
    pub fn changed_for_rules(&self) -> impl Iterator<Item = Cell> {
        let changed = self.result.iter().filter(|_| !self.calls.is_empty()).flatten().map(|it| it.0);
        changed.filter(|&(account, asset)| self.read.contains(&Fact::Balance(account, asset)))
    }
}

struct CountedRules<'a> {
    runner: &'a mut Runner,
    calls: Vec<AssetId>,
    cost: u64,
}

impl<V: View> Rules<V> for CountedRules<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let Some(module) = view.rule(rule) else { return Run::ABANDONED.verdict };
        let run = self.runner.run(rule.0, module, arguments, &mut |asked| Some(answer(view, asked)));
        self.calls.push(AssetId(arguments.asset as u32));
        self.cost += run.cost;
        run.verdict
    }
}

/// The facts as a view that cannot be written to. It notes what is read, and shows what is unknown as absent.
pub(crate) struct Probe<'a> {
    facts: &'a Facts,
    instructions: &'a [Row],
    read: RefCell<Vec<Fact>>,
}

impl<'a> Probe<'a> {
    pub fn new(facts: &'a Facts) -> Self {
        Self { facts, instructions: &[], read: RefCell::default() }
    }

    fn read(&self, fact: Fact) -> &'a Facts {
        self.read.borrow_mut().push(fact);
        self.facts
    }
}

impl View for Probe<'_> {
    fn date(&self) -> Date {
        self.read(Fact::Date).date.unwrap_or(Date(0))
    }

    fn is_day_closed(&self) -> bool {
        self.read(Fact::Date).is_day_closed()
    }

    fn has_symbol(&self, _: &str) -> bool {
        unreachable!("a clerk lists no asset")
    }

    fn date_limit(&self) -> u16 {
        unreachable!("a clerk sets no date")
    }

    fn feature_level(&self) -> FeatureLevel {
        FeatureLevel::SUPPORTED
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        self.read(Fact::Asset(asset)).asset(asset)
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.read(Fact::Rule(rule)).rules.get(&rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        *self.read(Fact::Account(account)).accounts.get(&account)?
    }

    fn authority(&self, _: AccountId, _: BrokerId) -> Option<Authority> {
        unreachable!("authorities play no part in a clerk's work")
    }

    fn authorized(&self, _: AccountId) -> Vec<BrokerId> {
        unreachable!("authorities play no part in a clerk's work")
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        let asset = AssetId(key.owner);
        let value = match key.table {
            Table::Lifecycle => &self.read(Fact::Asset(asset)).assets.get(&asset)?.1,
            Table::Instruction => &self.instructions.iter().find(|row| row.key == key)?.value,
            table => unreachable!("a clerk does not look at {table:?}"),
        };
        (!value.is_empty()).then_some(value)
    }

    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])> {
        self.facts.paid_ranges.range(from..=from.last()).next().map(|(&key, value)| (key, &**value))
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.read(Fact::Balance(account, asset)).balance((account, asset))
    }

    fn try_leg(&mut self, _: Leg) -> bool {
        unreachable!("a probe only reads")
    }

    fn write(&mut self, _: Write) {
        unreachable!("a probe only reads")
    }
}
