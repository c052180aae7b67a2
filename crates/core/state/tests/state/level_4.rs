//! What holds of any sequence of transactions at feature level 4.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Date, Instruction, LegKind, Lifecycle, Operation, Record, Schedule,
    SettledLeg, Status, View, json,
};
use keelhaul_state::{Serial, State};
use keelhaul_workload::conflict;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const BOND: AssetId = AssetId(2);
const ISSUER: u32 = 9;
const HOLDERS: u32 = 3;
/// Each payment date, with what it pays for how many units. The rate is 7.25%, and the first period has 21 of its 31 days.
const PAYMENTS: [(&str, u64, u64); 4] = [
    ("2030-01-10", 725 * 21, 120_000 * 31),
    ("2030-02-10", 725, 120_000),
    ("2030-03-10", 725, 120_000),
    ("2030-04-10", 120_725, 120_000),
];

fn date(text: &str) -> Date {
    text.parse().unwrap()
}

/// Executes a line such as `issue asset=1 first=2 amount=3`.
fn send(venue: &mut Serial, line: &str) -> (Operation, Status, Vec<SettledLeg>) {
    let (name, fields) = line.split_once(' ').unwrap();
    let text = format!(r#"{{"op":"{name}","{}}}"#, fields.replace('=', "\":").replace(' ', ",\""));
    let (transaction, mut legs) =
        (json::parse(text.as_bytes(), Some(BrokerId::VENUE)).expect(&text), Vec::new());
    let status = venue.execute_with_legs(&transaction, |leg| legs.push(leg)).status;
    (transaction.operation, status, legs)
}

/// What lets any event and any struck cycle end.
fn remedies() -> impl Iterator<Item = String> {
    let ranges = ["fill_orders", "pay_holders"].map(|name| format!("{name} asset=2 first=0 count=10"));
    (1..=HOLDERS).map(|account| format!("release account={account} ref=1")).chain(ranges)
}

/// One bond, to which anybody may do anything at any time, and a checker that keeps its own record of who is owed what.
struct Life {
    venue: Serial,
    /// For each date that has come, who held the bond at the close before it, once any cycle or call under way had ended.
    holders: BTreeMap<Date, BTreeMap<AccountId, u64>>,
    settled: usize,
    /// What the latest `coupon` has yet to pay, while its event lasts.
    unpaid: Option<BTreeMap<AccountId, u64>>,
    payouts: usize,
    story: String,
}

impl Life {
    fn new() -> Self {
        let (venue, (holders, settled, unpaid, payouts, story)) = (Serial::new(), Default::default());
        let mut life = Self { venue, holders, settled, unpaid, payouts, story };
        let terms = r#"coupon_bps=725 frequency=12 maturity="2030-04-10" dated="2029-12-20""#;
        for line in [
            r#"set_date date="2030-01-01""#,
            "set_feature_level level=4",
            "set_date_limit days=999",
            "open_accounts first=1 count=9 broker=1",
            r#"list_asset asset=1 symbol="C" kind="cash""#,
            &format!(
                r#"list_asset asset=2 symbol="B" kind="bond" cash=1 issuer={ISSUER} price=1000000 {terms}"#
            ),
            "set_asset asset=2 forward=true",
            "issue asset=1 first=1 count=3 amount=9000000",
            "issue asset=2 first=1 count=2 amount=1000003",
            "issue asset=2 first=9 amount=500000",
        ] {
            assert_eq!(life.send(line), Status::Ok, "{line}");
        }
        life
    }

    fn send(&mut self, line: &str) -> Status {
        let was_closed = self.venue.state().is_day_closed();
        let (operation, status, legs) = send(&mut self.venue, line);
        self.story.extend([format!("{line}: {status:?}\n")]);
        assert!(!was_closed || legs.is_empty(), "a balance changed on a closed day:\n{}", self.story);
        match operation {
            _ if status != Status::Ok => {}
            Operation::SetDate { date } => self.note_holders(date),
            Operation::Coupon { date, outside, .. } => self.note_coupon(date, outside),
            _ => {}
        }
        if let Some(unpaid) = &mut self.unpaid {
            for leg in legs.iter().filter(|leg| leg.kind == LegKind::Payout) {
                assert_eq!(unpaid.remove(&leg.to.unwrap()), Some(leg.amount.0), "{leg:?}:\n{}", self.story);
                self.payouts += 1;
            }
        }
        let has_ended = Lifecycle::of(self.venue.state(), BOND).event.is_none();
        if let Some(unpaid) = self.unpaid.take_if(|_| has_ended) {
            assert!(unpaid.values().all(|&amount| amount == 0), "{unpaid:?} are unpaid:\n{}", self.story);
        }
        status
    }

    fn note_holders(&mut self, today: Date) {
        let mut ended = Serial::resume(self.venue.state().clone());
        remedies().for_each(|line| _ = send(&mut ended, &line));
        let held = |account| (account, ended.state().balance(account, BOND).0);
        for day in PAYMENTS.map(|it| date(it.0)).into_iter().filter(|&day| day <= today) {
            self.holders.entry(day).or_insert_with(|| AccountId(1).range(HOLDERS).map(held).collect());
        }
    }

    fn note_coupon(&mut self, day: Date, outside: bool) {
        let next = PAYMENTS.get(self.settled).filter(|it| date(it.0) == day);
        let &(_, cash, units) =
            next.unwrap_or_else(|| panic!("a date is repeated or skipped:\n{}", self.story));
        self.settled += 1;
        if !outside {
            let owed = self.holders[&day].iter().map(|(&account, held)| (account, held * cash / units));
            self.unpaid = Some(owed.collect());
        } else if self.settled == PAYMENTS.len() {
            self.unpaid = Some(BTreeMap::new());
        }
    }

    fn act(&mut self, random: &mut StdRng) {
        let (today, one) = (self.venue.state().date(), random.random_range(1..=HOLDERS));
        let (other, amount) = (one % HOLDERS + 1, random.random_range(1..300_000));
        let (day, ..) = PAYMENTS.choose(random).unwrap();
        let range = format!("asset=2 first={one} count={}", random.random_range(1..4));
        let line = match random.random_range(0..25) {
            0 => format!(r#"set_date date="{}""#, Date(today.0 + random.random_range(0..45))),
            1 if amount % 3 == 0 => format!(r#"close_day date="{today}""#),
            1 | 2 => format!("issue asset=1 first={ISSUER} amount={amount}"),
            3 => format!("transfer from={ISSUER} to=8 asset=1 amount={amount}"),
            4 => format!("transfer from={one} to={other} asset=2 amount={amount}"),
            5 => format!("trade buyer={one} seller={ISSUER} asset=2 quantity={amount} price=1000000"),
            6 => format!("issue asset=2 first={one} amount={amount}"),
            7 => format!("retire asset=2 account={one} amount={amount}"),
            8 => format!("reserve account={one} ref=1 to={other} asset=2 amount={}", 4 * amount),
            9 => format!("{} account={one} ref=1", ["release", "capture"][amount % 2]),
            10 => format!(
                r#"instruct seller={one} buyer={other} ref=1 asset=2 quantity={amount} settle_date="2030-01-01""#
            ),
            11 => format!(r#"settle items=[{{"seller":{one},"buyer":{other},"ref":1}}]"#),
            12 => format!("order account={one} asset=2 cash_amount={amount}"),
            13 => "cut_off asset=2".into(),
            14 => "strike asset=2 price=1000000".into(),
            15 => format!("fill_orders {range}"),
            16 => format!(r#"announce asset=2 record_date="{today}""#),
            17 => {
                format!("declare asset=2 rate=1000000000 {}", ["extra=true", "retire_ppm=500000"][amount % 2])
            }
            18 => "announce asset=2".into(),
            19 | 20 => format!("pay_holders {range}"),
            _ => format!(r#"coupon by={} asset=2 date="{day}" outside={}"#, amount % 2, amount % 7 == 0),
        };
        self.send(&line);
    }

    /// Whatever went before, the venue can settle every payment that is left.
    fn finish(&mut self) {
        self.send(&format!(r#"set_date date="{}""#, Date(self.venue.state().date().0 + 100)));
        self.send(&format!("issue asset=1 first={ISSUER} amount=1000000000"));
        for (day, ..) in PAYMENTS {
            remedies().for_each(|line| _ = self.send(&line));
            self.send(&format!(r#"coupon asset=2 date="{day}""#));
        }
        remedies().for_each(|line| _ = self.send(&line));
        assert!(self.settled == PAYMENTS.len() && self.unpaid.is_none(), "it is stuck:\n{}", self.story);
    }
}

#[test]
fn whatever_is_sent_each_payment_is_settled_once_for_the_holders_of_its_date() {
    let mut payouts_before_the_end = 0;
    for seed in 0..600 {
        let (mut life, random) = (Life::new(), &mut StdRng::seed_from_u64(seed));
        life.story = format!("seed {seed}\n");
        (0..random.random_range(10..200)).for_each(|_| life.act(random));
        payouts_before_the_end += life.payouts;
        life.finish();
    }
    assert!(payouts_before_the_end > 300, "{payouts_before_the_end}");
}

/// A claim as docs/reference/level-4.md words it: one date after another.
fn claim_by_definition(state: &State, instruction: Instruction, quantity: Option<u64>) -> u128 {
    let (deal, record) = (instruction.deal, state.asset(instruction.deal.asset).unwrap());
    let Some(tracking) = record.tracking.filter(|_| instruction.number.is_some()) else { return 0 };
    let schedule =
        Schedule(record.listing.security.unwrap().coupon.unwrap(), Lifecycle::of(state, deal.asset).accrual);
    let days = (deal.settle_date.0 + 1..=state.date().0).map(Date);
    let rates = days
        .filter(|&day| day >= tracking.first_due && schedule.pays_on(day))
        .map(|day| schedule.coupon(day));
    let (left, after) = (deal.quantity.0, quantity.map_or(0, |part| deal.quantity.0 - part));
    rates
        .map(|rate| {
            [left, after].map(|held| u128::from(held) * u128::from(rate.cash.0) / u128::from(rate.units.0))
        })
        .map(|[before, after]| before - after)
        .sum()
}

#[test]
fn hostile_traffic_meets_all_of_level_4_and_each_claim_is_its_definition() {
    let (mut seen, mut claims) = (BTreeSet::new(), 0);
    for seed in 0..4 {
        let mut venue = Serial::new();
        for transaction in conflict::level_4(seed, 10_000) {
            transaction.check().unwrap();
            let (before, mut paid) =
                ((!transaction.items().is_empty()).then(|| venue.state().clone()), Vec::new());
            let outcome = venue.execute_with_legs(&transaction, |leg| {
                paid.extend((leg.kind == LegKind::Claim).then_some((
                    leg.from,
                    leg.to,
                    u128::from(leg.amount.0),
                )));
            });
            seen.insert(if outcome.status == Status::Ok {
                transaction.operation.name()
            } else {
                outcome.status.name()
            });
            let Some(before) = before.filter(|_| outcome.status == Status::Ok) else { continue };
            let owed = transaction.items().iter().map(|item| {
                let instruction = Instruction::read(&before, item.id).unwrap();
                let amount = claim_by_definition(&before, instruction, item.quantity.map(|it| it.0));
                (Some(item.id.seller), Some(item.id.buyer), amount)
            });
            assert_eq!(paid, Vec::from_iter(owed.filter(|it| it.2 > 0)), "seed {seed}: {transaction:?}");
            claims += paid.len();
        }
    }
    let expected = "coupon track close_day set_decimals set_tolerance already_paid day_closed";
    assert_eq!(Vec::from_iter(expected.split(' ').filter(|name| !seen.contains(name))), [""; 0]);
    assert!(claims > 40, "{claims}");
}

#[test]
fn the_first_day_of_the_calendar_can_be_a_payment_date() {
    let venue = &mut Serial::new();
    for line in [
        r#"list_asset asset=1 symbol="C" kind="cash""#,
        r#"list_asset asset=2 symbol="B" kind="bond" cash=1 issuer=0 price=1 coupon_bps=1 frequency=1 maturity="1971-01-01""#,
        "set_feature_level level=4",
        r#"track asset=2 due="1970-01-01""#,
        r#"coupon asset=2 date="1970-01-01""#,
    ] {
        assert_eq!(send(venue, line).1, Status::Ok, "{line}");
    }
    assert_eq!(venue.state().asset(BOND).unwrap().due(), Some(date("1971-01-01")));
}
