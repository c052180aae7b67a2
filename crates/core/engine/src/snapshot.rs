//! A copy of the state's records, which the planners read while the serial pass changes the state.
//!
//! It has no balances, so it is small, and it changes so seldom that each core keeps its busy parts in its cache.

use std::collections::BTreeMap;

use keelhaul_clearing::{Account, AccountId, Authority, BrokerId, Write};
use keelhaul_state::{Catalog, State, prefetch};
use rustc_hash::FxHashMap;

/// With so many records a page takes as many bytes as one of the state's, which holds 16 accounts and their balances.
const PAGE_ACCOUNTS: u32 = 256;

type Page = [Option<Account>; PAGE_ACCOUNTS as usize];

#[derive(Default)]
pub(crate) struct Snapshot {
    pub catalog: Catalog,
    /// Only the venue opens accounts, so an unkeyed hash cannot be flooded.
    pages: FxHashMap<u32, Box<Page>>,
    authorities: BTreeMap<(AccountId, BrokerId), Authority>,
}

impl Snapshot {
    pub fn of(state: &State) -> Self {
        let mut snapshot = Self { catalog: state.catalog().clone(), ..Self::default() };
        state.account_record_writes().for_each(|write| snapshot.apply(&write));
        snapshot
    }

    /// Makes a change, unless it is one to balances.
    pub fn apply(&mut self, write: &Write) {
        match *write {
            Write::Accounts { first, count, record } => {
                for account in first.range(count) {
                    let page = self.pages.entry(account.0 / PAGE_ACCOUNTS);
                    page.or_insert_with(|| Box::new([None; _]))[(account.0 % PAGE_ACCOUNTS) as usize] =
                        Some(record);
                }
            }
            Write::Authority { account, broker, record: Some(ref record) } => {
                self.authorities.insert((account, broker), **record);
            }
            Write::Authority { account, broker, record: None } => {
                self.authorities.remove(&(account, broker));
            }
            _ => self.catalog.apply(write),
        }
    }

    #[inline]
    pub fn account(&self, account: AccountId) -> Option<Account> {
        *self.place(account)?
    }

    pub fn authority(&self, account: AccountId, broker: BrokerId) -> Option<Authority> {
        self.authorities.get(&(account, broker)).copied()
    }

    /// Starts loading an account's record.
    #[inline]
    pub fn prefetch(&self, account: AccountId) {
        self.place(account).inspect(|&record| prefetch(record));
    }

    #[inline]
    fn place(&self, account: AccountId) -> Option<&Option<Account>> {
        Some(&self.pages.get(&(account.0 / PAGE_ACCOUNTS))?[(account.0 % PAGE_ACCOUNTS) as usize])
    }
}
