//! What a worker is given: all history up to some transaction, partly in the store and partly in memory.

use std::{collections::BTreeSet, io};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    RequestId,
    api::REQUEST_TRANSACTIONS_MAX,
    history::{Entry, ExecutedBundle, Move},
    log::{Recall, Reference, StreamId},
    streams::NextNumber,
};
use keelhaul_store::if_intact;

use crate::{
    closes::BadCloses,
    index::{
        Span,
        brokers::{self, Carriers, Opening},
        catalog::Catalog,
        listings::Listings,
        references,
        sorted::key_of,
    },
    parquet_file::{FileReader, ParquetFiles},
    settings::Sizes,
    tables::transactions,
    tail::Unstored,
    tail_view::{Group, TailView},
};

/// The first of some moves, which are in order and end with a transaction, and the transaction up to which those are all.
pub fn page_of_moves(moves: &[Move], through: Seq) -> (Vec<Move>, Seq) {
    /// About 1.5 MB.
    const PAGE_MOVES: usize = 100_000;
    let (page, rest) = moves.split_at(moves.len().min(PAGE_MOVES));
    (page.to_vec(), rest.first().map_or(through, |next| Seq(next.seq.0 - 1)))
}

pub(crate) struct HistoryView {
    pub files: ParquetFiles,
    pub catalog: Catalog,
    pub tail: TailView,
    pub bad_closes: BadCloses,
    /// If the file with its last transaction may be lost for good, the first transaction that the archive holds.
    pub kept_after_loss: Option<Seq>,
}

impl HistoryView {
    /// The entries that are not stored, from those bundles of the tail that are `wanted`.
    pub fn unstored(&self, wanted: impl Fn(&Unstored) -> bool) -> impl Iterator<Item = Entry<'_>> {
        let stored = self.catalog.stored();
        let bundles = self.tail.iter().filter(move |unstored| wanted(unstored));
        bundles.flat_map(|unstored| unstored.bundle.entries()).filter(move |entry| entry.seq > stored)
    }

    /// The entries of a span that are not stored, for each bundle that may change an instruction.
    pub fn instructing(
        &self,
        span: Span,
    ) -> impl DoubleEndedIterator<Item = impl Iterator<Item = Entry<'_>>> {
        let (first, last) = (span.first.max(Seq(self.catalog.stored().0 + 1)), span.last);
        let bundles = self
            .tail
            .iter()
            .filter(move |it| first <= it.bundle.last() && it.bundle.first <= last && it.has_instructions());
        bundles.map(move |it| it.bundle.entries().filter(move |entry| (first..=last).contains(&entry.seq)))
    }

    /// The bonds and funds that were listed in the tail, and perhaps a few that are stored already.
    pub fn unstored_listings(&self) -> Listings {
        self.tail.among(Group::is_administrative).flat_map(|it| it.parties().listed.iter().copied()).collect()
    }

    /// Every opening and move that is stored, and those of the tail up to a transaction.
    pub fn carriers(&self, at: Seq) -> Carriers {
        let unstored = self.unstored(Unstored::is_administrative).take_while(|entry| entry.seq <= at);
        self.catalog.carriers.with(Vec::from_iter(unstored.filter_map(|entry| Opening::of(&entry))))
    }

    /// The first moves of accounts in a span, in order, and the transaction up to which those are all.
    pub fn moves(&self, after: Seq, through: Seq) -> (Vec<Move>, Seq) {
        let unstored = self
            .unstored(|it| it.bundle.last() > after && it.is_administrative())
            .filter_map(|entry| entry.moved());
        let all = self.catalog.carriers.moves().chain(unstored);
        let mut moves = Vec::from_iter(all.filter(|moved| after < moved.seq && moved.seq <= through));
        moves.sort_unstable_by_key(|moved| moved.seq);
        page_of_moves(&moves, through)
    }

    /// Up to `limit` transactions from a stored one on, and at least that one.
    pub fn stored_entries(&self, from: Seq, limit: usize) -> io::Result<Vec<ExecutedBundle>> {
        transactions::read(&self.file_of(from)?.0, from, limit)
    }

    /// The first transaction after a lost one that may be readable. A long loss is passed in several steps.
    pub fn end_of_loss(&self, mut seq: Seq) -> io::Result<Seq> {
        /// Each takes a few calls to the store, and a caller is waiting.
        const PROBES_MAX: usize = 16;
        for _ in 0..PROBES_MAX {
            let span = self.catalog.file_span(seq).expect("the transaction is stored");
            let file = if_intact(transactions::open(&self.files, span.first))?;
            let mut groups = file.iter().flat_map(|file| {
                (0..file.group_count()).map(|group| Seq(file.first_key(group).0.cast_unsigned()))
            });
            seq = groups.find(|&first| first > seq).unwrap_or(Seq(span.last.0 + 1));
            if seq > self.catalog.stored() || if_intact(self.stored_entries(seq, 1))?.is_some() {
                break;
            }
        }
        Ok(seq)
    }

    /// The annex of a batch that is stored.
    pub fn stored_annex(&self, first: Seq, last: Seq) -> io::Result<Option<bytes::Bytes>> {
        let sealed = self.file_of(last)?.0.annexes()?;
        Ok(crate::FileAnnexes::open(&crate::annex_keys(&self.files.store), sealed).of(&(first..=last)))
    }

    /// The file that holds a stored transaction, and the span that the index was made from.
    fn file_of(&self, seq: Seq) -> io::Result<(FileReader, Span)> {
        let span = self.catalog.file_span(seq).expect("the transaction is stored");
        Ok((transactions::open(&self.files, span.first)?, span))
    }

    /// The transaction that has a number of a stream.
    pub fn find_number(&self, reference: Reference<&str>) -> io::Result<Option<Seq>> {
        if let Some(found) = self.tail.iter().find_map(|unstored| unstored.bundle.find(reference)) {
            return Ok(Some(found));
        }
        let Some(near) = self.indexed_before(reference)? else { return Ok(None) };
        self.read_group_from(near, |bundle| bundle.find(reference))
    }

    /// Where a stream ends. There is no answer if the tables have lost what the index says of it.
    pub fn recall(&self, stream: &StreamId, through: Seq) -> io::Result<Option<Recall>> {
        let stream = StreamId { broker: stream.broker, name: stream.name.as_str() };
        let end_in = |bundle: &ExecutedBundle| {
            let ends = bundle.requests().filter_map(|(first, count, reference)| {
                let (_, number) = reference.as_ref()?.stream().filter(|&(its, _)| *its == stream)?;
                Some((number + u64::from(count), Seq(first.0 + u64::from(count) - 1)))
            });
            let (next, last_used) = ends.last()?;
            let last = bundle.entries().find(|entry| entry.seq == last_used)?.transaction;
            Some(Recall { through, next: NextNumber::new(next, stream.is_closed_by(&last)), last_used })
        };
        if let Some(end) = self.tail.iter().rev().find_map(|unstored| end_in(&unstored.bundle)) {
            return Ok(Some(end));
        }
        // No stream has more numbers than there are transactions, and a higher key could be an id's.
        let Some(near) = self.indexed_before(Reference::Stream(stream, self.catalog.stored().0))? else {
            return Ok(Some(Recall { through, next: NextNumber::FIRST, last_used: Seq(0) }));
        };
        let mut end = None;
        let is_lost = self.read_group_from(near, |bundle| {
            let first_stream = || bundle.requests().next()?.2?.stream().map(|(&its, _)| its);
            end = end_in(bundle).or(end);
            (bundle.first == near && first_stream() != Some(stream)).then_some(())
        })?;
        Ok(end.filter(|_| is_lost.is_none()))
    }

    /// The transaction with the last indexed number of a stream up to this one. No other can share its row group.
    fn indexed_before(&self, reference: Reference<&str>) -> io::Result<Option<Seq>> {
        let key = references::key_for(reference);
        let in_runs =
            self.files.read_each(&self.catalog.runs, |run| references::find_number(&self.files, run, key));
        Ok(in_runs.collect::<io::Result<Vec<_>>>()?.into_iter().flatten().max())
    }

    /// Looks through the rest of a stored transaction's row group, until something is found.
    fn read_group_from<T>(
        &self,
        first: Seq,
        mut find: impl FnMut(&ExecutedBundle) -> Option<T>,
    ) -> io::Result<Option<T>> {
        // A file that was made again without some of its ids has other row groups than the index knows of.
        let (file, span) = self.file_of(first)?;
        let group_rows_max = Sizes::of(&self.files.store).group_transactions + REQUEST_TRANSACTIONS_MAX;
        let mut next = first;
        while next <= span.last.min(Seq(first.0 + group_rows_max as u64)) {
            for bundle in transactions::read(&file, next, usize::MAX)? {
                if let Some(found) = find(&bundle) {
                    return Ok(Some(found));
                }
                next = Seq(bundle.last().0 + 1);
            }
        }
        Ok(None)
    }

    /// The first transaction of each of some ids. It goes by their hashes, and whoever asked reads the transaction anyway.
    pub fn find_ids(&self, ids: &[Reference<&str>]) -> io::Result<Vec<Option<Seq>>> {
        let mut keys: Vec<_> = ids.iter().map(|&id| references::key_for(id)).collect();
        keys.sort_unstable();
        let in_runs =
            self.files.read_each(&self.catalog.runs, |run| references::find_ids(&self.files, run, &keys));
        let mut rows = in_runs.collect::<io::Result<Vec<_>>>()?.concat();
        let made = |id: &Reference<&str>| id.id().map(RequestId::made_at_ms);
        let times: BTreeSet<_> = ids.iter().filter_map(made).collect();
        for unstored in self.tail.iter().filter(|it| times.last().is_some_and(|&last| it.has_id_by(last))) {
            let requests = unstored.bundle.requests().filter_map(|(first, _, id)| Some((first, id?)));
            let near = requests.filter(|(_, id)| made(id).is_some_and(|time| times.contains(&time)));
            rows.extend(near.map(|(first, id)| references::row_of(id, first)));
        }
        rows.sort_unstable();
        let first_of = |key| {
            let row =
                rows.get(rows.partition_point(|row| key_of(row) < key)).filter(|row| key_of(row) == key);
            row.map(|[.., seq]| Seq(seq.cast_unsigned()))
        };
        Ok(ids.iter().map(|&id| first_of(references::key_for(id))).collect())
    }

    /// A transaction from `from` on, before which a broker other than the venue has no entry. It is at most the first
    /// that is not stored, unless `from` is later still.
    pub fn skip(&self, broker: BrokerId, from: Seq) -> io::Result<Seq> {
        let runs = &self.catalog.runs;
        let runs = &runs[runs.partition_point(|run| run.span.last < from)..];
        let blocks = self.files.read_each(runs, |run| brokers::next_block(&self.files, run, broker, from));
        let before = blocks
            .filter_map(Result::transpose)
            .next()
            .transpose()?
            .map(|last| last.0 - brokers::BLOCK_LENGTH);
        Ok(from.max(Seq(before.unwrap_or(self.catalog.stored().0) + 1)))
    }
}
