//! Fetching a checkpoint from an archive, and building the state while its pages come.

use std::{collections::BTreeMap, io, time::Duration};

use keelhaul_image::{Builder, core_count, memory_shortage};
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Report, Shard, Time,
    archive::{ArchiveMessage, Position},
    checkpoint::{CheckpointId, Page},
};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;

/// Long enough for an archive that is serving every executor at once.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Another archive's checkpoint is likely another checkpoint, so one that is half read is asked for this many more times.
const SILENCES_MAX: u32 = 3;
/// The pages on their way to a reader of the whole state, which fill half of a link's queue. Shards share as many.
const WINDOW_PAGES: u32 = 8;

/// What a checkpoint held.
pub struct Loaded {
    /// The shard and the catalog.
    pub state: State,
    /// It is empty unless the shard is the whole state.
    pub registry: Registry,
    /// Where in the log they stand.
    pub position: Position,
}

/// The checkpoint that is being read.
struct Reading {
    source: NodeId,
    checkpoint: CheckpointId,
    /// The first page that has not been taken in, the first that has not been asked for, and how many there are.
    next: u32,
    unasked: u32,
    count: u32,
    /// Pages that have overtaken the next.
    early: BTreeMap<u32, Page>,
    builder: Builder,
    registry: Registry,
    shortage: Option<String>,
}

/// Asks for the pages of one checkpoint, and moves to the next archive when one is silent.
pub struct CheckpointLoader {
    shard: Shard,
    archives: ReplicaClient,
    reading: Option<Reading>,
    /// When what was last asked for is overdue, unless a page has come since.
    deadline: Option<Time>,
    /// Deadlines in a row that passed.
    silences: u32,
    /// When a page was last taken in.
    pub progressed_at: Time,
    /// Whether it must start no thread, and not look at the machine.
    pub is_simulated: bool,
    /// Whether the venue serves without this node, so that loading is background work.
    pub yields: bool,
}

impl CheckpointLoader {
    /// A loader that will ask the chosen archive first.
    pub fn new(shard: Shard, archives: ReplicaClient, is_simulated: bool, now: Time) -> Self {
        let (reading, deadline, silences) = Default::default();
        Self { shard, archives, reading, deadline, silences, progressed_at: now, is_simulated, yields: true }
    }

    /// Asks for more pages if that is due, and says when it will be due again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Time {
        let (now, shard) = (io.now(), self.shard);
        match self.deadline {
            Some(deadline) if now < deadline => return deadline,
            Some(_) => self.note_silence(now),
            None => {}
        }
        let requests = match &mut self.reading {
            None => vec![ArchiveMessage::GetCheckpoint(shard)],
            Some(Reading { checkpoint, next, unasked, count, early, .. }) => {
                let end = (*next + (WINDOW_PAGES / u32::from(shard.count)).max(2)).min(*count);
                let wanted =
                    (std::mem::replace(unasked, end).max(*next)..end).filter(|it| !early.contains_key(it));
                wanted
                    .map(|number| ArchiveMessage::GetPage { shard, checkpoint: *checkpoint, number })
                    .collect()
            }
        };
        requests.into_iter().for_each(|request| io.send_each(self.archives.current(), request));
        *self.deadline.insert(now + PAGE_TIMEOUT)
    }

    fn note_silence(&mut self, now: Time) {
        self.silences += 1;
        if self.reading.is_none() || self.silences > SILENCES_MAX {
            self.archives.avoid_current(now);
        }
        self.reading.iter_mut().for_each(|reading| reading.unasked = 0);
    }

    /// Where in the log a checkpoint stands, if this message is its first page and comes from the archive that is being asked.
    pub fn opening(&self, from: NodeId, message: &ArchiveMessage) -> Option<Position> {
        let ArchiveMessage::Page(shard, page) = message else { return None };
        (Some(from) == self.archives.current() && *shard == self.shard && page.number == 0)
            .then_some(page.position)
    }

    /// Takes in a message if it is a page that is wanted. After the last it hands over what was loaded.
    pub fn receive(
        &mut self,
        from: NodeId,
        message: ArchiveMessage,
        now: Time,
    ) -> io::Result<Option<Loaded>> {
        let ArchiveMessage::Page(shard, page) = message else { return Ok(None) };
        if Some(from) != self.archives.current() || shard != self.shard {
            return Ok(None);
        }
        let is_same = |it: &Reading| it.checkpoint == page.checkpoint;
        if page.number == 0 && !self.reading.as_ref().is_some_and(is_same) {
            // An archive drops a checkpoint that is being read only if it is short of room, and then it would again.
            if self.reading.take().is_some_and(|dropped| dropped.source == from && dropped.next > 1) {
                self.archives.avoid_current(now);
                self.deadline = None;
                return Ok(None);
            }
            self.reading = Some(self.begin(from, &page));
        }
        let Some(reading) = self.reading.as_mut().filter(|it| is_same(it) && page.number >= it.next) else {
            return Ok(None);
        };
        let position = page.position;
        reading.builder.prepare_thread = if self.yields { keelhaul_disk::yield_to_main_job } else { || {} };
        reading.early.insert(page.number, *page);
        while let Some(Page { count, pieces, registry, .. }) = reading.early.remove(&reading.next) {
            pieces.into_iter().try_for_each(|(section, piece)| reading.builder.push(section, piece))?;
            registry
                .iter()
                .try_for_each(|page| reading.registry.load_page(page))
                .map_err(io::Error::other)?;
            (reading.next, reading.count, reading.source) = (reading.next + 1, count, from);
            (self.deadline, self.silences, self.progressed_at) = (None, 0, now);
        }
        let Some(Reading { builder, registry, .. }) = self.reading.take_if(|it| it.next == it.count) else {
            return Ok(None);
        };
        Ok(Some(Loaded { state: builder.finish()?, registry, position }))
    }

    fn begin(&self, source: NodeId, first: &Page) -> Reading {
        let Page { checkpoint, count, memory_bytes, position, .. } = *first;
        tracing::info!(%source, seq = position.seq.0, memory_bytes, "loading a checkpoint");
        // The estimate is rough, so it tries all the same.
        let shortage = if self.is_simulated { None } else { memory_shortage(memory_bytes) };
        shortage.iter().for_each(|shortage| tracing::error!("{shortage}"));
        Reading {
            source,
            checkpoint,
            next: 0,
            unasked: 0,
            count,
            early: BTreeMap::new(),
            builder: Builder::new(self.shard, if self.is_simulated { 0 } else { core_count() }),
            registry: Registry::default(),
            shortage,
        }
    }

    /// Adds how far it has come to a node's report.
    pub fn report(&self, report: Report) -> Report {
        let Some(Reading { next, count, shortage, .. }) = &self.reading else { return report };
        report.not_ready_if(shortage.is_some(), shortage.as_deref().unwrap_or_default()).gauge(
            "loaded_percent",
            "How much of the checkpoint that it is loading has come.",
            u64::from(*next) * 100 / u64::from(*count),
        )
    }
}
