//! Three sequencers, as gateways, resolvers and archives see them.

use std::{cell::RefCell, rc::Rc, time::Duration};

use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Message, NodeId, Role, Timestamp, Topology,
    archive::Position,
    chain::{ChainHash, ChainKey, Stretch},
    clocks::StoreTime,
    keys::{HaltKey, HaltOrder, KeyProof},
    log::{
        Bundle, Channel, Command, Committed, LogEntry, LogIndex, LogMessage, Proposal,
        receipts::{Attestation, LogReceipt, Testimony},
        rulings::Ruling,
    },
    settlement::BatchNumber,
};
use keelhaul_replicated_log::{StoppedLog, operator};
use keelhaul_sequencer::{Sequencer, Settings};
use keelhaul_sim_world::{Delivery, World};

const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };
const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const HALT_KEY: HaltKey = HaltKey([9; 32]);
const CHANNEL: Channel = Channel { gateway: GATEWAY, nonce: 7, opened: LogIndex(0) };
const BATCH_PERIOD_MS: u64 = 100;

struct Scene {
    world: World,
    topology: Topology,
    disks: [SimulatedDisk; 3],
    /// What sequencers have said to other roles, and who said it.
    heard: Rc<RefCell<Vec<(NodeId, LogMessage)>>>,
    /// How far the store's clock is ahead, unless the store is away.
    store_error_ms: Option<i64>,
}

impl Scene {
    fn new() -> Self {
        let three = |role| (0..3).map(move |index| NodeId { role, index });
        let nodes = [GATEWAY, RESOLVER].into_iter().chain(three(Role::Sequencer)).chain(three(Role::Archive));
        let topology = Topology {
            nodes: nodes.collect(),
            shards: 1,
            slot: Duration::from_millis(6 * BATCH_PERIOD_MS),
            ..Topology::default()
        };
        let (mut world, heard) = (World::new(0), Rc::<RefCell<Vec<_>>>::default());
        let disks: [_; 3] = std::array::from_fn(|_| SimulatedDisk::new());
        disks.iter().for_each(|disk| StoppedLog::bootstrap(Box::new(disk.clone())).unwrap());
        let record = heard.clone();
        world.set_filter(move |from, _, message| {
            if let (Role::Sequencer, Message::Log(message)) = (from.role, message) {
                record.borrow_mut().push((from, message.clone()));
            }
            Delivery::Pass
        });
        let mut scene = Self { world, topology, disks, heard, store_error_ms: Some(0) };
        scene.start_cold(Position::default());
        scene
    }

    /// Starts all sequencers anew. They hear that the resolver has come so far, and that the archives have nothing.
    fn start_cold(&mut self, held: Position) {
        self.sequencers().into_iter().for_each(|id| self.restart(id));
        self.hear_witnesses(held);
    }

    fn hear_witnesses(&mut self, held: Position) {
        self.sequencers().into_iter().for_each(|to| self.world.send(GATEWAY, to, ping(None).into()));
        self.tell(RESOLVER, &LogMessage::Witness { held, store_end: None });
        let nothing = LogMessage::Witness { held: Position::default(), store_end: Some(Position::default()) };
        (0..3).for_each(|index| drop(self.tell(NodeId { role: Role::Archive, index }, &nothing)));
    }

    /// Tells every sequencer something, and returns all that they say in the time that follows.
    fn tell(&mut self, from: NodeId, message: &LogMessage) -> Vec<(NodeId, LogMessage)> {
        self.topology
            .of(Role::Sequencer)
            .for_each(|to| self.world.send(from, to, Message::Log(message.clone())));
        self.wait(30)
    }

    fn wait(&mut self, duration_ms: u64) -> Vec<(NodeId, LogMessage)> {
        self.heard.take();
        if let Some(error_ms) = self.store_error_ms {
            let shown = Timestamp(self.world.wall_clock().0.saturating_add_signed(error_ms));
            for id in self.sequencers() {
                self.world.call(id, |it: &mut Sequencer, io| it.hear_store_clock(shown, io));
            }
        }
        self.world.run_for(Duration::from_millis(duration_ms));
        self.heard.take()
    }

    /// Who is announcing itself as the leader, once things have had time to settle.
    fn leader(&mut self) -> Option<NodeId> {
        self.wait(500);
        self.wait(30).into_iter().find_map(|(_, said)| match said {
            LogMessage::Status(status) => status.leader,
            _ => None,
        })
    }

    /// Proposes a bundle, and says whether it was confirmed.
    fn commit(&mut self, number: u64) -> bool {
        let heard = self.tell(GATEWAY, &proposal(number, [number]));
        acknowledgements(heard).iter().any(|(_, news)| news.through == number)
    }

    fn subscribe(
        &mut self,
        source: NodeId,
        have: u64,
        limit: u64,
        rewind: bool,
    ) -> Vec<(NodeId, LogMessage)> {
        let request = LogMessage::Subscribe { have: LogIndex(have), limit: LogIndex(limit), rewind };
        self.world.send(RESOLVER, source, Message::Log(request));
        self.wait(30)
    }
}

fn proposal(first_uncommitted: u64, numbers: impl IntoIterator<Item = u64>) -> LogMessage {
    let bundle = |number| Bundle {
        channel: CHANNEL,
        number,
        time: Default::default(),
        requests: Vec::new(),
        skew: Default::default(),
        key_proofs: Vec::new(),
    };
    LogMessage::Propose(Proposal { first_uncommitted, bundles: numbers.into_iter().map(bundle).collect() })
}

fn acknowledgements(heard: Vec<(NodeId, LogMessage)>) -> Vec<(NodeId, Committed)> {
    let news = |(from, said)| if let LogMessage::Committed(news) = said { Some((from, news)) } else { None };
    heard.into_iter().filter_map(news).collect()
}

/// What was pushed, tentatively or not.
fn linked_entries(heard: Vec<(NodeId, LogMessage)>) -> Vec<LogEntry> {
    let pushed = |(_, said)| match said {
        LogMessage::Entries { entries, .. } | LogMessage::Tentative { entries, .. } => entries,
        _ => Vec::new(),
    };
    heard.into_iter().flat_map(pushed).map(|entry| entry.decode().unwrap()).collect()
}

fn entries(heard: Vec<(NodeId, LogMessage)>) -> Vec<Command> {
    linked_entries(heard).into_iter().map(|entry| entry.command).collect()
}

/// The same, in a word for each entry.
fn commands(heard: Vec<(NodeId, LogMessage)>) -> Vec<String> {
    let word = |command| match command {
        Command::Bundle(bundle) => bundle.number.to_string(),
        other => format!("{other:?}"),
    };
    entries(heard).into_iter().map(word).collect()
}

fn bundles(heard: Vec<(NodeId, LogMessage)>) -> Vec<u64> {
    commands(heard).iter().filter_map(|word| word.parse().ok()).collect()
}

#[test]
fn confirmed_bundles_outlive_their_leader_and_each_busy_period_ends_in_one_seal() {
    let mut scene = Scene::new();
    let first = scene.leader().unwrap();
    assert!(scene.commit(0));
    scene.wait(5 * BATCH_PERIOD_MS);
    assert!(scene.commit(1));
    scene.world.kill(first);
    let second = scene.leader().unwrap();

    let heard = scene.subscribe(second, 0, u64::MAX, false);
    let mut log = commands(heard.clone());
    log.retain(|command| command != "Nothing");
    log.dedup_by(|next, one| next == "Seal" && one == "Seal");
    let time = |command| if let Command::Bundle(bundle) = command { Some(bundle.time.0) } else { None };
    let times: Vec<_> = entries(heard).into_iter().filter_map(time).collect();
    assert!(0 < times[0] && times[0] < times[1], "the leader stamped {times:?}");
    let expected = [
        "SwitchBlocks",
        "Seal",
        "EndRange",
        "0",
        "Seal",
        "EndRange",
        "1",
        "SwitchBlocks",
        "Seal",
        "EndRange",
    ];
    assert_eq!(log, expected);
    assert_eq!(commands(scene.wait(3 * BATCH_PERIOD_MS)), [""; 0], "an idle log grew");
}

/// It cannot know how many `set_date`s its predecessor has left unsealed.
#[test]
fn a_new_leader_seals_before_it_appends_the_bundles_that_waited() {
    let mut scene = Scene::new();
    let first = scene.leader().unwrap();
    scene.world.kill(first);
    for _ in 0..20 {
        scene.tell(GATEWAY, &proposal(0, [0]));
    }
    let second = scene.leader().unwrap();
    let log = commands(scene.subscribe(second, 0, u64::MAX, false));
    let term = log.rsplit(|command| command == "SwitchBlocks").next().unwrap();
    assert!(term[0] == "Seal" && term.contains(&"0".to_owned()), "{log:?}");
}

#[test]
fn the_chain_runs_on_through_pruning_and_a_change_of_leader() {
    let mut scene = Scene::new();
    let first = scene.leader().unwrap();
    assert!(scene.commit(0));
    scene.wait(2 * BATCH_PERIOD_MS);
    let mut log = linked_entries(scene.subscribe(first, 0, u64::MAX, true));
    (0..3).for_each(|index| {
        drop(scene.tell(NodeId { role: Role::Archive, index }, &LogMessage::Release(LogIndex(99))))
    });
    assert!(scene.world.report(first).unwrap().metric("log_pruned_index") > 0);
    scene.world.kill(first);
    let second = scene.leader().unwrap();
    assert!(scene.commit(1));
    log.extend(linked_entries(scene.subscribe(second, log.len() as u64, u64::MAX, true)));

    let mut hash = ChainHash::default();
    for (index, LogEntry { link, command }) in (1..).map(LogIndex).zip(&log) {
        let Some(link) = *link else { continue };
        let plain = ChainKey::of("venue").link(hash, index, &postcard::to_stdvec(command).unwrap());
        let stretch = Stretch::of(link.hash, index);
        assert_eq!(link, stretch.mark(plain));
        assert_eq!(stretch.first == index, *command == Command::SwitchBlocks);
        assert!(stretch.first == index || stretch == Stretch::of(hash, index));
        hash = link.hash;
    }
    assert_eq!(log.iter().filter(|entry| matches!(entry.command, Command::Bundle(_))).count(), 2);
}

#[test]
fn a_cold_start_is_refused_by_any_witness_that_has_more_or_has_another_history() {
    let foreign =
        |index| Position { index: LogIndex(index), hash: ChainHash([1; 32]), ..Position::default() };
    for (held, words) in
        [(foreign(99), "but resolver-0 holds entry 99"), (foreign(2), "another history than resolver-0")]
    {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        assert!(scene.commit(0));
        scene.start_cold(held);
        assert_eq!(scene.leader(), None);
        let reason =
            scene.world.report(NodeId { role: Role::Sequencer, index: 0 }).unwrap().not_ready.unwrap();
        assert!(reason.contains(words) && reason.contains("keelhaul recover"), "{reason}");
        scene.start_cold(Position::default());
        assert!(scene.leader().is_some());
    }
}

fn ping(shown: Option<(LogReceipt, Option<bool>)>) -> LogMessage {
    let testimony = shown.map(|(receipt, verdict)| Testimony {
        receipt: Some(receipt),
        seq: Default::default(),
        verdict,
    });
    LogMessage::Ping(Duration::ZERO, Duration::ZERO, testimony)
}

impl Scene {
    fn attestations(&mut self, shown: Option<(LogReceipt, Option<bool>)>) -> Vec<Attestation> {
        let attestation =
            |(_, said)| if let LogMessage::Pong(.., it) = said { it.map(|it| *it) } else { None };
        self.tell(GATEWAY, &ping(shown)).into_iter().filter_map(attestation).collect()
    }

    fn count_checked(&mut self) -> usize {
        self.attestations(None).iter().filter(|it| it.is_checked).count()
    }
}

#[test]
fn a_gateways_receipt_stops_a_log_that_was_put_back_but_a_forged_one_stops_nothing() {
    let mut scene = Scene::new();
    let id = scene.leader().unwrap();
    let copies = scene.disks.each_ref().map(SimulatedDisk::snapshot);
    assert!((0..5).all(|number| scene.commit(number)));
    let receipt = scene.attestations(None)[0].receipt;
    let forged = LogReceipt { index: receipt.index.next(), ..receipt };
    for shown in [receipt, forged] {
        scene.sequencers().into_iter().for_each(|id| scene.world.kill(id));
        scene.disks.iter().zip(&copies).for_each(|(disk, copy)| disk.restore(copy));
        scene.sequencers().into_iter().for_each(|id| scene.restart(id));
        scene.attestations(Some((shown, Some(true))));
        scene.hear_witnesses(Position::default());
        assert_eq!(scene.leader().is_none(), shown == receipt);
        let reason = scene.world.report(id).unwrap().not_ready.unwrap_or_default();
        assert_eq!(reason.contains("but gateway-0 holds entry"), shown == receipt, "{reason}");
    }
}

#[test]
fn a_receipt_that_comes_after_the_start_stops_a_log_that_was_put_back() {
    // Somewhere in between, the two logs are equally long.
    let between = (1..20).map(|bundles| (bundles, "gateway-0"));
    for (bundles, words) in
        between.chain([(0, "but gateway-0 holds entry"), (20, "another history than gateway-0")])
    {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        let copies = scene.disks.each_ref().map(SimulatedDisk::snapshot);
        assert!((0..10).all(|number| scene.commit(number)));
        let receipt = scene.attestations(None)[0].receipt;
        scene.kill_sequencers();
        scene.disks.iter().zip(&copies).for_each(|(disk, copy)| disk.restore(copy));
        scene.start_cold(Position::default());
        let leader = scene.leader().unwrap();
        assert!((0..bundles).all(|number| scene.commit(number)));

        assert!(scene.attestations(Some((receipt, Some(true)))).is_empty());
        assert_eq!(scene.count_checked(), 0);
        assert!(!scene.commit(bundles), "the log went on");
        scene.wait_seconds(2);
        let reason = scene.world.report(leader).unwrap().not_ready.unwrap();
        assert!(reason.contains(words) && reason.contains("keelhaul recover"), "{reason}");
        // The gateway restarts, and takes a receipt for the other history.
        let other = scene.attestations(None)[0].receipt;
        scene.attestations(Some((other, Some(true))));
        scene.world.kill(leader);
        scene.leader().unwrap();
        assert!(!scene.commit(bundles), "the next leader went on");
    }
}

#[derive(Clone, Copy)]
struct Given {
    signer: NodeId,
    receipt: LogReceipt,
}

impl Scene {
    fn receipts(&mut self) -> Vec<Given> {
        let given = |(signer, said)| match said {
            LogMessage::Pong(.., Some(it)) => Some(Given { signer, receipt: it.receipt }),
            _ => None,
        };
        self.tell(GATEWAY, &ping(None)).into_iter().filter_map(given).collect()
    }

    /// Commits ten bundles and starts cold, on copies from before them if `is_put_back`. Then it commits so many more.
    /// It gives each sequencer's receipt from before that start.
    fn with_late_receipts(is_put_back: bool, bundles: u64) -> (Self, Vec<Given>) {
        let mut scene = Self::new();
        scene.leader().unwrap();
        let copies = scene.disks.each_ref().map(SimulatedDisk::snapshot);
        assert!((0..10).all(|number| scene.commit(number)));
        let receipts = scene.receipts();
        scene.kill_sequencers();
        scene.disks.iter().zip(&copies).filter(|_| is_put_back).for_each(|(disk, copy)| disk.restore(copy));
        scene.start_cold(Position::default());
        scene.leader().unwrap();
        assert!((0..bundles).all(|number| scene.commit(number)));
        (scene, receipts)
    }

    fn show_to_signers(&mut self, receipts: &[Given]) {
        for &Given { signer, receipt } in receipts {
            self.world.send(GATEWAY, signer, ping(Some((receipt, Some(true)))).into());
        }
        self.wait_seconds(4);
    }

    fn prune_past(&mut self, receipts: &[Given]) {
        for index in 0..3 {
            self.tell(NodeId { role: Role::Archive, index }, &LogMessage::Release(LogIndex(999)));
        }
        for &Given { signer, receipt } in receipts {
            assert!(self.world.report(signer).unwrap().metric("log_pruned_index") > receipt.index.0);
        }
    }
}

#[test]
fn a_late_receipt_that_reaches_only_followers_stops_the_log_if_that_was_put_back() {
    for (is_put_back, bundles) in [(false, 0), (false, 20), (true, 0), (true, 20)] {
        let (mut scene, receipts) = Scene::with_late_receipts(is_put_back, bundles);
        let leader = scene.leader().unwrap();
        let receipt = receipts.iter().find(|it| it.signer == leader).unwrap().receipt;
        for follower in scene.sequencers().into_iter().filter(|&id| id != leader) {
            scene.world.send(GATEWAY, follower, ping(Some((receipt, Some(true)))).into());
        }
        scene.wait_seconds(4);
        assert_eq!(scene.commit(bundles), !is_put_back);
        let reason = scene.world.report(leader).unwrap().not_ready.unwrap_or_default();
        assert_eq!(reason.contains("gateway-0"), is_put_back, "{reason}");
    }
}

#[test]
fn a_late_receipt_for_a_pruned_entry_stops_the_log_if_that_was_put_back() {
    for (is_put_back, signer) in [false, true].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let (mut scene, receipts) = Scene::with_late_receipts(is_put_back, 20);
        scene.prune_past(&receipts);
        scene.show_to_signers(&receipts[signer..=signer]);
        assert_eq!(scene.commit(20), !is_put_back);
    }
}

#[test]
fn a_receipt_for_a_pruned_entry_stops_nothing_if_it_is_of_this_incarnation_or_forged() {
    let (mut scene, _) = Scene::with_late_receipts(false, 5);
    let receipts = scene.receipts();
    assert!((5..10).all(|number| scene.commit(number)));
    scene.prune_past(&receipts);
    let true_one = receipts[0].receipt;
    for shown in [LogReceipt { hash: ChainHash([1; 32]), ..true_one }, true_one] {
        scene.attestations(Some((shown, None)));
    }
    assert!(scene.commit(10));
}

#[test]
fn a_sequencer_that_wakes_takes_no_receipt_of_a_spare_in_its_place_for_a_proof() {
    let (mut scene, _) = Scene::with_late_receipts(false, 5);
    let leader = scene.leader().unwrap();
    let sleeper = scene.sequencers().into_iter().find(|&id| id != leader).unwrap();
    scene.world.set_paused(sleeper, true);
    scene.sequencers().into_iter().for_each(|other| scene.world.cut(other, sleeper));
    assert!((5..10).all(|number| scene.commit(number)));
    let given = scene.receipts()[0];
    let shown = ping(Some((given.receipt, None))).into();
    assert!((10..15).all(|number| scene.commit(number)));
    scene.prune_past(&[given]);
    scene.world.set_paused(sleeper, false);
    scene.world.call(sleeper, |it: &mut Sequencer, io| {
        keelhaul_protocol::Node::receive(it, GATEWAY, shown, io).unwrap()
    });
    scene.world.heal();
    scene.wait_seconds(4);
    assert!(scene.commit(15));
}

#[test]
fn a_late_receipt_for_a_pruned_entry_stops_a_fork_whose_sequencers_all_restarted_again() {
    for is_put_back in [false, true] {
        let (mut scene, receipts) = Scene::with_late_receipts(is_put_back, 20);
        for _ in 0..3 {
            scene.start_cold(Position::default());
            scene.leader().unwrap();
        }
        scene.prune_past(&receipts);
        scene.show_to_signers(&receipts);
        assert_eq!(scene.commit(20), !is_put_back);
    }
}

#[test]
fn a_late_receipt_for_a_pruned_entry_is_judged_after_every_disk_was_replaced() {
    for is_put_back in [false, true] {
        let (mut scene, receipts) = Scene::with_late_receipts(is_put_back, 20);
        for (number, id) in (20..).zip(scene.sequencers()) {
            scene.prune_past(&receipts);
            scene.world.kill(id);
            scene.disks[usize::from(id.index)] = SimulatedDisk::new();
            scene.restart(id);
            scene.wait_seconds(4);
            assert!(scene.commit(number));
        }
        scene.prune_past(&receipts);
        scene.start_cold(Position::default());
        scene.leader().unwrap();
        let renewed = scene.attestations(Some((receipts[0].receipt, Some(true))));
        assert_eq!(renewed.len(), if is_put_back { 0 } else { 3 });
        scene.wait_seconds(4);
        assert_eq!(scene.commit(23), !is_put_back);
    }
}

#[test]
fn a_late_receipt_for_a_pruned_entry_is_judged_by_sequencers_that_did_not_sign_it() {
    for is_put_back in [false, true] {
        let (mut scene, receipts) = Scene::with_late_receipts(is_put_back, 20);
        scene.prune_past(&receipts);
        scene.world.kill(receipts[0].signer);
        scene.leader().unwrap();
        scene.attestations(Some((receipts[0].receipt, Some(true))));
        scene.wait_seconds(4);
        assert_eq!(scene.commit(20), !is_put_back);
    }
}

#[test]
fn a_receipt_that_no_sequencer_can_judge_neither_passes_nor_stops_the_log() {
    let (mut scene, receipts) = Scene::with_late_receipts(false, 20);
    scene.start_cold(Position::default());
    scene.leader().unwrap();
    scene.prune_past(&receipts);
    scene.kill_sequencers();
    scene.disks.iter_mut().for_each(|disk| keelhaul_disk::Disk::remove(disk, "lineage").unwrap());
    scene.start_cold(Position::default());
    scene.leader().unwrap();
    for _ in 0..2 {
        assert!(scene.attestations(Some((receipts[0].receipt, Some(true)))).is_empty());
        scene.wait_seconds(2);
    }
    assert!(scene.commit(20));
    let fresh = scene.receipts()[0].receipt;
    assert_eq!(scene.attestations(Some((fresh, None))).len(), 3, "a restarted gateway was not taken");
}

#[test]
fn a_late_receipt_is_judged_even_if_the_copies_were_from_several_lives_before_it() {
    for put_back in [&[0][..], &[0, 1, 2]] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        let copies = scene.disks.each_ref().map(SimulatedDisk::snapshot);
        for _ in 0..4 {
            scene.start_cold(Position::default());
            scene.leader().unwrap();
        }
        assert!((0..10).all(|number| scene.commit(number)));
        let receipts = scene.receipts();
        scene.kill_sequencers();
        put_back.iter().for_each(|&index| scene.disks[index].restore(&copies[index]));
        scene.start_cold(Position::default());
        scene.leader().unwrap();
        assert!((0..40).all(|number| scene.commit(number)));
        scene.start_cold(Position::default());
        scene.leader().unwrap();
        scene.prune_past(&receipts);
        scene.show_to_signers(&receipts);
        assert_eq!(scene.commit(40), put_back.len() == 1);
    }
}

#[test]
fn a_receipt_that_a_sequencer_has_yet_to_reach_does_not_stop_it_as_leader() {
    let mut scene = Scene::new();
    let deposed = scene.leader().unwrap();
    scene.world.set_paused(deposed, true);
    assert_ne!(scene.leader().unwrap(), deposed);
    assert!((0..5).all(|number| scene.commit(number)));
    let receipt = scene.attestations(None)[0].receipt;
    scene.world.set_paused(deposed, false);
    let shown = ping(Some((receipt, None))).into();
    scene.world.call(deposed, |it: &mut Sequencer, io| {
        keelhaul_protocol::Node::receive(it, GATEWAY, shown, io).unwrap()
    });
    for number in 5..10 {
        let leader = scene.leader().unwrap();
        assert!(scene.commit(number));
        if leader == deposed {
            return;
        }
        scene.restart(leader);
    }
    panic!("it never led again");
}

#[test]
fn sequencers_remember_a_check_only_while_the_log_runs_on() {
    let mut scene = Scene::new();
    let first = scene.leader().unwrap();
    let receipt = scene.attestations(None)[0].receipt;
    for (verdict, count) in [(None, 0), (Some(true), 3), (None, 3), (Some(false), 0), (Some(true), 3)] {
        scene.attestations(Some((receipt, verdict)));
        assert_eq!(scene.count_checked(), count);
    }
    scene.world.kill(first);
    scene.wait(10_000);
    assert_eq!(scene.count_checked(), 2);
    let second = scene.leader().unwrap();
    scene.world.kill(second);
    scene.wait(10_000);
    [first, second].into_iter().for_each(|id| scene.restart(id));
    scene.hear_witnesses(Position::default());
    scene.leader().unwrap();
    assert_eq!((scene.attestations(None).len(), scene.count_checked()), (3, 0));
}

#[test]
fn a_log_gives_way_to_a_pruned_one_on_the_word_of_the_store_or_of_most_archives_but_not_of_one() {
    for (archives, is_in_store, gives_way) in [(1, false, false), (2, false, true), (0, true, true)] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        let copies = scene.disks.each_ref().map(SimulatedDisk::snapshot);
        // Each term begins a file, and only whole files are pruned for good.
        for number in 0..3 {
            scene.start_cold(Position::default());
            scene.leader().unwrap();
            assert!(scene.commit(number));
        }
        let LogReceipt { index, hash, .. } = scene.attestations(None)[0].receipt;
        let archive = |index| NodeId { role: Role::Archive, index };
        (0..3).for_each(|it| drop(scene.tell(archive(it), &LogMessage::Release(index))));
        scene.sequencers().into_iter().for_each(|id| scene.world.kill(id));
        scene.disks.iter().zip(&copies).take(2).for_each(|(disk, copy)| disk.restore(copy));
        scene.sequencers().into_iter().for_each(|id| scene.restart(id));
        let end = |is_far| {
            if is_far { Position { index, hash, ..Position::default() } } else { Position::default() }
        };
        scene.tell(RESOLVER, &LogMessage::Witness { held: end(true), store_end: None });
        for it in 0..3 {
            scene.tell(
                archive(it),
                &LogMessage::Witness { held: end(it < archives), store_end: Some(end(is_in_store)) },
            );
        }
        scene.wait(2000);
        assert_eq!(scene.leader().is_some(), gives_way);
        let report = scene.world.report(scene.sequencers()[0]).unwrap();
        assert_eq!(report.metric("log_pruned_index") > 0, gives_way);
    }
}

#[test]
fn a_leader_without_a_majority_confirms_nothing_and_falls_silent() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    scene.topology.of(Role::Sequencer).filter(|&id| id != leader).for_each(|id| scene.world.kill(id));
    assert!(!scene.commit(0));
    assert_eq!(scene.leader(), None);
}

#[test]
fn a_subscriber_is_pushed_its_window_once_until_it_rewinds_or_lapses() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    assert!((0..5).all(|number| scene.commit(number)));
    assert_eq!(commands(scene.subscribe(leader, 0, 3, false)).len(), 3);
    assert_eq!(commands(scene.subscribe(leader, 1, 4, false)).len(), 1);
    assert_eq!(commands(scene.subscribe(leader, 1, 4, true)).len(), 3);

    scene.subscribe(leader, 4, u64::MAX, false);
    assert_eq!(bundles(scene.tell(GATEWAY, &proposal(5, [5]))), [5]);
    scene.wait(500);
    assert_eq!(commands(scene.tell(GATEWAY, &proposal(6, [6]))), [""; 0]);
}

#[test]
fn only_what_a_majority_of_archives_released_is_pruned() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    assert!((0..5).all(|number| scene.commit(number)));
    let archive = |index| NodeId { role: Role::Archive, index };
    scene.tell(archive(0), &LogMessage::Release(LogIndex(5)));
    assert_eq!(commands(scene.subscribe(leader, 0, 5, true)).len(), 5);

    scene.tell(archive(2), &LogMessage::Release(LogIndex(3)));
    let heard = scene.subscribe(leader, 2, 5, true);
    assert!(heard.iter().any(|(_, said)| matches!(said, LogMessage::Pruned(LogIndex(3)))));
    assert_eq!(commands(scene.subscribe(leader, 3, 5, true)).len(), 2);
}

#[test]
fn the_leader_appends_a_channels_bundles_once_and_in_order() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    for numbers in [vec![1], vec![0, 0], vec![2], vec![0, 1, 2], vec![4]] {
        scene.tell(GATEWAY, &proposal(0, numbers));
    }
    assert_eq!(bundles(scene.subscribe(leader, 0, u64::MAX, true)), [0, 1, 2]);
    // The acknowledgement is repeated for a gateway that has missed it.
    assert_eq!(acknowledgements(scene.tell(GATEWAY, &proposal(0, [0])))[0].1.through, 2);
}

#[test]
fn a_bundle_that_overtakes_another_waits_for_it() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    for number in [2, 1, 0] {
        scene.tell(GATEWAY, &proposal(0, [number]));
    }
    assert_eq!(bundles(scene.subscribe(leader, 0, u64::MAX, true)), [0, 1, 2]);
}

/// The gateway sends each bundle once, so the heir must have kept it.
#[test]
fn an_heir_commits_a_late_bundle_within_a_few_round_trips_however_often_the_leader_stalls() {
    let mut scene = Scene::new();
    for number in 0..8 {
        let leader = scene.leader().unwrap();
        scene.world.set_paused(leader, true);
        for sequencer in scene.topology.of(Role::Sequencer) {
            scene.world.send(GATEWAY, sequencer, proposal(number, [number]).into());
        }
        let news = acknowledgements(scene.wait(16));
        assert!(news.iter().any(|(_, news)| news.through == number), "stall {number}");
        scene.world.set_paused(leader, false);
        scene.wait(400);
    }
}

#[test]
fn a_late_bundle_does_not_unseat_a_leader_that_was_only_idle() {
    let mut scene = Scene::new();
    let leader = scene.leader();
    for number in 0..20 {
        assert!(scene.commit(number));
        scene.wait(number);
    }
    assert_eq!(scene.world.report(leader.unwrap()).unwrap().metric("term"), 1);
}

/// A push for each bundle made the leader's machine stall.
#[test]
fn a_subscriber_is_pushed_one_message_for_each_batch() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    scene.subscribe(leader, 0, u64::MAX, true);
    for number in 0..200 {
        scene.world.send(GATEWAY, leader, proposal(0, [number]).into());
        scene.world.run_for(Duration::from_micros(100));
    }
    let heard = scene.heard.take();
    let pushes = heard.iter().filter(|(_, said)| matches!(said, LogMessage::Tentative { .. })).count();
    assert!((8..=12).contains(&pushes), "{pushes} in 20 ms");
}

#[test]
fn a_saturated_leader_leaves_the_pushing_to_its_followers_until_its_load_falls() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let follower = scene.topology.of(Role::Sequencer).find(|&id| id != leader).unwrap();
    for number in 0..3 {
        let LogMessage::Propose(mut large) = proposal(0, [number]) else { unreachable!() };
        large.bundles[0].key_proofs = vec![KeyProof::of("a key"); 2_000_000 / size_of::<KeyProof>()];
        scene.world.send(GATEWAY, leader, LogMessage::Propose(large).into());
    }
    scene.wait(10);
    assert!(bundles(scene.subscribe(leader, 0, u64::MAX, true)).is_empty());
    assert_eq!(bundles(scene.subscribe(follower, 0, u64::MAX, true)), [0, 1, 2]);
    assert_eq!(bundles(scene.wait(200)), [0, 1, 2]);
}

fn held(heard: Vec<(NodeId, LogMessage)>) -> Vec<(NodeId, u64)> {
    let before =
        |(from, said)| if let LogMessage::Holds(CHANNEL, it) = said { Some((from, it)) } else { None };
    heard.into_iter().filter_map(before).collect()
}

#[test]
fn the_leader_says_which_bundles_it_holds_while_they_wait_for_their_commit() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let followers = Vec::from_iter(scene.topology.of(Role::Sequencer).filter(|&id| id != leader));
    followers.iter().for_each(|&id| scene.world.set_paused(id, true));
    scene.tell(GATEWAY, &proposal(0, [0, 1, 3]));
    assert_eq!(held(scene.tell(GATEWAY, &ping(None))), [(leader, 2)]);
    followers.iter().for_each(|&id| scene.world.set_paused(id, false));
    scene.wait(30);
    assert_eq!(held(scene.tell(GATEWAY, &ping(None))), []);

    let LogMessage::Propose(relayed) = proposal(2, [2, 3]) else { unreachable!() };
    scene.world.send(GATEWAY, followers[0], LogMessage::Relay(relayed).into());
    assert_eq!(held(scene.wait(30)), [(leader, 4), (followers[0], 4)]);
}

/// The gateway sends each bundle once.
#[test]
fn bundles_that_find_the_log_full_wait_for_its_slow_followers() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let followers = Vec::from_iter(scene.topology.of(Role::Sequencer).filter(|&id| id != leader));
    followers.iter().for_each(|&id| scene.world.set_slow(id, Some(Duration::from_millis(40))));
    for number in 0..24 {
        let LogMessage::Propose(mut large) = proposal(0, [number]) else { unreachable!() };
        large.bundles[0].key_proofs = vec![KeyProof::of("a key"); 1_500_000 / size_of::<KeyProof>()];
        scene.world.send(GATEWAY, leader, LogMessage::Propose(large).into());
        scene.wait(1);
    }
    let last = acknowledgements(scene.wait(1_000)).pop();
    assert_eq!(last.map(|(_, news)| news.through), Some(23));
}

#[test]
fn a_follower_relays_a_proposal_and_its_acknowledgement() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let follower = scene.topology.of(Role::Sequencer).find(|&id| id != leader).unwrap();
    let LogMessage::Propose(proposal) = proposal(0, [0]) else { unreachable!() };
    scene.world.send(GATEWAY, follower, LogMessage::Relay(proposal).into());
    let news = Committed { channel: CHANNEL, through: 0, was_relayed: true };
    assert!(acknowledgements(scene.wait(30)).contains(&(follower, news)));
}

#[test]
fn an_entry_is_pushed_before_it_is_committed_and_confirmed_only_if_it_is() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let is_confirmed = |heard: &[(NodeId, LogMessage)]| {
        heard.iter().any(|(_, said)| matches!(said, LogMessage::Confirm { .. }))
    };
    scene.subscribe(leader, 0, u64::MAX, true);
    let heard = scene.tell(GATEWAY, &proposal(0, [0]));
    assert!(is_confirmed(&heard));
    assert_eq!(bundles(heard), [0]);

    scene.wait(2 * BATCH_PERIOD_MS);
    scene.topology.of(Role::Sequencer).for_each(|other| scene.world.cut(leader, other));
    scene.world.send(GATEWAY, leader, proposal(1, [1]).into());
    let mut heard = scene.wait(330);
    scene.world.heal();
    heard.extend(scene.subscribe(leader, 0, 0, false));
    assert!(!is_confirmed(&heard));
    assert_eq!(bundles(heard), [1]);
    assert_eq!(bundles(scene.subscribe(leader, 0, u64::MAX, true)), [0]);
}

#[test]
fn a_poster_can_halt_the_venue_only_with_the_referees_order() {
    let mut scene = Scene::new();
    let (leader, poster) = (scene.leader().unwrap(), NodeId { role: Role::Poster, index: 0 });
    let mut halts_after = |order| {
        scene.tell(poster, &LogMessage::ProposeHalt(order));
        entries(scene.subscribe(leader, 0, 100, true)).iter().any(|entry| matches!(entry, Command::Halt(_)))
    };
    let genuine = HALT_KEY.sign(BatchNumber(3));
    assert!(!halts_after(HaltKey([0; 32]).sign(BatchNumber(3))));
    assert!(!halts_after(HaltOrder { batch: BatchNumber(4), ..genuine }));
    assert!(halts_after(genuine));
}

#[test]
fn a_ruling_is_appended_only_if_its_proposer_has_seen_the_last_even_under_another_leader() {
    let (mut scene, resolver) = (Scene::new(), NodeId { role: Role::Resolver, index: 0 });
    let propose = |scene: &mut Scene, seen| {
        scene.tell(resolver, &LogMessage::ProposeRuling(LogIndex(seen), Ruling::Stand(LogIndex(0))));
        let leader = scene.leader().unwrap();
        let log = entries(scene.subscribe(leader, 0, 100, true));
        (log.len() as u64, log.iter().filter(|entry| matches!(entry, Command::Ruling(_))).count())
    };
    let (before, _) = propose(&mut scene, 1_000);
    assert_eq!([propose(&mut scene, before).1, propose(&mut scene, before).1], [1, 1]);
    let leader = scene.leader().unwrap();
    scene.depose(leader);
    let (end, count) = propose(&mut scene, before);
    assert_eq!([count, propose(&mut scene, end).1], [1, 2]);
}

const HOUR_MS: i64 = 3_600_000;
const MONTH_MS: i64 = 720 * HOUR_MS;

impl Scene {
    fn set_clock_errors(&mut self, error_ms: i64) {
        self.topology.of(Role::Sequencer).for_each(|id| self.world.set_wall_clock_error(id, error_ms));
    }

    fn sequencers(&self) -> Vec<NodeId> {
        self.topology.of(Role::Sequencer).collect()
    }

    fn restart(&mut self, id: NodeId) {
        let disk = Box::new(self.disks[usize::from(id.index)].clone());
        let sequencer = Sequencer::new(id, &self.topology, Settings::default(), "venue", HALT_KEY, disk);
        self.world.start(id, sequencer.unwrap());
    }

    /// Why the first sequencer is not ready.
    fn complaint(&self) -> String {
        self.world.report(self.sequencers()[0]).unwrap().not_ready.unwrap_or_default()
    }

    fn is_waiting_for_clocks(&self) -> bool {
        self.world.report(self.sequencers()[0]).unwrap().metric("waiting_for_clocks") > 0
    }

    /// Commits a bundle, and says by how many seconds its stamp and the clocks that it shows are ahead of the truth.
    fn last_stamp(&mut self, number: u64) -> (i64, i64) {
        let leader = self.leader().unwrap();
        assert!(self.commit(number));
        let bundle = |command| if let Command::Bundle(bundle) = command { Some(bundle) } else { None };
        let last =
            entries(self.subscribe(leader, 0, u64::MAX, true)).into_iter().filter_map(bundle).next_back();
        let Bundle { time, skew, .. } = last.unwrap();
        let ahead = |time: u64| (time as i64 - self.world.wall_clock().0 as i64 + 500).div_euclid(1_000);
        (ahead(time.0), ahead(skew.added_to(time).0))
    }

    /// Does what `keelhaul resume --confirm` does, but reaches only the first sequencer.
    fn confirm_clocks(&mut self) {
        let id = self.sequencers()[0];
        let mut tell =
            |order| self.world.call(id, |it: &mut Sequencer, io| it.answer_operator(order, io).unwrap());
        for (_, order) in operator::confirm_clocks(&[(id, tell(None))].into()) {
            tell(Some(order));
        }
    }

    fn depose(&mut self, leader: NodeId) {
        self.topology.of(Role::Sequencer).for_each(|other| self.world.cut(leader, other));
        self.wait(500);
        self.world.heal();
    }

    /// Commits a bundle, and says by how many whole seconds the log's time is then ahead of the truth.
    fn seconds_ahead(&mut self, number: u64) -> i64 {
        let leader = self.leader().unwrap();
        assert!(self.commit(number));
        let time = |command| if let Command::Bundle(bundle) = command { Some(bundle.time.0) } else { None };
        let stamps = entries(self.subscribe(leader, 0, u64::MAX, true)).into_iter().filter_map(time);
        (stamps.max().unwrap() as i64 - self.world.wall_clock().0 as i64 + 100).div_euclid(1_000)
    }
}

#[test]
fn one_wrong_clock_does_not_take_the_logs_time_with_it_however_long_it_is_wrong() {
    for error_ms in [MONTH_MS, -MONTH_MS] {
        let mut scene = Scene::new();
        let leader = scene.leader().unwrap();
        scene.world.set_wall_clock_error(leader, error_ms);
        scene.wait(40_000);
        assert!((-1..=1).contains(&scene.seconds_ahead(0)));
    }
}

#[test]
fn a_short_jump_of_every_clock_is_ignored_through_elections_and_a_restart() {
    let mut scene = Scene::new();
    let restarted = scene.leader().unwrap();
    scene.set_clock_errors(MONTH_MS);
    assert_eq!(scene.seconds_ahead(0), 0);
    let disk = Box::new(SimulatedDisk::new());
    let fresh = Sequencer::new(restarted, &scene.topology, Settings::default(), "venue", HALT_KEY, disk);
    scene.world.start(restarted, fresh.unwrap());
    assert_eq!(scene.seconds_ahead(1), 0);
    // The one that has never seen the right time must lead too.
    while let Some(leader) = scene.leader().filter(|&leader| leader != restarted) {
        scene.depose(leader);
    }
    assert!((0..=1).contains(&scene.seconds_ahead(2)));
    scene.set_clock_errors(0);
    scene.wait(60_000);
    assert_eq!(scene.seconds_ahead(3), 0);
}

#[test]
fn a_jump_of_hours_is_ignored_however_long_it_lasts_unless_an_operator_confirms_it() {
    for error_ms in [MONTH_MS, 2 * HOUR_MS, -2 * HOUR_MS] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.set_clock_errors(error_ms);
        scene.wait(120_000);
        assert_eq!(scene.seconds_ahead(0), 0);
        assert!(scene.complaint().contains("keelhaul resume --confirm"), "{}", scene.complaint());
        scene.confirm_clocks();
        assert_eq!(scene.seconds_ahead(1), error_ms.max(0) / 1_000);
        assert_eq!(scene.complaint(), "");
    }
}

#[test]
fn a_small_jump_that_passes_within_half_a_minute_leaves_no_trace() {
    for error_ms in [300_000, 4_000, -4_000] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.wait(40_000);
        scene.set_clock_errors(error_ms);
        scene.wait(28_000);
        assert_eq!(scene.seconds_ahead(0), 0);
    }
}

#[test]
fn a_small_correction_is_taken_by_a_tenth_of_the_time_that_passes() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    scene.set_clock_errors(20_000);
    scene.wait(130_000);
    assert_eq!(scene.seconds_ahead(0), 10);
    scene.wait(200_000);
    assert_eq!(scene.seconds_ahead(1), 20);
}

#[test]
fn a_jump_that_most_sequencers_make_and_restart_in_is_ignored() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    for id in scene.sequencers().into_iter().take(2) {
        scene.world.set_wall_clock_error(id, MONTH_MS);
        scene.restart(id);
    }
    scene.wait(1_000);
    scene.hear_witnesses(Position::default());
    assert_eq!(scene.seconds_ahead(0), 0);
}

#[test]
fn a_short_jump_that_all_restart_in_is_waited_out() {
    for error_ms in [MONTH_MS, 9 * HOUR_MS, -HOUR_MS] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.set_clock_errors(error_ms);
        scene.start_cold(Position::default());
        scene.wait(15_000);
        assert!(!scene.commit(0));
        assert!(scene.complaint().contains("the venue's last time"), "{}", scene.complaint());
        assert_eq!(scene.leader(), None, "gateways must refuse");
        scene.set_clock_errors(0);
        assert_eq!(scene.seconds_ahead(0), 0);
    }
}

#[test]
fn a_stop_of_a_long_weekend_needs_no_wait_and_only_a_longer_one_an_operator() {
    for (stop_ms, wait_ms) in [(60_000, 0), (10 * HOUR_MS, 0), (110 * HOUR_MS, 0), (MONTH_MS, 60_000)] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.sequencers().into_iter().for_each(|id| scene.world.kill(id));
        scene.wait(stop_ms as u64);
        scene.start_cold(Position::default());
        scene.wait(wait_ms);
        if stop_ms == MONTH_MS {
            assert_eq!(scene.leader(), None);
            scene.confirm_clocks();
        }
        assert_eq!(scene.seconds_ahead(0), 0);
    }
}

#[test]
fn a_leader_that_wakes_first_from_a_pause_stamps_nothing_with_a_time_from_before_it() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    scene.sequencers().into_iter().for_each(|id| scene.world.set_paused(id, true));
    scene.wait(15_000);
    scene.world.set_paused(leader, false);
    scene.world.send(GATEWAY, leader, proposal(0, [0]).into());
    scene.wait(1);
    scene.sequencers().into_iter().for_each(|id| scene.world.set_paused(id, false));
    assert!((-1..=0).contains(&scene.seconds_ahead(0)));
}

#[test]
fn a_jump_while_all_are_paused_for_a_moment_is_not_taken_for_a_stop() {
    for error_ms in [9 * HOUR_MS, -HOUR_MS] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.sequencers().into_iter().for_each(|id| scene.world.set_paused(id, true));
        scene.set_clock_errors(error_ms);
        scene.wait(15_000);
        scene.sequencers().into_iter().for_each(|id| scene.world.set_paused(id, false));
        scene.wait(40_000);
        assert_eq!(scene.seconds_ahead(0), 0);
    }
}

#[test]
fn sequencers_that_all_start_with_slow_clocks_go_on_from_their_saved_time_unless_the_store_objects() {
    for (store_error_ms, wait_ms) in [(Some(-600_000), 0), (None, 3_000)] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.kill_sequencers();
        scene.set_clock_errors(-600_000);
        scene.store_error_ms = store_error_ms;
        scene.start_cold(Position::default());
        scene.wait(wait_ms);
        assert!((-2..=0).contains(&(scene.seconds_ahead(0) + wait_ms as i64 / 1_000)));
    }
}

#[test]
fn one_slow_clock_holds_nothing_back_when_another_sequencer_is_dead_or_restarts() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let followers: Vec<_> = scene.sequencers().into_iter().filter(|&id| id != leader).collect();
    scene.world.kill(followers[0]);
    scene.world.set_wall_clock_error(followers[1], -60_000);
    scene.wait(45_000);
    assert_eq!(scene.seconds_ahead(0), 0);
    scene.world.set_wall_clock_error(followers[1], 0);
    scene.restart(followers[0]);
    scene.wait(5_000);
    assert_eq!(scene.seconds_ahead(1), 0);
}

#[test]
fn one_machine_whose_uptime_jumps_with_its_clock_does_not_take_the_others_along() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    scene.world.set_wall_clock_error(leader, HOUR_MS);
    scene.world.jump_clock(leader, Duration::from_millis(HOUR_MS as u64));
    scene.world.send(GATEWAY, leader, proposal(0, [0]).into());
    assert_eq!(scene.seconds_ahead(1), 0);
}

#[test]
fn one_sequencer_that_saw_a_jump_outweighs_all_that_started_during_it() {
    let mut scene = Scene::new();
    let witness = scene.leader().unwrap();
    scene.set_clock_errors(MONTH_MS);
    scene.wait(500);
    for (id, number) in scene.topology.clone().of(Role::Sequencer).filter(|&id| id != witness).zip(0..) {
        let disk = Box::new(SimulatedDisk::new());
        let fresh = Sequencer::new(id, &scene.topology, Settings::default(), "venue", HALT_KEY, disk);
        scene.world.start(id, fresh.unwrap());
        scene.wait(1_000);
        assert_eq!(scene.seconds_ahead(number), 0);
    }
    while scene.leader() == Some(witness) {
        scene.depose(witness);
    }
    assert_eq!(scene.seconds_ahead(9), 0);
}

#[test]
fn machines_that_were_suspended_go_on_at_once() {
    for (are_all, sleep_ms) in [(false, 60_000), (true, MONTH_MS)] {
        let mut scene = Scene::new();
        let leader = scene.leader().unwrap();
        let sleepers = if are_all { scene.sequencers() } else { vec![leader] };
        sleepers.iter().for_each(|&id| scene.world.set_paused(id, true));
        scene.wait(sleep_ms as u64);
        sleepers.iter().for_each(|&id| scene.world.set_paused(id, false));
        scene.hear_witnesses(Position::default());
        assert_eq!(scene.seconds_ahead(0), 0);
    }
}

#[test]
fn one_saved_time_that_is_old_or_damaged_neither_stops_a_start_nor_lets_a_jump_in() {
    for is_damaged in [false, true] {
        let mut scene = Scene::new();
        let leader = scene.leader().unwrap();
        scene.sequencers().into_iter().for_each(|id| scene.world.kill(id));
        let disk = &mut scene.disks[usize::from(leader.index)].clone();
        match is_damaged {
            true => keelhaul_disk::record::replace(disk, "reckoning", b"?").unwrap(),
            false => keelhaul_sequencer::save_reckoning(disk, keelhaul_protocol::Timestamp(1)).unwrap(),
        }
        scene.set_clock_errors(MONTH_MS);
        scene.start_cold(Position::default());
        scene.wait(40_000);
        assert!(!scene.commit(0));
        scene.set_clock_errors(0);
        scene.leader().unwrap();
        assert!(scene.commit(0));
        assert_eq!(scene.seconds_ahead(1), 0);
    }
}

#[test]
fn a_sequencer_without_a_majority_tells_the_time_only_if_it_has_kept_it() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    scene.sequencers()[1..].iter().for_each(|&id| scene.world.kill(id));
    scene.set_clock_errors(-HOUR_MS);
    scene.wait(60_000);
    let errors_ms = |scene: &mut Scene| -> Vec<_> {
        let now = scene.world.wall_clock().0;
        let error = |(_, said)| {
            if let LogMessage::Time(_, time, false) = said { Some(time.0.abs_diff(now)) } else { None }
        };
        scene.tell(RESOLVER, &LogMessage::AskTime(Duration::ZERO)).into_iter().filter_map(error).collect()
    };
    let errors = errors_ms(&mut scene);
    assert!(matches!(errors[..], [0..1_000]), "{errors:?}");
    scene.restart(scene.sequencers()[0]);
    assert!(errors_ms(&mut scene).is_empty());
}

/// Either clock may be the wrong one. To take the later could freeze the log's time, and the earlier could revive keys.
#[test]
fn two_clocks_that_differ_wait_after_a_stop_until_one_is_corrected_or_the_third_returns() {
    for is_corrected in [true, false] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        let [_, wrong, gone] = scene.sequencers()[..] else { unreachable!() };
        scene.world.set_wall_clock_error(wrong, 20_000);
        scene.sequencers().into_iter().for_each(|id| scene.world.kill(id));
        scene.sequencers()[..2].iter().for_each(|&id| scene.restart(id));
        scene.wait(40_000);
        assert!(scene.is_waiting_for_clocks());
        match is_corrected {
            true => scene.world.set_wall_clock_error(wrong, 0),
            false => scene.restart(gone),
        }
        scene.wait(1_000);
        assert!(!scene.is_waiting_for_clocks());
    }
}

/// The sequencers see just what they would after a stop of nine hours.
#[test]
fn a_jump_that_all_restart_in_is_believed_if_the_store_shares_it_and_an_operator_can_take_it_back() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    scene.set_clock_errors(9 * HOUR_MS);
    scene.store_error_ms = Some(9 * HOUR_MS);
    scene.start_cold(Position::default());
    scene.wait(35_000);
    scene.store_error_ms = Some(0);
    scene.set_clock_errors(0);
    assert_eq!(scene.seconds_ahead(0), 9 * 3_600);
    scene.wait(35_000);
    assert!(scene.complaint().contains("keelhaul resume --confirm"), "{}", scene.complaint());
    scene.confirm_clocks();
    scene.wait(500);
    assert_eq!(scene.last_stamp(1), (0, 0));
}

/// The sequencers see just what they would if their clocks had been fast, and were corrected.
#[test]
fn a_wrong_step_of_some_minutes_is_followed_while_it_lasts_and_leaves_no_trace() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    scene.set_clock_errors(-300_000);
    scene.wait(180_000);
    assert!(matches!(scene.last_stamp(0), (-15..=-14, -300)));
    scene.set_clock_errors(0);
    assert!(matches!(scene.last_stamp(1), (-15..=-14, 0)), "right ids are taken at once");
    scene.wait(200_000);
    assert_eq!(scene.last_stamp(2), (0, 0));
}

impl Scene {
    fn kill_sequencers(&mut self) {
        self.sequencers().into_iter().for_each(|id| self.world.kill(id));
    }

    /// Stops them all for so long, and starts them with clocks that are so far ahead.
    fn stop_and_start(&mut self, stop_ms: i64, error_ms: i64) {
        self.kill_sequencers();
        self.set_clock_errors(error_ms);
        self.wait(stop_ms as u64);
        self.start_cold(Position::default());
    }

    /// The store's clock is read each second meanwhile, as the lease has it.
    fn wait_seconds(&mut self, count: u32) {
        (0..count).for_each(|_| drop(self.wait(1_000)));
    }
}

#[test]
fn a_lasting_jump_that_every_sequencer_restarts_in_is_told_from_a_stop_by_the_stores_clock() {
    let jumps = [(0, 20_000), (0, 80_000), (0, 9 * HOUR_MS), (60_000, -600_000), (9 * HOUR_MS, -9 * HOUR_MS)];
    for (stop_ms, error_ms) in jumps.into_iter().chain([(10 * HOUR_MS, -9 * HOUR_MS)]) {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.stop_and_start(stop_ms, error_ms);
        scene.wait_seconds(40);
        assert!(!scene.commit(0), "a jump of {error_ms} ms was believed");
        assert!(scene.complaint().contains("the store's clock"), "{}", scene.complaint());
        scene.wait(1_000);
        scene.set_clock_errors(0);
        assert_eq!(scene.last_stamp(0), (0, 0));
    }
}

#[test]
fn a_store_whose_clock_is_always_wrong_or_has_been_corrected_still_bears_out_a_weekends_stop() {
    for (before_ms, after_ms) in [(3 * HOUR_MS, 3 * HOUR_MS), (-MONTH_MS, -MONTH_MS), (300_000, 0)] {
        let mut scene = Scene::new();
        scene.store_error_ms = Some(before_ms);
        scene.wait_seconds(12);
        scene.store_error_ms = Some(after_ms);
        scene.stop_and_start(60 * HOUR_MS, 0);
        assert_eq!(scene.last_stamp(0), (0, 0));
    }
}

#[test]
fn a_slow_store_whose_clock_is_always_wrong_bears_out_a_stop_but_no_jump() {
    // The store's error, how long before a renewal's end it stamps the write, and the jump of the sequencers' clocks.
    for (error_ms, age_ms, jump_ms) in
        [(-30_000, 0, 0), (30_000, 7_000, 0), (-30_000, 0, 13_000), (-30_000, 0, -6_000)]
    {
        let read_slowly = |scene: &mut Scene| {
            for _ in 0..12 {
                let earliest = Timestamp(scene.world.wall_clock().0.saturating_add_signed(error_ms - age_ms));
                let shown = StoreTime { earliest, width: Duration::from_secs(7) };
                for id in scene.sequencers() {
                    scene.world.call(id, |it: &mut Sequencer, io| it.hear_store_clock(shown, io));
                }
                scene.wait(1_000);
            }
        };
        let mut scene = Scene::new();
        scene.store_error_ms = Some(error_ms);
        scene.wait_seconds(12);
        scene.store_error_ms = None;
        scene.stop_and_start(600_000, jump_ms);
        read_slowly(&mut scene);
        assert_eq!(scene.commit(0), jump_ms == 0, "{error_ms} ms off, and a jump of {jump_ms} ms");
        scene.store_error_ms = Some(error_ms);
        scene.stop_and_start(600_000, 0);
        scene.wait_seconds(5);
        assert!(scene.commit(1), "slow readings spoiled the saved offset");
    }
}

#[test]
fn a_store_whose_clock_is_always_wrong_bears_out_a_stop_whichever_disk_has_forgotten_that() {
    for forgetful in 0..3 {
        let mut scene = Scene::new();
        scene.store_error_ms = Some(30_000);
        scene.wait_seconds(12);
        scene.kill_sequencers();
        keelhaul_disk::Disk::remove(&mut scene.disks[forgetful], "store-skew").unwrap();
        scene.stop_and_start(10_000, 0);
        scene.wait_seconds(5);
        assert!(scene.commit(0), "sequencer-{forgetful}");
    }
}

#[test]
fn a_jump_of_the_stores_clock_never_sets_the_time_and_an_operator_can_overrule_it() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    scene.store_error_ms = Some(9 * HOUR_MS);
    scene.stop_and_start(60_000, 0);
    scene.wait_seconds(5);
    assert!(!scene.commit(0));
    scene.wait(1_000);
    scene.confirm_clocks();
    assert_eq!(scene.last_stamp(0), (0, 0));
    scene.store_error_ms = Some(-MONTH_MS);
    scene.wait_seconds(40);
    assert_eq!(scene.last_stamp(1), (0, 0));
}

#[test]
fn while_the_store_is_away_only_a_short_stop_is_believed() {
    for (stop_ms, is_believed) in [(60_000, true), (600_000, false)] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.store_error_ms = None;
        scene.stop_and_start(stop_ms, 0);
        scene.wait_seconds(40);
        assert_eq!(scene.commit(0), is_believed);
        scene.wait(1_000);
        scene.store_error_ms = Some(0);
        assert_eq!(scene.last_stamp(u64::from(is_believed)), (0, 0));
    }
}

/// The leader's own clock, whether it was wrong too or not, is outvoted by what its peers said before the correction.
#[test]
fn a_bundle_just_after_a_correction_of_the_clocks_is_not_stamped_as_before_it() {
    for (leaders_error_ms, are_paused) in [(120_000, true), (120_000, false), (0, true), (0, false)] {
        let mut scene = Scene::new();
        scene.leader().unwrap();
        scene.set_clock_errors(120_000);
        scene.wait(1_000);
        scene.confirm_clocks();
        assert_eq!(scene.last_stamp(0), (120, 120));
        let leader = scene.leader().unwrap();
        scene.world.set_wall_clock_error(leader, leaders_error_ms);
        scene.wait(1_000);
        let followers: Vec<_> = scene.sequencers().into_iter().filter(|&id| id != leader).collect();
        followers.iter().for_each(|&id| scene.world.set_paused(id, are_paused));
        scene.set_clock_errors(0);
        scene.tell(GATEWAY, &proposal(1, [1]));
        followers.iter().for_each(|&id| scene.world.set_paused(id, false));
        scene.wait(100);
        let skew = |command| match command {
            Command::Bundle(bundle) if bundle.number == 1 => Some(bundle.skew),
            _ => None,
        };
        let skew = entries(scene.subscribe(leader, 0, u64::MAX, true)).into_iter().find_map(skew).unwrap();
        assert!(skew.size() > Duration::from_secs(60), "the stamp goes by the clocks as they were");
    }
}

#[test]
fn a_leader_whose_own_clock_is_wrong_or_flaps_commits_within_moments() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    for number in 0..100 {
        scene.world.set_wall_clock_error(leader, [HOUR_MS, HOUR_MS, -MONTH_MS][number as usize % 3]);
        assert!(scene.commit(number));
    }
    assert_eq!(scene.last_stamp(100), (0, 0));
}

#[test]
fn a_jump_that_was_confirmed_and_taken_back_does_not_hold_up_the_next_start() {
    let mut scene = Scene::new();
    scene.leader().unwrap();
    for error_ms in [9 * HOUR_MS, 0] {
        scene.set_clock_errors(error_ms);
        scene.wait(1_000);
        scene.confirm_clocks();
        scene.wait_seconds(11);
    }
    scene.stop_and_start(0, 0);
    assert_eq!(scene.last_stamp(0), (0, 0));
}

/// The gateway has one bundle in flight, and repeats it after pauses that have grown.
#[test]
fn a_leader_whose_own_clock_is_wrong_commits_though_its_peers_are_far_away() {
    let mut scene = Scene::new();
    let settings = Settings { election_ms: 200, ..Settings::default() };
    for (id, disk) in scene.sequencers().into_iter().zip(scene.disks.clone()) {
        let sequencer = Sequencer::new(id, &scene.topology, settings, "venue", HALT_KEY, Box::new(disk));
        scene.world.start(id, sequencer.unwrap());
        let distance = Duration::from_millis(30);
        scene.sequencers().into_iter().for_each(|peer| scene.world.set_distance(id, peer, distance));
    }
    scene.hear_witnesses(Position::default());
    scene.wait(2_000);
    let leader = scene.leader().unwrap();
    let mut commits = |number, error_ms| {
        scene.world.set_wall_clock_error(leader, error_ms);
        (0..20).any(|_| scene.commit(number) || !acknowledgements(scene.wait(200)).is_empty())
    };
    assert!(commits(0, 0));
    assert!(commits(1, 10_000), "the bundle was never committed");
}

/// No two clocks are ever wrong at once, but the first one's last answer is still fresh when the second goes wrong.
#[test]
fn two_clocks_that_are_wrong_one_after_the_other_make_no_majority() {
    for is_second_the_leaders in [true, false] {
        let mut scene = Scene::new();
        let leader = scene.leader().unwrap();
        let peers: Vec<_> = scene.sequencers().into_iter().filter(|&id| id != leader).collect();
        scene.world.set_wall_clock_error(peers[0], 70_000);
        scene.wait(1_000);
        scene.world.kill(peers[0]);
        scene.world.set_wall_clock_error(peers[0], 0);
        scene.world.set_wall_clock_error(if is_second_the_leaders { leader } else { peers[1] }, 70_000);
        let (stamp_ahead, clocks_ahead) = scene.last_stamp(0);
        scene.wait(2_000);
        assert_eq!((stamp_ahead, scene.last_stamp(1)), (0, (0, 0)));
        assert_eq!(clocks_ahead, 0, "the two made a majority");
    }
}

#[test]
fn newcomers_that_have_not_started_are_not_needed_to_tell_the_time() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    let mut grown =
        Topology { founders: scene.topology.of(Role::Sequencer).collect(), ..scene.topology.clone() };
    grown.nodes.extend([3, 4].map(|index| NodeId { role: Role::Sequencer, index }));
    scene.world.reconfigure(&grown);
    scene.world.kill(leader);
    scene.wait(5_000);
    assert!(scene.commit(0));
}

#[test]
#[should_panic(expected = "the venue waits for its store")]
fn known_issue_a_venue_restarts_by_itself_after_ten_minutes_though_its_store_is_away() {
    let mut scene = Scene::new();
    scene.store_error_ms = Some(0);
    scene.wait_seconds(12);
    assert!(scene.commit(0));
    scene.store_error_ms = None;
    scene.stop_and_start(600_000, 0);
    scene.wait_seconds(60);
    assert!(scene.commit(1), "the venue waits for its store");
}
