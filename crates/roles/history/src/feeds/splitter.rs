//! Making a page.
//!
//! A bundle is decoded once, however many gateways ask. Each entry that any of them wants is encoded with its facts, and gets
//! a list of the brokers that it concerns. A gateway's page is then a copy of some of those bytes.

use std::{collections::BTreeMap, ops::Range};

use keelhaul_clearing::{BrokerId, Packer, Seq};
use keelhaul_protocol::history::{
    ExecutedBundle,
    feed::{FeedEntry, FeedPage, FeedQuery},
};

use super::directory::{Directory, Readers};

/// A page ends with the bundle that brings it to this size.
const PAGE_BYTES: usize = 1 << 20;
/// The newest bundles are kept for other gateways: about half a second of the burst.
const KEPT_BYTES: usize = 16 << 20;
/// After so many pages, which is within a minute under load, brokers that have stopped following are forgotten.
const PAGES_REMEMBERED: u32 = 16_384;

/// Some of a bundle's entries, encoded.
struct SplitBundle {
    bytes: Vec<u8>,
    brokers: Vec<BrokerId>,
    /// For each entry, where it ends in those two, and its number.
    ends: Vec<(u32, u32, Seq)>,
}

impl SplitBundle {
    fn new(bundle: &ExecutedBundle, directory: &Directory, readers: &Readers) -> Self {
        let count = bundle.outcomes.len();
        let (mut bytes, mut brokers, mut ends) = (
            Vec::with_capacity(3 * bundle.size_bytes() / 2),
            Vec::with_capacity(4 * count),
            Vec::with_capacity(count),
        );
        directory.split(bundle, readers, |entry, facts, concerned| {
            brokers.extend_from_slice(concerned);
            FeedEntry::encode(entry, facts, &mut bytes);
            ends.push((bytes.len() as u32, brokers.len() as u32, entry.seq));
        });
        Self { bytes, brokers, ends }
    }

    /// Each entry's number, its encoding, and the brokers that it concerns.
    fn entries(&self) -> impl Iterator<Item = (Seq, &[u8], &[BrokerId])> {
        let range = |start: u32, end: u32| -> Range<usize> { start as usize..end as usize };
        let starts = [(0, 0, Seq(0))].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(move |(start, end)| {
            (end.2, &self.bytes[range(start.0, end.0)], &self.brokers[range(start.1, end.1)])
        })
    }

    fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.bytes.capacity()
            + self.brokers.capacity() * size_of::<BrokerId>()
            + self.ends.capacity() * size_of::<(u32, u32, Seq)>()
    }
}

/// The bundles that were split last, and for whom.
#[derive(Default)]
struct Kept {
    readers: Readers,
    /// By their first transactions and their last.
    bundles: BTreeMap<(Seq, Seq), SplitBundle>,
    size_bytes: usize,
    page_count: u32,
}

/// All that a worker has while it works.
#[derive(Default)]
pub(super) struct Splitter {
    pub directory: Directory,
    kept: Kept,
}

impl Splitter {
    pub fn page(&mut self, query: &FeedQuery, bundles: &[ExecutedBundle]) -> FeedPage {
        let (kept, mut readers) = (&mut self.kept, Readers::default());
        readers.add(&query.brokers);
        if kept.readers.add(&query.brokers) {
            (kept.bundles, kept.size_bytes) = Default::default();
        }
        let (mut entries, mut end) = (Packer::default(), query.from);
        for bundle in bundles {
            assert!(bundle.first <= end, "the bundles follow each other");
            let split = kept.bundles.entry((bundle.first, bundle.last())).or_insert_with(|| {
                let split = SplitBundle::new(bundle, &self.directory, &kept.readers);
                kept.size_bytes += split.size_bytes();
                split
            });
            let wanted = split.entries().filter(|&(seq, _, concerned)| seq >= end && readers.want(concerned));
            wanted.for_each(|(_, bytes, _)| entries.push_encoded(bytes));
            end = Seq(bundle.last().0 + 1);
            if entries.size_bytes() >= PAGE_BYTES {
                break;
            }
        }
        kept.page_count += 1;
        // No other gateway is likely to want the same old page.
        if query.is_late() || kept.page_count == PAGES_REMEMBERED {
            *kept = Kept::default();
        }
        while kept.size_bytes > KEPT_BYTES
            && let Some((_, oldest)) = kept.bundles.pop_first()
        {
            kept.size_bytes -= oldest.size_bytes();
        }
        FeedPage { end, entries: entries.take() }
    }
}
