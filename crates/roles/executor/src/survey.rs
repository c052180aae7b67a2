//! Searching the shard for a clerk: who is yet to be paid by an event, and who has an order in a struck cycle.
//!
//! Nothing lists an asset's holders, so one pass over the accounts serves all the assets that are sought. It is made
//! here so that no resolver has to, and in pages so that no chunk waits long.

use std::ops::RangeInclusive;

use keelhaul_clearing::{AccountId, AssetId, Claim, RowKey, Table};
use keelhaul_protocol::clerical::{Findings, Sought};
use keelhaul_state::State;
use rustc_hash::FxHashMap;

/// How many accounts, balances or rows of each table one page looks at, which takes about a millisecond.
const PAGE_STEPS: usize = 32_768;

/// Searches the first of these accounts.
pub fn survey(accounts: RangeInclusive<AccountId>, sought: &Sought, state: &State) -> Findings {
    let (from, through) = accounts.into_inner();
    let steps_max = PAGE_STEPS / state.shard().partitions().count();
    let mut page = Page { state, from, through, steps_max };
    let mut found = Vec::new();
    let claims = match sought {
        Sought::Holders(events) => {
            let events = FxHashMap::from_iter(events.iter().copied());
            page.rows(Table::Entitlement, |key| found.push((AssetId(key.major as u32), key.home())));
            found.retain(|(asset, _)| events.contains_key(asset));
            page.holders(&events, &mut found);
            let claim =
                |(asset, account)| Some((asset, account, Claim::of(state, account, asset, events[&asset])?));
            found.into_iter().filter(|&(_, account)| account <= page.through).filter_map(claim).collect()
        }
        Sought::Orders(cycles) => {
            let cycles = FxHashMap::from_iter(cycles.iter().copied());
            page.rows(Table::Order, |key| {
                let asset = AssetId(key.major as u32);
                found.extend((cycles.get(&asset) == Some(&(key.minor == 1))).then_some((asset, key.home())));
            });
            let within = found.into_iter().filter(|&(_, account)| account <= page.through);
            within.map(|(asset, account)| (asset, account, Claim::Recorded)).collect()
        }
    };
    Findings { through: page.through, claims }
}

/// The partitions are searched one after another, and any that runs out of steps brings the page's end forward.
struct Page<'a> {
    state: &'a State,
    from: AccountId,
    through: AccountId,
    steps_max: usize,
}

impl Page<'_> {
    /// Whether a partition that has taken so many steps goes on to this account.
    fn reaches(&mut self, account: AccountId, steps: usize) -> bool {
        if steps >= self.steps_max && account > self.from {
            self.through = self.through.min(AccountId(account.0 - 1));
        }
        account <= self.through
    }

    fn rows(&mut self, table: Table, mut visit: impl FnMut(RowKey)) {
        for partition in self.state.shard().partitions() {
            let places = RowKey::first(table, self.from.0).place()
                ..=RowKey::first(table, self.through.0).last().place();
            let rows = self.state.partition_rows(partition, table, places).enumerate();
            rows.take_while(|&(steps, (key, _))| self.reaches(key.home(), steps))
                .for_each(|(_, (key, _))| visit(key));
        }
    }

    fn holders(&mut self, events: &FxHashMap<AssetId, u32>, found: &mut Vec<(AssetId, AccountId)>) {
        for partition in self.state.shard().partitions() {
            let mut steps = 0;
            for (account, holder) in self.state.partition_accounts(partition, self.from) {
                if !self.reaches(account, steps) {
                    break;
                }
                let before = found.len();
                if holder.width() > events.len() {
                    let held = events.keys().filter(|&&asset| holder.balance(asset).0 > 0);
                    found.extend(held.map(|&asset| (asset, account)));
                } else {
                    let held = holder.balances().filter(|(asset, _)| events.contains_key(asset));
                    found.extend(held.map(|(asset, _)| (asset, account)));
                }
                steps += holder.width().clamp(1, events.len().max(1)) + 2 * (found.len() - before);
            }
        }
    }
}
