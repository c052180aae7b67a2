//! What holds of any sequence of transactions.

use std::collections::BTreeMap;

use keelhaul_clearing::{AccountId, Amount, AssetId, Shard, Status, Transaction, Write, execute};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Recording, Serial, State, WriteCoalescer};
use keelhaul_workload::conflict;
use proptest::prelude::*;

const TRANSACTIONS: usize = 1_000;

fn record(transactions: &[Transaction], state: &mut State, changes: &mut WriteCoalescer) {
    let mut runner = Runner::new();
    for transaction in transactions {
        execute(transaction, &mut Recording::new(state, |write| changes.push(write)), &mut runner);
    }
}

#[test]
fn a_hot_balance_is_written_seldom_and_last_with_its_last_value() {
    let balance = |account, amount| Write::Balance {
        account: AccountId(account),
        asset: AssetId(1),
        amount: Amount(amount),
    };
    let mut changes = WriteCoalescer::default();
    for client in 2..20_002 {
        changes.push(&balance(client, 1));
        changes.push(&balance(1, client.into()));
    }
    let is_hot = |write: &Write| matches!(write, Write::Balance { account: AccountId(1), .. });
    let (hot, cold): (Vec<_>, Vec<_>) = changes.take().iter().partition(is_hot);
    assert_eq!((cold.len(), hot.last()), (20_000, Some(&balance(1, 20_001))));
    assert!(hot.len() < 20, "{}", hot.len());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn every_assets_balances_add_up_to_its_supply(seed: u64) {
        let mut serial = Serial::new();
        for transaction in conflict::random(seed, TRANSACTIONS) {
            serial.execute(&transaction);
            let mut sums = BTreeMap::new();
            for (_, asset, amount) in serial.state().balances() {
                *sums.entry(asset).or_insert(0) += amount.0;
            }
            for (asset, record) in serial.state().catalog().assets() {
                prop_assert_eq!(sums.remove(&asset).unwrap_or(0), record.supply.0);
            }
            prop_assert!(sums.is_empty(), "an asset that is not listed is held");
        }
    }

    #[test]
    fn a_failed_transaction_changes_nothing(seed: u64) {
        let mut serial = Serial::new();
        for transaction in conflict::random(seed, TRANSACTIONS) {
            let before = serial.state().clone();
            if serial.execute(&transaction).status != Status::Ok {
                prop_assert!(serial.state().balances().eq(before.balances()));
                prop_assert_eq!(serial.state().catalog(), before.catalog());
                for account in conflict::accounts() {
                    prop_assert_eq!(serial.state().holdings(account), before.holdings(account));
                    prop_assert!(serial.state().authorities(account).eq(before.authorities(account)));
                }
            }
        }
    }

    #[test]
    fn the_recorded_writes_rebuild_the_state(seed: u64, block_transactions in 1..200usize) {
        for length in [1, block_transactions] {
            let (mut state, mut copy) = (State::genesis(Shard::WHOLE), State::genesis(Shard::WHOLE));
            let mut changes = WriteCoalescer::default();
            for block in conflict::random(seed, TRANSACTIONS).chunks(length) {
                record(block, &mut state, &mut changes);
                copy.apply_all(changes.take().iter());
                prop_assert!(copy.balances().eq(state.balances()));
            }
            prop_assert!(copy.writes().eq(state.writes()));
        }
    }

    #[test]
    fn a_block_finishes_a_state_that_is_any_part_of_the_way_through_it(seed: u64, part in 0..TRANSACTIONS) {
        let block = conflict::random(seed, TRANSACTIONS);
        let [mut whole, mut partial] = [(); 2].map(|()| State::genesis(Shard::WHOLE));
        let mut changes = WriteCoalescer::default();
        record(&block, &mut whole, &mut changes);
        let writes = changes.take();
        record(&block[..part], &mut partial, &mut changes);
        partial.apply_all(writes.iter().skip(changes.abandon()));
        prop_assert!(partial.writes().eq(whole.writes()));

        record(&block, &mut State::genesis(Shard::WHOLE), &mut changes);
        prop_assert_eq!(changes.take(), writes, "a block does not depend on what was recorded before");
    }

    #[test]
    fn the_root_after_each_batch_equals_one_computed_from_scratch(seed: u64, batch_transactions in 20..200usize) {
        let mut serial = Serial::new();
        for batch in conflict::random(seed, TRANSACTIONS).chunks(batch_transactions) {
            serial.execute_all(batch);
            prop_assert_eq!(serial.root(), Serial::resume(serial.state().clone()).root());
        }
    }
}
