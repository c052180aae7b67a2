//! Historians on one store in memory, fed from a book as archives would feed them.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_clearing::Seq;
use keelhaul_history::Historian;
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::{Lookup, LookupResult},
};
use keelhaul_store::{MemoryStore, Store, VenueStore};
use parquet::{
    file::reader::{FileReader, SerializedFileReader},
    record::RowAccessor,
};

use crate::book::Book;

pub const SLOT: Duration = Duration::from_millis(200);
const TICK: Duration = Duration::from_millis(1);
pub const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };

pub struct Rig {
    pub book: Book,
    pub store: MemoryStore,
    pub historians: Vec<Historian>,
    /// Each historian is paused until this time.
    pub paused_until: Vec<Time>,
    /// The last transaction that has been executed so far.
    pub executed: Seq,
    /// The last that the archives have pruned.
    pub pruned: Seq,
    /// Where the log has ended ranges, and when it ends the next.
    range_ends: BTreeSet<Seq>,
    range_due: Time,
    pub now: Time,
    question_count: u64,
}

impl Rig {
    pub fn new(book: Book, historians: usize) -> Self {
        let mut rig = Self {
            book,
            store: MemoryStore::default(),
            historians: Vec::new(),
            paused_until: vec![Time::ZERO; historians],
            executed: Seq(0),
            pruned: Seq(0),
            range_ends: BTreeSet::new(),
            range_due: SLOT,
            now: Time::ZERO,
            question_count: 0,
        };
        rig.historians = (0..historians).map(|rank| rig.start(rank)).collect();
        rig
    }

    pub fn start(&self, rank: usize) -> Historian {
        Historian::new(VenueStore::simulated(&self.store), rank as u16, SLOT)
    }

    /// Executes this many more transactions, and whatever else their bundles hold.
    pub fn execute(&mut self, count: u64) {
        let last = Seq(self.executed.0 + count).min(self.book.end());
        self.executed = self.book.bundles_from(last)[0].last();
    }

    pub fn tick(&mut self) {
        self.now += TICK;
        if self.now >= self.range_due {
            self.range_due = self.now + SLOT;
            self.range_ends.insert(self.executed);
        }
        let range_end = |seq| self.range_ends.range(seq..).next().copied();
        for (historian, &paused_until) in self.historians.iter_mut().zip(&self.paused_until) {
            if self.now < paused_until {
                continue;
            }
            historian.set_held(Seq(self.pruned.0 + 1)..Seq(self.executed.0 + 1));
            if let Some(wanted) = historian.wanted() {
                let bundles =
                    self.book.bundles_from(wanted).iter().take_while(|it| it.last() <= self.executed);
                historian.feed(bundles.take(4).cloned().collect()).unwrap();
            }
            while let Some(wanted) = historian.wanted_annex() {
                let last = self.book.bundles_from(wanted)[0].last();
                historian.feed_annex(wanted, last, last.to_string().into());
            }
            historian.advance(Seq(u64::MAX), range_end, self.now);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.tick();
        }
    }

    /// Asks as a gateway does: again and again, for a few seconds.
    pub fn ask(&mut self, rank: usize, lookup: &Lookup) -> Option<LookupResult> {
        self.question_count += 1;
        for _ in 0..3_000 {
            self.historians[rank].ask((GATEWAY, self.question_count), lookup.clone(), self.now);
            self.tick();
            let mut answers = self.historians[rank].take_answers().into_iter();
            if let Some((_, result)) = answers.find(|((_, id), _)| *id == self.question_count) {
                return Some(result);
            }
        }
        None
    }

    pub fn metric(&self, rank: usize, name: &str) -> u64 {
        self.historians[rank].report(keelhaul_protocol::Report::healthy()).metric(name)
    }

    /// The column `seq` of a table, as a reader that knows nothing of Keelhaul finds it.
    pub fn seqs_in(&self, table: &str) -> Vec<u64> {
        let mut seqs = Vec::new();
        for object in self.store.list(table).unwrap() {
            let file = SerializedFileReader::new(self.store.get(&object.key).unwrap()).unwrap();
            seqs.extend(file.get_row_iter(None).unwrap().map(|row| row.unwrap().get_long(0).unwrap() as u64));
        }
        seqs
    }
}
