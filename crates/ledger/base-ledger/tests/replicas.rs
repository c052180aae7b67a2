//! Three replicas in the simulation, with a venue that appends whenever it can.

#[path = "../../../platform/replicated-log/tests/log/older_release.rs"]
mod older_release;

use std::{collections::BTreeMap, sync::mpsc, time::Duration};

use keelhaul_base_ledger::{Ledger, Settings};
use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Message, NodeId, Role, Topology,
    ledger::{
        Append, Author, ENTRY_BYTES_MAX, EntryRef, Head, Height, LedgerMessage, Rejection, Reply, Request,
        Response, Revision, Rewrite,
    },
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_sim_world::{Delivery, NetworkConditions, World, twin_of};
use rand::Rng;

const SLOT: Duration = Duration::from_millis(300);
const TIMEOUT: Duration = Duration::from_secs(60);
const NO_REWRITES: Settings = Settings { rewrite_one_in: 0, rewrite_seed: 0 };

fn replica(index: usize) -> NodeId {
    NodeId { role: Role::Ledger, index: index as u16 }
}

struct Cluster {
    world: World,
    settings: Settings,
    disks: [SimulatedDisk; 3],
    /// Every head that any replica has shown, by revision.
    heads: BTreeMap<Revision, Head>,
}

impl Cluster {
    fn new(seed: u64, settings: Settings) -> Self {
        let disks = std::array::from_fn(|_| SimulatedDisk::new());
        let mut cluster = Self { world: World::new(seed), settings, disks, heads: BTreeMap::new() };
        cluster.disks.iter().for_each(|disk| StoppedLog::bootstrap(Box::new(disk.clone())).unwrap());
        (0..3).for_each(|index| cluster.start(index));
        cluster.ask(Request::Head);
        cluster
    }

    fn start(&mut self, index: usize) {
        let ledger = self.open(index, self.disks[index].clone());
        self.world.start(replica(index), ledger);
    }

    fn open(&self, index: usize, disk: SimulatedDisk) -> Ledger {
        let topology =
            Topology { nodes: (0..3).map(replica).collect(), shards: 1, slot: SLOT, ..Topology::default() };
        Ledger::new(replica(index), &topology, self.settings.clone(), Box::new(disk)).unwrap()
    }

    /// Asks one replica once, and checks its answer against all earlier ones.
    fn try_ask(&mut self, index: usize, request: Request) -> Option<Response> {
        let (sender, answers) = mpsc::channel();
        self.world.call(replica(index), |ledger: &mut Ledger, io| {
            ledger.ask(Author::Venue, request, move |response| drop(sender.send(response)), io);
        });
        let mut response = None;
        let _ = self.world.run_until(Duration::from_millis(50), |_| {
            response = answers.try_recv().ok();
            response.is_some()
        });
        let head =
            Head { slot_left_ms: 0, term: 0, index: 0, leadership: 0, ..response.as_ref()?.head.clone() };
        assert_eq!(
            self.heads.entry(head.revision()).or_insert(head.clone()),
            &head,
            "one revision, two heads"
        );
        response
    }

    fn ask(&mut self, request: Request) -> Response {
        let deadline = self.world.now() + TIMEOUT;
        loop {
            let index = self.world.rng().random_range(0..3);
            if let Some(response) = self.try_ask(index, request.clone()) {
                return response;
            }
            assert!(self.world.now() < deadline, "nobody answers");
        }
    }

    /// Appends through random replicas for a while, and gives what was accepted.
    fn post_for(&mut self, duration: Duration) -> Vec<EntryRef> {
        let (end, mut accepted) = (self.world.now() + duration, Vec::new());
        while self.world.now() < end {
            let index = self.world.rng().random_range(0..3);
            let head = self.try_ask(index, Request::Head).map(|response| response.head);
            if let Some(tip) = head.filter(Head::next_slot_is_free).map(|head| head.tip()) {
                let payload = format!("{:?}", self.world.now()).into();
                let append = Request::Append(Append { height: tip.height.next(), parent: tip.hash, payload });
                if let Some(Response { reply: Reply::Accepted(link), .. }) = self.try_ask(index, append) {
                    accepted.push(link);
                }
            }
            self.world.run_for(SLOT / 10);
        }
        accepted
    }

    /// Lets the chain settle, reads all of it, and checks every head that was ever shown against it.
    fn final_chain(&mut self) -> Vec<EntryRef> {
        while self.ask(Request::Head).head.finalized != self.ask(Request::Head).head.tip() {
            self.world.run_for(SLOT);
        }
        let mut chain = vec![EntryRef::default()];
        while let Reply::Entries(page) = self.ask(page_from(chain.len())).reply
            && !page.is_empty()
        {
            for entry in page {
                assert_eq!(Some(entry.parent), chain.last().map(|link| link.hash));
                chain.push(entry.link());
            }
        }
        assert!(self.heads.values().is_sorted_by_key(|head| head.finalized.height), "finality went back");
        for head in self.heads.values() {
            assert_eq!(chain[head.finalized.height.0 as usize], head.finalized, "a final entry changed");
        }
        assert!(self.world.take_failures().is_empty());
        chain
    }

    /// Does some harm to one replica, appends meanwhile, and waits until it is well again.
    fn strike(&mut self) -> Vec<EntryRef> {
        let (index, harm, seed) = (
            self.world.rng().random_range(0..3),
            self.world.rng().random_range(0..5),
            self.world.rng().random(),
        );
        let old_disk = self.disks[index].snapshot();
        let mut accepted = self.post_for(3 * SLOT);
        match harm {
            0 => self.world.set_paused(replica(index), true),
            1 => (0..3).for_each(|other| self.world.cut(replica(index), replica(other))),
            _ => self.world.kill(replica(index)),
        }
        accepted.extend(self.post_for(5 * SLOT));
        self.world.set_paused(replica(index), false);
        self.world.heal();
        match harm {
            2 => self.disks[index].lose_power(seed),
            3 => self.disks[index].wipe(),
            4 => self.disks[index].restore(&old_disk),
            _ => return accepted,
        }
        self.start(index);
        accepted.extend(self.post_for(SLOT));
        assert!(self.world.run_until(TIMEOUT, |world| world.report(replica(index)).unwrap().is_ready()));
        accepted
    }
}

fn page_from(height: usize) -> Request {
    Request::Entries { from: Height(height as u64), limit: 5, pending: false }
}

#[test]
fn a_steady_venue_uses_every_slot() {
    let mut cluster = Cluster::new(1, NO_REWRITES);
    let accepted = cluster.post_for(30 * SLOT);
    assert_eq!(cluster.final_chain()[1..], accepted);
    assert!(accepted.len() >= 30 && accepted.windows(2).all(|pair| pair[1].slot == pair[0].slot + 1));
}

#[test]
fn an_append_is_not_included_before_a_whole_slot_has_passed() {
    for seed in 0..20 {
        let mut cluster = Cluster::new(seed, NO_REWRITES);
        cluster.world.run_for(SLOT * seed as u32 / 19);
        let sent = cluster.world.now();
        cluster.ask(Request::Append(Append { height: Height(1), parent: [0; 32], payload: "a".into() }));
        while cluster.ask(Request::Head).head.recent.is_empty() {
            cluster.world.run_for(Duration::from_millis(1));
        }
        assert!((SLOT..2 * SLOT + SLOT / 4).contains(&(cluster.world.now() - sent)), "seed {seed}");
    }
}

#[test]
fn no_accepted_append_is_lost_to_crashes_pauses_cuts_or_old_disks() {
    for seed in 0..12 {
        let mut cluster = Cluster::new(seed, NO_REWRITES);
        cluster.world.set_network_conditions(NetworkConditions::LOSSY);
        let accepted: Vec<_> = (0..10).flat_map(|_| cluster.strike()).collect();
        let chain = cluster.final_chain();
        assert!(accepted.len() > 30, "seed {seed}");
        assert!(accepted.iter().all(|link| chain.contains(link)), "seed {seed}");
    }
}

#[test]
fn what_was_shown_as_final_stays_through_faults_and_rewrites() {
    for seed in 100..112 {
        let mut cluster = Cluster::new(seed, Settings { rewrite_one_in: 6, rewrite_seed: seed });
        cluster.world.set_network_conditions(NetworkConditions::LOSSY);
        for round in 0..10 {
            cluster.strike();
            cluster.ask(Request::Rewrite(Rewrite { depth: 1 + round % 2, replace: round % 3 == 0 }));
        }
        assert!(cluster.final_chain().len() > 10, "seed {seed}");
        assert!(cluster.ask(Request::Head).head.rewrites > 10, "seed {seed}");
    }
}

#[test]
fn entries_and_notes_survive_a_power_cut_of_every_replica() {
    let mut cluster = Cluster::new(2, NO_REWRITES);
    let accepted = cluster.post_for(10 * SLOT);
    cluster.ask(Request::Post { body: "hello".into(), stamp: 0 });
    for index in 0..3 {
        cluster.disks[index].lose_power(index as u64);
        cluster.start(index);
    }
    assert_eq!(cluster.final_chain()[1..], accepted);
    let Reply::Notes(notes) = cluster.ask(Request::Notes { from: 1, limit: 9 }).reply else { panic!() };
    assert_eq!(notes.iter().map(|note| &note.body[..]).collect::<Vec<_>>(), [b"hello"]);
}

#[test]
fn a_replica_alone_with_an_old_disk_answers_nothing() {
    let mut cluster = Cluster::new(3, NO_REWRITES);
    cluster.post_for(5 * SLOT);
    let old_disk = cluster.disks[0].snapshot();
    cluster.post_for(5 * SLOT);
    (0..3).for_each(|index| cluster.world.kill(replica(index)));
    cluster.disks[0].restore(&old_disk);
    cluster.start(0);
    assert!((0..100).all(|_| cluster.try_ask(0, Request::Head).is_none()));
}

#[test]
fn a_nodes_role_decides_whether_it_may_append() {
    let mut cluster = Cluster::new(4, NO_REWRITES);
    let (sender, replies) = mpsc::channel();
    cluster.world.set_filter(move |_, to, message| {
        if let Message::Ledger(LedgerMessage::Response { response, .. }) = message
            && to.role != Role::Ledger
        {
            sender.send(response.reply.clone()).unwrap();
        }
        Delivery::Pass
    });
    for role in [Role::Gateway, Role::Referee, Role::Poster] {
        let request = Request::Append(Append { height: Height(1), parent: [0; 32], payload: "a".into() });
        cluster.world.send(
            NodeId { role, index: 0 },
            replica(1),
            Message::Ledger(LedgerMessage::Request { id: 7, request }),
        );
        cluster.world.run_for(SLOT);
    }
    let forbidden = Reply::Rejected(Rejection::Forbidden);
    let replies: Vec<_> = replies.try_iter().collect();
    assert!(
        matches!(&replies[..], [first, second, Reply::Accepted(_)] if *first == forbidden && *second == forbidden)
    );
}

#[test]
fn a_deposed_leader_never_answers_with_an_older_head() {
    for seed in 0..10 {
        let mut cluster = Cluster::new(seed, NO_REWRITES);
        cluster.post_for(5 * SLOT);
        let leader = (0..3).find(|&index| cluster.world.report(replica(index)).unwrap().leader).unwrap();
        cluster.world.set_paused(replica(leader), true);
        (0..3).for_each(|other| cluster.world.cut(replica(other), replica(leader)));
        cluster.post_for(15 * SLOT);
        let newest = cluster.ask(Request::Head).head.finalized.height;
        cluster.world.set_paused(replica(leader), false);
        let response = cluster.try_ask(leader, Request::Head);
        assert!(response.is_none_or(|response| response.head.finalized.height >= newest), "seed {seed}");
    }
}

/// The leader and the older process of a follower's name both slept while the others went on.
#[test]
fn a_deposed_leader_is_not_confirmed_by_a_life_that_was_outlived() {
    let mut cluster = Cluster::new(7, NO_REWRITES);
    cluster.post_for(5 * SLOT);
    let leader = (0..3).find(|&index| cluster.world.report(replica(index)).unwrap().leader).unwrap();
    let [doubled, other] = [1, 2].map(|step| (leader + step) % 3);
    let twin = twin_of(replica(doubled));
    cluster.world.set_paused(replica(doubled), true);
    let ledger = cluster.open(doubled, SimulatedDisk::new());
    cluster.world.start(twin, ledger);
    [leader, other].into_iter().for_each(|peer| cluster.world.lead_to_twin(replica(doubled), replica(peer)));
    assert!(cluster.world.run_until(TIMEOUT, |world| world.report(twin).unwrap().is_ready()));

    cluster.world.set_paused(replica(leader), true);
    cluster.world.heal();
    cluster.world.lead_to_twin(replica(doubled), replica(other));
    cluster.world.cut(replica(other), replica(leader));
    cluster.world.run_for(15 * SLOT);
    let newest = cluster.try_ask(other, Request::Head).unwrap().head.revision();

    // What would tell the older process of the newer is lost.
    cluster.world.set_filter(|_, _, message| match message {
        Message::Consensus(_) => Delivery::Drop,
        _ => Delivery::Pass,
    });
    [leader, doubled].into_iter().for_each(|index| cluster.world.set_paused(replica(index), false));
    let response = cluster.try_ask(leader, Request::Head);
    assert!(response.is_none_or(|response| response.head.revision() >= newest), "the head went back");
}

#[test]
fn a_restart_reads_only_the_end_of_a_long_log_before_it_takes_part() {
    let read_to_restart = |slots: u32| {
        let mut cluster = Cluster::new(5, NO_REWRITES);
        for _ in 0..slots {
            let tip = cluster.ask(Request::Head).head.tip();
            let payload = vec![1; ENTRY_BYTES_MAX].into();
            cluster.ask(Request::Append(Append { height: tip.height.next(), parent: tip.hash, payload }));
            cluster.world.run_for(SLOT);
        }
        let (height, before) =
            (cluster.ask(Request::Head).head.finalized.height, cluster.disks[0].bytes_read());
        cluster.start(0);
        assert!(cluster.world.run_until(TIMEOUT, |world| {
            let report = world.report(replica(0)).unwrap();
            let takes_part =
                report.not_ready.as_ref().is_none_or(|why| why.contains("not checked all its files"));
            takes_part && report.metric("final_height") >= height.0
        }));
        let read = cluster.disks[0].bytes_read() - before;
        assert!(cluster.world.run_until(TIMEOUT, |world| world.report(replica(0)).unwrap().is_ready()));
        let (checked, log) =
            (cluster.disks[0].bytes_read() - before, u64::from(slots) * ENTRY_BYTES_MAX as u64);
        assert!(checked < log + (40 << 20), "{checked} bytes were read to check a log of {log}");
        read
    };
    // The log's last files and the checkpoint come to some megabytes, of a log of 157.
    let (short, long) = (read_to_restart(60), read_to_restart(600));
    assert!(long < 40 << 20, "{short} bytes were read of the short log, and {long} of the long one");
}

#[test]
fn damage_to_any_file_of_the_checkpoint_changes_no_answer() {
    for name in ["checkpoint-2", "final-entries", "notes"] {
        let mut cluster = Cluster::new(6, Settings { rewrite_one_in: 6, rewrite_seed: 6 });
        cluster.ask(Request::Post { body: "hello".into(), stamp: 0 });
        cluster.post_for(60 * SLOT);
        let notes = |cluster: &mut Cluster| cluster.ask(Request::Notes { from: 1, limit: 9 }).reply;
        let before = (cluster.final_chain(), notes(&mut cluster));
        for index in 0..3 {
            assert!(cluster.disks[index].filled_bytes(name) > 0);
            // This reaches both copies of the first final entry.
            [20, 148, 580].into_iter().for_each(|byte| cluster.disks[index].flip_bit_in(name, byte * 8));
            cluster.start(index);
        }
        assert_eq!((cluster.final_chain(), notes(&mut cluster)), before, "{name}");
    }
}

#[test]
fn a_checkpoint_beyond_the_end_of_the_log_is_given_up() {
    use keelhaul_disk::Disk;
    let mut cluster = Cluster::new(5, NO_REWRITES);
    cluster.world.run_for(200 * SLOT);
    let before = cluster.ask(Request::Head).head.slot;
    for index in 0..cluster.disks.len() {
        cluster.world.kill(replica(index));
        let disk = &mut cluster.disks[index];
        let last_file = disk.list().unwrap().into_iter().rfind(|name| name.starts_with("log-")).unwrap();
        [&last_file, "high-water"].into_iter().for_each(|name| disk.remove(name).unwrap());
    }
    (0..cluster.disks.len()).for_each(|index| cluster.start(index));
    assert!(cluster.ask(Request::Head).head.slot < before / 2);
}

#[test]
fn a_disk_of_another_history_is_noticed_even_if_both_end_in_idle_slots() {
    assert_another_history_is_noticed(Cluster::new(5, NO_REWRITES), |_| {}, [40, 20]);
}

/// Their entries have no time, and clocks that stand at zero make them just as alike.
#[test]
fn a_disk_of_another_history_is_noticed_even_if_older_releases_wrote_both() {
    for slots in [[40, 20], [20, 40], [90, 80]] {
        let mut cluster = Cluster::new(5, NO_REWRITES);
        (0..3).for_each(|index| cluster.world.set_wall_clock_error(replica(index), i64::MIN));
        assert_another_history_is_noticed(cluster, older_release::as_of_an_older_release, slots);
    }
}

fn assert_another_history_is_noticed(mut cluster: Cluster, age: fn(&mut SimulatedDisk), slots: [u32; 2]) {
    let copies = cluster.disks.each_ref().map(SimulatedDisk::snapshot);
    let [foreign, _] = [("rehearsal", slots[0]), ("true", slots[1])].map(|(payload, slots)| {
        (0..3).for_each(|index| cluster.world.kill(replica(index)));
        cluster.disks.iter().zip(&copies).for_each(|(disk, copy)| disk.restore(copy));
        (0..3).for_each(|index| cluster.start(index));
        cluster.heads.clear();
        let tip = cluster.ask(Request::Head).head.tip();
        cluster.ask(Request::Append(Append {
            height: tip.height.next(),
            parent: tip.hash,
            payload: payload.into(),
        }));
        cluster.world.run_for(slots * SLOT);
        cluster.disks[0].snapshot()
    });
    (0..3).for_each(|index| cluster.world.kill(replica(index)));
    cluster.disks[0].restore(&foreign);
    cluster.disks.iter_mut().for_each(age);
    (0..3).for_each(|index| cluster.start(index));
    cluster.world.run_for(TIMEOUT);
    let reason = cluster.world.report(replica(0)).unwrap().not_ready;
    assert!(
        reason.as_ref().is_some_and(|it| it.contains("has another history")),
        "the other history went unnoticed: {reason:?}"
    );
}
