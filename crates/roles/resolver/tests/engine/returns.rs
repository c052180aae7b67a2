//! What nodes that come back far behind ask of those that are at work, over a link that takes its time.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use keelhaul_clearing::Transaction;
use keelhaul_protocol::{
    Message, NodeId, Role, Time, archive::ArchiveMessage, log::LogMessage, speculation::SpeculationMessage,
};
use keelhaul_sim_world::Delivery;
use keelhaul_workload::Params;

use crate::{
    rig::{Rig, node},
    set_up,
};

const RESOLVER: NodeId = node(Role::Resolver, 0);
const ARCHIVE: NodeId = node(Role::Archive, 0);
const WORKING: NodeId = node(Role::Resolver, 1);
const PER_MS: u64 = 4;
const TICK: Duration = Duration::from_millis(1);

/// The link by which blocks reach the nodes that were away, and what those have asked for.
#[derive(Debug, Default)]
struct Link {
    now: Time,
    free_at: Time,
    /// The bytes of blocks that it carried for the first time, and again.
    new_bytes: usize,
    repeated_bytes: usize,
    /// How many entries the sequencers pushed to the resolver that were a second old, and how many chunks it sent for such.
    old_entries: usize,
    old_chunks: usize,
}

struct Venue {
    rig: Rig,
    traffic: Box<dyn Iterator<Item = Transaction>>,
    link: Rc<RefCell<Link>>,
}

impl Venue {
    fn open() -> Self {
        let mut rig = Rig::with(2, 4, |settings| settings.block_buffer_bytes = 256 << 10);
        // A reply ends with its segment.
        rig.archive_settings = keelhaul_archive::Settings::default();
        (0..3).for_each(|index| rig.start(node(Role::Archive, index)));
        let (mut rig, workload) = set_up(rig, Params { param: Some(5), ..Params::named("close", 2000, 2) });
        rig.open_loop();
        let mut venue = Self { rig, traffic: Box::new(workload.traffic()), link: Rc::default() };
        venue.trade(300);
        venue
    }

    fn trade(&mut self, period_ms: usize) {
        for _ in 0..period_ms {
            self.link.borrow_mut().now = self.rig.world.now();
            self.rig.send(self.traffic.by_ref().take(PER_MS as usize), usize::MAX);
            self.rig.world.run_for(TICK);
        }
    }

    /// Cuts a node off for 3 s, and heals its links, those to the other resolver and the archives `late`.
    fn lose_and_regain(&mut self, away: NodeId, late: usize, bytes_per_ms: usize) {
        self.rig.cut_off(away, &Role::ALL);
        self.trade(2_000);
        let old_seq = self.rig.metric(WORKING, "executed_seq");
        let old_index = self.rig.metric(node(Role::Archive, 1), "stored_index");
        self.trade(1_000);
        let (link, mut carried, mut last_sent) = (self.link.clone(), BTreeSet::new(), BTreeMap::new());
        self.rig.world.set_filter(move |from, to, message| {
            let link = &mut *link.borrow_mut();
            let pieces = match message {
                Message::Speculation(SpeculationMessage::Chunk(chunk)) if from == away => {
                    link.old_chunks += usize::from(chunk.header.last.0 < old_seq);
                    return Delivery::Pass;
                }
                _ if to != away => return Delivery::Pass,
                Message::Log(LogMessage::Entries { first, entries, .. }) if first.0 < old_index => {
                    link.old_entries += entries.len();
                    Vec::new()
                }
                Message::Archive(ArchiveMessage::Blocks(blocks, _)) => {
                    blocks.iter().map(|block| (block.index, block.bytes().len())).collect()
                }
                Message::Archive(ArchiveMessage::Deltas { deltas, .. }) => {
                    deltas.iter().map(|delta| (delta.end.index, delta.writes.bytes().len())).collect()
                }
                _ => Vec::new(),
            };
            for (index, bytes) in pieces {
                *if carried.insert(index) { &mut link.new_bytes } else { &mut link.repeated_bytes } += bytes;
                link.free_at = link.free_at.max(link.now) + TICK * bytes as u32 / bytes_per_ms as u32;
                last_sent.insert(from, link.free_at);
            }
            // Nothing overtakes them on their sender's connection.
            Delivery::Delay(last_sent.get(&from).map_or(Duration::ZERO, |at| at.saturating_sub(link.now)))
        });
        self.rig.world.heal();
        self.rig.cut_off(away, &[Role::Resolver, Role::Archive]);
        self.trade(late);
        self.rig.world.heal();
    }

    /// Trades until a node is within 100 ms of the working resolver, and says how long that took and what it asked for.
    fn draw_level(mut self, behind: NodeId, metric: &str) -> (Duration, Link) {
        let began = self.rig.world.now();
        while self.rig.metric(behind, metric) + 100 * PER_MS < self.rig.metric(WORKING, "executed_seq")
            && self.rig.world.now() < began + Duration::from_secs(10)
        {
            self.trade(10);
        }
        let (took, link) = (self.rig.world.now() - began, self.link.take());
        println!("{behind} took {took:?}: {link:?}");
        self.rig.world.set_filter(|_, _, _| Delivery::Pass);
        self.rig.check();
        (took, link)
    }
}

/// Blocks come to about 300 bytes a millisecond. So a reply of a second's worth takes the one 0.2 s, and the other 0.4 s.
const NARROW_BYTES_PER_MS: [usize; 2] = [1_500, 750];

#[test]
fn a_resolver_whose_blocks_come_slowly_seldom_asks_twice_and_leaves_the_log_and_the_executors_alone() {
    for (bytes_per_ms, seconds_max) in NARROW_BYTES_PER_MS.into_iter().zip([2, 4]) {
        let mut venue = Venue::open();
        venue.lose_and_regain(RESOLVER, 0, bytes_per_ms);
        let (took, link) = venue.draw_level(RESOLVER, "executed_seq");
        assert_eq!((link.old_entries, link.old_chunks), (0, 0));
        assert!(link.repeated_bytes < link.new_bytes && took.as_secs() < seconds_max);
    }
}

#[test]
fn a_resolver_that_first_hears_the_log_again_waits_to_hear_who_has_its_blocks() {
    let mut venue = Venue::open();
    // A link is dialed every 200 ms.
    venue.lose_and_regain(RESOLVER, 200, 100_000);
    let (took, link) = venue.draw_level(RESOLVER, "executed_seq");
    assert_eq!((link.old_entries, link.old_chunks), (0, 0));
    assert!(took < Duration::from_millis(300));
}

#[test]
fn an_archive_whose_blocks_come_slowly_seldom_asks_twice() {
    for (bytes_per_ms, seconds_max) in NARROW_BYTES_PER_MS.into_iter().zip([3, 8]) {
        let mut venue = Venue::open();
        venue.lose_and_regain(ARCHIVE, 0, bytes_per_ms);
        let (took, link) = venue.draw_level(ARCHIVE, "stored_seq");
        assert!(link.repeated_bytes < 2 * link.new_bytes && took.as_secs() < seconds_max);
    }
}

#[test]
fn an_executor_whose_deltas_come_slowly_seldom_asks_twice() {
    // A shard's deltas come to about 23 bytes a millisecond.
    for bytes_per_ms in [130, 90] {
        let (mut venue, executor) = (Venue::open(), node(Role::Executor, 0));
        venue.lose_and_regain(executor, 0, bytes_per_ms);
        let (took, link) = venue.draw_level(executor, "head_seq");
        assert!(link.repeated_bytes < 2 * link.new_bytes && took.as_secs() < 8);
    }
}
