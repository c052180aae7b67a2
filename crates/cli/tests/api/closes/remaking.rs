//! A running venue makes a day's fails again, and no end of that work ends an archive.

use std::{
    fs,
    path::{Path, PathBuf},
};

use keelhaul_node::{LocalCluster, Options};
use keelhaul_protocol::mirror::Publish;
use rustix::process::{Pid, Signal, kill_process};

use super::*;
use crate::{Refused, level_2::as_depository};

/// As [`with_a_fail`], but the first file of the tables ends before that day.
pub(super) async fn with_a_fail_after_its_first_file() -> Venue {
    // One that publishes would keep the start of its history for the posters.
    let options = Options {
        counts: [(Role::Executor, 1)].into(),
        slot_ms: Some(600),
        clerks: Some(0),
        mirrors: Some(2),
        publish: Some(Publish::Never),
        ..Options::default()
    };
    let dir = tempfile::TempDir::new().unwrap();
    let cluster = LocalCluster::start(Path::new(crate::PROGRAM), dir.path(), options).unwrap();
    let venue = Venue { manifest: cluster.manifest(), cluster, dir }.fund().await;
    venue.await_stages(&["stored"]).await;
    add_a_fail(as_depository(venue).await).await
}

fn files_in(path: &Path) -> Vec<PathBuf> {
    let Ok(entries) = fs::read_dir(path) else { return Vec::from_iter(path.is_file().then(|| path.into())) };
    let mut all = Vec::from_iter(entries.flat_map(|entry| files_in(&entry.unwrap().path())));
    all.sort();
    all
}

impl Venue {
    fn in_store(&self, key: &str) -> PathBuf {
        self.dir.path().join("store").join(key)
    }

    async fn await_stages(&self, stages: &[&str]) {
        let last = self.broker(0, 0).stage("sequenced").await;
        for stage in stages {
            until(async || (self.broker(0, 0).stage(stage).await >= last).then_some(())).await;
        }
    }

    /// Leaves the archives only the last transaction, and the store only a snapshot after that one.
    pub(super) async fn prune_by_recovering(&mut self) {
        self.await_stages(&["stored", "final"]).await;
        self.broker(0, 0).settles(json!([{"op": "set_date_limit", "days": 100}])).await;
        self.await_stages(&["stored", "final"]).await;
        self.recover_after(&[], |store| _ = fs::remove_dir_all(store.join("snapshots")));
    }

    /// All at once, as an archive may be adding one.
    pub(super) fn lose_records(&self) {
        fs::rename(self.in_store("closes"), tempfile::tempdir_in(&self.dir).unwrap()).unwrap();
    }

    /// No archive can make it again.
    pub(super) fn lose_first_file(&self) {
        let has_pruned = |id| self.cluster.metric(id, "pruned_seq") >= Some(4.0);
        assert!(self.cluster.topology().of(Role::Archive).all(has_pruned));
        fs::remove_file(&files_in(&self.in_store("transactions"))[0]).unwrap();
    }

    /// It gives the records, once no archive will store them again.
    async fn record_two_days(&self) -> Vec<Vec<u8>> {
        self.close_two_days().await;
        self.await_records("2027-01-05").await;
        self.records()
    }
}

#[tokio::test]
async fn a_record_that_is_damaged_or_missing_is_made_again_and_is_never_not_found() {
    let venue = with_a_fail().await;
    let before = venue.record_two_days().await;
    let [.., directory, part] = &files_in(&venue.in_store("closes"))[..] else { panic!("no record") };
    for (path, is_deleted) in [(directory, false), (directory, true), (part, false), (part, true)] {
        let intact = fs::read(path).unwrap();
        if is_deleted { fs::remove_file(path) } else { fs::write(path, &intact[1..]) }.unwrap();
        let (broker, query) = (venue.broker(2, 0), "/v1/instructions?date=2027-01-05");
        let answer = until(async || {
            Some(broker.call_once(reqwest::Method::GET, query, String::new()).await)
                .filter(|it| !matches!(it, Err(Refused(429 | 503, ..))))
        });
        assert_eq!(column(&answer.await.unwrap()["instructions"], "shortfall"), json!(["90"]));
        assert_eq!(venue.records(), before);
    }
}

#[tokio::test]
async fn lost_records_are_made_again_after_the_next_close_though_nobody_asks() {
    let venue = with_a_fail().await;
    let before = venue.record_two_days().await;
    venue.lose_records();
    venue.broker(0, 0).settles(json!([{"op": "close_day", "date": "2027-01-06"}])).await;
    until(async || (venue.in_store("closes").exists() && venue.records().starts_with(&before)).then_some(()))
        .await;
}

#[tokio::test]
async fn a_record_is_made_from_the_start_if_the_snapshot_is_damaged_and_otherwise_needs_nothing_before_that()
{
    let mut venue = with_a_fail_after_its_first_file().await;
    venue.prune_by_recovering().await;
    let parts = files_in(&venue.in_store("snapshots/parts"));
    // The archives mend the newest snapshot, so the days come between two.
    venue.record_two_days().await;
    venue.await_stages(&["stored", "final"]).await;
    venue.recover_after(&[], |_| {});

    let intact = fs::read(&parts[0]).unwrap();
    fs::write(&parts[0], &intact[1..]).unwrap();
    venue.lose_records();
    venue.assert_both_days_have_their_fail().await;

    fs::write(&parts[0], intact).unwrap();
    venue.lose_first_file();
    venue.lose_records();
    venue.assert_both_days_have_their_fail().await;
}

/// The processes that the nodes in a folder have started to work out closes.
fn workers_of(dir: &Path) -> Vec<Pid> {
    let read = |pid: &str, name: &str| fs::read_to_string(format!("/proc/{pid}/{name}")).ok();
    let if_worker = |pid: String| {
        read(&pid, "cmdline").filter(|it| it == "keelhaul\0record-closes\0")?;
        let parent = read(&pid, "stat")?.rsplit_once(')')?.1.split(' ').nth(2)?.to_owned();
        read(&parent, "cmdline").filter(|it| it.contains(dir.to_str().unwrap()))?;
        Pid::from_raw(pid.parse().ok()?)
    };
    fs::read_dir("/proc")
        .unwrap()
        .filter_map(|it| if_worker(it.ok()?.file_name().into_string().ok()?))
        .collect()
}

#[tokio::test]
async fn the_end_of_the_process_that_works_out_a_close_ends_no_archive_and_loses_no_record() {
    let mut venue = with_a_fail().await;
    let dir = venue.dir.path().to_owned();
    let killer = std::thread::spawn(move || {
        let mut killed = std::collections::HashSet::new();
        while killed.len() < 12 {
            killed
                .extend(workers_of(&dir).into_iter().filter(|&pid| kill_process(pid, Signal::KILL).is_ok()));
        }
    });
    let (mut date, mut closed) = ("2027-01-04".parse::<Date>().unwrap(), Vec::new());
    until(async || {
        closed.push(date.to_string());
        date.0 += 1;
        venue.broker(0, 0).settles(json!([{"op": "set_date", "date": date.to_string()}])).await;
        open_at(&venue.broker(2, 0), &closed[closed.len() - 1]).await;
        killer.is_finished().then_some(())
    })
    .await;
    for date in closed {
        assert_eq!(column(&json!(open_at(&venue.broker(2, 0), &date).await), "shortfall"), json!(["100"]));
    }
    assert_eq!(venue.cluster.ended(), []);
}

#[test]
fn that_process_is_held_to_less_memory_than_the_machine_has() {
    let mut command = std::process::Command::new(crate::PROGRAM);
    let mut child = command.arg("record-closes").stdin(std::process::Stdio::piped()).spawn().unwrap();
    let number = |path: &str, label: &str| {
        let text = fs::read_to_string(path).unwrap();
        text.lines().find_map(|line| line.strip_prefix(label))?.split_whitespace().next()?.parse::<u64>().ok()
    };
    while number(&format!("/proc/{}/oom_score_adj", child.id()), "") != Some(1000) {
        assert_eq!(child.try_wait().unwrap(), None);
        std::thread::yield_now();
    }
    let limit = number(&format!("/proc/{}/limits", child.id()), "Max data size").unwrap();
    assert!(limit < number("/proc/meminfo", "MemTotal:").unwrap() << 10);
    // It ends with its input.
    assert!(!child.wait().unwrap().success());
}
