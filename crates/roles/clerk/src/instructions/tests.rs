//! What wakes a parked instruction. Those that are woken go before all younger ones, so nothing may wake a crowd in vain.

use keelhaul_clearing::{
    Asset, BrokerId, Date, Deal, InstructionId, Lifecycle, Listing, Ref, Sides, Symbol, Write,
};

use super::*;

const BOND: AssetId = AssetId(2);
const BUYERS_CASH: Cell = (AccountId(2), AssetId(1));

fn one_parked(nets: crate::facts::Nets, cause: Fact) -> (Instructions, Facts) {
    let (mut instructions, mut facts) = (Instructions::default(), Facts::default());
    let record = Box::new(Asset::new(Listing { symbol: Symbol("B".into()), security: None }));
    facts.learn(&[cause], [Write::Date(Date(9)), Write::Asset { asset: BOND, record }].into_iter());
    let id = InstructionId { seller: AccountId(1), buyer: BUYERS_CASH.0, reference: Ref(1) };
    let deal = Deal {
        asset: BOND,
        quantity: Amount(1),
        cash_amount: Amount(50),
        settle_date: Date(9),
        partial: false,
    };
    let row = Instruction {
        deal,
        agreed: Sides::BOTH,
        held: Sides::NEITHER,
        cancelling: Sides::NEITHER,
        maker: BrokerId::VENUE,
        number: None,
    };
    instructions.set(&row.to_row(id), Time::ZERO);
    let age = instructions.queue.pop_unread(facts.date).unwrap();
    let causes = Vec::from_iter(nets.is_empty().then_some(cause));
    instructions.queue.park(age, Parked { nets, causes, is_patient: false, quantity: 1, least: 1 }, &facts);
    (instructions, facts)
}

fn is_parked_after(write: Write, instructions: &mut Instructions, facts: &mut Facts) -> bool {
    facts.apply(&write, |change| instructions.note(change));
    instructions.offer_gains(facts);
    while instructions.wake_watchers(facts) {}
    instructions.check_invariants();
    instructions.counts() == (1, 1)
}

#[test]
fn an_issue_wakes_a_debtor_only_once_the_balance_is_known_to_be_enough() {
    let ((account, asset), balance) = (BUYERS_CASH, Fact::Balance(BUYERS_CASH.0, BUYERS_CASH.1));
    let (instructions, facts) = &mut one_parked(vec![(BUYERS_CASH, -50)], balance);
    for (amount, parked) in [(25, 1), (50, 0)] {
        let credit = Write::Credit { first: account, count: 1, asset, amount: Amount(25) };
        assert!(is_parked_after(credit, instructions, facts));
        assert_eq!(Vec::from_iter(instructions.wanted_facts(facts)), [balance]);
        facts.learn(&[balance], [Write::Balance { account, asset, amount: Amount(amount) }].into_iter());
        instructions.on_read(&[balance]);
        instructions.offer_gains(facts);
        assert_eq!(instructions.counts(), (1, parked));
    }
}

#[test]
fn a_change_of_a_suspended_asset_wakes_its_instructions_only_if_it_ends_the_suspension() {
    let (instructions, facts) = &mut one_parked(Vec::new(), Fact::Asset(BOND));
    for (suspended, forward) in [(true, false), (true, true), (false, true)] {
        let row = Lifecycle { suspended, forward, ..Lifecycle::default() }.to_row(BOND);
        assert_eq!(is_parked_after(Write::Row(Box::new(row)), instructions, facts), suspended);
    }
}
