//! What holds of any sequence of transactions.

use std::collections::BTreeMap;

use keelhaul_clearing::{Packer, Shard, Status, execute};
use keelhaul_rules::Runner;
use keelhaul_state::{Recording, Serial, State};
use keelhaul_workload::conflict;
use proptest::prelude::*;

const TRANSACTIONS: usize = 1_000;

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
                    prop_assert_eq!(serial.state().authorities(account), before.authorities(account));
                }
            }
        }
    }

    #[test]
    fn the_recorded_writes_rebuild_the_state_and_a_failure_leaves_none(seed: u64) {
        let (mut state, mut copy) = (State::genesis(Shard::WHOLE), State::genesis(Shard::WHOLE));
        let (mut runner, mut packer) = (Runner::new(), Packer::default());
        for transaction in conflict::random(seed, TRANSACTIONS) {
            let outcome = execute(&transaction, &mut Recording::new(&mut state, &mut packer), &mut runner);
            let writes = packer.take();
            prop_assert!(outcome.status == Status::Ok || (writes.is_empty() && writes.bytes().is_empty()));
            writes.iter().for_each(|write| copy.apply(&write));
            prop_assert!(copy.balances().eq(state.balances()));
        }
        prop_assert!(copy.writes().eq(state.writes()));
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
