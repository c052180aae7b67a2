//! What two clerks do in a venue that is otherwise quiet. Time is simulated, so "within a second" can be held to.

use std::{cell::Cell, collections::BTreeMap, rc::Rc};

use keelhaul_clearing::{Amount, Notes, Outcome, Packed, RuleId, View, json};
use keelhaul_gateway::Submission;
use keelhaul_protocol::{
    Message, api::Code, clerical, clerical::ClerkMessage, keys::KeyProof, log::Reference,
    results::ResultMessage,
};
use keelhaul_sim_world::Delivery;

use super::*;
use crate::cluster::{clerk_key, venue_key};

const SECOND: Duration = Duration::from_secs(1);
const CLERKS: [NodeId; 2] = [NodeId { role: Role::Clerk, index: 0 }, NodeId { role: Role::Clerk, index: 1 }];
const CASH: u32 = 1;
const FUND: u32 = 2;
const ISSUER: u32 = 9;

struct Venue(Run);

fn parse(lines: impl IntoIterator<Item = String>) -> Packed<Transaction> {
    lines.into_iter().map(|line| json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap()).collect()
}

/// `op(name, "a=1 b=true")` is a line of a transactions file.
fn op(name: &str, fields: impl ToString) -> String {
    let fields = fields.to_string();
    let fields = fields.split_whitespace().map(|field| format!(",\"{}", field.replacen('=', "\":", 1)));
    format!("{{\"op\":\"{name}\"{}}}", String::from_iter(fields))
}

fn issue(asset: u32, account: u32, amount: u64) -> String {
    op("issue", format_args!("asset={asset} first={account} amount={amount}"))
}

fn instruct(seller: u32, buyer: u32, quantity: u64, cash: u64, more: &str) -> String {
    let date = if more.contains("settle_date") { "" } else { r#"settle_date="2030-01-01""# };
    let reference = if more.contains("ref=") { "" } else { "ref=1" };
    let deal = format!("asset={FUND} quantity={quantity} cash_amount={cash}");
    op("instruct", format_args!("seller={seller} buyer={buyer} {deal} {date} {reference} {more}"))
}

fn declare(fields: &str) -> [String; 2] {
    [op("announce", r#"asset=2 record_date="2030-01-01""#), op("declare", format_args!("asset=2 {fields}"))]
}

impl Venue {
    fn new(fee_bps: u16) -> Self {
        let mut run = Run::new(0);
        let scenario = &mut run.cluster.scenario;
        (scenario.gateway, scenario.sequencer, scenario.archive) = Default::default();
        scenario.add_clerks();
        run.store_faults.end(&run.cluster.store);
        run.is_trading = false;
        run.await_health().unwrap();
        let mut venue = Self(run);
        let terms = format!("cash=1 issuer={ISSUER} price=1000000 band_bps=10000 fee_bps={fee_bps}");
        venue.send([
            op("set_date", r#"date="2030-01-01""#),
            op("open_accounts", "first=1 count=999 broker=1"),
            op("list_asset", r#"asset=1 symbol="USD" kind="cash""#),
            op("list_asset", format_args!(r#"asset=2 symbol="F" kind="fund" {terms}"#)),
            op("set_feature_level", "level=2"),
        ]);
        venue
    }

    fn submit(
        &mut self,
        key: KeyProof,
        reference: Option<Reference>,
        transactions: Packed<Transaction>,
    ) -> Result<Vec<Status>, Code> {
        let submission = Submission {
            key,
            broker: BrokerId::VENUE,
            reference,
            transactions,
            notes: Notes::NONE,
            wants_legs: false,
        };
        let cluster = &mut self.0.cluster;
        cluster.call(cluster.of(Role::Gateway)[0], 1, Call::Submit(submission));
        loop {
            cluster.world.run_for(Duration::from_millis(1));
            if let Some(reply) = cluster.take_reply(1) {
                let results = reply.map_err(|failure| failure.code)?.unwrap_results().0;
                return Ok(results.iter().map(|(_, outcome)| outcome.status).collect());
            }
        }
    }

    fn send(&mut self, lines: impl IntoIterator<Item = String>) {
        let statuses = self.submit(venue_key(), None, parse(lines)).unwrap();
        assert!(statuses.iter().all(|&status| status == Status::Ok), "{statuses:?}");
    }

    fn install(&mut self, rule: u32, text: &str) {
        let module = Box::new(keelhaul_rules::Module::new(wat::parse_str(text).unwrap().into()));
        let operation = Operation::InstallRule { rule: RuleId(rule), module };
        self.submit(
            venue_key(),
            None,
            [Transaction { by: BrokerId::VENUE, operation }].into_iter().collect(),
        )
        .unwrap();
    }

    /// Tells the gateways what a resolver would after a strike.
    fn suspend(&mut self, rule: u32, time: Duration) {
        let cluster = &mut self.0.cluster;
        for gateway in cluster.of(Role::Gateway) {
            let (resolver, news) =
                (cluster.of(Role::Resolver)[0], ResultMessage::SuspendedRules(vec![(RuleId(rule), time)]));
            cluster.world.send(resolver, gateway, news.into());
        }
        self.0.pass(SECOND / 2).unwrap();
    }

    fn restart_clerks(&mut self) {
        for clerk in CLERKS {
            self.0.cluster.kill(clerk);
            self.0.cluster.start(clerk);
            self.0.pass(3 * SECOND).unwrap();
        }
    }

    fn log(&mut self) -> Vec<(Transaction, Outcome)> {
        let (end, _) = self.0.cluster.call_and_wait(Call::Barrier).unwrap().unwrap_reached();
        self.0.cluster.export(end).unwrap()
    }

    /// Sends these, and gives what the first accounts hold of the fund a second later.
    fn holdings_after<const N: usize>(&mut self, lines: impl IntoIterator<Item = String>) -> [u64; N] {
        self.send(lines);
        self.0.pass(SECOND).unwrap();
        let state = replay(&self.log());
        std::array::from_fn(|index| state.balance(AccountId(index as u32 + 1), AssetId(FUND)).0)
    }

    /// All that the clerks have sequenced, none of which may have failed or done nothing.
    fn finish(mut self) -> Vec<Operation> {
        self.0.await_quiet().unwrap();
        let log = self.log();
        check_nothing_is_left(&log).unwrap();
        let theirs = log.into_iter().filter(|(transaction, _)| clerical::is_routine(transaction));
        let check = |(Transaction { operation, .. }, outcome): (Transaction, Outcome)| {
            let is_settle = matches!(operation, Operation::Settle { .. });
            assert!(
                outcome.status == Status::Ok && (is_settle || outcome.amount.0 > 0),
                "{operation:?}: {outcome:?}"
            );
            operation
        };
        theirs.map(check).collect()
    }
}

#[test]
fn an_instruction_settles_within_a_second_of_whatever_it_waited_for() {
    let mut venue = Venue::new(0);
    venue.send([issue(FUND, 1, 1_000), issue(CASH, 2, 1_000)]);
    assert_eq!(venue.holdings_after([instruct(1, 2, 1, 1, "")]), [999, 1]);
    let pledge = "account=1 ref=7 to=3 asset=2 amount=994";
    let obstacles = [
        (None, "held=true", op("set_hold", "seller=1 buyer=2 ref=1 held=false")),
        (None, r#"settle_date="2030-01-02""#, op("set_date", r#"date="2030-01-02""#)),
        (Some(op("set_frozen", "account=2 frozen=true")), "", op("set_frozen", "account=2 frozen=false")),
        (Some(op("set_asset", "asset=2 suspended=true")), "", op("set_asset", "asset=2 suspended=false")),
        (
            Some(op("transfer", "from=2 to=3 asset=1 amount=995")),
            "",
            op("transfer", "from=3 to=2 asset=1 amount=2"),
        ),
        (Some(op("reserve", pledge)), "", op("release", "account=1 ref=7")),
        (None, "", issue(CASH, 2, 1)),
    ];
    for (settled, (obstacle, terms, remedy)) in (1..).zip(obstacles) {
        let blocked = obstacle.into_iter().chain([instruct(1, 2, 1, 1, terms)]);
        assert_eq!(venue.holdings_after(blocked), [1_000 - settled, settled], "before {remedy}");
        assert_eq!(venue.holdings_after([remedy.clone()]), [999 - settled, settled + 1], "after {remedy}");
    }
    assert_eq!(venue.finish().len(), 8);
}

#[test]
fn what_arrives_goes_to_the_oldest_that_it_is_enough_for_and_in_part_only_where_that_is_allowed() {
    let mut venue = Venue::new(0);
    let waiting = [
        instruct(1, 5, 90, 0, "ref=9"),
        instruct(1, 4, 30, 0, "ref=8"),
        instruct(1, 3, 30, 0, "partial=true"),
        instruct(1, 2, 5, 0, ""),
    ];
    assert_eq!(venue.holdings_after(waiting), [0; 5]);
    assert_eq!(venue.holdings_after([issue(FUND, 1, 40)]), [0, 0, 10, 30, 0]);
    assert_eq!(venue.holdings_after([issue(FUND, 1, 100)]), [0, 0, 20, 30, 90]);
    assert_eq!(venue.holdings_after([issue(FUND, 1, 100)]), [85, 5, 30, 30, 90]);
    // A buyer with no cash gets nothing, though the price of one unit rounds to 0.
    assert_eq!(venue.holdings_after([instruct(1, 2, 80, 8, "partial=true")]), [85, 5]);
    assert_eq!(venue.holdings_after([issue(CASH, 2, 3)]), [55, 35]);
    venue.finish();
}

#[test]
fn chains_and_rings_settle_net_among_instructions_that_cannot() {
    let mut venue = Venue::new(0);
    let hopeless = (1..=200).map(|account| instruct(500 + account, account, 7, 7, ""));
    let ring = (1..=200).map(|account| instruct(account, account % 200 + 1, 7, 7, ""));
    assert_eq!(venue.holdings_after(hopeless.chain(ring)), [0; 3]);
    assert_eq!(venue.log().pop().unwrap().0.items().len(), 200);

    let middleman = [
        issue(FUND, 301, 9),
        issue(CASH, 303, 12),
        instruct(302, 303, 9, 12, ""),
        instruct(301, 302, 9, 10, ""),
    ];
    let uneven_ring = [(401, 402, 100), (402, 403, 100), (403, 401, 60)];
    venue.send(middleman);
    venue.send(
        uneven_ring
            .map(|(seller, buyer, quantity)| instruct(seller, buyer, quantity, quantity, "partial=true")),
    );
    venue.0.pass(SECOND).unwrap();
    let log = venue.log();
    let settled = log.iter().flat_map(|(transaction, _)| transaction.items()).skip(200);
    let mut settled = Vec::from_iter(settled.map(|item| (item.id.seller.0, item.quantity)));
    settled.sort_unstable();
    assert_eq!(
        settled,
        [(301, None), (302, None), (401, Some(Amount(60))), (402, Some(Amount(60))), (403, None)]
    );
    venue.finish();
}

#[test]
fn a_ring_settles_though_larger_instructions_between_its_accounts_cannot() {
    for size in [2, 5, 100] {
        let mut venue = Venue::new(0);
        let pairs = (1..=size).flat_map(|seller| {
            [100 + 200 * u64::from(seller), 100]
                .map(|quantity| instruct(seller, seller % size + 1, quantity, 0, &format!("ref={quantity}")))
        });
        // So only the last one's search can find the ring.
        let mut pairs = Vec::from_iter(pairs);
        let last = pairs.pop();
        assert_eq!([venue.holdings_after(pairs), venue.holdings_after(last)], [[0; 2]; 2]);
        assert_eq!(venue.log().pop().unwrap().0.items().len(), size as usize);
        venue.finish();
    }
}

#[test]
fn a_trickle_makes_few_transactions_and_a_large_part_still_settles_at_once() {
    let mut venue = Venue::new(0);
    venue.send([instruct(1, 2, 10_000, 0, "partial=true")]);
    for _ in 0..100 {
        venue.send([issue(FUND, 1, 1)]);
        venue.0.pass(SECOND / 5).unwrap();
    }
    assert_eq!(venue.holdings_after([issue(FUND, 1, 2_000)]), [0, 2_100]);
    assert!(venue.finish().len() <= 7);
}

#[test]
fn a_ring_settles_when_only_its_fees_arrive() {
    let mut venue = Venue::new(100);
    assert_eq!(
        venue.holdings_after([
            instruct(1, 2, 5, 1_000, ""),
            instruct(2, 1, 5, 1_000, ""),
            issue(CASH, 3, 20)
        ]),
        [0]
    );
    venue.holdings_after::<0>(
        [1, 2].map(|to| op("transfer", format_args!("from=3 to={to} asset=1 amount=10"))),
    );
    assert_eq!(venue.log().pop().unwrap().0.items().len(), 2);
    assert_eq!(venue.finish().len(), 1);
}

#[test]
fn nothing_is_attempted_that_a_rule_denies_until_what_the_rule_read_has_changed() {
    let mut venue = Venue::new(0);
    let only_if_account_77_has_cash = r#"(module
        (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
        (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
            (i64.sub (i64.const 0) (i64.extend_i32_u (i64.eqz (call $balance (i64.const 77) (i64.const 1)))))))"#;
    venue.install(1, only_if_account_77_has_cash);
    venue.send([issue(FUND, 1, 100), op("set_rule", "asset=2 rule=1 charge_max=0")]);
    let instructions = (1..=40).map(|number| instruct(1, 2, 1, 0, &format!("ref={number}")));
    assert_eq!(venue.holdings_after(instructions), [100, 0]);
    assert_eq!(venue.holdings_after([issue(CASH, 77, 1)]), [60, 40]);
    venue.finish();
}

#[test]
fn only_a_suspended_rules_instructions_wait_and_a_clerk_says_so_until_it_is_replaced_or_free() {
    let mut venue = Venue::new(0);
    for rule in 1..=3 {
        venue.install(rule, r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) i64.const 0))"#);
    }
    let set_rule =
        |asset: u32, rule: u32| op("set_rule", format_args!("asset={asset} rule={rule} charge_max=0"));
    let sound =
        |seller, buyer, cash| instruct(seller, buyer, 1, cash, "").replace(r#""asset":2"#, r#""asset":3"#);
    let listing =
        op("list_asset", format_args!(r#"asset=3 symbol="G" kind="fund" cash=1 issuer={ISSUER} price=1"#));
    venue.send([listing, issue(FUND, 1, 9), issue(3, 2, 9), set_rule(FUND, 1), set_rule(3, 2)]);
    let are_ready = |venue: &Venue| CLERKS.iter().all(|&clerk| venue.0.cluster.report(clerk).is_ready());

    venue.suspend(1, 600 * SECOND);
    assert_eq!(venue.holdings_after([instruct(1, 2, 1, 5, ""), sound(2, 1, 5)]), [9, 0]);
    assert_eq!(venue.holdings_after([sound(2, 3, 0)]), [9, 0]);
    assert_eq!(replay(&venue.log()).balance(AccountId(3), AssetId(3)), Amount(1));
    venue.0.pass(10 * SECOND).unwrap();
    let reports = format!("{:?}", CLERKS.map(|clerk| venue.0.cluster.report(clerk)));
    assert!(!are_ready(&venue) && reports.contains("rule 1 is suspended"), "{reports}");
    assert_eq!(venue.holdings_after([set_rule(FUND, 3)]), [8, 1]);
    assert!(are_ready(&venue));

    venue.suspend(3, 2 * SECOND);
    assert_eq!(venue.holdings_after([instruct(1, 2, 1, 0, "")]), [8, 1]);
    venue.0.pass(SECOND / 2).unwrap();
    assert_eq!(venue.holdings_after([issue(CASH, 77, 1)]), [7, 2]);
    venue.finish();
}

#[test]
fn a_redemption_covers_only_its_holders_and_comes_back_for_a_pledged_one() {
    let mut venue = Venue::new(0);
    for (first, count) in [(70_000, 1_000), (71_000, 500), (u32::MAX, 1)] {
        venue.send([op("open_accounts", format_args!("first={first} count={count} broker=2"))]);
        venue.send([op("issue", format_args!("asset=2 first={first} count={count} amount=10"))]);
    }
    let pledge = op("reserve", "account=1 ref=7 to=3 asset=2 amount=1");
    venue.send([issue(FUND, 1, 10), issue(FUND, ISSUER, 10), issue(CASH, ISSUER, 1 << 30), pledge]);
    assert_eq!(venue.holdings_after(declare("rate=1000000000000 retire_ppm=1000000")), [10]);
    assert_eq!(replay(&venue.log()).asset(AssetId(FUND)).unwrap().supply, Amount(20));
    venue.0.pass(5 * SECOND).unwrap();
    assert_eq!(venue.holdings_after([op("release", "account=1 ref=7")]), [0]);
    assert_eq!(Vec::from_iter(venue.finish().iter().map(Operation::steps)), [1_000, 500, 1, 1]);
}

#[test]
fn a_coupon_reaches_a_holder_who_has_sold_and_only_the_struck_cycle_is_filled() {
    let mut venue = Venue::new(0);
    venue.send([issue(FUND, 1, 10), op("issue", "asset=1 first=1 count=999 amount=1000")]);
    venue.send(
        declare("rate=1000000000000").into_iter().chain([op("transfer", "from=1 to=800 asset=2 amount=10")]),
    );
    venue.0.pass(SECOND).unwrap();
    let order = |account| op("order", format_args!("account={account} asset=2 cash_amount=50"));
    venue.send([
        op("set_asset", "asset=2 forward=true"),
        order(2),
        order(900),
        op("cut_off", "asset=2"),
        order(400),
    ]);
    assert_eq!(venue.holdings_after([op("strike", "asset=2 price=1000000")]), [0, 50]);
    assert_eq!(Vec::from_iter(venue.finish().iter().map(Operation::steps)), [1; 3]);
}

#[test]
fn no_work_is_sequenced_twice_when_clerks_race_crash_or_lose_their_receipts() {
    let mut venue = Venue::new(0);
    venue.send([op("issue", "asset=2 first=1 count=999 amount=1000"), issue(CASH, ISSUER, 1 << 30)]);
    let (mut count, mut senders, races) = (0, BTreeMap::new(), Rc::new(Cell::new(0)));
    let seen_races = races.clone();
    venue.0.cluster.world.set_filter(move |from, _, message| {
        if let Message::Clerk(ClerkMessage::Submit { first, .. }) = *message {
            seen_races.update(|races| races + u32::from(*senders.entry(first).or_insert(from) != from));
        }
        count += u64::from(matches!(message, Message::Clerk(_)));
        match message {
            Message::Clerk(ClerkMessage::Submit { .. }) => {
                Delivery::Delay(Duration::from_millis(count % 4 * 200))
            }
            Message::Clerk(ClerkMessage::Receipt { .. }) if count % 3 == 0 => Delivery::Drop,
            _ => Delivery::Pass,
        }
    });
    for round in 0..12 {
        venue.send((1..=50).map(|account| instruct(account, account + 1, 1, 0, &format!("ref={round}"))));
        if round == 3 {
            venue.send(declare("rate=1000000000000"));
        }
        venue.0.pass(Duration::from_millis(100 * round)).unwrap();
        let (cluster, clerk) = (&mut venue.0.cluster, CLERKS[round as usize % 2]);
        cluster.kill(clerk);
        cluster.start(clerk);
    }
    assert!(races.get() > 0, "they never sent the same number");
    let settles =
        venue.finish().into_iter().filter(|operation| matches!(operation, Operation::Settle { .. }));
    assert_eq!(settles.map(|operation| operation.steps()).sum::<u32>(), 600);
}

#[test]
fn the_other_clerk_takes_over_within_a_second_and_one_that_is_cut_off_says_so() {
    let mut venue = Venue::new(0);
    assert_eq!(venue.holdings_after([issue(FUND, 1, 9), instruct(1, 2, 1, 0, "")]), [8, 1]);
    let cluster = &mut venue.0.cluster;
    let working = CLERKS.into_iter().find(|&clerk| cluster.report(clerk).leader).unwrap();
    cluster.world.set_filter(move |from, to, _| match (from, to.role) == (working, Role::Gateway) {
        true => Delivery::Drop,
        false => Delivery::Pass,
    });
    assert_eq!(venue.holdings_after([instruct(1, 2, 1, 0, "")]), [7, 2]);

    let other = CLERKS[1 - usize::from(working.index)];
    venue.0.cluster.world.set_paused(other, true);
    venue.send([instruct(1, 2, 1, 0, "")]);
    venue.0.cluster.world.run_for(12 * SECOND);
    let report = venue.0.cluster.report(working);
    assert!(!report.is_ready() && report.fractional_metric("clerk_stuck_seconds") >= 10.0, "{report:?}");
}

#[test]
fn the_clerks_key_allows_only_their_three_operations_on_their_stream() {
    let mut venue = Venue::new(0);
    let (theirs, fill) =
        (Some(Reference::Stream(clerical::stream(), 1)), op("fill_orders", "asset=2 first=1"));
    let mut submit =
        |reference, lines: &[String]| venue.submit(clerk_key(), reference, parse(lines.to_vec()));
    assert_eq!(submit(theirs.clone(), &[fill.clone(), issue(CASH, 1, 1)]), Err(Code::Unauthenticated));
    assert_eq!(
        submit(theirs.clone(), &[op("fill_orders", "by=1 asset=2 first=1")]),
        Err(Code::Unauthenticated)
    );
    assert_eq!(submit(None, std::slice::from_ref(&fill)), Err(Code::Unauthenticated));
    assert_eq!(submit(theirs, &[fill]), Ok(vec![Status::NotDue]));
}

#[test]
fn an_older_instruction_that_is_freed_as_the_securities_arrive_gets_them() {
    let hold = |held: bool| op("set_hold", format_args!("seller=1 buyer=2 ref=1 held={held}"));
    let freeze = |frozen: bool| op("set_frozen", format_args!("account=2 frozen={frozen}"));
    let older = || instruct(1, 2, 100, 0, r#"settle_date="2029-12-31""#);
    for (before, remedy) in [
        (vec![older(), hold(true)], hold(false)),
        (vec![older(), freeze(true)], freeze(false)),
        (vec![], older()),
    ] {
        let mut venue = Venue::new(0);
        let waiting = before.into_iter().chain([issue(FUND, 4, 100), instruct(1, 3, 100, 0, "")]);
        assert_eq!(venue.holdings_after(waiting), [0; 3]);
        let arrival = op("transfer", "from=4 to=1 asset=2 amount=100");
        assert_eq!(venue.holdings_after([remedy.clone(), arrival]), [0, 100, 0], "{remedy}");
        venue.finish();
    }
}

#[test]
fn an_older_instruction_that_an_issue_funds_goes_before_one_that_a_transfer_funds() {
    let mut venue = Venue::new(0);
    let waiting =
        [issue(FUND, 1, 100), issue(CASH, 4, 9), instruct(1, 2, 100, 9, ""), instruct(1, 3, 100, 9, "")];
    assert_eq!(venue.holdings_after(waiting), [100, 0, 0]);
    let funds = [issue(CASH, 2, 9), op("transfer", "from=4 to=3 asset=1 amount=9")];
    assert_eq!(venue.holdings_after(funds), [0, 100, 0]);
    venue.finish();
}

#[test]
fn an_older_instruction_that_an_issue_funds_through_a_third_is_not_overtaken() {
    let mut venue = Venue::new(0);
    let listing =
        op("list_asset", format_args!(r#"asset=3 symbol="G" kind="fund" cash=1 issuer={ISSUER} price=1"#));
    venue.send([listing, issue(3, 2, 1), issue(FUND, 1, 100), issue(CASH, 4, 9)]);
    let third = instruct(2, 5, 1, 9, "").replace(r#""asset":2"#, r#""asset":3"#);
    let waiting = [third, instruct(1, 2, 100, 9, ""), instruct(1, 3, 100, 9, "")];
    assert_eq!(venue.holdings_after(waiting), [100, 0, 0]);
    let funds = [issue(CASH, 5, 9), op("transfer", "from=4 to=3 asset=1 amount=9")];
    assert_eq!(venue.holdings_after(funds), [0, 100, 0]);
    venue.finish();
}

#[test]
fn an_older_instruction_that_its_rule_comes_to_allow_is_not_overtaken() {
    let mut venue = Venue::new(0);
    let only_to_a_buyer_with_cash = r#"(module
        (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
        (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
            (drop (call $balance (i64.const 77) (i64.const 1)))
            (i64.sub (i64.const 0) (i64.extend_i32_u (i64.eqz (call $balance (local.get 2) (i64.const 1)))))))"#;
    venue.install(1, only_to_a_buyer_with_cash);
    let rule = op("set_rule", "asset=2 rule=1 charge_max=0");
    venue.send([issue(FUND, 4, 100), issue(CASH, 1, 1), issue(CASH, 3, 9), rule]);
    // These use up the spare time in which denied instructions are tried again.
    venue.send((1..=3_000).map(|number| instruct(5, 6, 1, 0, &format!("ref={number}"))));
    assert_eq!(venue.holdings_after([instruct(1, 2, 100, 0, ""), instruct(1, 3, 100, 0, "")]), [0; 3]);
    let changes =
        ["from=3 to=77 asset=1 amount=1", "from=3 to=2 asset=1 amount=1", "from=4 to=1 asset=2 amount=100"];
    assert_eq!(venue.holdings_after(changes.map(|fields| op("transfer", fields))), [0, 100, 0]);
    venue.finish();
}

#[test]
fn a_clerk_that_works_but_falls_behind_says_so_until_it_has_caught_up() {
    let mut venue = Venue::new(0);
    venue.send([issue(FUND, 1, 1 << 20)]);
    venue.0.cluster.kill(CLERKS[1]);
    for round in 0..20 {
        let terms = |number| format!(r#"ref={} settle_date="2030-01-02""#, round * 4_000 + number);
        venue.send((1..=4_000).map(|number| instruct(1, 2, 1, 0, &terms(number))));
    }
    venue.0.cluster.world.set_filter(|_, _, message| match message {
        Message::Clerk(ClerkMessage::Submit { .. }) => Delivery::Delay(SECOND / 2),
        _ => Delivery::Pass,
    });
    venue.send([op("set_date", r#"date="2030-01-02""#)]);
    // Only the clerk at work has a backlog. Its take-over is slow, as its first request is delayed too.
    let began = venue.0.cluster.world.now();
    while !venue.0.cluster.report(CLERKS[0]).leader {
        assert!(venue.0.cluster.world.now() < began + 2 * SECOND, "it did not take over");
        venue.0.cluster.world.run_for(SECOND / 100);
    }
    venue.0.cluster.world.run_for(9 * SECOND);
    assert!(venue.0.cluster.report(CLERKS[0]).is_ready());
    venue.0.cluster.world.run_for(2 * SECOND);
    let report = venue.0.cluster.report(CLERKS[0]);
    assert!(!report.is_ready() && format!("{report:?}").contains("is behind"), "{report:?}");
    venue.0.cluster.world.set_filter(|_, _, _| Delivery::Pass);
    venue.0.cluster.world.run_for(20 * SECOND);
    assert!(venue.0.cluster.report(CLERKS[0]).is_ready());
}

#[test]
fn restarted_clerks_know_which_instruction_was_matched_first() {
    let mut venue = Venue::new(0);
    venue.send([instruct(1, 4, 100, 0, ""), op("set_feature_level", "level=4")]);
    assert_eq!(venue.holdings_after([instruct(1, 3, 100, 0, ""), instruct(1, 2, 100, 0, "")]), [0; 4]);
    venue.restart_clerks();
    for holdings in [[0, 0, 0, 100], [0, 0, 100, 100], [0, 100, 100, 100]] {
        assert_eq!(venue.holdings_after([issue(FUND, 1, 100)]), holdings);
    }
}

#[test]
fn clerks_are_silent_and_healthy_while_the_day_is_closed_and_work_as_soon_as_it_opens() {
    let mut venue = Venue::new(0);
    venue.send([op("set_feature_level", "level=4"), issue(FUND, 1, 9), issue(CASH, ISSUER, 99)]);
    assert_eq!(venue.holdings_after([instruct(1, 2, 1, 0, "")]), [8, 1]);
    let work = declare("rate=1000000000000").into_iter().chain([instruct(1, 2, 1, 0, "")]);
    venue.send([op("close_day", r#"date="2030-01-01""#)].into_iter().chain(work));
    for has_restarted in [false, true] {
        if has_restarted {
            venue.restart_clerks();
        }
        // This leaves the day closed.
        venue.send([op("set_date", r#"date="2030-01-01""#)]);
        let length = venue.log().len();
        venue.0.pass(12 * SECOND).unwrap();
        assert_eq!(venue.log().len(), length);
        assert!(CLERKS.iter().all(|&clerk| venue.0.cluster.report(clerk).is_ready()));
    }
    assert_eq!(venue.holdings_after([op("set_date", r#"date="2030-01-02""#)]), [7, 2]);
    assert_eq!(replay(&venue.log()).balance(AccountId(1), AssetId(CASH)), Amount(8));
    venue.finish();
}

#[test]
fn a_late_delivery_waits_for_its_bonds_coupon_and_for_the_cash_of_its_claim() {
    let mut venue = Venue::new(0);
    let terms =
        format!(r#"cash=1 issuer={ISSUER} price=1 coupon_bps=1000 frequency=1 maturity="2031-01-10""#);
    venue.send([op("set_feature_level", "level=4")]);
    venue.send([
        op("list_asset", format_args!(r#"asset=3 symbol="B" kind="bond" {terms}"#)),
        issue(3, 1, 500),
    ]);
    venue.send([op("set_date", r#"date="2030-01-10""#), issue(CASH, ISSUER, 50)]);
    let bonds_and_cash = |venue: &mut Venue, line| {
        venue.holdings_after::<0>([line]);
        let state = replay(&venue.log());
        [3, CASH].map(|asset| state.balance(AccountId(2), AssetId(asset)).0)
    };
    let delivery = instruct(1, 2, 500, 0, "").replace(r#""asset":2"#, r#""asset":3"#);
    assert_eq!(bonds_and_cash(&mut venue, delivery), [0, 0]);
    assert_eq!(bonds_and_cash(&mut venue, op("coupon", r#"asset=3 date="2030-01-10""#)), [500, 50]);
    assert_eq!(Vec::from_iter(venue.finish().iter().map(Operation::name)), ["pay_holders", "settle"]);
}

#[test]
#[should_panic(expected = "the clerks fell behind")]
fn known_issue_clerks_keep_up_with_a_venue_that_answers_slowly() {
    let mut venue = Venue::new(0);
    assert_eq!(venue.holdings_after([issue(FUND, 1, 4_001), instruct(1, 2, 1, 0, "")]), [4_000]);
    venue.0.cluster.world.set_filter(|_, _, message| match message {
        Message::Clerk(ClerkMessage::Submit { .. }) => Delivery::Delay(SECOND / 6),
        _ => Delivery::Pass,
    });
    let due = (1..=4_000).map(|number| instruct(1, 2, 1, 0, &format!("ref={number}")));
    assert_eq!(venue.holdings_after(due), [0], "the clerks fell behind");
}
