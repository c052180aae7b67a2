//! The state as one transaction of a chunk sees it: what was sent along or fetched, with its own legs on top.
//!
//! It never waits. A read of anything else is answered with a guess and noted as a *miss*.
//! It is also optimistic: every leg succeeds and every authority is granted, as only the resolver can know,
//! and a trace that turns out needless costs less than one that is lacking.
//!
//! For that very reason a transaction's legs are not shown to those after it. Otherwise a broker could make up any
//! balance with a trade that it cannot pay for, and every call that read it would have to run again on the resolver.

use std::{cell::RefCell, collections::BTreeMap};

use keelhaul_clearing::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Leg, Packed, Row,
    RowKey, RowValue, RuleId, Rules, Seq, Transaction, View, Write, execute,
};
use keelhaul_protocol::speculation::{Cell, Chunk, Key, ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, HostCall, Module, Run, Verdict};
use keelhaul_state::Catalog;
use rustc_hash::{FxHashMap, FxHashSet};

/// A missed account, with the asset if it was a balance that was wanted.
pub(crate) type Miss = (AccountId, Option<AssetId>);

/// What a chunk knows beyond the catalog. Its transactions only read it, so they can run in any order.
#[derive(Clone, Default)]
pub(crate) struct KnownState {
    /// What the resolver expects keys to hold just before a transaction, in order.
    predictions: Vec<(Seq, Key, Cell)>,
    pub doubts: FxHashSet<HostCall>,
    accounts: FxHashMap<AccountId, Option<Account>>,
    balances: FxHashMap<Key, Amount>,
    /// What each of the changes that came with the chunk has made of an asset or the date, in order.
    assets: FxHashMap<AssetId, Vec<(Seq, Asset)>>,
    dates: Vec<(Seq, Date)>,
    /// The rows that came with the chunk. Any other is taken not to exist.
    rows: BTreeMap<RowKey, RowValue>,
}

impl KnownState {
    /// What came with a chunk, but for its changes to the catalog.
    pub fn new(chunk: &Chunk, rows: &Packed<Row>) -> Self {
        let mut known = Self {
            doubts: chunk.doubts.iter().collect(),
            rows: rows.iter().map(|row| (row.key, row.value)).collect(),
            ..Self::default()
        };
        known.accounts.reserve(chunk.predictions.len());
        known.balances.reserve(chunk.predictions.len());
        for prediction @ (seq, key, cell) in chunk.predictions.iter() {
            known.insert(key, cell);
            known.predictions.extend((seq >= chunk.header.first).then_some(prediction));
        }
        known
    }

    pub fn has(&self, key: Key) -> bool {
        self.balances.contains_key(&key)
    }

    pub fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.rows.get(&key).map(|value| &**value)
    }

    pub fn insert(&mut self, key: Key, cell: Cell) {
        self.accounts.entry(key.0).or_insert(cell.map(|(record, _)| record));
        self.balances.entry(key).or_insert(cell.map_or(Amount(0), |(_, amount)| amount));
    }

    /// Executes a change to the catalog, for the transactions after it to see.
    pub fn change(&mut self, seq: Seq, transaction: &Transaction, catalog: &Catalog) {
        let mut scratch = Scratch::default();
        let mut view = SpeculativeView::new(catalog, self, seq, &mut scratch);
        execute(transaction, &mut view, &mut Runner::new());
        match view.written {
            Some(Write::Asset { asset, record }) => {
                self.assets.entry(asset).or_default().push((seq, *record))
            }
            Some(Write::Date(date)) => self.dates.push((seq, date)),
            _ => {}
        }
    }
}

fn last_before<T>(versions: &[(Seq, T)], seq: Seq) -> Option<&T> {
    versions[..versions.partition_point(|&(it, _)| it < seq)].last().map(|(_, value)| value)
}

/// What only one transaction sees. It is kept for the next, to spare allocations.
#[derive(Default)]
pub(crate) struct Scratch {
    /// The resolver's predictions for it, and its legs.
    balances: FxHashMap<Key, Amount>,
    /// The balances that it changed, as they were.
    undo: Vec<(Key, Amount)>,
}

pub(crate) struct SpeculativeView<'a> {
    catalog: &'a Catalog,
    known: &'a KnownState,
    seq: Seq,
    own: &'a mut Scratch,
    misses: RefCell<Vec<Miss>>,
    written: Option<Write>,
}

impl<'a> SpeculativeView<'a> {
    pub fn new(catalog: &'a Catalog, known: &'a KnownState, seq: Seq, own: &'a mut Scratch) -> Self {
        own.undo.clear();
        own.balances.clear();
        let later = &known.predictions[known.predictions.partition_point(|&(it, ..)| it < seq)..];
        let predictions = later.iter().take_while(|&&(it, ..)| it == seq);
        own.balances
            .extend(predictions.map(|&(_, key, cell)| (key, cell.map_or(Amount(0), |(_, amount)| amount))));
        Self { catalog, known, seq, own, misses: RefCell::default(), written: None }
    }

    pub fn into_misses(self) -> Vec<Miss> {
        self.misses.into_inner()
    }

    fn known_balance(&self, key: Key) -> Option<Amount> {
        self.own.balances.get(&key).or_else(|| self.known.balances.get(&key)).copied()
    }

    fn shift(&mut self, from: Key, to: Key, amount: Amount) {
        if self.known_balance(from).is_some_and(|held| held < amount) {
            return;
        }
        for (key, change) in [(from, -(amount.0 as i64)), (to, amount.0 as i64)] {
            if let Some(held) = self.known_balance(key) {
                self.own.undo.push((key, held));
                self.own.balances.insert(key, Amount(held.0.saturating_add_signed(change)).min(Amount::MAX));
            }
        }
    }
}

impl View for SpeculativeView<'_> {
    fn date(&self) -> Date {
        last_before(&self.known.dates, self.seq).copied().unwrap_or_else(|| self.catalog.date())
    }

    fn asset(&self, asset: AssetId) -> Option<&Asset> {
        let changed = self.known.assets.get(&asset).and_then(|versions| last_before(versions, self.seq));
        changed.or_else(|| self.catalog.asset(asset))
    }

    fn is_day_closed(&self) -> bool {
        self.catalog.closed_day().is_some_and(|date| date == self.date())
    }

    fn has_symbol(&self, _: &str) -> bool {
        false
    }

    fn date_limit(&self) -> u16 {
        self.catalog.date_limit()
    }

    fn feature_level(&self) -> FeatureLevel {
        self.catalog.feature_level()
    }

    fn rule(&self, rule: RuleId) -> Option<&Module> {
        self.catalog.rule(rule)
    }

    fn account(&self, account: AccountId) -> Option<Account> {
        self.known.accounts.get(&account).copied().unwrap_or_else(|| {
            self.misses.borrow_mut().push((account, None));
            Some(Account::default())
        })
    }

    fn authority(&self, _: AccountId, _: BrokerId) -> Option<Authority> {
        Some(Authority::UNLIMITED)
    }

    fn authorized(&self, _: AccountId) -> Vec<BrokerId> {
        Vec::new()
    }

    fn row(&self, key: RowKey) -> Option<&[u8]> {
        self.known.row(key)
    }

    fn next_row(&self, _: RowKey) -> Option<(RowKey, &[u8])> {
        None
    }

    fn balance(&self, account: AccountId, asset: AssetId) -> Amount {
        self.known_balance((account, asset)).unwrap_or_else(|| {
            self.misses.borrow_mut().push((account, Some(asset)));
            Amount(0)
        })
    }

    fn try_leg(&mut self, leg: Leg) -> bool {
        if leg.amount <= Amount::MAX {
            self.shift((leg.from, leg.asset), (leg.to, leg.asset), leg.amount);
        }
        true
    }

    /// Legs are only ever taken back all together, so the first call takes back them all.
    fn undo_leg(&mut self, _: Leg) {
        self.own.balances.extend(self.own.undo.drain(..).rev());
    }

    fn write(&mut self, write: Write) {
        self.written = Some(write);
    }
}

/// Runs one transaction's rules, and keeps a trace of each.
pub(crate) struct Tracer<'a> {
    pub runner: &'a mut Runner,
    pub seq: Seq,
    pub doubts: &'a FxHashSet<HostCall>,
    /// How many calls it has made for the other answer to one of those.
    pub second_runs: &'a mut u32,
    pub traces: &'a mut Vec<Trace>,
}

impl<V: View> Rules<V> for Tracer<'_> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        // The view is only a guess at the state, so it need not be consistent. Without a trace, the resolver
        // runs the rule itself.
        let Some(module) = view.rule(rule) else { return Run::ABANDONED.verdict };
        let mut run = |negated: Option<HostCall>| {
            let mut read_set = ReadSet::new();
            let Run { verdict, cost } = self.runner.run(rule.0, module, arguments, &mut |question| {
                let answer = keelhaul_clearing::answer(view, question) ^ i64::from(negated == Some(question));
                read_set.push((question, answer));
                Some(answer)
            });
            let doubt = read_set.iter().map(|asked| asked.0).find(|question| self.doubts.contains(question));
            let (seq, module, arguments) = (self.seq, module.hash(), *arguments);
            self.traces.push(Trace { seq, rule, module, arguments, read_set, verdict, cost });
            (verdict, doubt)
        };
        let (verdict, doubt) = run(None);
        if doubt.is_some() {
            run(doubt);
            *self.second_runs += 1;
        }
        verdict
    }
}
