//! The state, as a transaction sees it.
//!
//! Balances are touched in three ways, and a speculating engine treats each differently: an *exact read*
//! depends on the value, a *predicate* only on which side of a threshold it lies, and a *leg* is a
//! guarded delta that depends on nothing until it is applied.
//!
//! Three *tallies* are as busy as any balance: what is used of an authority's limit, a broker's open items, and the number of
//! matches. So they too are only tested and added to, and no transaction learns their values.

use std::num::NonZeroU64;

use keelhaul_rules::{Arguments, Module, Verdict};

use crate::{
    Account, AccountId, Amount, Asset, AssetId, Authority, BrokerId, Date, FeatureLevel, Instruction,
    InstructionId, Mandate, OpenItems, Record, RowKey, RuleId, Write, tables::Matches,
};

/// A movement of one asset between two accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    /// Who pays.
    pub from: AccountId,
    /// Who is paid. It may be the payer.
    pub to: AccountId,
    /// In what.
    pub asset: AssetId,
    /// How much.
    pub amount: Amount,
}

impl Leg {
    /// The leg that takes this one back.
    #[must_use]
    pub fn reversed(self) -> Self {
        Self { from: self.to, to: self.from, ..self }
    }
}

/// Everything that a transaction may ask of the state, or do to it.
pub trait View {
    /// The business date.
    fn date(&self) -> Date;
    /// Whether the business date has been closed.
    fn is_day_closed(&self) -> bool;
    /// How many days one `set_date` may move the date by, or 0 for any number.
    fn date_limit(&self) -> u16;
    /// Which behaviour is in force.
    fn feature_level(&self) -> FeatureLevel;
    /// An asset's record, if it is listed.
    fn asset(&self, asset: AssetId) -> Option<&Asset>;
    /// Whether any asset has exactly this symbol.
    fn has_symbol(&self, symbol: &str) -> bool;
    /// A rule's module, if it is installed.
    fn rule(&self, rule: RuleId) -> Option<&Module>;
    /// An account's record, if it is open.
    fn account(&self, account: AccountId) -> Option<Account>;
    /// The authority that `broker` was given to trade for `account`, if any.
    fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority>;
    /// The brokers that have an authority over an account, in order.
    fn authorized(&self, account: AccountId) -> Vec<BrokerId>;
    /// The bytes of a row, if there is one.
    fn row(&self, key: RowKey) -> Option<&[u8]>;
    /// The first row at or after a key, among those of the same table and owner. The table [is searched](crate::Table::is_searched).
    fn next_row(&self, from: RowKey) -> Option<(RowKey, &[u8])>;
    /// An exact read.
    fn balance(&self, account: AccountId, asset: AssetId) -> Amount;
    /// A predicate.
    fn holds(&self, account: AccountId, asset: AssetId, amount: Amount) -> bool {
        self.balance(account, asset) >= amount
    }
    /// Applies a leg if the payer holds enough, and says whether it did.
    fn try_leg(&mut self, leg: Leg) -> bool;
    /// Takes back the latest leg that has not been taken back yet.
    fn undo_leg(&mut self, leg: Leg) {
        let is_returned = self.try_leg(leg.reversed());
        assert!(is_returned, "legs are taken back in reverse order");
    }
    /// Makes a change that is not a leg. Only another write can take it back.
    fn write(&mut self, write: Write);

    /// An [authority](Self::authority) without its tally.
    #[inline]
    fn mandate(&self, account: AccountId, broker: BrokerId) -> Option<Mandate> {
        self.authority(account, broker).map(|authority| authority.mandate())
    }

    /// Whether there is an authority with a limit, of which this much is left today.
    #[inline]
    fn has_headroom(&self, account: AccountId, broker: BrokerId, due: Amount) -> bool {
        let left = |authority: Authority| Some(authority.limit? - authority.used(self.date()));
        self.authority(account, broker).and_then(left).is_some_and(|left| due <= left)
    }

    /// Counts an amount against a limit that [has room](Self::has_headroom) for it.
    /// Returns the authority as it was, whose only use is to be written back if the transaction fails.
    fn use_limit(&mut self, account: AccountId, broker: BrokerId, due: Amount) -> Authority {
        let (before, date) = (self.authority(account, broker).expect("it was relied on"), self.date());
        let used = before.used(date) + due;
        assert!(Some(used) <= before.limit, "a trade settles only within its authorities' limits");
        let record = Some(Box::new(Authority { last_used: (date, used), ..before }));
        self.write(Write::Authority { account, broker, record });
        before
    }

    /// Whether a broker has fewer open items than its limit.
    fn has_room(&self, broker: BrokerId) -> bool
    where
        Self: Sized,
    {
        let OpenItems { limit, count } = OpenItems::read(self, broker).unwrap_or_default();
        count < limit
    }

    /// Adds to a broker's count of open items.
    fn count_open(&mut self, broker: BrokerId, change: i64)
    where
        Self: Sized,
    {
        OpenItems::update(self, broker, |items| items.count = items.count.strict_add_signed(change));
    }

    /// Stores an instruction with the next number in the order of matching.
    fn store_match(&mut self, id: InstructionId, instruction: Instruction)
    where
        Self: Sized,
    {
        let number = NonZeroU64::MIN.saturating_add(Matches::read(self, ()).unwrap_or_default().0);
        Matches(number.get()).store(self, ());
        Instruction { number: Some(number), ..instruction }.store(self, id);
    }
}

/// Implements the reads of a [`View`] that are not of balances, by passing each on to the view in a field, or that a method gives.
#[macro_export]
macro_rules! read_records_from {
    ($($field:tt)+) => {
        #[inline]
        fn date(&self) -> $crate::Date {
            self.$($field)+.date()
        }

        #[inline]
        fn is_day_closed(&self) -> bool {
            self.$($field)+.is_day_closed()
        }

        fn has_symbol(&self, symbol: &str) -> bool {
            self.$($field)+.has_symbol(symbol)
        }

        fn date_limit(&self) -> u16 {
            self.$($field)+.date_limit()
        }

        fn feature_level(&self) -> $crate::FeatureLevel {
            self.$($field)+.feature_level()
        }

        #[inline]
        fn asset(&self, asset: $crate::AssetId) -> Option<&$crate::Asset> {
            self.$($field)+.asset(asset)
        }

        fn rule(&self, rule: $crate::RuleId) -> Option<&keelhaul_rules::Module> {
            self.$($field)+.rule(rule)
        }

        #[inline]
        fn account(&self, account: $crate::AccountId) -> Option<$crate::Account> {
            self.$($field)+.account(account)
        }

        fn authority(
            &self,
            account: $crate::AccountId,
            broker: $crate::BrokerId,
        ) -> Option<$crate::Authority> {
            self.$($field)+.authority(account, broker)
        }

        fn authorized(&self, account: $crate::AccountId) -> Vec<$crate::BrokerId> {
            self.$($field)+.authorized(account)
        }

        #[inline]
        fn row(&self, key: $crate::RowKey) -> Option<&[u8]> {
            self.$($field)+.row(key)
        }

        fn next_row(&self, from: $crate::RowKey) -> Option<($crate::RowKey, &[u8])> {
            self.$($field)+.next_row(from)
        }
    };
}

/// Where a rule's verdict comes from: running it, or the record of an earlier run.
pub trait Rules<V: View> {
    /// The verdict of an installed rule on `view`.
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict;
}
