//! Which runs cover the history that is stored.
//!
//! There is no object that lists them, so writers have nothing to agree on. The catalog follows from the names of
//! the manifests: from transaction 1 on, always take the longest run that begins where the last one ended.
//!
//! Storing cannot go on without the assets, accounts and dates in all of them, and one that is lost with an old file of
//! transactions cannot be made again. So the backup has a *copy* of each.

use std::{io, sync::Arc};

use bytes::Bytes;
use keelhaul_clearing::{Date, Seq};
use keelhaul_store::{Store, VenueStore, if_intact, is_spoilt};

use super::{
    FOLDER, MANIFESTS, Manifest, Span, UNUSED_TABLE, brokers::Carriers, layers::Layers, listings::Listings,
};
use crate::parquet_file::{decode_start, encode};

#[derive(Clone, Debug, Default)]
pub(crate) struct Catalog {
    /// In order, from transaction 1 on, without gaps.
    pub runs: Vec<Arc<Manifest>>,
    /// Every bond and fund that was listed in them.
    pub listings: Layers<Listings>,
    /// Every account that was opened in them.
    pub carriers: Carriers,
}

impl Catalog {
    /// The last transaction that is stored.
    pub fn stored(&self) -> Seq {
        self.runs.last().map_or(Seq(0), |run| run.span.last)
    }

    /// The runs that have any transaction of a span.
    pub fn runs_in(&self, span: Span) -> &[Arc<Manifest>] {
        let later = &self.runs[self.runs.partition_point(|run| run.span.last < span.first)..];
        &later[..later.partition_point(|run| run.span.first <= span.last)]
    }

    /// The [dates](Manifest::dates) of all its runs.
    pub fn dates(&self) -> impl DoubleEndedIterator<Item = (Seq, Date)> {
        self.runs.iter().flat_map(|run| run.dates.iter().copied())
    }

    /// The transactions of the file that holds one, unless that is not stored.
    pub fn file_span(&self, seq: Seq) -> Option<Span> {
        let run = self.runs.get(self.runs.partition_point(|run| run.span.last < seq))?;
        let next = run.files.partition_point(|&first| first <= seq);
        let last = run.files.get(next).map_or(run.span.last, |next| Seq(next.0 - 1));
        Some(Span { first: run.files[next.checked_sub(1)?], last })
    }

    /// What the store holds now. Only the manifests that are not in this catalog are read.
    pub fn refreshed(&self, store: &VenueStore) -> io::Result<Self> {
        let mut fresh = Self::default();
        for span in list_runs(store)? {
            if span.first.0 != fresh.stored().0 + 1 {
                continue;
            }
            let known = self.runs.binary_search_by_key(&span, |run| run.span).map(|place| &self.runs[place]);
            match known.cloned().or_else(|_| read(store, span).map(Arc::new)) {
                // The writer makes the run again.
                Err(error) if is_spoilt(&error) => {
                    tracing::warn!(%error, "deleting a manifest of the index");
                    store.delete(&span.manifest_key())?;
                }
                run => fresh.runs.push(run?),
            }
        }
        Ok(self.followed_by(fresh.runs))
    }

    /// This catalog and the runs that come next.
    pub fn with(&self, later: impl IntoIterator<Item = Manifest>) -> Self {
        self.followed_by(self.runs.iter().cloned().chain(later.into_iter().map(Arc::new)).collect())
    }

    fn followed_by(&self, runs: Vec<Arc<Manifest>>) -> Self {
        let is_gapless = runs.windows(2).all(|pair| pair[0].span.last.0 + 1 == pair[1].span.first.0);
        assert!(
            is_gapless && runs.first().is_none_or(|run| run.span.first == Seq(1)),
            "runs follow each other"
        );
        Self {
            listings: self.listings.following(runs.iter().map(|run| &run.listed[..])),
            carriers: self.carriers.following(runs.iter().map(|run| &run.opened[..])),
            runs,
        }
    }

    /// Deletes what this catalog's runs have replaced. Whoever reads the store must have had time to learn of them.
    /// It also stores the copies that are missing, as all are after a recovery.
    pub fn sweep(&self, store: &VenueStore) -> io::Result<()> {
        // A store that has lost runs since no longer has what replaced the others.
        let fresh = self.refreshed(store)?;
        let is_replaced = |span: Span| {
            [self, &fresh]
                .iter()
                .all(|it| it.runs.iter().any(|run| run.span != span && run.span.contains(span)))
        };
        let copies = store.list(&copies_folder(store))?;
        for run in &fresh.runs {
            if copies.iter().all(|copy| copy.key != copy_key(store, run.span)) {
                mend_copy(store, run)?;
            }
        }
        for object in store.list(FOLDER)?.into_iter().chain(copies) {
            if Span::of_key(&object.key).is_some_and(is_replaced) {
                store.delete(&object.key)?;
            }
        }
        Ok(())
    }
}

/// The spans that manifests are named after, in order, and the longest first of those that begin together.
pub(crate) fn list_runs(store: &VenueStore) -> io::Result<Vec<Span>> {
    let parse = |key: &str| Span::of_key(key).filter(|span| span.manifest_key() == key);
    let mut spans: Vec<_> = store.list(MANIFESTS)?.iter().filter_map(|it| parse(&it.key)).collect();
    spans.sort_unstable_by_key(|span| (span.first, std::cmp::Reverse(span.last)));
    Ok(spans)
}

/// Reads the manifest of a run.
pub(crate) fn read(store: &VenueStore, span: Span) -> io::Result<Manifest> {
    read_at(store, &span.manifest_key(), span)
}

fn read_at(store: &VenueStore, key: &str, span: Span) -> io::Result<Manifest> {
    let bytes = store.private().get(key)?;
    let ((generation, mut run), mut rest): ((_, Manifest), _) = decode_start(key, &bytes)?;
    // A manifest ends with the last table that its writer knew.
    for parts in &mut run.optional_parts {
        if !rest.is_empty() {
            (*parts, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
        }
    }
    run.set_parts(UNUSED_TABLE, None);
    store.ensure_kept(key, generation, span.last.0).map(|()| run)
}

fn copies_folder(store: &VenueStore) -> String {
    format!("backup/{}/manifests", store.generation())
}

fn copy_key(store: &VenueStore, span: Span) -> String {
    format!("{}/{span}", copies_folder(store))
}

/// The shortest run with a transaction whose manifest has an intact copy.
pub(crate) fn find_copy(store: &VenueStore, seq: Seq) -> io::Result<Option<Manifest>> {
    let copies = store.list(&copies_folder(store))?;
    let mut spans: Vec<_> = copies.iter().filter_map(|copy| Span::of_key(&copy.key)).collect();
    spans.retain(|span| (span.first..=span.last).contains(&seq));
    spans.sort_by_key(|span| span.last.0 - span.first.0);
    let read = |span| if_intact(read_at(store, &copy_key(store, span), span)).transpose();
    spans.into_iter().find_map(read).transpose()
}

/// Stores the copy of a run's manifest, unless that is intact.
pub(crate) fn mend_copy(store: &VenueStore, run: &Manifest) -> io::Result<()> {
    let key = copy_key(store, run.span);
    match if_intact(read_at(store, &key, run.span))? {
        Some(_) => Ok(()),
        None => store.put(&key, object(store, &key, run)),
    }
}

fn object(store: &VenueStore, key: &str, run: &Manifest) -> Bytes {
    let bytes = match run.optional_parts.iter().any(Option::is_some) {
        true => encode(&(store.generation(), run, &run.optional_parts)),
        false => encode(&(store.generation(), run)),
    };
    store.with_proof(key, &bytes)
}

/// Makes runs count. All their parts must be stored.
pub(crate) fn commit(store: &VenueStore, runs: &[Manifest]) -> io::Result<()> {
    let keyed =
        runs.iter().flat_map(|run| [(copy_key(store, run.span), run), (run.span.manifest_key(), run)]);
    store.put_all(keyed.map(|(key, run)| (key.clone(), object(store, &key, run))).collect())
}
