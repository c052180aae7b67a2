//! The registry as a row of small pages, in which form it is stored in a checkpoint and sent between nodes.
//!
//! Equal registries give equal pages, because every archive must write the same bytes.

use bytes::Bytes;
use keelhaul_protocol::{Hash, keys::KeyGrant};
use serde::{Deserialize, Serialize};

use crate::{Registry, StreamKey, streams::TemporaryStream};

/// At under 50 bytes an entry, a page has at most 200 KB.
const PAGE_ENTRIES: usize = 4_096;

#[derive(Serialize, Deserialize)]
enum Page {
    /// All but the entries of the large maps. It comes first.
    Head(Box<Registry>),
    Keys(Vec<(Hash, Option<KeyGrant>)>),
    PermanentStreams(Vec<(StreamKey, u64)>),
    TemporaryStreams(Vec<(StreamKey, TemporaryStream)>),
}

impl Registry {
    /// Encodes it, a page at a time.
    pub fn into_pages(mut self) -> impl Iterator<Item = Bytes> + Send {
        let keys = in_pages(std::mem::take(&mut self.keys).into_iter());
        let permanent = in_pages(std::mem::take(&mut self.streams.permanent).into_entries());
        let temporary = in_pages(std::mem::take(&mut self.streams.temporary).into_entries());
        let pages = std::iter::once(Page::Head(Box::new(self)))
            .chain(keys.map(Page::Keys))
            .chain(permanent.map(Page::PermanentStreams))
            .chain(temporary.map(Page::TemporaryStreams));
        pages.map(|page| postcard::to_stdvec(&page).expect("encoding into memory cannot fail").into())
    }

    /// Takes in the next of the pages that [`Self::into_pages`] made.
    pub fn load_page(&mut self, page: &[u8]) -> postcard::Result<()> {
        match postcard::from_bytes(page)? {
            Page::Head(head) => *self = *head,
            Page::Keys(keys) => self.keys.extend(keys),
            Page::PermanentStreams(streams) => {
                streams.into_iter().for_each(|(key, next)| self.streams.permanent.insert(key, next));
            }
            Page::TemporaryStreams(streams) => {
                streams.into_iter().for_each(|(key, stream)| self.streams.temporary.insert(key, stream));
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
