//! The registry as a row of small pages, in which form it is stored in a checkpoint and sent between nodes.
//!
//! Equal registries give equal pages, because every archive must write the same bytes.

use std::{ops::RangeInclusive, sync::Arc};

use bytes::Bytes;
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{Formats, Hash, keys::KeyGrant};
use serde::{Deserialize, Serialize};

use crate::{
    Registry, StreamKey,
    annex::{Change, Draft, Recent},
    ids::{Bucket, BucketKey, Suffix},
    old_runs::{Filter, Remembered},
    streams::{Holes, Kept},
    v0_4::Use,
};

/// At under 50 bytes an entry, a page has at most 200 KB. One of changes can have four times as much.
const PAGE_ENTRIES: usize = 4_096;

#[derive(Serialize, Deserialize)]
enum Page {
    /// All but the entries of the large maps. It comes first.
    Head(Box<Registry>),
    Keys(Vec<(Hash, Option<KeyGrant>)>),
    FileRuns(BrokerId, Vec<Remembered>),
    Streams(Vec<(StreamKey, Kept)>),
    /// Some of one bucket, with its base.
    Ids(BucketKey, Seq, Vec<(Suffix, u32)>),
    /// Some words of the filter.
    Orphans(Vec<(u32, u32)>),
    UsesAfterOrphans(Vec<(StreamKey, Use)>),
    OpenedByOrphans(Vec<(u64, ())>),
    /// This and the next are read and dropped.
    ForgottenRuns(Vec<((BrokerId, Filter, u16), u64)>),
    LostRuns(Vec<(BrokerId, RangeInclusive<Seq>)>),
    /// The switch is on. No later page is written without it.
    Switched {
        at: Seq,
        are_all_ids_lost: bool,
        /// Without its changes and its recent streams.
        draft: Box<Draft>,
    },
    Changes(Vec<(u64, Change)>),
    RecentStreams(BrokerId, Recent),
    Holes(Vec<(BrokerId, Holes)>),
    /// It is left out for the first version.
    AnnexKey(usize),
    BlocksSwitched(Seq),
}

impl Registry {
    /// Encodes it, a page at a time.
    pub fn into_pages(mut self) -> impl Iterator<Item = Bytes> + Send {
        let keys = in_pages(std::mem::take(&mut self.keys).into_entries());
        let runs = std::mem::take(&mut self.old_runs).into_iter();
        let streams = in_pages(std::mem::take(&mut self.streams.kept).into_entries());
        let ids = self.ids.take_buckets().flat_map(|(key, bucket @ Bucket { base, .. })| {
            in_pages(bucket.into_entries()).map(move |offsets| Page::Ids(key, base, offsets))
        });
        let orphans = in_pages(std::mem::take(&mut self.streams.orphans.words).into_entries());
        let opened = in_pages(std::mem::take(&mut self.streams.opened).into_entries());
        let uses = in_pages(std::mem::take(&mut self.streams.orphans.uses).into_entries());
        let changes = in_pages(std::mem::take(&mut self.draft.annex.changes).into_iter());
        let recent = std::mem::take(&mut self.draft.recent.lists).into_iter();
        let holes = in_pages(std::mem::take(&mut self.streams.holes).into_iter());
        let (are_all_ids_lost, draft) = (self.ids.are_all_lost, Box::new(std::mem::take(&mut self.draft)));
        let switched = self.switched_at().map(|at| Page::Switched { at, are_all_ids_lost, draft });
        let annex_key = (self.annex_key > 0).then_some(Page::AnnexKey(self.annex_key));
        let blocks_switched = self.blocks_switched_at.map(Page::BlocksSwitched);
        let pages = std::iter::once(Page::Head(Box::new(self)))
            .chain(keys.map(Page::Keys))
            .chain(runs.map(|(broker, runs)| Page::FileRuns(broker, Arc::unwrap_or_clone(runs))))
            .chain(streams.map(Page::Streams))
            .chain(ids)
            .chain(orphans.map(Page::Orphans))
            .chain(uses.map(Page::UsesAfterOrphans))
            .chain(opened.map(Page::OpenedByOrphans))
            .chain(switched)
            .chain(changes.map(Page::Changes))
            .chain(recent.map(|(broker, list)| Page::RecentStreams(broker, Arc::unwrap_or_clone(list))))
            .chain(holes.map(Page::Holes))
            .chain(annex_key)
            .chain(blocks_switched);
        pages.map(|page| postcard::to_stdvec(&page).expect("encoding into memory cannot fail").into())
    }

    /// Takes in the next of the pages that [`Self::into_pages`] made.
    pub fn load_page(&mut self, page: &[u8]) -> postcard::Result<()> {
        match postcard::from_bytes(page)? {
            Page::Head(head) => *self = *head,
            Page::Switched { at, are_all_ids_lost, draft } => {
                (self.formats, self.switched_at, self.draft) = (Formats::V0_5, at, *draft);
                self.ids.are_all_lost = are_all_ids_lost;
            }
            Page::Changes(changes) => self.draft.annex.changes.extend(changes),
            Page::RecentStreams(broker, list) => _ = self.draft.recent.lists.insert(broker, list.into()),
            Page::AnnexKey(version) => self.annex_key = version,
            Page::BlocksSwitched(at) => self.blocks_switched_at = Some(at),
            Page::Holes(holes) => self.streams.holes.extend(holes),
            Page::Keys(keys) => keys.into_iter().for_each(|(id, grant)| self.keys.insert(id, grant)),
            Page::FileRuns(broker, mut runs) => {
                runs.retain(|it| !it.is_finished);
                self.old_runs.insert(broker, runs.into());
            }
            Page::ForgottenRuns(_) | Page::LostRuns(_) => {}
            Page::Streams(streams) => {
                streams.into_iter().for_each(|(key, kept)| self.streams.kept.insert(key, kept))
            }
            Page::Ids(key, base, offsets) => {
                let bucket = self.ids.bucket(key, base);
                offsets.into_iter().for_each(|(suffix, offset)| bucket.insert(suffix, offset));
            }
            Page::Orphans(words) => {
                words.into_iter().for_each(|(place, word)| self.streams.orphans.words.insert(place, word))
            }
            Page::OpenedByOrphans(streams) => {
                streams.into_iter().for_each(|(hash, ())| self.streams.opened.insert(hash, ()))
            }
            Page::UsesAfterOrphans(uses) => {
                uses.into_iter().for_each(|(key, it)| self.streams.orphans.uses.insert(key, it))
            }
        }
        Ok(())
    }
}

fn in_pages<T>(mut entries: impl Iterator<Item = T>) -> impl Iterator<Item = Vec<T>> {
    std::iter::from_fn(move || {
        let page: Vec<_> = entries.by_ref().take(PAGE_ENTRIES).collect();
        (!page.is_empty()).then_some(page)
    })
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Page>("a page").assert_pinned("registry");
}
