//! A day's fails are the same after a recovery.

use std::{fs, path::Path, process::Command};

use super::*;

impl Venue {
    /// Stops the venue, does something to its store, and recovers it from its folders.
    fn recover_after(&mut self, flags: &[&str], change: impl FnOnce(&Path)) {
        let recover = |program: &Path, dir: &Path| {
            change(&dir.join("store"));
            let mut command = Command::new(program);
            command.args(["recover", "--confirm", "--take-over", "--folders", "current", "--dir"]).arg(dir);
            let output = command.args(flags).output()?;
            assert!(output.status.success(), "{output:?}");
            Ok(())
        };
        self.cluster.stop_for(recover).unwrap();
        self.cluster.wait_until_ready(&self.cluster.nodes()).unwrap();
        self.manifest = self.cluster.manifest();
    }

    /// The objects of `closes/`, in order.
    fn records(&self) -> Vec<Vec<u8>> {
        let entries = fs::read_dir(self.dir.path().join("store/closes")).unwrap();
        let paths = std::collections::BTreeSet::from_iter(entries.map(|it| it.unwrap().path()));
        paths.iter().filter_map(|path| fs::read(path).ok()).collect()
    }

    /// The first closes by `close_day`, and the second because the date moves.
    async fn close_two_days(&self) -> u64 {
        let operator = self.broker(0, 0);
        let close = json!({"op": "close_day", "date": "2027-01-04"});
        let open = |date| json!({"op": "set_date", "date": date});
        let issue = json!({"op": "issue", "asset": 2, "first": 20, "amount": 10});
        operator.settles(json!([close])).await;
        for date in ["2027-01-05", "2027-01-06"] {
            operator.settles(json!([open(date), issue])).await;
        }
        operator.settles(json!([open("2027-01-06")])).await
    }

    /// A recovery executes twice only what follows the last header.
    async fn close_and_anchor_two_days(&self) {
        let last = self.close_two_days().await;
        until(async || (self.broker(0, 0).stage("anchored").await >= last).then_some(())).await;
    }

    async fn assert_both_days_have_their_fail(&self) {
        for (date, shortfall) in [("2027-01-04", "100"), ("2027-01-05", "90")] {
            assert_eq!(
                column(&json!(open_at(&self.broker(2, 0), date).await), "shortfall"),
                json!([shortfall])
            );
        }
    }
}

fn lose_tables(store: &Path) {
    ["transactions", "legs", "index"].iter().for_each(|it| _ = fs::remove_dir_all(store.join(it)));
}

#[tokio::test]
async fn a_record_counts_as_far_as_recoveries_kept_the_history_wherever_the_tables_ended() {
    let mut venue = with_a_fail().await;
    venue.close_and_anchor_two_days().await;
    venue.assert_both_days_have_their_fail().await;
    let before = venue.records();
    for _ in 0..2 {
        venue.recover_after(&[], lose_tables);
        venue.assert_both_days_have_their_fail().await;
        assert_eq!(venue.records(), before);
    }
}

#[tokio::test]
async fn a_correction_makes_the_records_again_from_the_true_state() {
    let mut venue = with_a_fail().await;
    venue.close_and_anchor_two_days().await;
    venue.assert_both_days_have_their_fail().await;
    let before = venue.records();
    venue.recover_after(&["--correct"], lose_tables);
    venue.assert_both_days_have_their_fail().await;
    assert!(venue.records().iter().all(|it| !before.contains(it)));
}

#[tokio::test]
async fn a_recovery_records_the_closes_that_no_archive_had_got_to() {
    let mut venue = with_a_fail().await;
    venue.close_and_anchor_two_days().await;
    let archives = Vec::from_iter(venue.cluster.topology().of(Role::Archive));
    venue.assert_both_days_have_their_fail().await;
    let is_done = |&id: &NodeId| venue.cluster.metric(id, "closes_unstored").is_none_or(|it| it == 0.0);
    until(async || archives.iter().all(is_done).then_some(())).await;
    venue.recover_after(&[], |store| fs::remove_dir_all(store.join("closes")).unwrap());
    venue.assert_both_days_have_their_fail().await;
}

#[tokio::test]
async fn a_recovery_stores_the_records_that_wait_in_the_archives_folders() {
    let mut venue = with_a_fail().await;
    let archives = Vec::from_iter(venue.cluster.topology().of(Role::Archive));
    let [store, away] = ["store", "away"].map(|it| venue.dir.path().join(it));
    fs::rename(&store, &away).unwrap();
    let last = venue.close_two_days().await;
    // So many batches make a checkpoint, at which the recovery begins.
    venue.put("same.jsonl", &"{\"op\":\"set_date\",\"by\":0,\"date\":\"2027-01-06\"}\n".repeat(300));
    venue.run("submit same.jsonl --stream same --cluster cluster.json");
    let is_past = |&id: &NodeId| {
        let record = venue.cluster.data_dir(id).join(format!("disk/close.{:016}", last - 3));
        record.exists() && venue.cluster.metric(id, "checkpoint_index") > Some(0.0)
    };
    until(async || archives.iter().all(is_past).then_some(())).await;
    venue.recover_after(&[], |_| fs::rename(&away, &store).unwrap());
    venue.assert_both_days_have_their_fail().await;
}
