//! A resolver that meets another history stops, and says what it saw.

use std::time::Duration;

use keelhaul_disk::SimulatedDisk;
use keelhaul_protocol::{
    Message, NodeId, Role,
    archive::{ArchiveMessage, Block, Position},
    chain::{ChainHash, Link},
    keys::HaltKey,
    log::{Command, LogEntry, LogIndex, LogMessage},
};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_sequencer::Sequencer;
use keelhaul_sim_world::Delivery;
use keelhaul_workload::Params;

use crate::{
    rig::{Rig, node},
    venue,
};

const RESOLVER: NodeId = node(Role::Resolver, 0);
const FOREIGN: Link = Link { previous: ChainHash([1; 32]), hash: ChainHash([2; 32]) };

/// A venue that has traded, and the index of its next entry.
fn idle_venue() -> (Rig, LogIndex) {
    let (mut rig, workload) = venue(Params::named("plain", 2000, 1), 2);
    rig.send(workload.traffic().take(2000), 20);
    rig.check();
    rig.world.run_for(Duration::from_secs(1));
    let next = LogIndex(rig.metric(node(Role::Sequencer, 0), "log_last_index") + 1);
    (rig, next)
}

/// Lets time pass, and gives the last words of the first resolver.
fn last_words(rig: &mut Rig) -> String {
    rig.world.run_for(Duration::from_secs(3));
    let failure = rig.world.take_failures().into_iter().find(|(id, _)| *id == RESOLVER);
    failure.expect("the resolver stops").1.to_string()
}

#[test]
fn an_entry_that_follows_another_history_stops_it() {
    let (mut rig, first) = idle_venue();
    let entries = vec![LogEntry { link: Some(FOREIGN), command: Command::Seal }.into()];
    rig.world.send(
        node(Role::Sequencer, 0),
        RESOLVER,
        LogMessage::Entries { epoch: Default::default(), first, entries }.into(),
    );
    let words = last_words(&mut rig);
    assert!(words.contains("the sequencers' log is of another history") && words.contains("0101"), "{words}");
}

#[test]
fn a_block_that_follows_another_history_stops_it() {
    for source in [node(Role::Resolver, 1), node(Role::Archive, 0)] {
        let (mut rig, index) = idle_venue();
        let (outcomes, particulars, writes) = Default::default();
        let block = Block {
            index,
            link: FOREIGN,
            command: Command::Seal,
            outcomes,
            particulars,
            writes,
            runs: Default::default(),
            brokers: Default::default(),
        };
        rig.world.send(
            source,
            RESOLVER,
            ArchiveMessage::Blocks(vec![block.into()], Default::default()).into(),
        );
        assert!(last_words(&mut rig).contains(&format!("{source} is of another history")));
    }
}

/// The sequencers would not start so, unless they heard no witness that knew better.
#[test]
fn a_log_that_goes_on_from_before_its_state_stops_it_whether_or_not_that_came_from_a_checkpoint() {
    for is_restarted in [false, true] {
        let (mut rig, _) = idle_venue();
        rig.world.set_filter(|_, _, message| match message {
            Message::Log(LogMessage::AskWitness) | Message::Epoch(_) => Delivery::Drop,
            _ => Delivery::Pass,
        });
        for id in (0..3).map(|index| node(Role::Sequencer, index)) {
            let disk = Box::new(SimulatedDisk::new());
            StoppedLog::bootstrap(disk.clone()).unwrap();
            let sequencer =
                Sequencer::new(id, &rig.topology, Default::default(), "venue", HaltKey([0; 32]), disk);
            rig.world.start(id, sequencer.unwrap());
            let nothing =
                LogMessage::Witness { held: Position::default(), store_end: Some(Position::default()) };
            (0..3).for_each(|index| rig.world.send(node(Role::Archive, index), id, nothing.clone().into()));
        }
        if is_restarted {
            rig.start(RESOLVER);
        }
        assert!(last_words(&mut rig).contains("the sequencers' log went on from entry"));
    }
}
