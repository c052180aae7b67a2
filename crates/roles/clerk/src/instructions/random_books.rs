//! Random small books, judged by executing every possible `settle` of one item on the true state.

use std::cell::Cell as Shared;

use keelhaul_clearing::{
    BrokerId, Date, InstructionId, Operation, Ref, Reserved, Shard, Table, Transaction, View, Write, execute,
    json,
};
use keelhaul_protocol::{Message, NodeId};
use keelhaul_state::{Recording, State};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const CASH: AssetId = AssetId(1);
/// Each is the body of `check`, whose arguments are: op, from, to, asset, quantity, price, param.
const RULES: [&str; 7] = [
    "(i64.const 0)",
    // A flat charge, and one for each unit.
    "(local.get 6)",
    "(local.get 4)",
    // The buyer must have so much cash, and so must account 4.
    "(call $need (i64.ge_s (call $balance (local.get 2) (i64.const 1)) (local.get 6)))",
    "(call $need (i64.ge_s (call $balance (i64.const 4) (i64.const 1)) (local.get 6)))",
    // A cap on holdings, and a smallest lot.
    "(call $need (i64.le_s (i64.add (call $balance (local.get 2) (local.get 3)) (local.get 4)) (local.get 6)))",
    "(call $need (i64.ge_s (local.get 4) (local.get 6)))",
];

/// Each look at it takes `step`, so a long one makes every rule slow.
#[derive(Default)]
struct Clock {
    now: Shared<Time>,
    step: Duration,
}

impl Io for Clock {
    fn now(&self) -> Time {
        self.now.replace(self.now.get() + self.step)
    }

    fn send(&mut self, _: NodeId, _: Message) {
        unreachable!("planning sends nothing")
    }

    fn random(&mut self) -> u64 {
        unreachable!("planning draws nothing")
    }
}

struct Book {
    state: State,
    /// The same, for trials.
    copy: State,
    runner: Runner,
    clerk: Instructions,
    facts: Facts,
    clock: Clock,
    /// The oldest first, each with whether a part of it has settled.
    matched: Vec<(InstructionId, bool)>,
    story: String,
}

fn settle(items: Vec<Item>) -> Transaction {
    Transaction { by: BrokerId::VENUE, operation: Operation::settle(items) }
}

impl Book {
    fn new(step: Duration) -> Self {
        Self::listing(step, |book, asset, terms| {
            book.send(&format!(r#"list_asset asset={asset} symbol="F{asset}" kind="fund" {terms}"#));
        })
    }

    fn listing(step: Duration, list: impl Fn(&mut Self, u32, &str)) -> Self {
        let (runner, clerk, facts, matched, story) = Default::default();
        let (state, clock) = (State::genesis(Shard::WHOLE), Clock { step, ..Clock::default() });
        let mut book = Self { copy: state.clone(), state, runner, clerk, facts, clock, matched, story };
        book.send("set_feature_level level=2");
        book.send(r#"set_date date="2030-01-01""#);
        book.send("open_accounts first=1 count=5 broker=1");
        book.send(r#"list_asset asset=1 symbol="USD" kind="cash""#);
        for (asset, fee) in [(3, 1_000), (2, 0)] {
            list(&mut book, asset, &format!("cash=1 issuer={asset} price=1000000 fee_bps={fee}"));
        }
        (1..=3).for_each(|asset| book.send(&format!("issue asset={asset} first=5 amount=100000")));
        (1..).zip(RULES).for_each(|(rule, body)| book.install(RuleId(rule), body));
        assert!(book.story.lines().all(|line| line.ends_with("Ok")), "{}", book.story);
        book.story.clear();
        book
    }

    /// A coupon is 100%, so that no claim is rounded.
    fn of_bonds(step: Duration) -> Self {
        Self::of_bonds_paying(1, step)
    }

    /// At level 4, where asset 2 is a bond that pays 100% a year from 10 January, and asset 3 an untracked one from 20 January.
    fn of_bonds_paying(frequency: u8, step: Duration) -> Self {
        let bond_terms = |day| format!(r#"coupon_bps=10000 frequency={frequency} maturity="2060-01-{day}""#);
        Self::listing(step, |book, asset, terms| {
            if asset == 3 {
                book.send(&format!(
                    r#"list_asset asset=3 symbol="B3" kind="bond" {terms} {}"#,
                    bond_terms(20)
                ));
                book.send("set_feature_level level=4");
                book.send("set_date_limit days=999");
            } else {
                book.send(&format!(
                    r#"list_asset asset=2 symbol="B2" kind="bond" {terms} {}"#,
                    bond_terms(10)
                ));
            }
        })
    }

    /// Moves the date on by some days, and perhaps settles what falls due. Coupons are paid outside, so that they move no cash.
    fn pass_days(&mut self, days: u32, is_paid: impl Fn(u32) -> bool) {
        let today = Date(self.state.date().0 + days);
        if days > 0 {
            self.send(&format!(r#"set_date date="{today}""#));
        }
        for asset in (2..=3).filter(|&asset| is_paid(asset)) {
            while let Some(due) = self.state.asset(AssetId(asset)).unwrap().due().filter(|&due| due <= today)
            {
                self.send(&format!(r#"coupon asset={asset} date="{due}" outside=true"#));
            }
        }
    }

    fn install(&mut self, rule: RuleId, body: &str) {
        let text = format!(
            r#"(module (import "keelhaul" "balance" (func $balance (param i64 i64) (result i64)))
                (func $need (param i32) (result i64) (i64.sub (i64.extend_i32_u (local.get 0)) (i64.const 1)))
                (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) {body}))"#
        );
        let module = Box::new(keelhaul_rules::Module::new(wat::parse_str(text).unwrap().into()));
        let operation = Operation::InstallRule { rule, module };
        assert_eq!(self.execute(&Transaction { by: BrokerId::VENUE, operation }), Status::Ok);
    }

    /// Each call of it costs a good share of a turn.
    fn install_costly(&mut self, rule: RuleId, body: &str) {
        let count = "(local.tee $n (i32.add (local.get $n) (i32.const 1)))";
        let spin = format!("(local $n i32) (loop (br_if 0 (i32.lt_u {count} (i32.const 700000))))");
        self.install(rule, &format!("{spin} {body}"));
    }

    fn execute(&mut self, transaction: &Transaction) -> Status {
        let follow = |write: &Write| {
            self.copy.apply(write);
            self.facts.apply(write, |change| self.clerk.note(change));
            if let Write::Row(row) = write
                && row.key.table == Table::Instruction
            {
                self.clerk.set(row, self.clock.now.get());
            }
        };
        execute(transaction, &mut Recording::new(&mut self.state, follow), &mut self.runner).status
    }

    /// Executes a line such as `issue asset=1 first=2 amount=3`.
    fn send(&mut self, line: &str) {
        let (name, fields) = line.split_once(' ').unwrap();
        let text = format!(r#"{{"op":"{name}","{}}}"#, fields.replace('=', "\":").replace(' ', ",\""));
        let status = self.execute(&json::parse(text.as_bytes(), Some(BrokerId::VENUE)).expect(&text));
        self.story.extend([format!("{line}: {status:?}\n")]);
    }

    /// The judge ignores this one, which may have too many parts to try.
    fn instruct_unjudged(&mut self, seller: u32, buyer: u32, reference: u64, terms: &str) {
        self.send(&format!(
            r#"instruct seller={seller} buyer={buyer} ref={reference} {terms} settle_date="2030-01-01""#
        ));
    }

    fn instruct(&mut self, seller: u32, buyer: u32, terms: &str) {
        let reference = self.matched.len() as u64 + 1;
        self.instruct_unjudged(seller, buyer, reference, terms);
        let id =
            InstructionId { seller: AccountId(seller), buyer: AccountId(buyer), reference: Ref(reference) };
        self.matched.push((id, false));
    }

    fn available(&self, account: AccountId, asset: AssetId) -> u64 {
        self.state.balance(account, asset).0 - Reserved::of(&self.state, account, asset).0
    }

    /// The most of it that could settle alone. Clerks owe no small second part, and none that only rounding pays for.
    fn most(&mut self, (id, has_part): (InstructionId, bool)) -> Option<u64> {
        let instruction = Instruction::read(&self.state, id)?;
        let all = instruction.deal.quantity.0;
        let least = if !instruction.deal.partial {
            all
        } else if has_part {
            all.div_ceil(8)
        } else {
            1
        };
        (least..=all).rev().find(|&quantity| {
            let part = settle(vec![Item { id, quantity: Some(Amount(quantity)) }]);
            if execute(&part, &mut Recording::new(&mut self.copy, |_| {}), &mut self.runner).status
                != Status::Ok
            {
                return false;
            }
            let after = std::mem::replace(&mut self.copy, self.state.clone());
            let left = |account| after.balance(account, CASH).0 - Reserved::of(&after, account, CASH).0;
            let [buyers, sellers] = self.saved_by_rounding(&instruction, quantity);
            left(id.buyer) >= buyers && left(id.seller) >= sellers
        })
    }

    /// The whole units that the buyer and the seller would need beyond what a part costs them, if it cost its exact share of
    /// the whole. The seller's counts only if the claim is rounded.
    fn saved_by_rounding(&self, instruction: &Instruction, quantity: u64) -> [u64; 2] {
        let (deal, today) = (instruction.deal, self.state.date());
        let (all, record) = (deal.quantity.0, self.state.asset(deal.asset).unwrap());
        let claim = |it| instruction.claim(record, Default::default(), Amount(it), today).unwrap().0;
        // All these are in parts of a unit, of which `all` make one.
        let (claimed, share_of_claim) = (claim(quantity) * all, claim(all) * quantity);
        let buyers = deal.cash_amount.0 * quantity % all + claimed.saturating_sub(share_of_claim);
        let fee = |cash: u64| cash * u64::from(record.listing.security.unwrap().fee_bps) / 10_000;
        let fees = (fee(deal.cash_amount.0 * quantity), fee(deal.cash_amount.0 * quantity / all) * all);
        let sellers = share_of_claim.saturating_sub(claimed) + fees.0 - fees.1;
        [buyers, if quantity < all && claim(1) * all != claim(all) { sellers } else { 0 }]
            .map(|it| it.div_ceil(all))
    }

    /// Executes what the clerk chose, which must take nothing that an older instruction could have used.
    fn judge(&mut self, transaction: &Transaction) {
        let items = transaction.items();
        let is_item = |id| items.iter().any(|item| item.id == id);
        let older = Vec::from_iter(self.matched.iter().copied().take_while(|it| !is_item(it.0)));
        let able = Vec::from_iter(older.into_iter().filter_map(|it| Some((it, self.most(it)?))));
        let shown = Vec::from_iter(items.iter().map(|it| (it.id.reference.0, it.quantity.map(|it| it.0))));
        self.story.extend([format!("settle {shown:?}\n")]);
        let before = self.state.clone();
        let asset_of = |id| Instruction::read(&before, id).map(|it| it.deal.asset);
        let assets = Vec::from_iter(items.iter().filter_map(|it| asset_of(it.id)));
        assert_eq!(self.execute(transaction), Status::Ok, "{}", self.story);
        for ((id, _), most) in able {
            let (part, copy) =
                (settle(vec![Item { id, quantity: Some(Amount(most)) }]), &mut self.state.clone());
            let status = execute(&part, &mut Recording::new(copy, |_| {}), &mut self.runner).status;
            let is_short = matches!(status, Status::InsufficientFunds | Status::ShortOfSecurities);
            let lost_room =
                status == Status::RuleDenied && asset_of(id).is_some_and(|it| assets.contains(&it));
            assert!(!is_short && !lost_room, "{most} of {:?} were overtaken:\n{}", id.reference, self.story);
        }
        self.matched.iter_mut().for_each(|(id, has_part)| *has_part |= is_item(*id));
    }

    fn read(&mut self) {
        let wanted = Vec::from_iter(self.clerk.wanted_facts(&self.facts));
        if !wanted.is_empty() {
            self.facts.learn(&wanted, self.state.writes());
            self.clerk.on_read(&wanted);
        }
    }

    /// One request's worth. Each choice has its own draft, so that none shares a `settle`.
    fn turn(&mut self) -> bool {
        let has_work = self.clerk.has_work(&self.facts, self.clock.now.get());
        self.read();
        let drafts = [(); 4].map(|()| {
            let mut draft = Draft::default();
            self.clerk.fill(&mut draft, Duration::from_nanos(1), &mut self.facts, &self.clock);
            self.clerk.check_invariants();
            draft
        });
        drafts.iter().for_each(|draft| draft.transactions().iter().for_each(|it| self.judge(&it)));
        for task in drafts.into_iter().flat_map(|draft| draft.tasks) {
            let crate::draft::Task::Settle(settlement) = task else { unreachable!("there are no events") };
            self.clerk.finish(&settlement, Some(Status::Ok), &mut self.facts, self.clock.now.get());
        }
        self.clock.now.update(|now| now + Duration::from_millis(20));
        has_work
    }

    fn rest(&mut self) {
        assert!((0..2_000).any(|_| !self.turn()), "the clerk never rests:\n{}", self.story);
        for it in self.matched.clone() {
            assert_eq!(self.most(it), None, "of {:?} is left undone:\n{}", it.0.reference, self.story);
        }
        self.story += "rest\n";
    }

    fn act(&mut self, random: &mut ChaCha8Rng) {
        let mut draw = |low: u32, high: u32| random.random_range(low..=high);
        let (one, asset, any, amount) = (draw(1, 4), draw(2, 3), draw(0, 3).max(1), draw(1, 16));
        let other = (one + draw(0, 2)) % 4 + 1;
        let line = match draw(0, 13) {
            0..=4 => {
                let terms = format!("cash_amount={} partial={}", draw(0, 30), draw(0, 1) == 1);
                return self.instruct(one, other, &format!("asset={asset} quantity={amount} {terms}"));
            }
            5 | 6 => format!("issue asset={any} first={one} amount={amount}"),
            7 | 8 => format!("transfer from=5 to={one} asset={any} amount={amount}"),
            9 => format!("transfer from={other} to={one} asset={any} amount={amount}"),
            10 => format!("reserve account={one} ref=1 to=5 asset={any} amount={}", amount.div_ceil(2)),
            11 => format!("release account={one} ref=1"),
            12 => format!("set_frozen account={one} frozen={}", draw(0, 3) == 0),
            _ => format!("set_rule asset={asset} rule={} param={amount} charge_max=99", draw(0, 7)),
        };
        self.send(&line);
    }
}

const SLOW: Duration = Duration::from_millis(80);

#[test]
fn in_random_books_nothing_that_could_settle_alone_is_left_or_overtaken() {
    judge_random_books(seeds(1_000), Book::new, |_, _| {}, |_, _| {});
}

#[test]
fn in_random_books_of_late_bonds_nothing_is_left_or_overtaken() {
    // In these, the seller can pay the claim of only a part, and the rule allows no small one.
    let hard = [6_050, 6_181, 14_790, 29_695];
    judge_random_books(seeds(500).chain(hard), Book::of_bonds, |_, _| {}, move_the_date_or_track);
}

#[test]
fn in_random_books_with_rounded_claims_nothing_is_left_or_overtaken() {
    let of_monthly_bonds = |step| Book::of_bonds_paying(12, step);
    judge_random_books(seeds(500), of_monthly_bonds, |_, _| {}, move_the_date_or_track);
}

fn move_the_date_or_track(book: &mut Book, random: &mut ChaCha8Rng) {
    match random.random_range(0..8) {
        0..5 => {
            let unpaid = random.random_range(0..8);
            book.pass_days(random.random_range(0..=200), |asset| asset != unpaid);
        }
        5 => book.send(r#"track asset=3 due="2030-01-20""#),
        6 => book.send(r#"track asset=3 due="2031-01-20""#),
        _ => book.pass_days(0, |_| true),
    }
}

#[test]
#[should_panic(expected = "is left undone")]
fn known_issue_a_part_settles_though_rounded_claims_leave_only_one_that_its_rule_allows() {
    let of_monthly_bonds = |step| Book::of_bonds_paying(12, step);
    judge_random_books([9_209].into_iter(), of_monthly_bonds, |_, _| {}, move_the_date_or_track);
}

#[test]
fn an_instruction_keeps_its_room_under_a_rule_that_reads_a_third_account() {
    judge_random_books([786].into_iter(), Book::new, |_, _| {}, |_, _| {});
    let of_monthly_bonds = |step| Book::of_bonds_paying(12, step);
    judge_random_books([8_872, 16_624].into_iter(), of_monthly_bonds, |_, _| {}, move_the_date_or_track);
    judge_random_books([955].into_iter(), Book::of_bonds, |_, _| {}, move_the_date_or_track);
}

#[test]
fn a_part_of_a_sale_keeps_the_cash_for_its_flat_charge() {
    judge_random_books([10_646].into_iter(), Book::new, |_, _| {}, |_, _| {});
}

#[test]
#[should_panic(expected = "is left undone")]
fn known_issue_a_part_of_a_late_delivery_settles_under_a_smallest_lot() {
    judge_random_books([2_622].into_iter(), Book::of_bonds, |_, _| {}, move_the_date_or_track);
}

#[test]
fn a_part_of_a_late_delivery_keeps_the_cash_for_its_claim() {
    judge_random_books([15_852].into_iter(), Book::of_bonds, |_, _| {}, move_the_date_or_track);
}

#[test]
fn in_random_books_with_costly_rules_nothing_is_left_or_overtaken() {
    judge_random_books(
        seeds(60),
        Book::new,
        |book, random| {
            for asset in 2..=3 {
                book.install_costly(RuleId(90 + asset), RULES[random.random_range(1..RULES.len())]);
                book.send(&format!(
                    "set_rule asset={asset} rule=9{asset} param={}",
                    random.random_range(1..16)
                ));
            }
        },
        |_, _| {},
    );
}

fn seeds(count: u64) -> std::ops::Range<u64> {
    0..std::env::var("KEELHAUL_BOOKS").map_or(count, |count| count.parse().unwrap())
}

/// `prepare` comes before a book's first round of changes, and `meanwhile` within each.
fn judge_random_books(
    seeds: impl Iterator<Item = u64>,
    new: fn(Duration) -> Book,
    prepare: impl Fn(&mut Book, &mut ChaCha8Rng),
    meanwhile: impl Fn(&mut Book, &mut ChaCha8Rng),
) {
    for seed in seeds {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut book = new(if seed % 3 == 0 { SLOW } else { Duration::ZERO });
        book.story = format!("seed {seed}\n");
        prepare(&mut book, random);
        for _ in 0..12 {
            (0..random.random_range(1..8)).for_each(|_| book.act(random));
            meanwhile(&mut book, random);
            if seed % 2 == 0 {
                book.clerk.shares.charge(&[AssetId(2)], 4 * SLOW, book.clock.now.get());
            }
            if random.random() {
                book.rest();
            } else {
                book.turn();
                book.story += "turn\n";
            }
        }
        book.rest();
    }
}

#[test]
fn a_claim_funds_its_buyer_when_its_date_comes_or_its_bond_is_tracked() {
    for asset in 2..=3 {
        let mut book = Book::of_bonds(Duration::ZERO);
        book.send("issue asset=1 first=1 amount=200");
        book.instruct(5, 1, &format!("asset={asset} quantity=1000 cash_amount=1200"));
        book.rest();
        book.send(r#"coupon asset=2 date="2030-01-10" outside=true"#);
        book.pass_days(25, |_| false);
        book.rest();
        assert_eq!(book.matched[0].1, asset == 2);
        book.send(r#"track asset=3 due="2030-01-20""#);
        book.pass_days(0, |_| true);
        book.rest();
        assert!(book.matched[0].1 && book.available(AccountId(1), CASH) == 0, "{}", book.story);
    }
}

#[test]
fn a_deferred_delivery_keeps_the_cash_for_its_claim() {
    let mut book = Book::of_bonds(Duration::ZERO);
    (1..=2).for_each(|asset| book.send(&format!("issue asset={asset} first=1 amount=10")));
    book.pass_days(15, |_| true);
    book.send("set_rule asset=2 rule=1 charge_max=0");
    book.clerk.shares.charge(&[AssetId(2)], 100 * SLOW, Time::ZERO);
    book.instruct(1, 4, "asset=2 quantity=10");
    book.instruct(5, 1, "asset=3 quantity=1 cash_amount=10");
    book.rest();
    assert_eq!(book.available(AccountId(4), CASH), 10);
}

#[test]
fn an_instruction_that_is_made_again_while_the_draft_waits_leaves_the_request_well_formed() {
    let (mut book, mut draft) = (Book::new(Duration::ZERO), Draft::default());
    for _ in 0..2 {
        book.instruct_unjudged(5, 1, 7, "asset=2 quantity=1");
        for _ in 0..20 {
            book.read();
            book.clerk.fill(&mut draft, Duration::MAX, &mut book.facts, &book.clock);
        }
        book.send("cancel seller=5 buyer=1 ref=7");
    }
    let transactions = Vec::from_iter(draft.transactions().iter());
    assert_eq!(transactions.iter().flat_map(Transaction::items).count(), 2);
    assert_eq!(transactions.iter().try_for_each(Transaction::check), Ok(()));
}

#[test]
fn a_sale_back_does_not_keep_a_funded_part_from_settling() {
    let mut book = Book::new(Duration::ZERO);
    book.send("issue asset=2 first=1 amount=6500");
    book.instruct(1, 4, "asset=2 quantity=4000 cash_amount=16000 partial=true");
    book.instruct(4, 1, "asset=2 quantity=7000 cash_amount=12000 partial=true");
    book.rest();
    book.send("issue asset=1 first=4 amount=7000");
    book.rest();
    assert!(book.matched[0].1);
}

#[test]
fn a_new_rules_charge_funds_the_issuers_purchase() {
    let mut book = Book::new(Duration::ZERO);
    book.send("issue asset=1 first=2 amount=990");
    book.instruct(5, 2, "asset=2 quantity=1000 cash_amount=1000");
    book.rest();
    book.send("set_rule asset=2 rule=2 param=15 charge_max=15");
    book.rest();
    assert!(book.matched[0].1);
}

#[test]
fn an_instruction_whose_rule_has_had_its_share_of_time_keeps_the_cash_that_it_needs_and_no_more() {
    for (cash, order) in [(100, [1].as_slice()), (200, &[2, 1])] {
        let mut book = Book::new(Duration::ZERO);
        book.send(&format!("issue asset=1 first=1 amount={cash}"));
        book.send("set_rule asset=2 rule=1 charge_max=0");
        book.clerk.shares.charge(&[AssetId(2)], 100 * SLOW, Time::ZERO);
        (2..=3).for_each(|asset| book.instruct(5, 1, &format!("asset={asset} quantity=1 cash_amount=100")));
        book.rest();
        let settles = String::from_iter(order.iter().map(|it| format!("settle [({it}, None)]\n")));
        assert!(book.story.ends_with(&format!("Ok\n{settles}rest\n")), "{}", book.story);
    }
}

/// So many that the rule denies, for want of account 4's cash, and all but the last for want of the buyer's too.
fn crowd_of_denied(count: usize) -> Book {
    let mut book = Book::new(Duration::ZERO);
    book.send("set_rule asset=2 rule=5 param=1000 charge_max=0");
    (1..count).for_each(|_| book.instruct(5, 1, "asset=2 quantity=1 cash_amount=101"));
    (2..=3).for_each(|asset| book.instruct(5, 1, &format!("asset={asset} quantity=1 cash_amount=100")));
    book.rest();
    book.send("transfer from=5 to=1 asset=1 amount=100");
    book
}

#[test]
fn the_last_of_a_crowd_that_a_rule_had_denied_is_not_overtaken() {
    let mut book = crowd_of_denied(3_000);
    book.send("transfer from=5 to=4 asset=1 amount=1000");
    book.rest();
    assert_eq!(book.available(AccountId(1), AssetId(2)), 1);
}

#[test]
fn a_denied_crowd_whose_rule_reads_a_busy_balance_does_not_starve_a_younger_instruction() {
    for count in [5, 20_000] {
        let mut book = crowd_of_denied(count);
        for _ in 0..40 {
            book.send("transfer from=5 to=4 asset=1 amount=1");
            book.turn();
        }
        assert_eq!(book.available(AccountId(1), AssetId(3)), 1);
    }
}

#[test]
fn the_search_for_a_part_under_a_costly_rule_lets_others_settle_meanwhile() {
    let mut book = Book::new(SLOW);
    book.install_costly(RuleId(99), "(call $need (i64.le_s (local.get 4) (local.get 6)))");
    book.send("set_rule asset=2 rule=99 param=777 charge_max=0");
    book.send("issue asset=3 first=1 amount=1");
    book.instruct_unjudged(5, 4, 9, "asset=2 quantity=99999 partial=true");
    (0..3).for_each(|_| _ = book.turn());
    book.instruct(1, 3, "asset=3 quantity=1");
    assert!((0..100).any(|_| book.turn() && book.available(AccountId(4), AssetId(2)) > 0));
    assert!(book.story.ends_with("Ok\nsettle [(1, None)]\nsettle [(9, Some(777))]\n"), "{}", book.story);
}

/// Account 1 is rich. Asset 2 is deferred, and its rule denies for want of account 4's cash, and has no `charge_max`.
fn book_with_a_slow_denial() -> Book {
    let mut book = Book::new(SLOW);
    book.install_costly(RuleId(99), RULES[4]);
    book.send("set_rule asset=2 rule=99 param=99999");
    (1..=2).for_each(|asset| book.send(&format!("issue asset={asset} first=1 amount=1000000000")));
    book.clerk.shares.charge(&[AssetId(2)], 100 * SLOW, Time::ZERO);
    book
}

/// Whether account 1 buys asset 3 within so many turns, if `meanwhile` comes before each.
fn buys_within(turns: usize, book: &mut Book, meanwhile: impl Fn(&mut Book, usize)) -> bool {
    book.instruct_unjudged(5, 1, 1, "asset=3 quantity=1 cash_amount=100");
    (0..turns).any(|turn| {
        meanwhile(book, turn);
        book.clerk.shares.charge(&[AssetId(2)], 100 * SLOW, book.clock.now.get());
        book.turn();
        book.available(AccountId(1), AssetId(3)) == 1
    })
}

fn backdate(book: &mut Book, seller: u32, turn: usize) {
    for reference in 1_000 + 20 * turn..1_020 + 20 * turn {
        let terms = r#"asset=2 quantity=1 settle_date="2029-12-31""#;
        book.send(&format!("instruct seller={seller} buyer=3 ref={reference} {terms}"));
    }
}

#[test]
fn a_denied_sale_does_not_put_its_sellers_purchase_behind_a_backlog() {
    for seller in [5, 1] {
        let book = &mut book_with_a_slow_denial();
        (0..1_000).for_each(|_| book.instruct(seller, 3, "asset=2 quantity=1"));
        book.instruct(1, 3, "asset=2 quantity=1");
        assert!(buys_within(20, book, |_, _| {}), "behind the sales of {seller}");
    }
}

#[test]
fn a_stream_of_backdated_sales_does_not_starve_a_purchase() {
    for seller in [5, 1] {
        let book = &mut book_with_a_slow_denial();
        book.instruct(1, 3, "asset=2 quantity=1");
        assert!(buys_within(100, book, |book, turn| backdate(book, seller, turn)), "sales of {seller}");
    }
}

#[test]
fn searches_for_parts_that_a_busy_balance_renews_do_not_starve_a_purchase() {
    let book = &mut book_with_a_slow_denial();
    (1..=5).for_each(|it| book.instruct_unjudged(1, 3, it, "asset=2 quantity=123456 partial=true"));
    assert!(buys_within(200, book, |book, _| book.send("transfer from=5 to=4 asset=1 amount=1")));
}

#[test]
#[should_panic(expected = "were overtaken")]
fn known_issue_each_of_many_deferred_sales_keeps_the_cash_for_its_unlimited_charge() {
    let mut book = Book::new(Duration::ZERO);
    book.send("set_rule asset=2 rule=3");
    book.send("issue asset=1 first=1 amount=100");
    book.send("issue asset=2 first=1 amount=9999");
    book.clerk.shares.charge(&[AssetId(2)], 100 * SLOW, Time::ZERO);
    (0..40).for_each(|_| book.instruct(1, 4, "asset=2 quantity=101"));
    book.instruct(1, 4, "asset=2 quantity=100");
    book.instruct(5, 1, "asset=3 quantity=1 cash_amount=100");
    book.rest();
}

#[test]
#[should_panic(expected = "were overtaken")]
fn known_issue_a_restarted_clerk_knows_the_order_of_instructions_from_below_level_4() {
    let mut book = Book::new(Duration::ZERO);
    book.send("issue asset=2 first=1 amount=1");
    let ids =
        [1, 2].map(|it| InstructionId { seller: AccountId(1), buyer: AccountId(4), reference: Ref(it) });
    for id in ids.into_iter().rev() {
        book.instruct_unjudged(1, 4, id.reference.0, "asset=2 quantity=1");
        book.matched.push((id, false));
    }
    // A new clerk loads the rows in order of key.
    (book.clerk, book.facts) = Default::default();
    for id in ids {
        book.clerk.set(&Instruction::read(&book.state, id).unwrap().to_row(id), Time::ZERO);
    }
    book.facts.learn(&[Fact::Date], book.state.writes());
    book.rest();
}

/// Account 4 may hold 100 of asset 2, whose rule is costly. Accounts 1 and 3 have plenty to sell.
fn book_with_a_cap(step: Duration) -> Book {
    let mut book = Book::new(step);
    book.install_costly(RuleId(99), RULES[5]);
    [1, 3].iter().for_each(|seller| book.send(&format!("issue asset=2 first={seller} amount=99999")));
    book.send("set_rule asset=2 rule=99 param=100");
    book
}

#[test]
fn a_paused_search_keeps_its_room_under_a_cap() {
    let mut book = book_with_a_cap(Duration::ZERO);
    book.instruct_unjudged(1, 4, 8, "asset=2 quantity=12345 partial=true");
    book.instruct_unjudged(3, 4, 9, "asset=2 quantity=100");
    book.rest();
    assert!(book.story.ends_with("Ok\nsettle [(8, Some(100))]\nrest\n"), "{}", book.story);
}

#[test]
fn a_sale_that_a_purchase_waits_for_leaves_an_older_one_its_room_under_a_cap() {
    let mut book = book_with_a_cap(Duration::ZERO);
    book.send("issue asset=1 first=3 amount=1");
    book.clerk.shares.charge(&[AssetId(2)], 100 * SLOW, Time::ZERO);
    (10..30).for_each(|it| book.instruct_unjudged(5, 2, it, "asset=2 quantity=101"));
    book.instruct_unjudged(1, 4, 7, "asset=2 quantity=100");
    book.instruct_unjudged(3, 4, 8, "asset=2 quantity=100");
    book.instruct_unjudged(5, 3, 9, "asset=3 quantity=1 cash_amount=1");
    book.rest();
    assert!(book.story.ends_with("Ok\nsettle [(7, None)]\nsettle [(9, None)]\nrest\n"), "{}", book.story);
}

#[test]
fn a_denied_purchase_gets_the_room_that_opens_under_a_cap() {
    let mut book = book_with_a_cap(Duration::ZERO);
    book.send("issue asset=2 first=4 amount=100");
    book.instruct_unjudged(1, 4, 8, "asset=2 quantity=100");
    book.rest();
    book.clerk.doubt_at = book.clock.now.get() + 10 * SLOW;
    book.send("transfer from=4 to=2 asset=2 amount=100");
    book.instruct_unjudged(3, 4, 9, "asset=2 quantity=100");
    book.rest();
    assert!(book.story.ends_with("Ok\nsettle [(8, None)]\nrest\n"), "{}", book.story);
}

fn settles_in_lots_of(lot: u64) -> bool {
    let mut book = Book::new(Duration::ZERO);
    book.install(RuleId(99), "(call $need (i64.eqz (i64.rem_u (local.get 4) (local.get 6))))");
    book.send(&format!("issue asset=2 first=1 amount={}", 3 * lot + 17));
    book.send(&format!("set_rule asset=2 rule=99 param={lot} charge_max=0"));
    book.instruct(1, 4, &format!("asset=2 quantity={} partial=true", 5 * lot));
    (0..100).for_each(|_| _ = book.turn());
    book.available(AccountId(4), AssetId(2)) == 3 * lot
}

#[test]
fn a_part_settles_in_round_lots_if_its_rule_allows_no_others() {
    assert!([100, 1_000, 100_000].into_iter().all(settles_in_lots_of));
}

#[test]
#[should_panic(expected = "no part was found")]
fn known_issue_a_part_settles_in_any_lots_that_its_rule_allows() {
    assert!(settles_in_lots_of(37), "no part was found");
}
