//! The transactions that are executed and not yet stored.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, OnceLock},
};

use keelhaul_clearing::{AccountId, AssetId, Detail, Note, Operation, Seq, Terms, Transaction};
use keelhaul_protocol::{
    RequestId,
    history::{Entry, ExecutedBundle},
};

use crate::{
    index::{Span, marks, notes},
    tail_legs::LegsByAccount,
    tail_parties::Parties,
    tail_view::{GROUP_BUNDLES, Group, TailView},
};

/// A bundle of the tail. Workers share it.
#[derive(Debug)]
pub(crate) struct Unstored {
    pub bundle: ExecutedBundle,
    /// The size of the bundles that came before it.
    offset: usize,
    /// The first question that passes over the bundle makes this, so that the others can skip it.
    digest: OnceLock<Digest>,
    /// When the oldest of its ids was made.
    oldest_id_ms: OnceLock<Option<u64>>,
    legs: OnceLock<LegsByAccount>,
}

#[derive(Debug, Default)]
struct Digest {
    is_administrative: bool,
    sets_marks: bool,
    has_instructions: bool,
    /// The [`weight`] of its entries.
    weight: u64,
    parties: Parties,
}

/// About how much memory it takes to store a transaction, in legs. It needs no terms, and is at least half of the truth.
#[inline]
pub(crate) fn weight(transaction: &Transaction, detail: Option<&Detail>, note: Note<&str>) -> u64 {
    let stated = match transaction.operation {
        Operation::Issue { count, .. } => count.into(),
        _ => 2 * transaction.movements().len() as u64,
    };
    let recorded = if let Some(Detail::Recorded(it)) = detail { it.legs.len() as u64 } else { 0 };
    stated + recorded + notes::weight(note, transaction, stated + recorded)
}

impl Unstored {
    fn digest(&self) -> &Digest {
        self.digest.get_or_init(|| {
            let (mut digest, mut notes) = (Digest::default(), self.bundle.notes.iter());
            let parties = Parties::of(&self.bundle, |transaction, detail| {
                digest.is_administrative |= transaction.operation.is_venue_only()
                    && !matches!(transaction.operation, Operation::SetPrice { .. });
                digest.has_instructions |= matches!(
                    transaction.operation,
                    Operation::Instruct { .. }
                        | Operation::SetHold { .. }
                        | Operation::Cancel { .. }
                        | Operation::Settle { .. }
                );
                digest.sets_marks |= marks::set_by(transaction, self.bundle.first).is_some();
                digest.weight += weight(transaction, detail, notes.next().unwrap_or_default());
            });
            Digest { parties, ..digest }
        })
    }

    /// Whether it may list, issue or retire an asset, or move or close the date.
    pub fn is_administrative(&self) -> bool {
        self.digest().is_administrative
    }

    /// The [`weight`] of its entries.
    pub fn weight(&self) -> u64 {
        self.digest().weight
    }

    /// Whether it may give an asset a mark.
    pub fn sets_marks(&self) -> bool {
        self.digest().sets_marks
    }

    /// Whether it may change an instruction.
    pub fn has_instructions(&self) -> bool {
        self.digest().has_instructions
    }

    /// Whether it has an id that was made at this time or before.
    pub fn has_id_by(&self, time_ms: u64) -> bool {
        let ids = || self.bundle.requests().filter_map(|(.., reference)| reference?.id());
        self.oldest_id_ms
            .get_or_init(|| ids().map(RequestId::made_at_ms).min())
            .is_some_and(|oldest| oldest <= time_ms)
    }

    pub fn parties(&self) -> &Parties {
        &self.digest().parties
    }

    /// Entries among which are all that give an account a line. They may lack their requests' references.
    pub fn entries_of(
        &self,
        account: AccountId,
        terms: impl Fn(AssetId) -> Option<Terms>,
    ) -> impl Iterator<Item = Entry<'_>> {
        self.parties().entries_at(&self.bundle, self.parties().places_of(account, terms))
    }

    /// Its legs, unless it is administrative: one `issue` can have thousands, which would be too many to keep.
    pub fn legs(&self, terms: impl Fn(AssetId) -> Option<Terms>) -> Option<&LegsByAccount> {
        (!self.is_administrative()).then(|| self.legs.get_or_init(|| LegsByAccount::new(&self.bundle, terms)))
    }
}

/// Consecutive bundles, the first of which holds the first transaction that is not stored.
#[derive(Clone, Debug, Default)]
pub(crate) struct Tail {
    bundles: VecDeque<Arc<Unstored>>,
    /// The same bundles, but for a few at either end.
    groups: VecDeque<Arc<Group>>,
    /// How many have come since the last group.
    ungrouped_count: usize,
    size_bytes: usize,
    /// The last transaction that is here or in the store.
    end: Seq,
}

impl Tail {
    /// An empty one, which waits for what follows a transaction.
    pub fn empty_after(end: Seq) -> Self {
        Self { end, ..Self::default() }
    }

    pub fn end(&self) -> Seq {
        self.end
    }

    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// The transaction with which what follows `stored` reached a size, if it has.
    pub fn filled_at(&self, stored: Seq, size_bytes: usize) -> Option<Seq> {
        let start = self.bundles.get(self.bundles.partition_point(|it| it.bundle.last() <= stored))?.offset;
        let is_short = |it: &Arc<Unstored>| it.offset + it.bundle.size_bytes() < start + size_bytes;
        Some(self.bundles.get(self.bundles.partition_point(is_short))?.bundle.last())
    }

    /// The bundle that holds a transaction, unless that is yet to come.
    pub fn bundle_of(&self, seq: Seq) -> Option<&ExecutedBundle> {
        Some(&self.bundles.get(self.bundles.partition_point(|it| it.bundle.last() < seq))?.bundle)
    }

    /// The last transaction of the request that has this one, unless that is yet to come.
    pub fn request_end(&self, seq: Seq) -> Option<Seq> {
        let mut ends =
            self.bundle_of(seq)?.requests().map(|(first, count, _)| Seq(first.0 + u64::from(count) - 1));
        ends.find(|&end| end >= seq)
    }

    /// The bundles that have any transaction of a span that it holds.
    pub fn bundles(&self, Span { first, last }: Span) -> impl Iterator<Item = &Unstored> {
        assert!(self.bundles[0].bundle.first <= first && last <= self.end, "the tail holds the span");
        let later = self.bundles.range(self.bundles.partition_point(|it| it.bundle.last() < first)..);
        later.map(|unstored| &**unstored).take_while(move |unstored| unstored.bundle.first <= last)
    }

    /// The entries of a span that it holds.
    pub fn entries(&self, span: Span) -> impl Iterator<Item = Entry<'_>> {
        let entries = self.bundles(span).flat_map(|unstored| unstored.bundle.entries());
        entries.filter(move |entry| (span.first..=span.last).contains(&entry.seq))
    }

    /// Adds a bundle if it holds the next transaction.
    pub fn push(&mut self, bundle: ExecutedBundle) {
        if (bundle.first..=bundle.last()).contains(&Seq(self.end.0 + 1)) {
            self.end = bundle.last();
            self.size_bytes += bundle.size_bytes();
            let offset = self.bundles.back().map_or(0, |last| last.offset + last.bundle.size_bytes());
            self.bundles.push_back(Arc::new(Unstored {
                bundle,
                offset,
                digest: OnceLock::new(),
                oldest_id_ms: OnceLock::new(),
                legs: OnceLock::new(),
            }));
            self.ungrouped_count += 1;
            if self.ungrouped_count == GROUP_BUNDLES {
                let start = self.bundles.len() - std::mem::take(&mut self.ungrouped_count);
                self.groups.push_back(Group::new(self.bundles.range(start..).cloned().collect()).into());
            }
        }
    }

    /// Makes the tail begin after this transaction.
    pub fn begin_after(&mut self, stored: Seq) {
        while let Some(oldest) = self.bundles.pop_front_if(|oldest| oldest.bundle.last() <= stored) {
            self.size_bytes -= oldest.bundle.size_bytes();
        }
        self.ungrouped_count = self.ungrouped_count.min(self.bundles.len());
        while self.groups.pop_front_if(|oldest| oldest.bundles[0].bundle.last() <= stored).is_some() {}
        // The store may have passed the tail, or have lost what lay before it.
        if self.bundles.front().is_none_or(|oldest| oldest.bundle.first.0 > stored.0 + 1) {
            *self = Self::empty_after(stored);
        }
    }

    /// The bundles up to the one that holds a transaction, for a worker.
    pub fn through(&self, last: Seq) -> TailView {
        let after = |seq| self.bundles.partition_point(|it| it.bundle.first <= seq);
        let loose = |places: Range<usize>| {
            (!places.is_empty()).then(|| Arc::new(Group::new(self.bundles.range(places).cloned().collect())))
        };
        let whole = self.groups.range(..self.groups.partition_point(|group| group.span.last <= last));
        let start = whole.clone().next().map_or(0, |oldest| after(oldest.span.first) - 1);
        let end = start + whole.len() * GROUP_BUNDLES;
        TailView(loose(0..start).into_iter().chain(whole.cloned()).chain(loose(end..after(last))).collect())
    }
}

#[test]
fn a_view_has_each_bundle_up_to_its_transaction_once_as_the_tail_grows_and_is_stored() {
    use rand::prelude::*;
    let (mut tail, mut random, mut stored) = (Tail::default(), StdRng::seed_from_u64(1), 0);
    for _ in 0..3_000 {
        let outcomes = keelhaul_clearing::Packed::from_parts(random.random_range(1..4), Default::default());
        let (time, requests, transactions, notes, brokers, particulars, revocation_count) =
            Default::default();
        let first = Seq(tail.end().0 + 1);
        tail.push(ExecutedBundle {
            first,
            time,
            requests,
            transactions,
            notes,
            outcomes,
            brokers,
            particulars,
            revocation_count,
        });
        if random.random_bool(0.02) {
            stored = random.random_range(stored..=tail.end().0 + 2);
            tail.begin_after(Seq(stored));
        }
        let last = Seq(random.random_range(stored.saturating_sub(3)..=tail.end().0));
        let due = tail.bundles.iter().map(|it| it.bundle.first).filter(|&first| first <= last);
        assert!(tail.through(last).iter().map(|it| it.bundle.first).eq(due));
    }
}
