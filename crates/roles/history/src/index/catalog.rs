//! Which runs cover the history that is stored.
//!
//! There is no object that lists them, so writers have nothing to agree on. The catalog follows from the names of
//! the manifests: from transaction 1 on, always take the longest run that begins where the last one ended.

use std::{io, sync::Arc};

use keelhaul_clearing::{AssetId, Date, Seq, Terms};
use keelhaul_store::Store;
use rustc_hash::FxHashMap;

use super::{FOLDER, MANIFESTS, Manifest, Span, brokers::Carriers};
use crate::parquet_file::{seal, unseal};

#[derive(Clone, Debug, Default)]
pub(crate) struct Catalog {
    /// In order, from transaction 1 on, without gaps.
    pub runs: Vec<Arc<Manifest>>,
    /// Every bond and fund that was listed in them.
    pub terms: Arc<FxHashMap<AssetId, Terms>>,
    /// Every account that was opened in them.
    pub carriers: Arc<Carriers>,
}

impl Catalog {
    /// The last transaction that is stored.
    pub fn stored(&self) -> Seq {
        self.runs.last().map_or(Seq(0), |run| run.span.last)
    }

    /// Each transaction that moved the business date, with the new date.
    pub fn dates(&self) -> impl DoubleEndedIterator<Item = (Seq, Date)> {
        self.runs.iter().flat_map(|run| run.dates.iter().copied())
    }

    /// The first transaction of the file that holds a stored one.
    pub fn file_of(&self, seq: Seq) -> Seq {
        let files = &self.runs[self.runs.partition_point(|run| run.span.last < seq)].files;
        files[files.partition_point(|&first| first <= seq) - 1]
    }

    /// What the store holds now. Only the manifests that are not in this catalog are read.
    pub fn refreshed(&self, store: &dyn Store) -> io::Result<Self> {
        let mut spans: Vec<_> =
            store.list(MANIFESTS)?.iter().filter_map(|it| Span::of_key(&it.key)).collect();
        spans.sort_unstable_by_key(|span| (span.first, std::cmp::Reverse(span.last)));
        let mut fresh = Self::default();
        for span in spans {
            if span.first.0 != fresh.stored().0 + 1 {
                continue;
            }
            fresh.runs.push(match self.runs.binary_search_by_key(&span, |run| run.span) {
                Ok(place) => self.runs[place].clone(),
                Err(_) => Arc::new(unseal(&span.manifest_key(), &store.get(&span.manifest_key())?)?),
            });
        }
        // Assets are only ever added, so if their number has not changed, neither have they.
        let listed = fresh.runs.iter().flat_map(|run| &run.listed);
        let is_same = listed.clone().count() == self.terms.len();
        fresh.terms = if is_same { self.terms.clone() } else { Arc::new(listed.copied().collect()) };
        // The same holds for accounts.
        let opened = fresh.runs.iter().flat_map(|run| &run.opened);
        if opened.clone().count() == self.carriers.opening_count() {
            fresh.carriers = self.carriers.clone();
        } else {
            Arc::make_mut(&mut fresh.carriers).extend(opened.copied());
        }
        Ok(fresh)
    }

    /// Adds the run that follows the last, if there is one.
    pub fn extend(&mut self, run: Option<Manifest>) {
        let Some(run) = run else { return };
        assert_eq!(run.span.first.0, self.stored().0 + 1, "runs leave no gap");
        if !run.listed.is_empty() {
            Arc::make_mut(&mut self.terms).extend(run.listed.iter().copied());
        }
        if !run.opened.is_empty() {
            Arc::make_mut(&mut self.carriers).extend(run.opened.iter().copied());
        }
        self.runs.push(Arc::new(run));
    }

    /// Deletes what this catalog's runs have replaced. Whoever reads the store must have had time to learn of them.
    pub fn sweep(&self, store: &dyn Store) -> io::Result<()> {
        let is_replaced =
            |span: Span| self.runs.iter().any(|run| run.span != span && run.span.contains(span));
        for object in store.list(FOLDER)? {
            if Span::of_key(&object.key).is_some_and(is_replaced) {
                store.delete(&object.key)?;
            }
        }
        Ok(())
    }
}

/// Makes a run count. All its parts must be stored.
pub(crate) fn commit(store: &dyn Store, run: &Manifest) -> io::Result<()> {
    store.create(&run.span.manifest_key(), seal(run).into()).map(drop)
}
