//! What the balances are expected to be at the turns of transactions that are yet to be executed.
//!
//! A transaction's legs hardly depend on its rule. So one thread can walk ahead through the legs alone, guessing each
//! verdict, and keep every *version* of each balance. Rules that read each other's balances can then run side by
//! side, each on the versions from before its own transaction: on the executors, which are sent the values that they
//! will ask for, or on this node's workers, as in [`lookahead`](crate::lookahead).
//!
//! Either way the outcome is only traces, which are validated like any others. So a wrong guess costs only time.

use std::{borrow::Cow, cell::Cell, collections::HashMap};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Leg, RuleId, Rules, Transaction, View, Write, execute_movements,
};
use keelhaul_protocol::speculation::Key;
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::State;

/// What it costs to take one transaction into a forecast and to use that, in a rule's instructions.
pub const FORECAST_COST: u64 = 4_000;
/// The guess at a verdict. A charge is tiny beside a trade, so leaving it out seldom changes who can pay.
pub(crate) const GUESS: Verdict = Verdict::Charge(0);

#[derive(Clone, Copy)]
struct Version {
    amount: Amount,
    /// Whether it lacks a charge that is not known yet.
    is_estimate: bool,
    /// Where the same balance's version before this one is, or [`NOWHERE`].
    previous: u32,
}

impl Version {
    fn exact(state: &State, (account, asset): Key) -> Self {
        Self { amount: state.balance(account, asset), is_estimate: false, previous: NOWHERE }
    }
}

const NOWHERE: u32 = u32::MAX;

/// One word hashes and compares in a fraction of the time that a pair does.
fn word((account, asset): Key) -> u64 {
    u64::from(account.0) << u32::BITS | u64::from(asset.0)
}

/// Every value that balances are expected to take, in the order in which they will. Records are taken not to change.
#[derive(Clone, Default)]
pub struct Forecast {
    versions: Vec<Version>,
    latest: HashMap<u64, u32, foldhash::fast::RandomState>,
}

/// A point in a [`Forecast`].
#[derive(Clone, Copy)]
pub struct Moment(usize);

impl Forecast {
    /// Its end, after all the transactions that it has been through.
    pub fn now(&self) -> Moment {
        Moment(self.versions.len())
    }

    /// Starts again from the exact state, and keeps its memory.
    pub fn clear(&mut self) {
        self.versions.clear();
        self.latest.clear();
    }

    /// Goes through the next transaction's movements, and guesses that their rules allow them.
    pub fn assume(&mut self, state: &State, transaction: &Transaction) {
        let mut view = Expected::new(state, Cow::Owned(std::mem::take(self)), Moment(usize::MAX));
        execute_movements(transaction, &mut view, &mut Guesses);
        *self = view.forecast.into_owned();
    }

    /// The expected state at some moment. `state` may have moved on since the forecast began, but not past that.
    pub fn at<'a>(&'a self, state: &'a State, moment: Moment) -> Expected<'a> {
        Expected::new(state, Cow::Borrowed(self), moment)
    }
}

struct Guesses;

impl<V: View> Rules<V> for Guesses {
    fn verdict(&mut self, _: RuleId, _: &Arguments, _: &V) -> Verdict {
        GUESS
    }
}

/// The exact state, with a forecast's versions up to some moment on top.
pub struct Expected<'a> {
    pub(crate) state: &'a State,
    pub(crate) forecast: Cow<'a, Forecast>,
    moment: Moment,
    pub(crate) has_read_estimate: Cell<bool>,
}

impl<'a> Expected<'a> {
    fn new(state: &'a State, forecast: Cow<'a, Forecast>, moment: Moment) -> Self {
        Self { state, forecast, moment, has_read_estimate: Cell::new(false) }
    }

    /// The beginning of a new forecast, which grows with each leg that is taken on it.
    pub(crate) fn from(state: &'a State) -> Self {
        Self::new(state, Cow::Owned(Forecast::default()), Moment(usize::MAX))
    }

    /// Notes that a balance has been charged an amount that is not known yet.
    pub(crate) fn mark_estimate(&mut self, key: Key) {
        self.revise(key, |version| Some(Version { is_estimate: true, ..version }));
    }

    fn version(&self, key: Key) -> Version {
        let Forecast { versions, latest } = &*self.forecast;
        let mut place = latest.get(&word(key)).copied().unwrap_or(NOWHERE);
        while let Some(&version) = versions.get(place as usize) {
            if (place as usize) < self.moment.0 {
                return version;
            }
            place = version.previous;
        }
        Version::exact(self.state, key)
    }

    /// Adds the version that `change` makes of a balance's latest, if it makes one.
    fn revise(&mut self, key: Key, change: impl FnOnce(Version) -> Option<Version>) -> bool {
        let Forecast { versions, latest } = self.forecast.to_mut();
        let place = latest.entry(word(key)).or_insert(NOWHERE);
        let last = versions.get(*place as usize).copied().unwrap_or_else(|| Version::exact(self.state, key));
        let Some(version) = change(last) else { return false };
        let previous = std::mem::replace(place, versions.len() as u32);
        versions.push(Version { previous, ..version });
        true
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
        let pay =
            |it: Version| Some(Version { amount: Amount(it.amount.0.checked_sub(leg.amount.0)?), ..it });
        // The exact state moves on underneath, so the two together may hold more than the supply.
        let receive =
            |it: Version| Some(Version { amount: Amount(it.amount.0 + leg.amount.0).min(Amount::MAX), ..it });
        self.revise((leg.from, leg.asset), pay) && self.revise((leg.to, leg.asset), receive)
    }

    fn undo_leg(&mut self, leg: Leg) {
        self.try_leg(leg.reversed());
    }

    fn write(&mut self, _: Write) {}
}
