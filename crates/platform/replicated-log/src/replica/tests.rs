//! Corners that chance hardly ever reaches, played message by message to one replica of three.

use std::time::Duration;

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{Io, Message, NodeId, Role, Time, Topology};
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::{
    Settings, StoppedLog,
    log::{Entry, Log, Position},
    wire::{EntryCopy, Incarnation, LogState, PeerMessage, RaftMessage, RecoveryRequest, Stage},
};

const INCARNATION: Incarnation = Incarnation(77);

#[derive(Default)]
struct FakeIo {
    now: Time,
    sent: Vec<PeerMessage>,
}

impl Io for FakeIo {
    fn now(&self) -> Time {
        self.now
    }

    fn send(&mut self, _: NodeId, message: Message) {
        let Message::Consensus(bytes) = message else { return };
        self.sent.extend(PeerMessage::decode(&bytes).map(|(_, message)| message));
    }

    fn random(&mut self) -> u64 {
        INCARNATION.0
    }
}

struct Script {
    replica: Replica,
    io: FakeIo,
}

impl Script {
    fn new(disk: SimulatedDisk) -> Self {
        StoppedLog::bootstrap(disk.share()).unwrap();
        let nodes: Vec<_> = (0..3).map(|index| NodeId { role: Role::Sequencer, index }).collect();
        let topology = Topology { nodes, shards: 1, slot: Duration::ZERO, ..Topology::default() };
        let replica =
            Replica::open(topology.nodes[0], &topology, Settings::default(), Box::new(disk)).unwrap();
        Self { replica, io: FakeIo::default() }
    }

    fn tell(&mut self, from: u64, message: &PeerMessage) {
        let Message::Consensus(bytes) = message.encode(&Default::default()) else { unreachable!() };
        self.replica.receive(self.replica.member.node_of(from), &bytes, &mut self.io).unwrap();
        self.turn();
        self.turn();
    }

    fn turn(&mut self) {
        self.io.now += Duration::from_millis(1);
        self.replica.advance(&mut self.io).unwrap();
    }

    fn tell_raft(&mut self, from: u64, msg_type: MessageType, term: u64, incarnation: Incarnation) {
        let context = incarnation.to_context();
        let message = eraftpb::Message { msg_type, term, context, ..eraftpb::Message::default() };
        self.tell(from, &PeerMessage::Raft(RaftMessage::pack(&message)));
    }

    /// Both peers answer the latest request, with empty logs in term 5.
    fn answer_round(&mut self, incarnations: [u64; 2]) {
        let asked = self.io.sent.iter().rev().find_map(|message| match message {
            PeerMessage::RecoveryRequest(request) => Some(request.round),
            _ => None,
        });
        let round = asked.unwrap_or_default();
        for (peer, incarnation) in (2..).zip(incarnations) {
            let state = LogState {
                fingerprint: Default::default(),
                contradiction: None,
                incarnation: Incarnation(incarnation),
                stage: Stage::Whole,
                term: 5,
                last: Position::default(),
                marker: None,
                roster: None,
            };
            self.tell(
                peer,
                &PeerMessage::LogState(
                    RecoveryRequest { incarnation: INCARNATION, round, fingerprint: Default::default() },
                    state,
                ),
            );
        }
    }

    fn after_census(disk: SimulatedDisk) -> Self {
        let mut script = Self::new(disk);
        script.answer_round([1, 2]);
        script.answer_round([1, 2]);
        script
    }

    fn wait_until_it_campaigns(&mut self) {
        while !self.sent(|message| message.msg_type == MessageType::MsgRequestPreVote) {
            self.turn();
        }
    }

    fn sent(&self, wanted: impl Fn(&eraftpb::Message) -> bool) -> bool {
        self.io.sent.iter().any(|message| match message {
            PeerMessage::Raft(message) => {
                wanted(&message.clone().unpack(1, self.replica.member.raft.store()).unwrap())
            }
            _ => false,
        })
    }
}

#[test]
fn a_census_during_which_a_peer_restarted_is_taken_again() {
    let mut script = Script::new(SimulatedDisk::new());
    script.answer_round([1, 2]);
    script.answer_round([1, 3]);
    assert!(!script.replica.is_ready());
    script.answer_round([1, 3]);
    assert!(script.replica.is_ready());
}

#[test]
fn no_vote_is_given_in_a_term_in_which_an_earlier_incarnation_may_have_voted() {
    let mut script = Script::after_census(SimulatedDisk::new());
    let vote = |message: &eraftpb::Message| {
        message.msg_type == MessageType::MsgRequestVoteResponse && !message.reject
    };
    script.tell_raft(2, MessageType::MsgRequestVote, 5, Incarnation(1));
    assert!(!script.sent(vote));
    script.tell_raft(2, MessageType::MsgRequestVote, 6, Incarnation(1));
    assert!(script.sent(vote));
}

#[test]
fn a_vote_for_an_earlier_incarnation_is_not_counted() {
    let mut script = Script::after_census(SimulatedDisk::new());
    script.wait_until_it_campaigns();
    script.tell_raft(2, MessageType::MsgRequestPreVoteResponse, 6, INCARNATION);
    script.tell_raft(2, MessageType::MsgRequestVoteResponse, 6, Incarnation(76));
    assert!(!script.replica.member.is_leader());
    script.tell_raft(2, MessageType::MsgRequestVoteResponse, 6, INCARNATION);
    assert!(script.replica.member.is_leader());
}

#[test]
fn a_replica_with_a_torn_entry_joins_only_once_that_is_repaired() {
    let (mut disk, position) = (SimulatedDisk::new(), Position { term: 1, index: 1 });
    let entry = Entry { position, payload: "payload".into(), roster: None };
    Log::open(Box::new(disk.clone()), &Settings::default())
        .unwrap()
        .append(std::slice::from_ref(&entry), 0)
        .unwrap();
    let name = disk.list().unwrap().pop().unwrap();
    let length = disk.length(&name).unwrap();
    disk.truncate(&name, length - 1).unwrap();

    let mut script = Script::after_census(disk);
    script.tell(2, &PeerMessage::EntryCopy(position, EntryCopy::Nothing));
    assert!(!script.replica.is_ready());
    script.tell(3, &PeerMessage::EntryCopy(position, EntryCopy::Intact(entry.payload)));
    assert!(script.replica.is_ready());
}

#[test]
fn of_two_that_campaign_at_once_the_lower_goes_on() {
    let mut script = Script::after_census(SimulatedDisk::new());
    script.wait_until_it_campaigns();
    script.tell_raft(2, MessageType::MsgRequestPreVote, 6, Incarnation(1));
    script.tell_raft(2, MessageType::MsgRequestPreVoteResponse, 6, INCARNATION);
    assert!(script.sent(|message| message.msg_type == MessageType::MsgRequestVote));
}
