//! What `report` writes of a day's fails, and what it does without them.

use super::*;

impl Venue {
    /// The exit code of broker 2's report, into the folder `day`.
    fn report(&self, words: &str) -> i32 {
        let mut command = self.command(&format!("report {words} --out day --as 2 --cluster cluster.json"));
        let output = command.output().unwrap();
        println!("{output:?}");
        output.status.code().unwrap()
    }

    /// Waits until no archive will write to `closes/` again.
    pub(super) async fn await_records(&self, date: &str) {
        open_at(&self.broker(0, 0), date).await;
        let last = self.broker(0, 0).stage("sequenced").await as f64;
        let is_done = |id| {
            self.cluster.metric(id, "stored_seq") >= Some(last)
                && self.cluster.metric(id, "closes_unstored").is_none_or(|it| it == 0.0)
        };
        until(async || self.cluster.topology().of(Role::Archive).all(is_done).then_some(())).await;
    }
}

#[tokio::test]
async fn without_a_record_no_earlier_file_is_deleted_or_passes_for_another_days_and_breaks_hide_nothing() {
    let mut venue = remaking::with_a_fail_after_its_first_file().await;
    venue
        .broker(0, 0)
        .settles(json!([{"op": "set_date", "date": "2027-01-05"}, {"op": "close_day", "date": "2027-01-05"}]))
        .await;
    venue.put("books.csv", "account,asset,amount\n20,EUR,1 smallest units");
    assert_eq!(venue.report("2027-01-04 --books books.csv"), 3);
    let [fails, breaks] = ["day/fails.csv", "day/breaks.csv"].map(|it| venue.text(it));
    assert!(fails.contains("20/10/1,"));
    venue.await_records("2027-01-05").await;
    venue.prune_by_recovering().await;
    venue.lose_first_file();
    venue.lose_records();

    for words in ["2027-01-04 --books books.csv", "2027-01-04"] {
        assert_eq!(venue.report(words), 2);
        assert_eq!([&venue.text("day/fails.csv"), &venue.text("day/breaks.csv")], [&fails, &breaks]);
    }
    // No position has changed, so only the file itself shows that it is another day's.
    venue.put("day/fails.csv.1", "older");
    assert_eq!(venue.report("2027-01-05"), 2);
    assert_eq!(["", ".1", ".2"].map(|it| venue.text(&format!("day/fails.csv{it}"))), ["", "older", &fails]);
}

#[tokio::test]
async fn a_holiday_has_only_the_fails_that_were_due_at_the_close_before_it() {
    let venue = with_a_fail().await;
    let later = |by: u16, reference| {
        let mut terms = instruct(20, 10, reference, 1, 1);
        (terms["by"], terms["settle_date"]) = (by.into(), "2027-01-05".into());
        terms
    };
    // One is matched, and the other is not.
    let next = json!({"op": "set_date", "date": "2027-01-20"});
    venue.broker(0, 0).settles(json!([later(1, 2), later(2, 2), later(2, 3)])).await;
    venue.broker(0, 0).settles(json!([next])).await;
    for (date, age) in [("2027-01-04", 0), ("2027-01-05", 1), ("2027-01-19", 15)] {
        assert_eq!(venue.report(date), 0);
        let fails = venue.text("day/fails.csv");
        assert!(
            fails.lines().count() == 2 && fails.contains(&format!(",2027-01-04,{age},securities,")),
            "{fails}"
        );
    }
}

#[tokio::test]
async fn the_venue_sees_its_own_reference_whichever_half_it_gave() {
    let venue = with_a_fail().await;
    let half = |by: u16, reference: u64| {
        let mut terms = instruct(20, 10, reference, 600, 1);
        (terms["by"], terms["reference"]) = (by.into(), format!("{by}-{reference}").into());
        terms
    };
    let close = json!({"op": "close_day", "date": "2027-01-04"});
    venue.broker(0, 0).settles(json!([half(2, 2), half(0, 2), half(0, 3), half(2, 4), close])).await;
    let open = json!(open_at(&venue.broker(0, 0), "2027-01-04").await);
    assert_eq!(column(&open, "reference"), json!([null, "0-2", "0-3", null]));
}

#[tokio::test]
async fn a_past_report_stays_the_same_when_an_asset_gets_its_decimals() {
    let venue = with_a_fail().await;
    venue.broker(0, 0).settles(json!([{"op": "set_date", "date": "2027-01-05"}])).await;
    let files = |date| {
        assert_eq!(venue.report(date), 0);
        ["positions", "settled", "payments", "fails"].map(|it| venue.text(&format!("day/{it}.csv")))
    };
    let before = files("2027-01-04");
    let txs =
        json!([{"op": "set_decimals", "asset": 1, "decimals": 2}, {"op": "close_day", "date": "2027-01-05"}]);
    venue.broker(0, 0).settles(txs).await;
    assert_eq!(files("2027-01-04"), before);
    venue.await_records("2027-01-05").await;
    assert_eq!(files("2027-01-04"), before);
    let has_whole_euros = |text: &str| text.lines().any(|it| it.contains(",EUR,") && !it.ends_with("units"));
    assert!(!has_whole_euros(&before[0]) && has_whole_euros(&files("2027-01-05")[0]));
}
