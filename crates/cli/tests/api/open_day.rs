//! `keelhaul open-day`: each payment is declared once, whatever happens to the command.

use std::{
    collections::BTreeMap,
    io::{self, Read},
    process::Stdio,
};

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

impl Venue {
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
    assert_eq!(venue.next_of("open-day").await, 1);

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
    let announce = |asset, date| json!({"op": "announce", "asset": asset, "record_date": date});
    venue.apply(&[bond(2, 10, json!({})), bond(3, 10, json!({}))].concat()).await;
    venue.apply(&[announce(2, "2028-03-01")]).await;
    assert_eq!(venue.open_day("2028-01-15 --confirm").0, 0);
    assert_eq!(venue.broker(1, 0).get("/v1/assets/2").await.unwrap()["record_date"], "2028-03-01");

    venue.pay(3).await;
    venue.apply(&[announce(3, "2028-01-15")]).await;
    for words in ["2028-01-15 --confirm", "2028-01-16 --confirm", "2028-01-17 --confirm"] {
        assert_eq!(venue.open_day(words), (2, json!([[3, COUPON, "in_doubt"]]), json!([])));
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
    // This socket holds only a few lines, so the run stands still in the midst of printing its plan.
    let (mut plan, output) = std::os::unix::net::UnixStream::pair().unwrap();
    socket2::SockRef::from(&output).set_send_buffer_size(1).unwrap();
    let others = 100..123;
    venue.apply(&Vec::from_iter(others.clone().flat_map(|asset| bond(asset, 10, json!({}))))).await;
    let mut run = venue
        .command("open-day 2028-01-17 --confirm --cluster cluster.json")
        .stdout(std::os::fd::OwnedFd::from(output))
        .spawn()
        .unwrap();
    plan.read_exact(&mut [0]).unwrap();
    venue.apply(&[json!({"op": "set_date_limit", "days": 1})]).await;
    io::copy(&mut plan, &mut io::sink()).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(1));
    assert_eq!(venue.broker(0, 0).get("/v1/assets/3").await.unwrap()["record_date"], "2028-01-14");

    let by_hand = json!({"op": "declare", "asset": 2, "rate": COUPON * 1_000_000, "next": "2028-07-15"});
    venue.apply(&[by_hand, json!({"op": "set_date_limit", "days": 7})]).await;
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
            (have_ended || venue.next_of("open-day").await > reached).then_some(())
        })
        .await;
        runs.iter_mut().for_each(|run| _ = (run.kill(), run.wait()));
    }
    // A killed run's last request may land meanwhile, and then this one stops.
    venue.command("open-day 2028-01-17 --confirm --cluster cluster.json").output().unwrap();
    assert_eq!(venue.open_day("2028-01-17 --confirm").0, 0);
    assert!(venue.pots() == assets.map(|asset| (asset.into(), vec![COUPON])).collect());
}
