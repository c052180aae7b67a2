//! A dry run's balances, each with how far the exact one may move before any result would differ.
//!
//! Most are only paid into, or found to hold enough. So payments of the same accounts, and fees, leave the results true.

use std::cell::RefCell;

use foldhash::HashMap;
use keelhaul_clearing::{Amount, View};
use keelhaul_protocol::speculation::Key;
use keelhaul_state::State;

struct Balance {
    /// What the exact state has.
    exact: u64,
    /// The same with the dry run's changes.
    amount: u64,
    may_fall_by: u64,
    may_rise_by: u64,
}

#[derive(Default)]
pub(super) struct Balances(RefCell<HashMap<Key, Balance>>);

impl Balances {
    pub fn len(&self) -> usize {
        self.0.borrow().len()
    }

    fn with<T>(&self, key: Key, exact: &State, act: impl FnOnce(&mut Balance) -> T) -> T {
        act(self.0.borrow_mut().entry(key).or_insert_with(|| {
            let amount = exact.balance(key.0, key.1).0;
            Balance { exact: amount, amount, may_fall_by: u64::MAX, may_rise_by: u64::MAX }
        }))
    }

    pub fn read(&self, key: Key, exact: &State) -> Amount {
        self.with(key, exact, |it| {
            (it.may_fall_by, it.may_rise_by) = (0, 0);
            Amount(it.amount)
        })
    }

    pub fn holds(&self, key: Key, wanted: Amount, exact: &State) -> bool {
        self.with(key, exact, |it| {
            match it.amount.checked_sub(wanted.0) {
                Some(left) => it.may_fall_by = it.may_fall_by.min(left),
                None => it.may_rise_by = it.may_rise_by.min(wanted.0 - it.amount - 1),
            }
            it.amount >= wanted.0
        })
    }

    /// Changes a balance, and gives what it was. Unless it has been [read](Self::read), `change` may only add or subtract.
    pub fn change(&mut self, key: Key, exact: &State, change: impl FnOnce(u64) -> u64) -> u64 {
        self.with(key, exact, |it| {
            let before = it.amount;
            it.amount = change(before);
            before
        })
    }

    /// Moves each as far as the exact one has moved, unless one has moved too far.
    pub fn follow(&mut self, exact: &State) -> Option<()> {
        self.0.get_mut().iter_mut().try_for_each(|(&(account, asset), it)| {
            let now = exact.balance(account, asset).0;
            let (fall, rise) = (it.exact.saturating_sub(now), now.saturating_sub(it.exact));
            *it = Balance {
                exact: now,
                may_fall_by: it.may_fall_by.checked_sub(fall)?.saturating_add(rise),
                may_rise_by: it.may_rise_by.checked_sub(rise)?.saturating_add(fall),
                amount: it.amount.checked_add(rise)? - fall,
            };
            Some(())
        })
    }
}
