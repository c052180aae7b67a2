//! What holds of any sequence of transactions from feature level 2 on.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Instruction, LegKind, Lifecycle, OpenItems, Operation, Order,
    Record, Reservation, Reserved, Row, Shard, Status, Table, Transaction, View, Write, execute,
};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Recording, Serial, State, WriteCoalescer};
use keelhaul_workload::conflict;
use proptest::prelude::*;

const TRANSACTIONS: usize = 1_500;

fn traffic(seed: u64) -> Vec<Transaction> {
    [conflict::level_2, conflict::level_4][seed as usize % 2](seed, TRANSACTIONS)
}

fn rows(state: &State) -> impl Iterator<Item = Row> {
    state.writes().filter_map(|write| if let Write::Row(row) = write { Some(*row) } else { None })
}

/// Checks every sum that a row keeps against the rows that it is the sum of.
fn assert_rows_add_up(state: &State) {
    let (mut reserved, mut made) = (BTreeMap::<_, Amount>::new(), BTreeMap::<_, u64>::new());
    let mut cycles = BTreeMap::<_, [u64; 3]>::new();
    let terms = |asset| state.asset(asset).unwrap().listing.security.unwrap();
    let mut reserve = |account, asset, amount| *reserved.entry((account, asset)).or_default() += amount;
    for Row { key, value } in rows(state) {
        let maker = match key.table {
            Table::Instruction => Instruction::decode(&value).maker,
            Table::Reservation => {
                let Reservation { pledge, maker } = Record::decode(&value);
                reserve(key.home(), pledge.asset, pledge.amount);
                maker
            }
            Table::Order => {
                let (asset, Order { cash, units, maker }) =
                    (AssetId(key.major as u32), Record::decode(&value));
                reserve(key.home(), asset, units);
                reserve(key.home(), terms(asset).cash, cash);
                let sums = cycles.entry((asset, key.minor == 1)).or_default();
                *sums = [sums[0] + 1, sums[1] + cash.0, sums[2] + units.0];
                maker
            }
            _ => continue,
        };
        *made.entry(maker).or_default() += 1;
    }
    for (asset, _) in state.catalog().assets() {
        let Lifecycle { event, strike, open, closed, is_open_odd, .. } = Lifecycle::of(state, asset);
        for pot in event.map(|it| it.pot).into_iter().chain(strike.map(|it| it.pot)) {
            reserve(terms(asset).issuer, terms(asset).cash, pot);
        }
        for (is_odd, cycle) in [(is_open_odd, open), (!is_open_odd, closed.unwrap_or_default())] {
            assert_eq!(
                cycles.remove(&(asset, is_odd)).unwrap_or_default(),
                [cycle.orders, cycle.cash.0, cycle.units.0]
            );
        }
    }
    reserved.retain(|_, amount| amount.0 > 0);
    assert_eq!(
        reserved,
        state.reserved().map(|(account, asset, amount)| ((account, asset), amount)).collect()
    );
    assert!(reserved.into_iter().all(|((account, asset), amount)| state.holds(account, asset, amount)));
    for broker in (1..=3).map(BrokerId) {
        assert_eq!(
            OpenItems::read(state, broker).unwrap_or_default().count,
            made.remove(&broker).unwrap_or(0)
        );
    }
}

#[test]
fn the_traffic_takes_every_new_operation_to_its_end_and_meets_every_new_status() {
    let (mut serial, mut seen) = (Serial::new(), BTreeSet::new());
    for transaction in conflict::level_2(1, 20_000) {
        transaction.check().unwrap();
        let status = serial.execute(&transaction).status;
        seen.insert(if status == Status::Ok { transaction.operation.name() } else { status.name() });
    }
    let expected = "set_account set_asset set_open_limit reserve release capture instruct set_hold cancel settle announce \
        declare pay_holders order withdraw_order cut_off strike fill_orders suspended still_paying unknown_ref too_much \
        lapsed mismatch unmatched not_due on_hold no_partial short_of_securities";
    assert_eq!(Vec::from_iter(expected.split(' ').filter(|name| !seen.contains(name))), [""; 0]);
}

/// A venue at level 2 in which accounts 1 to `holders` each hold 100 of the forward fund 2, which account 0 issues.
struct Register(State);

impl Register {
    fn new(holders: u32) -> Self {
        let mut register = Self(State::genesis(Shard::WHOLE));
        register.writes(r#""set_feature_level","level":2"#);
        register.writes(r#""list_asset","asset":1,"symbol":"C","kind":"cash""#);
        register.writes(
            r#""list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":0,"price":1000000"#,
        );
        register.writes(r#""set_asset","asset":2,"forward":true"#);
        register.writes(r#""issue","asset":1,"first":0,"amount":1000000000"#);
        for first in (1..=holders).step_by(1_000) {
            register.writes(&format!(r#""open_accounts","first":{first},"count":1000,"broker":1"#));
            register.writes(&format!(r#""issue","asset":2,"first":{first},"count":1000,"amount":100"#));
        }
        register
    }

    /// Executes an operation, which must succeed, and says how many writes it made.
    fn writes(&mut self, fields: &str) -> usize {
        let transaction =
            keelhaul_clearing::json::parse(format!(r#"{{"op":{fields}}}"#).as_bytes(), Some(BrokerId::VENUE));
        let mut count = 0;
        let outcome = execute(
            &transaction.unwrap(),
            &mut Recording::new(&mut self.0, |_| count += 1),
            &mut Runner::new(),
        );
        assert_eq!(outcome.status, Status::Ok, "{fields}");
        count
    }

    fn declare(&mut self) -> usize {
        self.writes(r#""announce","asset":2,"record_date":"1970-01-01""#);
        self.writes(r#""declare","asset":2,"rate":50000000000"#)
    }

    fn pay(&mut self, first: u32, count: u32) -> usize {
        self.writes(&format!(r#""pay_holders","asset":2,"first":{first},"count":{count}"#))
    }
}

#[test]
fn starting_and_ending_events_and_cycles_takes_as_many_writes_for_any_number_of_holders() {
    let writes = [2_000, 20_000].map(|holders| {
        let mut register = Register::new(holders);
        let declared = register.declare();
        let ended = (1..=holders).step_by(1_000).fold(0, |_, first| register.pay(first, 1_000));
        for account in 1..=holders {
            register.writes(&format!(r#""order","account":{account},"asset":2,"units":1"#));
        }
        [
            declared,
            ended,
            register.writes(r#""cut_off","asset":2"#),
            register.writes(r#""strike","asset":2,"price":1000000"#),
        ]
    });
    assert_eq!(writes[0], writes[1]);
}

#[test]
fn the_ranges_of_a_scattered_event_pay_nobody_less_in_the_next_and_are_gone_after_it() {
    let mut register = Register::new(1_000);
    for account in (2..=1_000).step_by(2) {
        register.writes(&format!(r#""retire","asset":2,"account":{account},"amount":100"#));
    }
    let ranges =
        |register: &Register| rows(&register.0).filter(|row| row.key.table == Table::PaidRange).count();
    register.declare();
    let most_writes = (1..=1_000).step_by(2).map(|account| register.pay(account, 1)).max();
    assert!(most_writes < Some(50) && ranges(&register) > 400);

    register.declare();
    (1..=1_000).step_by(50).for_each(|first| _ = register.pay(first, 50));
    assert_eq!(ranges(&register), 0);
    assert!((1..=1_000).all(|id| register.0.balance(AccountId(id), AssetId(1)).0 == u64::from(id % 2) * 10));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn from_level_2_on_all_sums_hold_and_a_failure_changes_nothing(seed: u64) {
        let (mut serial, mut moved) = (Serial::new(), BTreeMap::<_, i128>::new());
        for transaction in traffic(seed) {
            let before = serial.root();
            let outcome = serial.execute_with_legs(&transaction, |leg| {
                *moved.entry((leg.from, leg.asset)).or_default() -= i128::from(leg.amount.0);
                *moved.entry((leg.to, leg.asset)).or_default() += i128::from(leg.amount.0);
            });
            if outcome.status != Status::Ok {
                prop_assert_eq!(serial.root(), before);
                continue;
            }
            let state = serial.state();
            let supplies = state.catalog().assets().map(|(asset, record)| ((None, asset), -i128::from(record.supply.0)));
            let held = state.balances().map(|(account, asset, amount)| ((Some(account), asset), amount.0.into()));
            moved.retain(|_, sum| *sum != 0);
            prop_assert_eq!(&moved, &supplies.chain(held).filter(|&(_, sum)| sum != 0).collect());
            assert_rows_add_up(state);
        }
    }

    #[test]
    fn an_event_pays_those_in_a_copy_of_the_register_from_its_declare(seed: u64) {
        let (mut serial, mut events) = (Serial::new(), BTreeMap::new());
        for transaction in conflict::level_2(seed, 4 * TRANSACTIONS) {
            let (mut legs, before) = (Vec::new(), serial.state().clone());
            let outcome = serial.execute_with_legs(&transaction, |leg| legs.push((leg.kind, leg.to.or(leg.from), leg.amount.0.into())));
            match transaction.operation {
                _ if outcome.status != Status::Ok => {}
                Operation::Declare { asset, rate, retire_ppm, .. } => {
                    let issuer = before.asset(asset).unwrap().listing.security.unwrap().issuer;
                    let holders = before.balances().filter(|&(account, held, _)| held == asset && account != issuer);
                    let copy = BTreeMap::from_iter(holders.map(|(account, _, amount)| (account, u128::from(amount.0))));
                    events.insert(asset, (copy, u128::from(rate.0), u128::from(retire_ppm)));
                }
                Operation::PayHolders { asset, first, count } => {
                    let ((copy, rate, ppm), mut expected) = (events.get_mut(&asset).unwrap(), Vec::new());
                    copy.retain(|&account, &mut quantity| {
                        let called = quantity * *ppm / 1_000_000;
                        let available = before.balance(account, asset) - Reserved::of(&before, account, asset);
                        let is_paid = (first.0..first.0 + count).contains(&account.0) && called <= available.0.into();
                        let pay = if *ppm > 0 { called } else { quantity } * *rate / 1_000_000_000_000;
                        let own = [(LegKind::Payout, Some(account), pay), (LegKind::Retire, Some(account), called)];
                        expected.extend(own.into_iter().filter(|&(.., amount)| is_paid && amount > 0));
                        !is_paid
                    });
                    prop_assert_eq!(legs, expected);
                }
                _ => {}
            }
            for (&asset, (copy, ..)) in &events {
                prop_assert_eq!(Lifecycle::of(serial.state(), asset).event.is_none(), copy.is_empty());
            }
        }
    }

    #[test]
    fn rows_are_rebuilt_from_their_writes_and_hash_and_prove_alike(seed: u64, batch_transactions in 20..200usize) {
        let (mut serial, mut changes, mut runner) = (Serial::new(), WriteCoalescer::default(), Runner::new());
        let [mut state, mut copy] = [(); 2].map(|()| State::genesis(Shard::WHOLE));
        for batch in traffic(seed).chunks(batch_transactions) {
            let record = |it: &Transaction| _ = execute(it, &mut Recording::new(&mut state, |write| changes.push(write)), &mut runner);
            batch.iter().for_each(record);
            copy.apply_all(changes.take().iter());
            serial.execute_all(batch);
            let root = Serial::resume(copy.clone()).root();
            let (account, asset) = (AccountId(1), AssetId(1));
            prop_assert_eq!(serial.prove(account, asset).verify(&root), Some(copy.balance(account, asset)));
        }
    }
}
