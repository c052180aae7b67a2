//! `resume` and the ledgers' floor: no ledger that it left out, and no copy of a disk, takes back a final entry.

use std::{fs, process::Command, thread, time::Duration};

use keelhaul_base_ledger::http::Client;
use keelhaul_node::{Cut, Faults, LocalCluster, Options};
use keelhaul_protocol::{NodeId, Role, ledger::Request};
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::Broker,
    one_history::{ACCEPT_LOSS, copy},
    process::{failure, keelhaul},
    start, until,
};

const A: NodeId = ledger(0);
const B: NodeId = ledger(1);
const C: NodeId = ledger(2);
const BELOW_FLOOR: &str = "has seen committed";

const fn ledger(index: u16) -> NodeId {
    NodeId { role: Role::Ledger, index }
}

struct Venue {
    cluster: LocalCluster,
    broker: Broker,
    dir: TempDir,
}

impl Venue {
    fn start() -> Self {
        let dir = TempDir::new().unwrap();
        let mut cluster = start(&dir, Options { slot_ms: Some(200), ..Options::default() });
        cluster.wait_until_ready(&[A, B, C]).unwrap();
        Self { broker: Broker::new(&cluster.manifest()), cluster, dir }
    }

    fn resume(&self, flags: &str) -> String {
        let mut command = Command::new(PROGRAM);
        let output = command
            .args(["resume", "--dir", "."])
            .args(flags.split_whitespace())
            .current_dir(&self.dir)
            .output();
        output.map(|it| String::from_utf8([it.stdout, it.stderr].concat()).unwrap()).unwrap()
    }

    fn resume_until_at_work(&self) {
        until("the ledgers go on", || {
            let report = self.resume("--confirm");
            report.contains("They have resumed") || report.contains("The ledgers are at work")
        });
    }

    /// What a ledger tells the public is final.
    fn final_height(&self, id: NodeId) -> Option<u64> {
        let client = Client::new([&self.cluster.manifest().ledgers[usize::from(id.index)]], None).unwrap();
        let response = client.with_timeout(Duration::from_millis(500)).ask(Request::Head).ok()?;
        Some(response.head.finalized.height.0)
    }

    /// Trades until some more entries are final, and gives the height then.
    fn settle_more(&mut self, id: NodeId) -> u64 {
        let height = || self.cluster.metric(id, "final_height").unwrap_or_default() as u64;
        let goal = height() + 3;
        self.broker.trade_during(|_| until("more is final", || height() >= goal));
        goal
    }

    /// The file is empty for a moment, and a node that is killed then has recorded nothing.
    fn wait_until_filled(&self, id: NodeId) {
        let record = self.cluster.data_dir(id).join("disk/filled");
        until("it is filled", || record.metadata().is_ok_and(|file| file.len() > 0));
    }

    fn excuse_c(&mut self) {
        self.cluster.kill(C).unwrap();
        until("it is excused", || {
            [A, B].iter().all(|&id| self.cluster.metric(id, "log_excused_voters") == Some(1.0))
        });
    }

    /// Without the cuts, it might find news in its sockets as it wakes.
    fn hang(&mut self, id: NodeId) {
        self.cluster.pause(id).unwrap();
        let cuts =
            [A, B, C].into_iter().filter(|&from| from != id).map(|from| Cut { from, to: id }).collect();
        self.cluster.set_faults(Faults { cuts, ..Faults::default() }).unwrap();
        thread::sleep(Duration::from_millis(500));
    }

    /// C, which is excused, takes the place of B, which hangs.
    fn leave_out_b(&mut self) {
        self.hang(B);
        self.cluster.restart(C).unwrap();
        until("`resume` goes on without it", || self.resume("--confirm").contains("They have resumed"));
    }

    /// Stops A and C, so that A can forget. B then wakes, and A starts.
    fn wake_b_after(&mut self, forget: impl FnOnce(&mut Self)) {
        [A, C].into_iter().for_each(|id| self.cluster.kill(id).unwrap());
        forget(self);
        self.cluster.set_faults(Faults::default()).unwrap();
        self.cluster.resume(B).unwrap();
        self.cluster.restart(A).unwrap();
    }

    fn assert_ledgers_stay_stopped(&self) -> String {
        let mut report = String::new();
        until("`resume` refuses for the floor", || {
            report = self.resume("--confirm");
            assert!(!report.contains("They have resumed"), "{report}");
            report.contains(BELOW_FLOOR)
        });
        assert_eq!([A, B].map(|id| self.final_height(id)), [None, None]);
        report
    }

    fn assert_only_c_lets_them_go_on(&mut self, height: u64) {
        assert!(self.assert_ledgers_stay_stopped().contains("start ledger-2"));
        self.cluster.restart(C).unwrap();
        self.resume_until_at_work();
        until("all that was final is", || self.final_height(A) >= Some(height));
        self.settle_more(A);
    }

    fn save_folder(&self, id: NodeId) {
        copy(&self.cluster.data_dir(id).join("disk"), &self.dir.path().join("saved"));
    }

    fn restore_folder(&mut self, id: NodeId) {
        self.cluster.kill(id).unwrap();
        let disk = self.cluster.data_dir(id).join("disk");
        fs::remove_dir_all(&disk).unwrap();
        copy(&self.dir.path().join("saved"), &disk);
    }

    fn move_store(&self, from: &str, to: &str) {
        fs::rename(self.dir.path().join(from), self.dir.path().join(to)).unwrap();
    }
}

#[test]
fn an_empty_disk_that_a_left_out_ledger_filled_is_refused_even_while_the_store_is_away() {
    let mut venue = Venue::start();
    venue.excuse_c();
    venue.leave_out_b();
    let height = venue.settle_more(A);
    venue.move_store("store", "unmounted");
    venue.wake_b_after(|venue| venue.cluster.wipe(A).unwrap());
    venue.wait_until_filled(A);
    venue.assert_ledgers_stay_stopped();
    venue.move_store("unmounted", "store");
    venue.assert_only_c_lets_them_go_on(height);
}

#[test]
fn an_old_disk_and_a_left_out_ledger_elect_nobody_even_after_the_archives_have_lost_their_disks() {
    let mut venue = Venue::start();
    venue.excuse_c();
    venue.cluster.pause(A).unwrap();
    venue.save_folder(A);
    venue.cluster.resume(A).unwrap();
    venue.leave_out_b();
    let height = venue.settle_more(A);
    venue.wake_b_after(|venue| {
        venue.restore_folder(A);
        for id in venue.cluster.nodes().into_iter().filter(|id| id.role == Role::Archive) {
            venue.cluster.wipe(id).unwrap();
            venue.cluster.restart(id).unwrap();
        }
    });
    venue.assert_only_c_lets_them_go_on(height);
}

#[test]
fn the_later_of_two_resumes_counts_though_the_store_was_away_for_it() {
    let mut venue = Venue::start();
    venue.hang(C);
    [A, B].into_iter().for_each(|id| venue.cluster.restart(id).unwrap());
    venue.resume_until_at_work();
    venue.cluster.set_faults(Faults::default()).unwrap();
    venue.cluster.restart(C).unwrap();
    venue.cluster.wait_until_ready(&[C]).unwrap();

    venue.excuse_c();
    venue.move_store("store", "unmounted");
    venue.leave_out_b();
    venue.move_store("unmounted", "store");
    let height = venue.settle_more(A);
    venue.wake_b_after(|venue| venue.cluster.wipe(A).unwrap());
    venue.wait_until_filled(A);
    venue.assert_only_c_lets_them_go_on(height);
}

#[test]
fn a_filled_ledger_that_missed_a_resume_goes_on_beside_one_that_took_part() {
    let mut venue = Venue::start();
    venue.excuse_c();
    venue.cluster.wipe(A).unwrap();
    venue.cluster.restart(A).unwrap();
    venue.wait_until_filled(A);
    venue.cluster.kill(A).unwrap();
    venue.cluster.restart(C).unwrap();
    venue.resume_until_at_work();
    let height = venue.settle_more(B);

    venue.cluster.kill(C).unwrap();
    venue.cluster.restart(A).unwrap();
    until("they go on", || {
        let report = venue.resume("--confirm");
        eprintln!("{report}");
        report.contains("They have resumed")
    });
    assert!(venue.settle_more(B) > height);
}

#[test]
fn copies_of_a_ledger_that_lagged_go_on_only_once_the_loss_is_accepted() {
    let mut venue = Venue::start();
    venue.excuse_c();
    venue.save_folder(C);
    let height = venue.settle_more(A);
    let readers =
        venue.cluster.nodes().into_iter().filter(|id| matches!(id.role, Role::Archive | Role::Poster));
    let stopped = Vec::from_iter(readers.chain([A, B, C]));
    stopped.iter().for_each(|&id| venue.cluster.kill(id).unwrap());
    [A, B].into_iter().for_each(|id| venue.restore_folder(id));
    stopped.iter().for_each(|&id| venue.cluster.restart(id).unwrap());
    assert!(venue.assert_ledgers_stay_stopped().contains("--accept-lost-ledger-entries"));

    assert!(venue.resume("--confirm --accept-lost-ledger-entries").contains("They have resumed"));
    assert!(venue.final_height(A) < Some(height));
    venue.settle_more(A);
}

#[test]
fn ledgers_that_lack_the_last_succession_stop_only_settlement() {
    let venue = Venue::start();
    venue.cluster.pause(C).unwrap();
    venue.save_folder(C);
    let Venue { mut cluster, mut broker, dir } = venue;
    cluster.nodes().into_iter().for_each(|id| cluster.kill(id).unwrap());
    drop(cluster);
    keelhaul(&dir, "recover --dir . --confirm --take-over --folders current");
    let cluster = start(&dir, Options { slot_ms: Some(200), ..Options::default() });
    broker.reconnect(&cluster.manifest());
    let mut venue = Venue { cluster, broker, dir };

    let true_disk = |dir: &TempDir, id: NodeId| dir.path().join(format!("true-{id}"));
    [A, B, C].into_iter().for_each(|id| venue.cluster.kill(id).unwrap());
    for id in [A, B, C] {
        copy(&venue.cluster.data_dir(id).join("disk"), &true_disk(&venue.dir, id));
        venue.restore_folder(id);
    }
    [A, B, C].into_iter().for_each(|id| venue.cluster.restart(id).unwrap());
    assert!(venue.assert_ledgers_stay_stopped().contains("keelhaul recover"));
    assert!(venue.resume("--confirm --accept-lost-ledger-entries").contains("for the last recovery"));
    let Venue { cluster, broker, dir } = &mut venue;
    broker.trade_during(|traffic| {
        traffic.flows();
        [A, B, C].into_iter().for_each(|id| cluster.kill(id).unwrap());
        for id in [A, B, C] {
            copy(&true_disk(dir, id), &cluster.data_dir(id).join("disk"));
            cluster.restart(id).unwrap();
        }
    });
}

#[test]
fn recover_refuses_ledgers_below_the_floor_until_the_loss_is_accepted() {
    let mut venue = Venue::start();
    venue.excuse_c();
    venue.save_folder(C);
    venue.settle_more(A);
    venue.cluster.nodes().into_iter().for_each(|id| venue.cluster.kill(id).unwrap());
    [A, B].into_iter().for_each(|id| venue.restore_folder(id));
    let Venue { cluster, dir, .. } = venue;
    drop(cluster);

    let recover = "recover --dir . --confirm --take-over --folders current";
    let refusal = failure(Command::new(PROGRAM).args(recover.split(' ')).current_dir(&dir));
    assert!(refusal.contains(ACCEPT_LOSS), "{refusal}");
    // The archives' own disks show it too.
    fs::remove_dir_all(dir.path().join("store/backup/0/epochs")).unwrap();
    assert!(keelhaul(&dir, "recover --dir .").contains(ACCEPT_LOSS.trim()));
    keelhaul(&dir, &format!("{recover}{ACCEPT_LOSS}"));
    assert!(!keelhaul(&dir, "recover --dir .").contains(ACCEPT_LOSS.trim()));
}
