//! Finding the transactions that have a `reference`, in the index and then in the tail.

use std::{cell::LazyCell, io};

use keelhaul_clearing::Seq;
use keelhaul_protocol::history::{REFERENCE_PAGE_MAX, ReferenceQuery};
use memchr::memmem::Finder;

use crate::{
    index::{Span, note_readers},
    tail::Unstored,
    view::HistoryView,
};

/// The view must reach the query's `to`.
pub(crate) fn find(view: &HistoryView, query: &ReferenceQuery) -> io::Result<Vec<Seq>> {
    let &ReferenceQuery { reader, ref reference, from, to, limit } = query;
    let (span, limit) = (Span { first: from, last: to }, limit.min(REFERENCE_PAGE_MAX + 1) as usize);
    let (key, mut found) = (note_readers::keys_of(reference)(reader), Vec::new());
    let runs = view.catalog.runs_in(span);
    for in_run in view.files.read_each(runs, |run| note_readers::find(&view.files, run, key, span, limit)) {
        found.extend(in_run?);
        if found.len() >= limit {
            found.truncate(limit);
            return Ok(found);
        }
    }
    // The text comes with its length, as it does in the notes, so few bundles are decoded in vain.
    let encoded = postcard::to_stdvec(reference).expect("encoding into memory cannot fail");
    let (finder, carriers) = (Finder::new(&encoded), LazyCell::new(|| view.carriers(to)));
    let may_have = |it: &Unstored| it.bundle.last() >= from && finder.find(it.bundle.notes.bytes()).is_some();
    let unstored = view.unstored(may_have).filter(|entry| {
        (from..=to).contains(&entry.seq)
            && entry.note.reference() == Some(reference)
            && note_readers::readers_of(entry, |account| carriers.of(account, entry.seq))
                .any(|broker| broker == reader)
    });
    found.extend(unstored.map(|entry| entry.seq).take(limit - found.len()));
    Ok(found)
}
