//! A day's fails are the same after a recovery.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use super::*;

fn recovery(program: &Path, dir: &Path) -> Command {
    let mut command = Command::new(program);
    command.args(["recover", "--confirm", "--take-over", "--folders", "current", "--dir"]).arg(dir);
    command
}

/// A folder has the name of the record's part, and a file keeps the store from setting that aside.
fn assert_stops_while_refused(store: &Path, at: u64) {
    let obstacle = store.join(format!("closes/{at:016}-000000"));
    fs::create_dir_all(&obstacle).unwrap();
    fs::create_dir_all(store.join("set-aside")).unwrap();
    fs::write(store.join("set-aside/in-the-way"), "").unwrap();
    let output = recovery(env!("CARGO_BIN_EXE_keelhaul").as_ref(), store.parent().unwrap()).output().unwrap();
    let has_said = String::from_utf8_lossy(&output.stderr).contains("cannot store the record of a close");
    assert!(!output.status.success() && has_said, "{output:?}");
    fs::remove_dir(obstacle).unwrap();
}

impl Venue {
    fn waiting_record(&self, archive: NodeId, at: u64) -> PathBuf {
        self.cluster.data_dir(archive).join(format!("disk/close.{at:016}"))
    }

    /// Stops the venue, does something to its store, and recovers it from its folders.
    pub(super) fn recover_after(&mut self, flags: &[&str], change: impl FnOnce(&Path)) {
        let recover = |program: &Path, dir: &Path| {
            change(&dir.join("store"));
            let output = recovery(program, dir).args(flags).output()?;
            assert!(output.status.success(), "{output:?}");
            Ok(())
        };
        self.cluster.stop_for(recover).unwrap();
        self.cluster.wait_until_ready(&self.cluster.nodes()).unwrap();
        self.manifest = self.cluster.manifest();
    }

    /// The objects of `closes/`, in order.
    pub(super) fn records(&self) -> Vec<Vec<u8>> {
        let entries = fs::read_dir(self.dir.path().join("store/closes")).unwrap();
        let paths = std::collections::BTreeSet::from_iter(entries.map(|it| it.unwrap().path()));
        paths.iter().filter_map(|path| fs::read(path).ok()).collect()
    }

    /// The first closes by `close_day`, and the second because the date moves.
    pub(super) async fn close_two_days(&self) -> u64 {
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

    /// A recovery executes twice only what follows the last header. It gives the second close.
    async fn close_and_anchor_two_days(&self) -> u64 {
        let last = self.close_two_days().await;
        until(async || (self.broker(0, 0).stage("anchored").await >= last).then_some(())).await;
        last - 3
    }

    pub(super) async fn assert_both_days_have_their_fail(&self) {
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
async fn a_recovery_makes_a_record_again_that_lacks_a_part_and_stops_until_it_can_store_it() {
    let mut venue = with_a_fail().await;
    let at = venue.close_and_anchor_two_days().await;
    venue.assert_both_days_have_their_fail().await;
    venue.recover_after(&[], |store| {
        let part = |at: u64| store.join(format!("closes/{at:016}-000000"));
        for object in [part(at - 2), part(at), store.join(format!("closes/{at:016}"))] {
            fs::remove_file(object).unwrap();
        }
        assert_stops_while_refused(store, at);
    });
    venue.assert_both_days_have_their_fail().await;
}

#[tokio::test]
async fn a_recovery_makes_the_records_again_that_it_cannot_vouch_for() {
    let mut venue = with_a_fail().await;
    let plan = venue.dir.path().join("plan.json");
    let old_plan = fs::read(&plan).unwrap();
    venue.recover_after(&[], |_| {});
    venue.close_and_anchor_two_days().await;
    venue.assert_both_days_have_their_fail().await;
    // Nothing then says what the first recovery kept, so the second tells brokers that it vouches for nothing.
    venue.recover_after(&[], |store| {
        fs::write(&plan, old_plan).unwrap();
        fs::remove_file(store.join("generations/1")).unwrap();
        lose_tables(store);
    });
    venue.run("keys approve --cluster cluster.json");
    venue.assert_both_days_have_their_fail().await;
}

/// Its store is away, so the records wait in the archives' folders. It also gives the second close.
async fn with_records_before_a_checkpoint() -> (Venue, u64) {
    let venue = with_a_fail().await;
    fs::rename(venue.dir.path().join("store"), venue.dir.path().join("away")).unwrap();
    let at = venue.close_two_days().await - 3;
    // So many batches make a checkpoint, at which the recovery begins.
    venue.put("same.jsonl", &"{\"op\":\"set_date\",\"by\":0,\"date\":\"2027-01-06\"}\n".repeat(300));
    venue.run("submit same.jsonl --stream same --cluster cluster.json");
    let is_past = |id: NodeId| {
        venue.waiting_record(id, at).exists() && venue.cluster.metric(id, "checkpoint_index") > Some(0.0)
    };
    until(async || venue.cluster.topology().of(Role::Archive).all(is_past).then_some(())).await;
    (venue, at)
}

fn bring_back(store: &Path) {
    fs::rename(store.with_file_name("away"), store).unwrap();
}

#[tokio::test]
async fn a_recovery_stores_the_records_that_wait_in_the_archives_folders_and_stops_until_it_can() {
    let (mut venue, at) = with_records_before_a_checkpoint().await;
    venue.recover_after(&[], |store| {
        bring_back(store);
        assert_stops_while_refused(store, at);
    });
    venue.assert_both_days_have_their_fail().await;
}

#[tokio::test]
async fn a_recovery_begins_before_a_close_whose_record_is_damaged_in_every_folder() {
    let (mut venue, at) = with_records_before_a_checkpoint().await;
    let files =
        Vec::from_iter(venue.cluster.topology().of(Role::Archive).map(|id| venue.waiting_record(id, at)));
    venue.recover_after(&[], |store| {
        bring_back(store);
        files.iter().for_each(|file| fs::write(file, "rubbish").unwrap());
    });
    venue.assert_both_days_have_their_fail().await;
}
