//! Three sequencers, as gateways, resolvers and archives see them.

use std::{cell::RefCell, rc::Rc, time::Duration};

use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Message, NodeId, Role, Topology,
    log::{Bundle, Channel, Command, LogIndex, LogMessage},
};
use keelhaul_sequencer::{Sequencer, Settings};
use keelhaul_sim_world::{Delivery, World};

const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };
const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const CHANNEL: Channel = Channel { gateway: GATEWAY, nonce: 7, opened: LogIndex(0) };
const BATCH_PERIOD_MS: u64 = 100;

struct Scene {
    world: World,
    topology: Topology,
    /// What sequencers have said to other roles, and who said it.
    heard: Rc<RefCell<Vec<(NodeId, LogMessage)>>>,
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
        for id in three(Role::Sequencer) {
            let disk = Box::new(SimulatedDisk::new());
            world.start(id, Sequencer::new(id, &topology, Settings::default(), disk).unwrap());
        }
        let record = heard.clone();
        world.set_filter(move |from, _, message| {
            if let (Role::Sequencer, Message::Log(message)) = (from.role, message) {
                record.borrow_mut().push((from, message.clone()));
            }
            Delivery::Pass
        });
        Self { world, topology, heard }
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
        self.world.run_for(Duration::from_millis(duration_ms));
        self.heard.take()
    }

    /// Who is announcing itself as the leader, once things have had time to settle.
    fn leader(&mut self) -> Option<NodeId> {
        self.wait(500);
        self.wait(30)
            .into_iter()
            .find(|(_, said)| matches!(said, LogMessage::Leading { .. }))
            .map(|(id, _)| id)
    }

    /// Proposes a bundle, and says whether it was confirmed.
    fn commit(&mut self, wanted: u64) -> bool {
        let heard = self.tell(GATEWAY, &LogMessage::Propose(bundle(wanted)));
        heard.iter().any(|(_, said)| matches!(said, LogMessage::Committed { channel: CHANNEL, number } if *number == wanted))
    }

    fn follow(&mut self, source: NodeId, have: u64, limit: u64, rewind: bool) -> Vec<(NodeId, LogMessage)> {
        let follow = LogMessage::Follow { have: LogIndex(have), limit: LogIndex(limit), rewind };
        self.world.send(RESOLVER, source, Message::Log(follow));
        self.wait(30)
    }
}

fn bundle(number: u64) -> Command {
    Command::Bundle(Bundle { channel: CHANNEL, number, requests: Vec::new(), time: Default::default() })
}

fn commands(heard: Vec<(NodeId, LogMessage)>) -> Vec<Command> {
    let pushed =
        |(_, said)| if let LogMessage::Entries { commands, .. } = said { commands } else { Vec::new() };
    heard.into_iter().flat_map(pushed).collect()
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

    let mut log = commands(scene.follow(second, 0, u64::MAX, false));
    log.retain(|command| *command != Command::Nothing);
    log.dedup_by(|next, one| *next == Command::Seal && *one == Command::Seal);
    let mut times = Vec::new();
    for command in &mut log {
        if let Command::Bundle(bundle) = command {
            times.push(std::mem::take(&mut bundle.time).0);
        }
    }
    assert!(0 < times[0] && times[0] < times[1], "the leader stamped {times:?}");
    assert_eq!(log, [Command::Seal, bundle(0), Command::Seal, bundle(1), Command::Seal]);
    assert_eq!(commands(scene.wait(3 * BATCH_PERIOD_MS)), [], "an idle log grew");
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
fn a_follower_is_pushed_its_window_once_until_it_rewinds_or_lapses() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    assert!((0..5).all(|number| scene.commit(number)));
    assert_eq!(commands(scene.follow(leader, 0, 3, false)).len(), 3);
    assert_eq!(commands(scene.follow(leader, 1, 4, false)).len(), 1);
    assert_eq!(commands(scene.follow(leader, 1, 4, true)).len(), 3);

    scene.follow(leader, 4, u64::MAX, false);
    let pushed = commands(scene.tell(GATEWAY, &LogMessage::Propose(bundle(5))));
    assert!(pushed.iter().any(|command| matches!(command, Command::Bundle(Bundle { number: 5, .. }))));
    scene.wait(500);
    assert_eq!(commands(scene.tell(GATEWAY, &LogMessage::Propose(bundle(6)))), []);
}

#[test]
fn only_what_a_majority_of_archives_released_is_pruned() {
    let mut scene = Scene::new();
    let leader = scene.leader().unwrap();
    assert!((0..5).all(|number| scene.commit(number)));
    let archive = |index| NodeId { role: Role::Archive, index };
    scene.tell(archive(0), &LogMessage::Release(LogIndex(5)));
    assert_eq!(commands(scene.follow(leader, 0, 5, true)).len(), 5);

    scene.tell(archive(2), &LogMessage::Release(LogIndex(3)));
    let heard = scene.follow(leader, 2, 5, true);
    assert!(heard.iter().any(|(_, said)| matches!(said, LogMessage::Pruned(LogIndex(3)))));
    assert_eq!(commands(scene.follow(leader, 3, 5, true)).len(), 2);
}
