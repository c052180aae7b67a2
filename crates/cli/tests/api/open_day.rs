//! `keelhaul open-day`: each payment is declared once, whatever happens to the command.

mod year;

use std::{
    collections::BTreeMap,
    io::{self, Read},
    os::unix::net::UnixStream,
    process::{Child, Stdio},
};

use keelhaul_protocol::Role;
use serde_json::{Value, json};

use crate::{Venue, until};

const COUPON: u64 = 20_625;

/// 4.125%, each 15 January and 15 July. Account 20 holds 1,000,000.
pub fn bond(asset: u32, issuer: u32, more_terms: Value) -> [Value; 2] {
    let mut listing = json!({"op": "list_asset", "asset": asset, "symbol": format!("B{asset}"), "kind": "bond", "cash": 1, "issuer": issuer,
        "price": 1_000_000, "coupon_bps": 412, "coupon_hundredths": 50, "frequency": 2, "maturity": "2030-01-15"});
    listing.as_object_mut().unwrap().extend(more_terms.as_object().unwrap().clone());
    [listing, issue(asset, 20, 1_000_000)]
}

pub fn issue(asset: u32, account: u32, amount: u64) -> Value {
    json!({"op": "issue", "asset": asset, "first": account, "amount": amount})
}

fn announce(asset: u32, date: &str) -> Value {
    json!({"op": "announce", "asset": asset, "record_date": date})
}

/// A run that has made its plan, and has sent nothing.
struct HeldRun(Child, UnixStream);

impl HeldRun {
    fn release(self) -> Child {
        let Self(run, mut plan) = self;
        std::thread::spawn(move || io::copy(&mut plan, &mut io::sink()));
        run
    }
}

impl Venue {
    /// The plan must have 25 payments. This socket holds only a few lines, so the run stands still as it prints them.
    fn hold_run(&self, date: &str) -> HeldRun {
        let (mut plan, output) = UnixStream::pair().unwrap();
        socket2::SockRef::from(&output).set_send_buffer_size(1).unwrap();
        let words = format!("open-day {date} --confirm --cluster cluster.json");
        let run = self.command(&words).stdout(std::os::fd::OwnedFd::from(output)).spawn().unwrap();
        plan.read_exact(&mut [0]).unwrap();
        HeldRun(run, plan)
    }

    /// It is Friday, 14 January 2028, and account 10 has all the cash that an issuer could need.
    pub async fn on_a_friday() -> Self {
        Self::funded().await.at_level(4).await
    }

    pub async fn at_level(self, level: u16) -> Self {
        let date = json!({"op": "set_date", "date": "2028-01-14"});
        let raise = (level > 1).then(|| json!({"op": "set_feature_level", "level": level}));
        self.apply(&Vec::from_iter([date, issue(1, 10, 1 << 40)].into_iter().chain(raise))).await;
        self
    }

    pub async fn apply(&self, txs: &[Value]) {
        for txs in txs.chunks(2_000) {
            let answer =
                self.broker(0, 0).submit("test", self.next_of("test").await, txs.into()).await.unwrap();
            assert!(answer["results"].as_array().unwrap().iter().all(|it| it["status"] == "ok"), "{answer}");
        }
    }

    /// A transaction's status.
    pub async fn attempt(&self, tx: Value) -> Value {
        let answer = self.broker(0, 0).submit("test", self.next_of("test").await, json!([tx])).await;
        answer.unwrap()["results"][0]["status"].take()
    }

    async fn next_of(&self, stream: &str) -> u64 {
        self.broker(0, 0).get(&format!("/v1/streams/{stream}")).await.unwrap()["next"].as_u64().unwrap()
    }

    /// The exit code, each payment's asset, amount and state, and the short issuers.
    fn open_day(&self, words: &str) -> (i32, Value, Value) {
        let output =
            self.command(&format!("open-day {words} --json --cluster cluster.json")).output().unwrap();
        let mut plan: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        let amount = |it: &Value| it["amount"].as_str().unwrap().parse::<u64>().unwrap();
        let payments = plan["payments"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| json!([it["asset"], amount(it), it["state"]]));
        (output.status.code().unwrap(), payments.collect(), plan["short"].take())
    }

    /// The complaint of a command that fails.
    fn complaint(&self, words: &str) -> String {
        let output = self.command(&format!("{words} --cluster cluster.json")).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    async fn listed(&self, asset: u32) -> Value {
        self.broker(1, 0).get(&format!("/v1/assets/{asset}")).await.unwrap()
    }

    async fn today(&self) -> Value {
        self.broker(1, 0).get("/v1/assets?symbol=EUR").await.unwrap()["date"].take()
    }

    /// The pots of each asset's coupons, from the log.
    fn pots(&self) -> BTreeMap<u64, Vec<u64>> {
        self.run("export log log --cluster cluster.json");
        self.run("replay log --results results");
        let [log, results] = ["log", "results"].map(|name| String::from_utf8(self.read(name)).unwrap());
        let mut pots = BTreeMap::<_, Vec<_>>::new();
        for (line, result) in
            log.lines().zip(results.lines()).filter(|(line, _)| line.contains(r#""coupon""#))
        {
            let asset = serde_json::from_str::<Value>(line).unwrap()["asset"].as_u64().unwrap();
            pots.entry(asset)
                .or_default()
                .extend(result.split_once(" ok ").map(|it| it.1.parse::<u64>().unwrap()));
        }
        pots
    }

    async fn cash_of(&self, account: u32) -> u64 {
        let record = self.broker(0, 0).get(&format!("/v1/accounts/{account}")).await.unwrap();
        record["balances"]["1"].as_str().map_or(0, |it| it.parse().unwrap())
    }

    /// A clerk may have been quicker.
    async fn pay(&self, asset: u32) {
        let range = json!([{"op": "pay_holders", "asset": asset, "first": 0, "count": 100}]);
        self.broker(0, 0).submit("test", self.next_of("test").await, range).await.unwrap();
    }
}

#[tokio::test]
async fn a_weekends_payments_are_shown_then_declared_and_a_short_issuers_wait_for_its_cash() {
    let venue = Venue::on_a_friday().await;
    let bonds = [
        bond(2, 10, json!({})),
        bond(3, 10, json!({"maturity": "2028-01-16"})),
        bond(4, 10, json!({"dated": "2027-12-15", "day_count": "30_360"})),
        bond(5, 10, json!({"dated": "2027-12-15", "first_coupon": "2028-07-15"})),
        bond(6, 11, json!({})),
    ];
    venue.apply(&[bonds.concat(), vec![issue(2, 10, 7_000_000)]].concat()).await;
    let all = |state| {
        json!([
            [2, COUPON, state],
            [4, COUPON / 6, state],
            [6, COUPON, "insufficient_funds"],
            [3, 1_000_000 + COUPON, state]
        ])
    };
    let short = json!([{"issuer": 11, "cash": 1, "owed": "20625", "available": "1000"}]);
    assert_eq!(venue.open_day("2028-01-17"), (0, all("ready"), short.clone()));
    for date in ["2028-01-13", "2082-01-17"] {
        let mut command = venue.command(&format!("open-day {date} --confirm --cluster cluster.json"));
        assert_eq!(command.output().unwrap().status.code(), Some(1));
    }
    assert_eq!(venue.today().await, "2028-01-14");

    assert_eq!(venue.open_day("2028-01-17 --confirm"), (2, all("declared"), short.clone()));
    for words in ["2028-01-17 --confirm", "2028-01-18 --confirm"] {
        assert_eq!(venue.open_day(words), (2, json!([[6, COUPON, "insufficient_funds"]]), short.clone()));
    }
    assert_eq!(venue.broker(1, 0).get("/v1/assets/6").await.unwrap()["suspended"], true);
    venue.apply(&[issue(1, 11, COUPON)]).await;
    assert_eq!(venue.open_day("2028-01-18 --confirm"), (0, json!([[6, COUPON, "declared"]]), json!([])));
    assert_eq!(venue.open_day("2028-01-18 --confirm"), (0, json!([]), json!([])));

    for asset in 2..=6 {
        venue.pay(asset).await;
    }
    let held = venue.broker(2, 0).get("/v1/accounts/20").await.unwrap()["balances"].take();
    assert_eq!(
        (&held["1"], &held["3"]),
        (&json!((1_001_000 + 3 * COUPON + COUPON / 6).to_string()), &Value::Null)
    );
}

#[tokio::test]
async fn no_record_date_or_declare_by_hand_hides_a_coupon_or_repeats_one() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[2, 3, 4].map(|asset| bond(asset, 10, json!({}))).concat()).await;
    let declare = json!({"op": "declare", "asset": 3, "rate": COUPON * 1_000_000});
    venue.apply(&[announce(2, "2028-03-01"), announce(3, "2028-01-14")]).await;
    assert_eq!(venue.attempt(declare).await, "wrong_kind");
    venue.run("event declare --asset 3 --rate 20625000000 --extra --cluster cluster.json");
    venue.run("event coupon --asset 4 --date 2028-01-15 --outside --cluster cluster.json");
    let declared = json!([[2, COUPON, "declared"], [3, COUPON, "declared"]]);
    assert_eq!(venue.open_day("2028-01-15 --confirm"), (0, declared, json!([])));
    assert_eq!(venue.listed(2).await["record_date"], "2028-03-01");

    venue.pay(3).await;
    venue.apply(&[announce(3, "2028-01-15")]).await;
    for words in ["2028-01-15 --confirm", "2028-01-17 --confirm"] {
        assert_eq!(venue.open_day(words), (0, json!([]), json!([])));
    }
    assert_eq!(venue.pots(), [(2, vec![COUPON]), (3, vec![COUPON]), (4, vec![0])].into());
}

#[tokio::test]
async fn more_bonds_than_fit_a_request_are_declared_once_though_runs_overlap_and_are_killed() {
    let (venue, assets) = (Venue::on_a_friday().await, 100..9_100);
    venue.apply(&Vec::from_iter(assets.clone().flat_map(|asset| bond(asset, 10, json!({}))))).await;
    // The first pair is killed once the date has moved, and the second among the coupons.
    for (asset, field, reached) in [(9_000, "suspended", json!(true)), (2_500, "due", json!("2028-07-15"))] {
        let mut runs = ["2028-01-15", "2028-01-17"].map(|date| {
            let mut command = venue.command(&format!("open-day {date} --confirm --cluster cluster.json"));
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        until(async || {
            let have_ended = runs.iter_mut().all(|run| run.try_wait().unwrap().is_some());
            (have_ended || venue.listed(asset).await[field] == reached).then_some(())
        })
        .await;
        runs.iter_mut().for_each(|run| _ = (run.kill(), run.wait()));
    }
    assert_eq!(venue.open_day("2028-01-17 --confirm").0, 0);
    assert!(venue.pots() == assets.map(|asset| (asset.into(), vec![COUPON])).collect());
}

#[tokio::test]
async fn a_run_that_is_overtaken_repeats_no_coupon_and_one_finds_a_bond_that_was_listed_since_its_plan() {
    let (venue, assets) = (Venue::on_a_friday().await, 100..126);
    let monthly = json!({"frequency": 12, "coupon_bps": 1200, "coupon_hundredths": 0});
    venue.apply(&Vec::from_iter(assets.clone().skip(1).flat_map(|it| bond(it, 10, monthly.clone())))).await;
    let run = venue.hold_run("2028-01-15");
    venue.apply(&bond(assets.start, 10, monthly)).await;
    assert_eq!(run.release().wait().unwrap().code(), Some(0));
    assert_eq!(venue.pots(), assets.clone().map(|asset| (asset.into(), vec![10_000])).collect());

    let run = venue.hold_run("2028-02-15");
    assert_eq!(venue.open_day("2028-02-15 --confirm").0, 0);
    assert_eq!(run.release().wait().unwrap().code(), Some(0));
    assert_eq!(venue.pots(), assets.map(|asset| (asset.into(), vec![10_000; 2])).collect());
}

#[tokio::test]
async fn a_day_opens_with_no_archive_and_late_coupons_are_paid_one_after_another_in_one_run() {
    let venue = Venue::on_a_friday().await;
    let monthly =
        json!({"frequency": 12, "coupon_bps": 1200, "coupon_hundredths": 0, "maturity": "2028-03-15"});
    venue.apply(&[&bond(2, 11, monthly)[..], &[json!({"op": "set_date_limit", "days": 99})]].concat()).await;
    let all = |first, later| json!([[2, 10_000, first], [2, 10_000, later], [2, 1_010_000, later]]);
    let short = json!([{"issuer": 11, "cash": 1, "owed": "1030000", "available": "1000"}]);
    let archives = Vec::from_iter(venue.cluster.topology().of(Role::Archive));
    archives.iter().for_each(|&id| venue.cluster.pause(id).unwrap());
    let opened = venue.open_day("2028-03-20 --confirm");
    archives.iter().for_each(|&id| venue.cluster.resume(id).unwrap());
    assert_eq!(opened, (2, all("insufficient_funds", "not_due"), short));

    venue.apply(&[issue(1, 11, 1_030_000)]).await;
    assert_eq!(venue.open_day("2028-03-21 --confirm"), (0, all("declared", "declared"), json!([])));
    venue.pay(2).await;
    assert_eq!(venue.cash_of(20).await, 1_000 + 1_030_000);
    let record = venue.listed(2).await;
    assert_eq!(json!([record["tracked"], record["due"], record["supply"]]), json!([true, null, "0"]));
}

#[tokio::test]
async fn a_short_issuers_cash_goes_to_the_payments_that_were_shown_as_ready() {
    let venue = Venue::on_a_friday().await;
    let terms = |frequency, bps, maturity| json!({"frequency": frequency, "coupon_bps": bps, "coupon_hundredths": 0, "maturity": maturity});
    let bonds = [bond(2, 11, terms(12, 1200, "2030-01-15")), bond(3, 11, terms(1, 100, "2030-02-20"))];
    let rest = vec![issue(1, 11, 20_000), json!({"op": "set_date_limit", "days": 99})];
    venue.apply(&[bonds.concat(), rest].concat()).await;
    let all = |state| json!([[2, 10_000, state], [2, 10_000, state], [3, 10_000, "insufficient_funds"]]);
    assert_eq!(venue.open_day("2028-02-22").1, all("ready"));
    assert_eq!(venue.open_day("2028-02-22 --confirm").1, all("declared"));
}

#[tokio::test]
async fn a_rate_that_is_no_finite_decimal_pays_large_and_round_holdings_exactly() {
    let venue = Venue::on_a_friday().await;
    let monthly =
        json!({"coupon_bps": 400, "coupon_hundredths": 0, "frequency": 12, "maturity": "2028-02-15"});
    let holdings = [(21, 3_000_000), (22, 10_000_000_199), (23, 3_000_000_000_000)];
    venue.apply(&[bond(2, 10, monthly)[0].clone(), issue(1, 10, 1 << 50)]).await;
    venue.apply(&holdings.map(|(account, held)| issue(2, account, held))).await;
    for (date, coupons, faces) in [("2028-01-15", 1, 0), ("2028-02-15", 2, 1)] {
        let shown = venue.open_day(date).1;
        assert_eq!(venue.open_day(&format!("{date} --confirm")).1, json!([[2, shown[0][1], "declared"]]));
        venue.pay(2).await;
        assert_eq!(venue.open_day(&format!("{date} --confirm")), (0, json!([]), json!([])));
        for (account, held) in holdings {
            assert_eq!(venue.cash_of(account).await, 1_000 + coupons * (held / 300) + faces * held);
        }
    }
}

#[tokio::test]
async fn no_payment_of_an_older_bond_is_passed_before_level_4_is_active_and_the_bond_is_tracked() {
    let venue = Venue::funded().await.at_level(2).await;
    let maturities = [(2, "2030-01-17"), (3, "2030-01-14"), (4, "2028-01-14"), (5, "2030-01-17")];
    venue.apply(&maturities.map(|(asset, it)| bond(asset, 10, json!({"maturity": it}))).concat()).await;
    assert_eq!(venue.open_day("2028-01-14 --confirm"), (0, json!([]), json!([])));
    // An earlier release left this one suspended for its unpaid coupon.
    venue.apply(&[announce(3, "2028-01-14")]).await;
    assert!(venue.complaint("open-day 2028-01-15 --confirm").contains("bond 3 has a payment on 2028-01-14"));
    for words in ["open-day 2028-01-17", "open-day 2028-01-17 --confirm"] {
        assert!(venue.complaint(words).contains("run `keelhaul activate 5`"));
    }

    let output = venue.command("activate 4 --cluster cluster.json").output().unwrap();
    let [said, warned] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(output.status.success() && warned.contains("still held: 1, of which the first is 4"), "{warned}");
    let line = |asset, due| format!("{{\"op\":\"track\",\"by\":0,\"asset\":{asset},\"due\":\"{due}\"}}\n");
    let lines = [line(2, "2028-01-17"), line(3, "2028-01-14"), line(5, "2028-01-17")].concat();
    assert_eq!(String::from_utf8(venue.read("track.jsonl")).unwrap(), lines);
    assert!(venue.complaint("open-day 2028-01-15 --confirm").contains("of 3 bonds"));
    assert_eq!(venue.today().await, "2028-01-14");

    // The operator knows that one was paid ahead, and a repeat does not undo that correction.
    let paid = json!({"op": "coupon", "by": 0, "asset": 5, "date": "2028-01-17", "outside": true});
    std::fs::write(venue.dir.path().join("track.jsonl"), format!("{lines}{paid}\n")).unwrap();
    assert!(venue.complaint("activate 4").contains("your corrections"));
    let advice = said.lines().last().unwrap().trim().strip_prefix("keelhaul ").unwrap();
    venue.run(&format!("{advice} --cluster cluster.json"));
    venue.run("activate 4 --cluster cluster.json");
    let declared = json!([[3, COUPON, "declared"], [2, COUPON, "declared"]]);
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (0, declared, json!([])));
    assert_eq!(venue.listed(3).await["suspended"], false);
}

#[tokio::test]
async fn a_closed_day_is_not_called_open() {
    let venue = Venue::on_a_friday().await;
    let said =
        |date| String::from_utf8(venue.run(&format!("open-day {date} --confirm --cluster cluster.json")));
    assert!(said("2028-01-14").unwrap().contains("2028-01-14 is open"));
    venue.apply(&[json!({"op": "close_day", "date": "2028-01-14"})]).await;
    assert!(said("2028-01-14").unwrap().contains("2028-01-14 stays closed"));
    assert!(said("2028-01-17").unwrap().contains("2028-01-17 is open"));
}

#[tokio::test]
async fn at_level_1_it_only_moves_the_date() {
    let venue = Venue::funded().await.at_level(1).await;
    let [mut listing, issue] = bond(2, 10, json!({}));
    listing.as_object_mut().unwrap().remove("coupon_hundredths");
    venue.apply(&[listing, issue]).await;
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (0, json!([]), json!([])));
    assert_eq!(venue.today().await, "2028-01-17");
}

#[tokio::test]
async fn one_request_cannot_both_activate_level_3_and_use_it() {
    let venue = Venue::funded().await.at_level(2).await;
    venue.apply(&bond(2, 10, json!({}))).await;
    let raise = json!({"op": "set_feature_level", "level": 3});
    let declare = json!({"op": "declare", "asset": 2, "rate": 1, "per": 300});
    let both = venue.broker(0, 0).submit("both", 1, json!([raise, declare])).await;
    crate::assert_refused(both, 400, "malformed");
    venue.apply(&[raise, announce(2, "2028-01-14")]).await;
    venue.apply(&[declare]).await;
}

#[test]
fn a_mistyped_command_does_not_exit_as_if_the_day_were_open() {
    for (words, code) in
        [("2027-02-29 --confirm", 1), ("2027-3-1", 1), ("2027-03-01 --confrim", 1), ("--help", 0)]
    {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_keelhaul"));
        let output = command.arg("open-day").args(words.split(' ')).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{words}");
    }
}
