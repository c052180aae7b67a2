//! Reads that take several turns show one state, though payments go on meanwhile.

mod on_workers;

use keelhaul_clearing::{Notes, Status};
use keelhaul_protocol::results::balances::BalanceQuery;
use keelhaul_state::Serial;

use super::*;
use crate::read_service::tests::parse;

const ACCOUNTS: u32 = 30_000;

struct Venue {
    resolver: Resolver,
    gateway: Gateway,
    log: Vec<Transaction>,
    /// If not, a turn may execute nothing, as the simulated workers are late with its entry.
    are_workers_prompt: bool,
}

impl Venue {
    fn new() -> Self {
        let mut venue = Self {
            resolver: resolver(),
            gateway: Gateway::default(),
            log: Vec::new(),
            are_workers_prompt: false,
        };
        venue.commit([r#"{"op":"list_asset","asset":1,"symbol":"C","kind":"cash"}"#.to_owned()]);
        venue.commit((1..ACCOUNTS).step_by(1_000).flat_map(|first| {
            [
                format!(r#"{{"op":"open_accounts","first":{first},"count":1000,"broker":1}}"#),
                format!(r#"{{"op":"issue","asset":1,"first":{first},"count":1000,"amount":100000}}"#),
            ]
        }));
        // It takes some 300,000 instructions, and charges the cash of the account that is given as the quantity, modulo 100.
        let rule = r#"(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
            (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (local $n i32)
                (loop (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.const 40000))))
                (i64.rem_u (call $balance (local.get 4) (i64.const 1)) (i64.const 100))))"#;
        let wasm = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, wat::parse_str(rule).unwrap());
        venue.commit([
            r#"{"op":"list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1}"#
                .to_owned(),
            r#"{"op":"issue","asset":2,"first":1,"amount":100000}"#.to_owned(),
            format!(r#"{{"op":"install_rule","rule":1,"wasm":"{wasm}"}}"#),
            r#"{"op":"set_rule","asset":2,"rule":1}"#.to_owned(),
        ]);
        while venue.resolver.pipeline.finished() < venue.resolver.received() {
            venue.turn();
        }
        venue
    }

    fn commit(&mut self, lines: impl IntoIterator<Item = String>) {
        let transactions: Packed<_> = lines.into_iter().map(|line| parse(&line)).collect();
        self.log.extend(transactions.iter());
        let index = self.resolver.received().next();
        self.resolver.intake.push(entry(
            index.0,
            Request::Submit { reference: None, transactions, notes: Notes::NONE, recall: None },
        ));
    }

    fn turn(&mut self) {
        self.resolver.timers.last_turn = None;
        self.resolver.turn(&mut self.gateway).unwrap();
    }

    /// The answer to a read while each turn brings `traffic`, and serial execution up to the same transaction.
    fn read(&mut self, read: Read, traffic: impl Fn(u32) -> Vec<String>) -> (ReadResult, Serial) {
        let (min_seq, min_index, before) = (Seq(0), LogIndex(0), self.resolver.pipeline.executed());
        let read = ResultMessage::Read { id: 0, reader: BrokerId::VENUE, min_seq, min_index, read };
        self.resolver.on_gateway(GATEWAY, read, &mut self.gateway);
        let turns = (0..1_000).find(|&turn| {
            self.commit(traffic(turn));
            self.turn();
            if self.are_workers_prompt {
                self.resolver.validator.engine.workers.scheduler().run_here();
            }
            self.gateway.last_answer.is_some()
        });
        let (seq, found) = self.gateway.last_answer.take().unwrap();
        assert!(turns > Some(3) && seq.0 > before.0 + 3, "payments went on for {turns:?} turns");
        let mut serial = Serial::new();
        self.log[..seq.0 as usize].iter().for_each(|it| assert_eq!(serial.execute(it).status, Status::Ok));
        (found, serial)
    }
}

fn transfer(from: u32, to: u32, asset: u32, amount: u32) -> String {
    format!(r#"{{"op":"transfer","from":{from},"to":{to},"asset":{asset},"amount":{amount}}}"#)
}

#[test]
fn a_query_that_takes_many_turns_shows_one_state() {
    let mut venue = Venue::new();
    // With this clock and these rules, turns end in the midst of entries, and the resolver falls ever further behind.
    venue.gateway.tick = Duration::from_millis(1);
    let query = BalanceQuery::of((0..ACCOUNTS).map(AccountId));
    let (found, serial) = venue.read(Read::Balances(query.clone()), |turn| {
        let issue =
            format!(r#"{{"op":"issue","asset":1,"first":{},"count":3,"amount":1}}"#, 1_000 + 10 * turn);
        let payments = (20 * turn..20 * (turn + 1))
            .flat_map(|it| [transfer(100 + it, ACCOUNTS - 1, 1, 5), transfer(1, 3, 2, 1)]);
        payments.chain([issue]).collect()
    });
    for (&account, page) in query.accounts.iter().zip(found.unwrap_balances().0) {
        assert_eq!(
            page.record.zip(Some(page.balances.iter().collect())),
            serial.state().holdings(account),
            "{account}"
        );
    }
}

#[test]
fn a_dry_run_that_takes_many_turns_shows_one_state() {
    // The first call reads a balance that changes in every turn. So do all, in the second case.
    for (others_read, is_whole) in [(9, true), (7, false)] {
        let tried = Vec::from_iter(
            (0..30).map(|place| parse(&transfer(1, 3, 2, if place == 0 { 7 } else { others_read }))),
        );
        let (found, mut serial) = Venue { are_workers_prompt: true, ..Venue::new() }
            .read(Read::DryRun(tried.iter().collect(), true), |_| vec![transfer(7, 8, 1, 1)]);
        let found = found.unwrap_dry_run();
        assert!(found.len() > 5 && (found.len() == tried.len()) == is_whole, "{} were tried", found.len());
        for (rehearsed, transaction) in found.iter().zip(&tried) {
            let (outcome, detail) = serial.execute_in_detail(transaction);
            let charge = rehearsed.legs.get(1).map(|leg| keelhaul_clearing::Detail::Charge(leg.amount));
            assert_eq!((rehearsed.outcome, charge), (outcome, detail));
        }
    }
}

#[test]
fn an_entry_whose_block_is_still_being_made_is_not_taken_for_finished() {
    let mut venue = Venue::new();
    let mut unfinished_count = 0;
    for _ in 0..200 {
        venue.commit(vec![transfer(7, 8, 1, 1); 8]);
        venue.turn();
        let pipeline = &venue.resolver.pipeline;
        if pipeline.finished() < pipeline.released() {
            assert!(!pipeline.is_between_entries(), "a long query has yet to be shown that block's writes");
            unfinished_count += 1;
        }
    }
    assert!(unfinished_count > 0);
}
