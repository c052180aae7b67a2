//! Corners that chance hardly ever reaches, played letter by letter to one replica of three.

use std::time::Duration;

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{Io, Message, NodeId, Role, Time, Topology};
use raft::eraftpb::{self, MessageType};

use super::Replica;
use crate::{
    Settings,
    log::{Entry, Log, Position},
    wire::{Holding, Letter, Life, RaftMessage, Standing, Survey},
};

const LIFE: Life = Life(77);

#[derive(Default)]
struct Mailbox {
    now: Time,
    sent: Vec<Letter>,
}

impl Io for Mailbox {
    fn now(&self) -> Time {
        self.now
    }

    fn send(&mut self, _: NodeId, message: Message) {
        let Message::Consensus(bytes) = message else { return };
        self.sent.extend(Letter::decode(&bytes));
    }

    fn random(&mut self) -> u64 {
        LIFE.0
    }
}

struct Script {
    replica: Replica,
    mailbox: Mailbox,
    round: u64,
}

impl Script {
    fn new(disk: SimulatedDisk) -> Self {
        let nodes: Vec<_> = (0..3).map(|index| NodeId { role: Role::Sequencer, index }).collect();
        let topology = Topology { nodes, shards: 1, slot: Duration::ZERO, ..Topology::default() };
        let replica =
            Replica::open(topology.nodes[0], &topology, Settings::default(), Box::new(disk)).unwrap();
        Self { replica, mailbox: Mailbox::default(), round: 0 }
    }

    fn tell(&mut self, from: u64, letter: &Letter) {
        let Message::Consensus(bytes) = letter.encode() else { unreachable!() };
        self.replica.receive(self.replica.node_of(from), &bytes, &mut self.mailbox).unwrap();
        self.turn();
        self.turn();
    }

    fn turn(&mut self) {
        self.mailbox.now += Duration::from_millis(1);
        self.replica.advance(&mut self.mailbox).unwrap();
    }

    fn tell_raft(&mut self, from: u64, msg_type: MessageType, term: u64, life: Life) {
        let context = life.0.to_le_bytes().to_vec().into();
        let message = eraftpb::Message { msg_type, term, context, ..eraftpb::Message::default() };
        self.tell(from, &Letter::Raft(RaftMessage::pack(&message), Duration::ZERO));
    }

    /// Both peers answer one round, with empty logs in term 5.
    fn answer_round(&mut self, lives: [u64; 2]) {
        for (peer, life) in (2..).zip(lives) {
            let standing = Standing { life: Life(life), term: 5, last: Position::default(), marker: None };
            self.tell(peer, &Letter::Standing(Survey { life: LIFE, round: self.round }, standing));
        }
        self.round += 1;
    }

    fn after_census(disk: SimulatedDisk) -> Self {
        let mut script = Self::new(disk);
        script.answer_round([1, 2]);
        script.answer_round([1, 2]);
        script
    }

    fn wait_until_it_stands(&mut self) {
        while !self.sent(|message| message.msg_type == MessageType::MsgRequestPreVote) {
            self.turn();
        }
    }

    fn sent(&self, wanted: impl Fn(&eraftpb::Message) -> bool) -> bool {
        self.mailbox.sent.iter().any(|letter| match letter {
            Letter::Raft(message, _) => {
                wanted(&message.clone().unpack(1, self.replica.raft.store()).unwrap())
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
fn no_vote_is_given_in_a_term_in_which_an_earlier_life_may_have_voted() {
    let mut script = Script::after_census(SimulatedDisk::new());
    let vote = |message: &eraftpb::Message| {
        message.msg_type == MessageType::MsgRequestVoteResponse && !message.reject
    };
    script.tell_raft(2, MessageType::MsgRequestVote, 5, Life(1));
    assert!(!script.sent(vote));
    script.tell_raft(2, MessageType::MsgRequestVote, 6, Life(1));
    assert!(script.sent(vote));
}

#[test]
fn a_vote_for_an_earlier_life_is_not_counted() {
    let mut script = Script::after_census(SimulatedDisk::new());
    script.wait_until_it_stands();
    script.tell_raft(2, MessageType::MsgRequestPreVoteResponse, 6, LIFE);
    script.tell_raft(2, MessageType::MsgRequestVoteResponse, 6, Life(76));
    assert!(!script.replica.is_leader());
    script.tell_raft(2, MessageType::MsgRequestVoteResponse, 6, LIFE);
    assert!(script.replica.is_leader());
}

#[test]
fn a_replica_with_a_torn_entry_joins_only_once_that_is_mended() {
    let (mut disk, position) = (SimulatedDisk::new(), Position { term: 1, index: 1 });
    let entry = Entry { position, payload: "payload".into() };
    Log::open(Box::new(disk.clone()), &Settings::default())
        .unwrap()
        .append(std::slice::from_ref(&entry), 0)
        .unwrap();
    let name = disk.list().unwrap().pop().unwrap();
    let length = disk.length(&name).unwrap();
    disk.truncate(&name, length - 1).unwrap();

    let mut script = Script::after_census(disk);
    script.tell(2, &Letter::Holding(position, Holding::Nothing));
    assert!(!script.replica.is_ready());
    script.tell(3, &Letter::Holding(position, Holding::Intact(entry.payload)));
    assert!(script.replica.is_ready());
}

#[test]
fn of_two_that_stand_at_once_the_lower_goes_on() {
    let mut script = Script::after_census(SimulatedDisk::new());
    script.wait_until_it_stands();
    script.tell_raft(2, MessageType::MsgRequestPreVote, 6, Life(1));
    script.tell_raft(2, MessageType::MsgRequestPreVoteResponse, 6, LIFE);
    assert!(script.sent(|message| message.msg_type == MessageType::MsgRequestVote));
}
