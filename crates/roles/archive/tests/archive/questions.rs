//! Questions for an archive. Each panics at a wrong answer, and gives `None` for silence.

use keelhaul_clearing::{Seq, Shard};
use keelhaul_protocol::{
    archive::{ArchiveMessage, Lookup, LookupResult, Position},
    checkpoint::{CheckpointId, Page},
    log::{LogIndex, Reference},
    settlement::BatchNumber,
};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;

use crate::{
    rig::{Rig, SHARDS},
    script::{STREAMS, stream},
};

impl Rig {
    pub fn look_up(&mut self, archive: u16, lookup: Lookup) -> Option<LookupResult> {
        self.lookups += 1;
        let asked = self.lookups;
        self.ask(archive, ArchiveMessage::Lookup { id: asked, lookup }, |answer| match answer {
            ArchiveMessage::LookupResult { id, result } if id == asked => Some(result),
            _ => None,
        })
    }

    /// Gives how many transactions came from the archive's own files. The first must have been played.
    pub fn read_history(&mut self, archive: u16, from: Seq, limit: u32) -> Option<u64> {
        let result = self.look_up(archive, Lookup::Entries { from, limit, min_seq: from, repeater: None })?;
        let LookupResult::Entries(bundles) = result else { panic!("{result:?}") };
        assert!(self.metric(archive, "pruned_seq") < from.0, "the answer is from the store");
        assert!(bundles[0].first <= from && bundles[bundles.len() - 1].first.0 < from.0 + u64::from(limit));
        let mut next = bundles[0].first;
        for bundle in bundles {
            let found: Vec<_> = bundle.transactions.iter().zip(bundle.outcomes.iter()).collect();
            assert_eq!((bundle.first, bundle.transactions.len()), (next, bundle.outcomes.len()));
            assert_eq!(found, self.script.history[next.0 as usize - 1..][..found.len()]);
            next.0 += found.len() as u64;
        }
        assert!(next > from);
        Some(next.0 - from.0)
    }

    pub fn stream_range(&mut self, archive: u16, number: usize, first: u64, count: u32) -> Option<()> {
        for place in first..first + u64::from(count) {
            let (reference, seq) =
                (Reference::Stream(stream(number), place), self.script.streams[number][place as usize - 1]);
            let result = self.look_up(archive, Lookup::Reference { reference, min_seq: seq })?;
            assert!(matches!(result, LookupResult::Reference(found) if found == Some(seq)), "{result:?}");
        }
        Some(())
    }

    /// Gives how many headers came.
    pub fn read_headers(&mut self, archive: u16) -> Option<u64> {
        let result = self.look_up(archive, Lookup::Headers { from: BatchNumber(1), limit: u32::MAX })?;
        let LookupResult::Headers(headers) = result else { panic!("{result:?}") };
        assert_eq!(headers, self.script.headers[..headers.len()]);
        Some(headers.len() as u64)
    }

    /// A page of a checkpoint, or else the first of the newest.
    pub fn page(&mut self, archive: u16, shard: Shard, wanted: Option<(CheckpointId, u32)>) -> Option<Page> {
        let request = wanted.map_or(ArchiveMessage::GetCheckpoint(shard), |(checkpoint, number)| {
            ArchiveMessage::GetPage { shard, checkpoint, number }
        });
        let number = wanted.map_or(0, |(_, number)| number);
        self.ask(archive, request, |answer| match answer {
            ArchiveMessage::Page(of, page) if (of, page.number) == (shard, number) => Some(*page),
            _ => None,
        })
    }

    /// Loads an archive's newest checkpoint, getting each further page from the next archive that has it too.
    pub fn load(&mut self, archive: u16, shard: Shard) -> Option<(State, Position)> {
        let (mut state, mut page) = (State::genesis(shard), self.page(archive, shard, None)?);
        let mut registry = Registry::default();
        loop {
            page.registry.iter().for_each(|bytes| registry.load_page(bytes).unwrap());
            for (_, piece) in &page.pieces {
                state.apply_all(keelhaul_image::writes_in(piece).unwrap().iter());
            }
            let number = page.number + 1;
            if number == page.count {
                break;
            }
            // Each archive decides for itself when a checkpoint is due, so the next may have made another.
            let next = (archive + number as u16) % 3;
            let report = self.world.report(crate::rig::archive(next));
            let has_it = report
                .is_some_and(|report| report.metric("checkpoint_index") == page.position.index.0)
                && self.metric(next, "checkpoint_bytes") == self.metric(archive, "checkpoint_bytes");
            page = self.page(if has_it { next } else { archive }, shard, Some((page.checkpoint, number)))?;
        }
        assert_eq!(page.position, self.script.positions[page.position.index.0 as usize]);
        if shard == Shard::WHOLE {
            assert!(registry == self.script.registry(page.position.index));
        }
        assert!(state.writes().eq(self.script.state(shard, page.position.index).writes()));
        Some((state, page.position))
    }

    /// Applies one message of deltas, and gives how far it reached.
    pub fn follow(&mut self, archive: u16, state: &mut State, from: LogIndex) -> Option<LogIndex> {
        let own = state.shard();
        let request = ArchiveMessage::GetDeltas { shard: own, after: from };
        let deltas = self.ask(archive, request, |answer| match answer {
            ArchiveMessage::Deltas { shard, after, deltas } if (shard, after) == (own, from) => Some(deltas),
            _ => None,
        })?;
        let positions = &self.script.positions;
        let mut reached = positions[from.0 as usize];
        for delta in deltas {
            assert!(delta.end.index > reached.index && delta.end == positions[delta.end.index.0 as usize]);
            assert_eq!(positions[delta.end.index.0 as usize - 1].batch, reached.batch, "it passes no seal");
            delta.writes.iter().for_each(|write| state.apply(&write));
            reached = delta.end;
        }
        assert!(state.writes().eq(self.script.state(own, reached.index).writes()));
        Some(reached.index)
    }

    /// Reads all that an archive should hold of a script that was played out and not pruned.
    pub fn examine(&mut self, archive: u16) -> Option<()> {
        let (end, script) = (self.position(), self.script.clone());
        let mut next = Seq(1);
        while next <= end.seq {
            next.0 += self.read_history(archive, next, 700)?;
        }
        for number in 0..STREAMS {
            self.stream_range(archive, number, 1, script.streams[number].len() as u32)?;
        }
        assert_eq!(self.read_headers(archive)?, end.batch.0);
        for shard in [Shard::WHOLE, Shard { index: archive, count: SHARDS }] {
            let (mut state, Position { mut index, .. }) = self.load(archive, shard)?;
            while index < end.index {
                index = self.follow(archive, &mut state, index).filter(|&reached| reached > index)?;
            }
        }
        Some(())
    }
}
