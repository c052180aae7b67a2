//! `keelhaul open-day`: each payment is declared once, whatever happens to the command.

mod year;

use std::{
    collections::BTreeMap,
    io::{self, Read},
    os::unix::net::UnixStream,
    process::{Child, Stdio},
};

use keelhaul_protocol::{Role, history::moment::OPEN_DAY_STREAM};
use serde_json::{Value, json};

use crate::{Venue, until};

const COUPON: u64 = 20_625;

/// 4.125%, each 15 January and 15 July. Account 20 holds 1,000,000.
fn bond(asset: u32, issuer: u32, more_terms: Value) -> [Value; 2] {
    let mut listing = json!({"op": "list_asset", "asset": asset, "symbol": "B", "kind": "bond", "cash": 1, "issuer": issuer,
        "price": 1_000_000, "coupon_bps": 412, "coupon_hundredths": 50, "frequency": 2, "maturity": "2030-01-15"});
    listing.as_object_mut().unwrap().extend(more_terms.as_object().unwrap().clone());
    [listing, issue(asset, 20, 1_000_000)]
}

fn issue(asset: u32, account: u32, amount: u64) -> Value {
    json!({"op": "issue", "asset": asset, "first": account, "amount": amount})
}

/// The venue declares a coupon on this day, and pays it.
fn by_hand(asset: u32, today: &str, next: Option<&str>) -> [Value; 3] {
    let mut declare = json!({"op": "declare", "asset": asset, "rate": COUPON * 1_000_000});
    next.inspect(|&next| declare["next"] = next.into());
    [announce(asset, today), declare, json!({"op": "pay_holders", "asset": asset, "first": 20})]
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

    /// The question of each payment that is due.
    fn questions(&self, date: &str) -> Vec<String> {
        let plan: Value =
            serde_json::from_slice(&self.run(&format!("open-day {date} --json --cluster cluster.json")))
                .unwrap();
        plan["payments"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["question"].as_str().unwrap().into())
            .collect()
    }

    /// It is Friday, 14 January 2028, and account 10 has all the cash that an issuer could need.
    async fn on_a_friday() -> Self {
        let venue = Self::funded().await;
        let date = json!({"op": "set_date", "date": "2028-01-14"});
        venue.apply(&[json!({"op": "set_feature_level", "level": 2}), date, issue(1, 10, 1 << 40)]).await;
        venue
    }

    async fn apply(&self, txs: &[Value]) {
        for txs in txs.chunks(2_000) {
            let answer =
                self.broker(0, 0).submit("test", self.next_of("test").await, txs.into()).await.unwrap();
            assert!(answer["results"].as_array().unwrap().iter().all(|it| it["status"] == "ok"), "{answer}");
        }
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

    /// The pots of each asset's events, from the log.
    fn pots(&self) -> BTreeMap<u64, Vec<u64>> {
        self.run("export log log --cluster cluster.json");
        self.run("replay log --results results");
        let [log, results] = ["log", "results"].map(|name| String::from_utf8(self.read(name)).unwrap());
        let mut pots = BTreeMap::<_, Vec<_>>::new();
        for (line, result) in log.lines().zip(results.lines()).filter(|(line, _)| line.contains("declare")) {
            let asset = serde_json::from_str::<Value>(line).unwrap()["asset"].as_u64().unwrap();
            pots.entry(asset).or_default().push(result.split_once(" ok ").expect(result).1.parse().unwrap());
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
    assert_eq!(venue.next_of(OPEN_DAY_STREAM).await, 1);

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
async fn another_events_record_date_neither_hides_a_coupon_nor_repeats_one() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 10, json!({})), bond(3, 10, json!({}))].concat()).await;
    venue.apply(&[announce(2, "2028-03-01")]).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 0);
    assert_eq!(venue.broker(1, 0).get("/v1/assets/2").await.unwrap()["record_date"], "2028-03-01");

    venue.pay(3).await;
    venue.apply(&[announce(3, "2028-01-15")]).await;
    for words in ["2028-01-15 --confirm", "2028-01-16 --confirm", "2028-01-17 --confirm"] {
        assert_eq!(venue.open_day(words), (0, json!([]), json!([])));
    }
    assert_eq!(venue.pots(), [(2, vec![COUPON]), (3, vec![COUPON])].into());
}

#[tokio::test]
async fn a_late_coupon_that_was_declared_by_hand_is_not_repeated_on_any_stream() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 11, json!({})), bond(3, 11, json!({}))].concat()).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 2);
    let by_hand =
        json!({"op": "declare", "by": 1, "asset": 2, "rate": COUPON * 1_000_000, "next": "2028-07-15"});
    venue.apply(&[issue(1, 11, 9 * COUPON), by_hand]).await;
    venue.pay(2).await;
    venue.apply(&[json!({"op": "announce", "asset": 2, "record_date": "2028-01-15"})]).await;
    let (_, payments, _) = venue.open_day("2028-01-15 --confirm --stream another");
    assert_eq!(payments, json!([[2, COUPON, "in_doubt"], [3, COUPON, "declared"]]));
    assert_eq!(venue.open_day("2028-01-17 --confirm").1, json!([[2, COUPON, "in_doubt"]]));
    assert_eq!(venue.pots(), [(2, vec![COUPON]), (3, vec![COUPON])].into());
}

#[tokio::test]
async fn no_coupon_is_repeated_after_the_date_failed_to_move_nor_after_a_declare_by_hand_on_the_eve() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 10, json!({})), bond(3, 10, json!({}))].concat()).await;
    let others = 100..123;
    venue.apply(&Vec::from_iter(others.clone().flat_map(|asset| bond(asset, 10, json!({}))))).await;
    let run = venue.hold_run("2028-01-17");
    venue.apply(&[json!({"op": "set_date_limit", "days": 1})]).await;
    assert_eq!(run.release().wait().unwrap().code(), Some(1));
    let record = venue.broker(0, 0).get("/v1/assets/3").await.unwrap();
    assert_eq!((&record["record_date"], &record["suspended"]), (&json!("2028-01-15"), &json!(false)));

    let by_hand = json!({"op": "declare", "asset": 2, "rate": COUPON * 1_000_000, "next": "2028-07-15"});
    venue.apply(&[announce(2, "2028-01-14"), by_hand, json!({"op": "set_date_limit", "days": 7})]).await;
    venue.pay(2).await;
    assert_eq!(venue.open_day("2028-01-17 --confirm").0, 2);
    assert_eq!(venue.open_day("2028-01-18 --confirm").1, json!([[2, COUPON, "in_doubt"]]));
    assert_eq!(venue.pots(), others.chain([2, 3]).map(|asset| (asset.into(), vec![COUPON])).collect());
}

#[tokio::test]
async fn more_bonds_than_fit_a_request_are_declared_once_though_runs_overlap_and_are_killed() {
    let (venue, assets) = (Venue::on_a_friday().await, 100..9_100);
    venue.apply(&Vec::from_iter(assets.clone().flat_map(|asset| bond(asset, 10, json!({}))))).await;
    // The first pair is killed among the announcements, and the second once the date has moved.
    for reached in [1, 9_002] {
        let mut runs = ["2028-01-15", "2028-01-17"].map(|date| {
            let mut command = venue.command(&format!("open-day {date} --confirm --cluster cluster.json"));
            command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap()
        });
        until(async || {
            let have_ended = runs.iter_mut().all(|run| run.try_wait().unwrap().is_some());
            (have_ended || venue.next_of(OPEN_DAY_STREAM).await > reached).then_some(())
        })
        .await;
        runs.iter_mut().for_each(|run| _ = (run.kill(), run.wait()));
    }
    // A killed run's last request may land meanwhile, and then this one stops.
    venue.command("open-day 2028-01-17 --confirm --cluster cluster.json").output().unwrap();
    assert_eq!(venue.open_day("2028-01-17 --confirm").0, 0);
    assert!(venue.pots() == assets.map(|asset| (asset.into(), vec![COUPON])).collect());
}

#[tokio::test]
async fn a_coupon_declared_by_hand_at_any_step_with_any_next_date_stays_in_doubt_until_the_operator_answers()
{
    const NEXT: [Option<&str>; 5] =
        [None, Some("2028-01-18"), Some("2028-01-20"), Some("2028-03-01"), Some("2028-07-18")];
    let (venue, assets, untouched) = (Venue::on_a_friday().await, 100..131, 130);
    let terms = || json!({"maturity": "2030-01-18"});
    venue.apply(&Vec::from_iter(assets.clone().flat_map(|asset| bond(asset, 10, terms())))).await;
    let mut unused = assets.clone();
    let mut declare_by_hand = async |today: &str| {
        let chosen = Vec::from_iter(unused.by_ref().take(NEXT.len()));
        let declare =
            |(&asset, next): (_, Option<&str>)| by_hand(asset, today, next.filter(|&it| it > today));
        venue.apply(&Vec::from_iter(chosen.iter().zip(NEXT).flat_map(declare))).await;
        chosen
    };
    let limit = |days: u32| [json!({"op": "set_date_limit", "days": days})];

    declare_by_hand("2028-01-14").await;
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (0, json!([]), json!([])));
    declare_by_hand("2028-01-17").await;

    // This run stops between its announcements and the new date.
    let run = venue.hold_run("2028-01-19");
    declare_by_hand("2028-01-17").await;
    venue.apply(&limit(1)).await;
    assert_eq!(run.release().wait().unwrap().code(), Some(1));
    declare_by_hand("2028-01-17").await;
    venue.apply(&limit(200)).await;

    // This one is killed between the new date and its declares, as it waits for the history.
    let (run, topology) = (venue.hold_run("2028-01-19"), venue.cluster.topology());
    topology.of(Role::Archive).for_each(|id| venue.cluster.pause(id).unwrap());
    let mut run = run.release();
    let (operator, path) = (venue.broker(0, 0), format!("/v1/assets/{untouched}"));
    until(async || (operator.get(&path).await.unwrap()["suspended"] == true).then_some(())).await;
    _ = (run.kill(), run.wait());
    topology.of(Role::Archive).for_each(|id| venue.cluster.resume(id).unwrap());
    declare_by_hand("2028-01-19").await;

    // These two have planned to declare what is now paid by hand, and announced again as for a call.
    let runs = ["2028-01-19"; 2].map(|date| venue.hold_run(date));
    let chosen = declare_by_hand("2028-01-19").await;
    venue.apply(&Vec::from_iter(chosen.into_iter().map(|asset| announce(asset, "2028-01-19")))).await;
    for mut run in runs.map(HeldRun::release) {
        assert_eq!(run.wait().unwrap().code(), Some(2));
    }

    let in_doubt =
        Value::from_iter((assets.start..untouched).map(|asset| json!([asset, COUPON, "in_doubt"])));
    for words in ["2028-01-19 --confirm", "2028-01-20 --confirm --stream another", "2028-03-02 --confirm"] {
        assert_eq!(venue.open_day(words), (2, in_doubt.clone(), json!([])));
    }
    let answered = format!("2028-03-02 --confirm --paid {}", venue.questions("2028-03-02").join(","));
    assert_eq!(venue.open_day(&answered).0, 0);
    assert_eq!(venue.open_day(&answered), (0, json!([]), json!([])));
    let listed = operator.get("/v1/assets").await.unwrap();
    assert!(listed["assets"].as_array().unwrap().iter().all(|it| it["suspended"] != true), "{listed}");
    assert_eq!(venue.pots(), assets.clone().map(|asset| (asset.into(), vec![COUPON])).collect());

    venue.pay(untouched).await;
    assert_eq!(venue.open_day("2028-07-18 --confirm").0, 0);
    assert_eq!(venue.pots(), assets.map(|asset| (asset.into(), vec![COUPON; 2])).collect());
}

#[tokio::test]
async fn an_answer_that_a_coupon_is_unpaid_declares_it_once_and_does_not_outlive_another_declare() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 10, json!({})), bond(3, 10, json!({}))].concat()).await;
    let mut fees = [2, 3].map(|asset| by_hand(asset, "2028-01-14", None));
    fees.iter_mut().for_each(|txs| txs[1]["rate"] = 1_000_000.into());
    venue.apply(&fees.concat()).await;
    let answered = format!("2028-01-15 --confirm --unpaid {}", venue.questions("2028-01-15").join(","));
    venue.apply(&by_hand(3, "2028-01-14", None)).await;
    assert_eq!(venue.open_day(&answered).1, json!([[2, COUPON, "declared"], [3, COUPON, "in_doubt"]]));
    venue.pay(2).await;
    assert_eq!(venue.open_day(&answered).1, json!([[3, COUPON, "in_doubt"]]));
    assert_eq!(venue.pots(), [(2, vec![1, COUPON]), (3, vec![1, COUPON])].into());
    crate::assert_refused(venue.broker(1, 0).get("/v1/coupons").await, 403, "forbidden");
}

#[tokio::test]
async fn an_announcement_by_hand_neither_puts_a_coupon_in_doubt_nor_loses_it() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 10, json!({})), bond(3, 11, json!({}))].concat()).await;
    venue.apply(&[announce(2, "2029-01-15")]).await;
    let payments = venue.open_day("2028-01-15 --confirm").1;
    assert_eq!(payments, json!([[2, COUPON, "declared"], [3, COUPON, "insufficient_funds"]]));
    assert_eq!(venue.broker(1, 0).get("/v1/assets/2").await.unwrap()["record_date"], "2029-01-15");

    venue.apply(&[announce(3, "2028-07-15"), issue(1, 11, COUPON)]).await;
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (2, json!([[3, COUPON, "not_due"]]), json!([])));
    let answered = format!("2028-01-18 --confirm --unpaid {}", venue.questions("2028-01-18")[0]);
    assert_eq!(venue.open_day(&answered), (0, json!([[3, COUPON, "declared"]]), json!([])));
    assert_eq!(venue.pots(), [(2, vec![COUPON]), (3, vec![COUPON])].into());
}

#[tokio::test]
async fn a_run_that_is_overtaken_by_one_on_another_stream_repeats_no_coupon() {
    let (venue, assets) = (Venue::on_a_friday().await, 100..125);
    venue.apply(&Vec::from_iter(assets.clone().flat_map(|asset| bond(asset, 10, json!({}))))).await;
    let run = venue.hold_run("2028-01-15");
    assert_eq!(venue.open_day("2028-01-15 --confirm --stream another").0, 0);
    for asset in assets.clone() {
        venue.pay(asset).await;
    }
    let code = run.release().wait().unwrap().code();
    assert_eq!((venue.pots(), code), (assets.map(|asset| (asset.into(), vec![COUPON])).collect(), Some(2)));
}

#[tokio::test]
async fn a_late_coupon_is_not_declared_to_other_holders_than_those_of_the_close() {
    let venue = Venue::on_a_friday().await;
    let on_sunday = json!({"maturity": "2030-01-16"});
    venue.apply(&[2, 3, 4].map(|asset| bond(asset, 11, on_sunday.clone())).concat()).await;
    venue.apply(&[json!({"op": "sweep", "by": 1, "from": 11, "to": 10, "asset": 1, "keep": 0})]).await;
    assert_eq!(venue.open_day("2028-01-17 --confirm").0, 2);
    // The first has a new holder, the second the same supply in other hands, and the third only more with its issuer.
    let retire = json!({"op": "retire", "asset": 3, "account": 20, "amount": 1});
    venue.apply(&[issue(2, 21, 1), retire, issue(3, 21, 1), issue(4, 11, 1), issue(1, 11, 1 << 30)]).await;
    let listed = json!([[2, COUPON, "in_doubt"], [3, COUPON, "in_doubt"], [4, COUPON, "declared"]]);
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (2, listed, json!([])));
    let listed = json!([[2, COUPON, "in_doubt"], [3, COUPON, "in_doubt"]]);
    assert_eq!(venue.open_day("2028-01-18 --confirm"), (2, listed, json!([])));
    let paid = venue.questions("2028-01-18").join(",");
    assert_eq!(venue.open_day(&format!("2028-01-18 --confirm --paid {paid}")).0, 0);
    assert_eq!(venue.pots(), [(4, vec![COUPON])].into());
}

#[tokio::test]
async fn a_bond_whose_supply_changes_while_the_day_opens_is_left_to_the_next_run() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&Vec::from_iter((2..27).flat_map(|asset| bond(asset, 10, json!({}))))).await;
    let run = venue.hold_run("2028-01-17");
    venue.apply(&[issue(2, 21, 1_000_000)]).await;
    assert_eq!(run.release().wait().unwrap().code(), Some(2));
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (0, json!([[2, 2 * COUPON, "declared"]]), json!([])));
}

#[tokio::test]
async fn a_rate_that_is_no_finite_decimal_pays_large_and_round_holdings_exactly() {
    let venue = Venue::on_a_friday().await;
    let monthly =
        json!({"coupon_bps": 400, "coupon_hundredths": 0, "frequency": 12, "maturity": "2028-02-15"});
    let holdings = [(21, 3_000_000), (22, 10_000_000_199), (23, 3_000_000_000_000)];
    venue.apply(&[bond(2, 10, monthly)[0].clone(), issue(1, 10, 1 << 50)]).await;
    venue.apply(&holdings.map(|(account, held)| issue(2, account, held))).await;
    let early = json!([{"op": "declare", "asset": 2, "rate": 1, "per": 300}]);
    crate::assert_refused(venue.broker(0, 0).submit("early", 1, early).await, 400, "malformed");
    let before = [venue.cash_of(21).await, venue.cash_of(22).await, venue.cash_of(23).await];
    let (code, payments, _) = venue.open_day("2028-01-15 --confirm");
    assert_eq!((code, &payments[0][2]), (2, &json!("needs_level_3")));
    venue.run("activate 3 --cluster cluster.json");
    for (date, coupons, faces) in [("2028-01-15", 1, 0), ("2028-02-15", 2, 1)] {
        assert_eq!(venue.open_day(&format!("{date} --confirm")).0, 0);
        venue.pay(2).await;
        assert_eq!(venue.open_day(&format!("{date} --confirm")), (0, json!([]), json!([])));
        for ((account, held), before) in holdings.into_iter().zip(before) {
            assert_eq!(venue.cash_of(account).await - before, coupons * (held / 300) + faces * held);
        }
    }
}

#[tokio::test]
async fn one_request_cannot_both_activate_level_3_and_use_it() {
    let venue = Venue::on_a_friday().await;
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

#[tokio::test]
async fn no_answer_sends_a_coupon_to_later_holders_or_covers_a_later_coupon() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 11, json!({"coupon_bps": 600, "coupon_hundredths": 0, "frequency": 12}))).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 2);
    // The agent's own event lifts the suspension, and the bond is sold.
    let sale = json!({"op": "transfer", "from": 20, "to": 21, "asset": 2, "amount": 400_000});
    venue
        .apply(&[json!({"op": "declare", "by": 1, "asset": 2, "rate": 0}), sale, issue(1, 11, 1 << 30)])
        .await;
    venue.pay(2).await;
    let question = venue.questions("2028-01-15").remove(0);
    let answered = venue.open_day(&format!("2028-01-15 --confirm --unpaid {question}"));
    assert_eq!(answered, (2, json!([[2, 5_000, "in_doubt"]]), json!([])));
    let answered = venue.open_day(&format!("2028-02-15 --confirm --paid {question}"));
    assert_eq!(answered, (2, json!([[2, 10_000, "in_doubt"]]), json!([])));

    let plan: Value =
        serde_json::from_slice(&venue.run("open-day 2028-02-15 --json --cluster cluster.json")).unwrap();
    assert_eq!(
        plan["payments"][0]["owed"],
        json!([{"account": 20, "amount": "8000"}, {"account": 21, "amount": "2000"}])
    );
    let question = venue.questions("2028-02-15").remove(0);
    assert_eq!(venue.open_day(&format!("2028-02-15 --confirm --paid {question}")).0, 0);
    assert_eq!(venue.pots(), [(2, vec![0])].into());
}

#[tokio::test]
async fn a_first_payment_that_a_plain_set_date_passed_stays_listed_whatever_the_agent_declares() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 11, json!({})), bond(3, 11, json!({"maturity": "2028-01-15"}))].concat()).await;
    let by_agent = json!({"op": "declare", "by": 1, "asset": 3, "rate": 0});
    venue
        .apply(&[announce(3, "2028-01-15"), json!({"op": "set_date", "date": "2028-01-17"}), by_agent])
        .await;
    venue.pay(3).await;
    // Nobody held this one on its coupon's date.
    venue.apply(&bond(4, 11, json!({}))).await;
    let both = |state| json!([[2, COUPON, state], [3, 1_000_000 + COUPON, state]]);
    assert_eq!(venue.open_day("2028-01-18 --confirm"), (2, both("in_doubt"), json!([])));
    let answered = format!("2028-01-19 --confirm --unpaid {}", venue.questions("2028-01-19").join(","));
    assert_eq!(venue.open_day(&answered).1, both("insufficient_funds"));
    venue.apply(&[issue(1, 11, 1 << 30)]).await;
    assert_eq!(venue.open_day(&answered), (0, both("declared"), json!([])));
    assert_eq!(venue.open_day("2028-01-20 --confirm"), (0, json!([]), json!([])));
}

#[tokio::test]
async fn a_redemption_that_was_paid_by_transfers_still_retires_the_bond() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 11, json!({"maturity": "2028-01-15"}))).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 2);
    venue.apply(&[json!({"op": "announce", "asset": 2}), issue(2, 21, 7_000)]).await;
    assert_eq!(venue.open_day("2028-01-15").1, json!([[2, 1_000_000 + COUPON, "in_doubt"]]));
    let question = venue.questions("2028-01-15").remove(0);
    let answered = venue.open_day(&format!("2028-01-15 --confirm --paid {question}"));
    assert_eq!(answered, (0, json!([[2, 1_000_000 + COUPON, "paid"]]), json!([])));
    venue.pay(2).await;
    assert_eq!(venue.broker(0, 0).get("/v1/assets/2").await.unwrap()["supply"], "0");
    assert_eq!(venue.open_day("2028-01-16 --confirm"), (0, json!([]), json!([])));
    assert_eq!(venue.pots(), [(2, vec![0])].into());
}

#[tokio::test]
async fn a_payment_whose_holders_have_changed_leaves_its_issuers_cash_to_the_next() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[bond(2, 11, json!({})), bond(3, 11, json!({}))].concat()).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 2);
    venue.apply(&[issue(2, 21, 1), issue(1, 11, COUPON)]).await;
    let listed = json!([[2, COUPON, "in_doubt"], [3, COUPON, "declared"]]);
    assert_eq!(venue.open_day("2028-01-15 --confirm"), (2, listed, json!([])));
}

#[tokio::test]
async fn nothing_is_owed_by_transfers_until_the_last_close_has_come() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 11, json!({"frequency": 12}))).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 2);
    venue.apply(&[json!({"op": "declare", "by": 1, "asset": 2, "rate": 0}), issue(2, 21, 1_000)]).await;
    let shown = String::from_utf8(venue.run("open-day 2028-01-15 --cluster cluster.json")).unwrap();
    assert!(shown.contains("declared in transaction") && shown.contains("holders have changed"), "{shown}");
    let question = venue.questions("2028-02-15").remove(0);
    let plan: Value =
        serde_json::from_slice(&venue.run("open-day 2028-02-15 --json --cluster cluster.json")).unwrap();
    assert_eq!(plan["payments"][0].get("owed"), None);
    for _ in 0..2 {
        assert_eq!(venue.open_day(&format!("2028-02-15 --confirm --paid {question}")).0, 2);
    }
    let question = venue.questions("2028-02-15").remove(0);
    assert_eq!(venue.open_day(&format!("2028-02-15 --confirm --paid {question}")).0, 0);
}

#[tokio::test]
async fn a_day_that_was_opened_on_the_former_stream_has_no_missed_payment() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 10, json!({}))).await;
    let opening =
        [json!({"op": "set_date", "date": "2028-01-15"})].into_iter().chain(by_hand(2, "2028-01-15", None));
    venue.broker(0, 0).submit("open-day", 1, opening.collect()).await.unwrap();
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (0, json!([]), json!([])));
}

#[tokio::test]
async fn a_set_date_on_the_former_stream_hides_no_coupon() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 10, json!({}))).await;
    let opening = json!([{"op": "set_date", "date": "2028-01-15"}]);
    venue.broker(0, 0).submit("open-day", 1, opening).await.unwrap();
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (2, json!([[2, COUPON, "in_doubt"]]), json!([])));
}

#[tokio::test]
async fn a_plain_set_date_does_not_reopen_what_the_former_stream_paid_later() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 10, json!({"frequency": 12}))).await;
    venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
    venue.apply(&by_hand(2, "2028-01-15", None)).await;
    let opening =
        [json!({"op": "set_date", "date": "2028-02-15"})].into_iter().chain(by_hand(2, "2028-02-15", None));
    venue.broker(0, 0).submit("open-day", 1, opening.collect()).await.unwrap();
    assert_eq!(venue.open_day("2028-02-16 --confirm"), (0, json!([]), json!([])));
}

#[tokio::test]
async fn a_missed_payment_is_listed_though_level_2_began_late_in_the_log() {
    let venue = Venue::funded().await;
    let date = |date| json!({"op": "set_date", "date": date});
    let mut listed = bond(2, 10, json!({"coupon_bps": 600, "frequency": 12}));
    listed[0].as_object_mut().unwrap().remove("coupon_hundredths");
    venue.apply(&[&[date("2028-01-14")], &listed[..], &[date("2028-02-01")]].concat()).await;
    venue.apply(&vec![issue(1, 10, 1); 20_000]).await;
    venue.apply(&[json!({"op": "set_feature_level", "level": 2}), date("2028-02-15")]).await;
    assert_eq!(venue.open_day("2028-02-16 --confirm"), (2, json!([[2, 5_000, "in_doubt"]]), json!([])));
}

#[tokio::test]
async fn of_the_coupons_from_before_its_first_run_only_those_that_no_declare_paid_are_listed() {
    let venue = Venue::on_a_friday().await;
    venue
        .apply(&[&bond(2, 10, json!({}))[..], &[json!({"op": "set_date_limit", "days": 200})]].concat())
        .await;
    for (date, stream) in [
        ("2028-01-15", None),
        ("2028-07-15", Some("open-day")),
        ("2029-01-15", Some("own")),
        ("2029-07-15", Some("hand")),
    ] {
        venue.apply(&[json!({"op": "set_date", "date": date})]).await;
        if let Some(stream) = stream {
            venue.broker(0, 0).submit(stream, 1, json!(by_hand(2, date, None))).await.unwrap();
        }
    }
    assert_eq!(venue.open_day("2029-07-16 --confirm"), (2, json!([[2, COUPON, "in_doubt"]]), json!([])));
    let answered = format!("2030-01-15 --confirm --unpaid {}", venue.questions("2030-01-15")[0]);
    assert_eq!(venue.open_day(&answered).1, json!([[2, 1_000_000 + 2 * COUPON, "declared"]]));
}

#[tokio::test]
async fn what_is_owed_of_joined_coupons_is_rounded_once_as_their_declare_would_be() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[2, 3].map(|asset| bond(asset, 11, json!({"frequency": 12}))).concat()).await;
    for words in ["2028-01-15 --confirm", "2028-02-15 --confirm"] {
        assert_eq!(venue.open_day(words).0, 2);
    }
    venue.apply(&[issue(2, 21, 1_000)]).await;
    assert_eq!(
        venue.open_day("2028-02-15").1,
        json!([[2, 6_875, "in_doubt"], [3, 6_875, "insufficient_funds"]])
    );
}

#[tokio::test]
async fn a_large_bond_needs_no_level_3_if_the_rounded_rate_pays_its_holders_exactly() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&bond(2, 10, json!({"coupon_bps": 400, "coupon_hundredths": 0, "frequency": 12}))).await;
    venue.apply(&[issue(2, 21, 30_000_000_000)]).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm"), (0, json!([[2, 100_003_333, "declared"]]), json!([])));
    venue.run("export log log --cluster cluster.json");
    assert_eq!(String::from_utf8(venue.read("log")).unwrap().matches("set_feature_level").count(), 1);
}

#[tokio::test]
async fn a_record_date_does_not_reopen_what_the_former_stream_paid() {
    let venue = Venue::on_a_friday().await;
    venue
        .apply(&[&bond(2, 10, json!({}))[..], &[json!({"op": "set_date", "date": "2028-01-15"})]].concat())
        .await;
    venue.broker(0, 0).submit("open-day", 1, json!(by_hand(2, "2028-01-15", None))).await.unwrap();
    venue.apply(&[announce(2, "2028-01-15")]).await;
    assert_eq!(venue.open_day("2028-01-17 --confirm"), (0, json!([]), json!([])));
}

#[tokio::test]
async fn the_declare_of_a_coupon_that_was_never_listed_does_not_pay_the_next() {
    for first_day in ["2028-01-15", "2028-01-17", "2028-02-10"] {
        let venue = Venue::funded().await;
        let date = |date| json!({"op": "set_date", "date": date});
        let level = json!({"op": "set_feature_level", "level": 2});
        venue.apply(&[level, date(first_day), issue(1, 10, 1 << 40)]).await;
        venue.apply(&monthly_bond(2)).await;
        venue.apply(&by_hand(2, first_day, None)).await;
        venue.apply(&[date("2028-02-15")]).await;
        assert_eq!(venue.open_day("2028-02-16 --confirm"), (2, json!([[2, COUPON, "in_doubt"]]), json!([])));
    }
}

/// Each month's coupon is `COUPON`.
fn monthly_bond(asset: u32) -> [Value; 2] {
    bond(asset, 10, json!({"coupon_bps": 2_475, "coupon_hundredths": 0, "frequency": 12}))
}

#[tokio::test]
async fn a_declare_that_may_be_late_for_one_coupon_or_early_for_the_next_leaves_both_listed() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[2, 3, 4].map(monthly_bond).concat()).await;
    for (date, declared) in
        [("2028-01-15", &[3][..]), ("2028-01-18", &[4]), ("2028-02-14", &[2, 3]), ("2028-02-15", &[4])]
    {
        venue.apply(&[json!({"op": "set_date", "date": date})]).await;
        for &asset in declared {
            venue.apply(&by_hand(asset, date, None)).await;
        }
    }
    assert_eq!(venue.open_day("2028-02-16 --confirm"), (2, json!([[2, 2 * COUPON, "in_doubt"]]), json!([])));
}

#[tokio::test]
async fn a_missed_payment_is_listed_however_many_declares_came_after_it() {
    for stream in ["open-day", "hand"] {
        let venue = Venue::on_a_friday().await;
        venue.apply(&monthly_bond(2)).await;
        venue.apply(&[json!({"op": "set_date", "date": "2028-01-15"})]).await;
        for month in 1..=18 {
            venue.open_by_hand(stream, &format!("{}-{:02}-15", 2028 + month / 12, 1 + month % 12)).await;
        }
        assert_eq!(venue.open_day("2029-07-16 --confirm"), (2, json!([[2, COUPON, "in_doubt"]]), json!([])));
    }
}

impl Venue {
    async fn open_by_hand(&self, stream: &str, date: &str) {
        let opening = [json!({"op": "set_date", "date": date})].into_iter().chain(by_hand(2, date, None));
        self.broker(0, 0).submit(stream, self.next_of(stream).await, opening.collect()).await.unwrap();
    }
}

#[tokio::test]
async fn the_former_streams_declares_put_no_later_coupon_in_doubt() {
    let venue = Venue::on_a_friday().await;
    let terms = json!({"coupon_bps": 2_475, "coupon_hundredths": 0, "frequency": 12});
    venue.apply(&[&bond(2, 11, terms)[..], &[issue(1, 11, COUPON)]].concat()).await;
    venue.open_by_hand("open-day", "2028-01-15").await;
    assert_eq!(venue.open_day("2028-02-15 --confirm").1, json!([[2, COUPON, "insufficient_funds"]]));
    venue.apply(&[issue(1, 11, COUPON)]).await;
    assert_eq!(venue.open_day("2028-02-15 --confirm"), (0, json!([[2, COUPON, "declared"]]), json!([])));
}

#[tokio::test]
async fn of_joined_coupons_one_that_a_declare_may_have_paid_is_answered_for_by_its_date() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&monthly_bond(2)).await;
    let mut january = by_hand(2, "2028-01-15", None);
    january[1]["rate"] = ((COUPON + 5) * 1_000_000).into();
    venue.apply(&[&[json!({"op": "set_date", "date": "2028-01-15"})][..], &january].concat()).await;
    let answer = format!("2028-02-15 --confirm --unpaid {}", venue.questions("2028-02-15")[0]);
    assert_eq!(venue.open_day(&answer), (2, json!([[2, 2 * COUPON, "in_doubt"]]), json!([])));
    assert_eq!(venue.open_day(&format!("{answer}:2028-02-16")).0, 2);
    for due in [json!([[2, COUPON, "declared"]]), json!([])] {
        assert_eq!(venue.open_day(&format!("{answer}:2028-02-15")), (0, due, json!([])));
    }
    assert_eq!(venue.pots(), [(2, vec![COUPON + 5, COUPON])].into());
}

#[tokio::test]
async fn an_answer_for_one_coupon_does_not_forget_the_early_declare_of_the_next() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&monthly_bond(2)).await;
    venue.apply(&by_hand(2, "2028-01-14", None)).await;
    venue.open_by_hand("hand", "2028-02-14").await;
    let january = format!("--confirm --paid {}", venue.questions("2028-02-14")[0]);
    assert_eq!(venue.open_day(&format!("2028-02-14 {january}")).0, 0);
    for flags in ["--confirm", &january] {
        assert_eq!(
            venue.open_day(&format!("2028-02-15 {flags}")),
            (2, json!([[2, COUPON, "in_doubt"]]), json!([]))
        );
    }
    assert_eq!(
        venue.open_day(&format!("2028-02-15 --confirm --paid {}", venue.questions("2028-02-15")[0])).0,
        0
    );
    assert_eq!(venue.open_day("2028-03-15 --confirm").0, 0);
    assert_eq!(venue.pots(), [(2, vec![COUPON; 3])].into());
}

#[tokio::test]
async fn coupons_that_were_declared_months_ahead_are_asked_about_and_the_next_is_not() {
    for (count, answers) in [(3, ["--paid"; 3]), (2, ["--unpaid", "--paid", "--paid"])] {
        let venue = Venue::on_a_friday().await;
        venue.apply(&monthly_bond(2)).await;
        for _ in 0..count {
            venue.apply(&by_hand(2, "2028-01-14", None)).await;
        }
        for (date, answer) in ["2028-01-15", "2028-02-15", "2028-03-15"].into_iter().zip(answers) {
            assert_eq!(
                venue.open_day(&format!("{date} --confirm")).1,
                json!([[2, COUPON, "in_doubt"]]),
                "{date}"
            );
            assert_eq!(
                venue.open_day(&format!("{date} --confirm {answer} {}", venue.questions(date)[0])).0,
                0
            );
            venue.pay(2).await;
        }
        assert_eq!(venue.open_day("2028-04-15 --confirm").0, 0);
        assert_eq!(venue.pots(), [(2, vec![COUPON; 4])].into());
    }
}

#[tokio::test]
async fn a_coupon_that_was_left_in_doubt_stays_listed_though_nobody_held_the_bond_at_the_missed_date() {
    let venue = Venue::on_a_friday().await;
    let ([listing, issued], date) = (monthly_bond(2), json!({"op": "set_date", "date": "2028-01-17"}));
    venue.apply(&[listing, announce(2, "2028-01-15"), date, issued]).await;
    assert_eq!(venue.open_day("2028-02-15 --confirm").0, 2);
    venue.apply(&[json!({"op": "declare", "asset": 2, "rate": 0})]).await;
    assert_eq!(venue.open_day("2028-02-16 --confirm"), (2, json!([[2, COUPON, "in_doubt"]]), json!([])));
}

#[tokio::test]
async fn a_bond_with_a_missed_coupon_in_doubt_is_suspended_once_the_next_falls_due() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&[&monthly_bond(2)[..], &[json!({"op": "set_date", "date": "2028-01-17"})]].concat()).await;
    assert_eq!(venue.open_day("2028-02-15 --confirm").0, 2);
    let trade = json!([{"op": "transfer", "from": 20, "to": 21, "asset": 2, "amount": 1_000}]);
    venue.broker(0, 0).submit("trade", 1, trade).await.unwrap();
    let answer = format!("2028-02-15 --confirm --unpaid {}", venue.questions("2028-02-15")[0]);
    assert_eq!(venue.open_day(&answer), (0, json!([[2, 2 * COUPON, "declared"]]), json!([])));
}

#[tokio::test]
async fn a_coupon_that_the_former_stream_paid_after_the_first_run_is_asked_about() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&monthly_bond(2)).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 0);
    venue.pay(2).await;
    venue.open_by_hand("open-day", "2028-02-15").await;
    venue.apply(&[announce(2, "2028-03-15")]).await;
    for words in ["2028-03-15 --confirm", "2028-03-16 --confirm"] {
        assert_eq!(venue.open_day(words).1, json!([[2, 2 * COUPON, "in_doubt"]]));
    }
    let answer = format!("2028-03-16 --confirm --unpaid {}:2028-03-15", venue.questions("2028-03-16")[0]);
    assert_eq!(venue.open_day(&answer).0, 0);
    assert_eq!(venue.pots(), [(2, vec![COUPON; 3])].into());
}

#[tokio::test]
async fn an_answer_for_some_dates_that_meets_a_short_issuer_is_asked_for_again() {
    for unpaid in ["2028-02-15", "2028-03-15"] {
        let venue = Venue::on_a_friday().await;
        let terms = json!({"coupon_bps": 2_475, "coupon_hundredths": 0, "frequency": 12});
        venue.apply(&[&bond(2, 11, terms)[..], &[issue(1, 11, COUPON)]].concat()).await;
        assert_eq!(venue.open_day("2028-01-15 --confirm").0, 0);
        venue.pay(2).await;
        venue
            .apply(&[json!({"op": "announce", "asset": 2}), json!({"op": "set_date", "date": "2028-02-15"})])
            .await;
        let answer = format!("2028-03-15 --confirm --unpaid {}:{unpaid}", venue.questions("2028-03-15")[0]);
        assert_eq!(venue.open_day(&answer).1, json!([[2, COUPON, "insufficient_funds"]]));
        venue.apply(&[issue(1, 11, 9 * COUPON)]).await;
        assert_eq!(venue.open_day("2028-03-15 --confirm").1, json!([[2, 2 * COUPON, "in_doubt"]]));
        assert_eq!(venue.open_day(&answer).0, 0);
        assert_eq!(venue.pots(), [(2, vec![COUPON; 2])].into());
    }
}

#[tokio::test]
async fn an_answer_for_one_coupon_does_not_forget_a_declare_that_joined_it_with_the_next() {
    let venue = Venue::on_a_friday().await;
    let mut both = by_hand(2, "2028-02-14", None);
    both[1]["rate"] = (2 * COUPON * 1_000_000).into();
    venue
        .apply(&[&monthly_bond(2)[..], &[json!({"op": "set_date", "date": "2028-02-14"})], &both].concat())
        .await;
    let answer = format!("2028-02-14 --confirm --paid {}", venue.questions("2028-02-14")[0]);
    assert_eq!(venue.open_day(&answer).0, 0);
    assert_eq!(venue.open_day("2028-02-15 --confirm").1, json!([[2, COUPON, "in_doubt"]]));
}

#[tokio::test]
async fn every_run_that_asks_about_a_declare_shows_which_date_it_was_counted_for() {
    let venue = Venue::on_a_friday().await;
    venue.apply(&monthly_bond(2)).await;
    venue.open_by_hand("hand", "2028-01-25").await;
    assert_eq!(venue.open_day("2028-02-15 --confirm").1, json!([[2, COUPON, "in_doubt"]]));
    let plan: Value =
        serde_json::from_slice(&venue.run("open-day 2028-02-16 --json --cluster cluster.json")).unwrap();
    let asked = &plan["payments"][0];
    assert_eq!(asked["dates"], json!(["2028-02-15"]));
    assert_eq!(asked["counted"][asked["other_declares"][0].as_str().unwrap()], json!(["2028-01-15"]));
}
