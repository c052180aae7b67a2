//! Splitting the log by broker, for the gateways' feeds.
//!
//! Each bundle is decoded once, however many gateways ask. Each entry is encoded with its parties' brokers and its assets'
//! terms, and gets a list of the brokers that it concerns. A gateway's page is then a copy of some of those bytes.
//!
//! Blocks name most of the brokers, and the store's catalog has the rest. An entry for which anything is unknown goes to every
//! gateway, which asks a resolver. So feeds go on without the store.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use keelhaul_clearing::{AccountId, BrokerId, Operation, Packer, Seq, Status};
use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Time,
    archive::LookupResult,
    brokers::Brokers,
    history::{
        Audience, Entry, ExecutedBundle, Move,
        feed::{Facts, FeedEntry, FeedPage, FeedQuery},
    },
};
use rustc_hash::FxHashMap;

use crate::{
    index::{catalog::Catalog, listings::RecentTerms},
    readers::Asker,
};

/// A page ends with the bundle that brings it to this size.
const PAGE_BYTES: usize = 1 << 20;
/// The newest bundles are kept for other gateways: about half a second of the burst.
const KEPT_BYTES: usize = 16 << 20;
/// To split fewer transactions is quicker than to wake the worker.
const INLINE_TRANSACTIONS: usize = 128;
/// A gateway has three questions open at most.
const WAITING_MAX: usize = 256;
const POLL_PERIOD: Duration = Duration::from_millis(1);

/// In a list of brokers this stands for all of them. The venue itself needs no mention.
const EVERYONE: BrokerId = BrokerId::VENUE;

/// What is known of accounts and assets.
#[derive(Default)]
struct Directory {
    catalog: Catalog,
    recent_terms: RecentTerms,
    /// The last move of each account that has moved after the catalog's end, up to `moves_through`.
    moved: FxHashMap<AccountId, Seq>,
    moves_through: Seq,
}

impl Directory {
    fn carrier(&self, account: AccountId, seq: Seq) -> Option<BrokerId> {
        let is_known =
            seq <= self.catalog.stored() || seq <= self.moves_through && !self.moved.contains_key(&account);
        self.catalog.carriers.of(account, seq).filter(|_| is_known)
    }

    /// Finds an entry's facts.
    fn describe(&self, entry: &Entry, named: &Brokers, Facts { carriers, terms, is_whole }: &mut Facts) {
        carriers.clear();
        terms.clear();
        let moved = entry.transaction.movements().iter().filter(|_| entry.outcome.status == Status::Ok);
        terms.extend(
            moved.filter_map(|it| {
                Some((it.asset(), self.recent_terms.get(&self.catalog.listings, it.asset())?))
            }),
        );
        named.by_account(&entry.transaction).for_each(|carrier| carriers.push(carrier));
        carriers.sort_unstable();
        let terms = |asset| terms.iter().find(|it| it.0 == asset).map(|it| it.1);
        let named_count = carriers.len();
        *is_whole = entry.has_legs_by(terms);
        if *is_whole {
            entry.for_each_party(terms, |(account, count)| {
                if count != 1 || carriers[..named_count].binary_search_by_key(&account, |it| it.0).is_err() {
                    let broker = self.carrier(account, entry.seq).filter(|_| count == 1);
                    carriers.extend(broker.map(|broker| (account, broker)));
                    *is_whole &= broker.is_some();
                }
            });
        }
    }
}

/// A bundle's entries, encoded.
#[derive(Default)]
struct SplitBundle {
    bytes: Vec<u8>,
    brokers: Vec<BrokerId>,
    /// For each entry, where it ends in those two.
    ends: Vec<(u32, u32)>,
}

impl SplitBundle {
    fn new(bundle: &ExecutedBundle, directory: &Directory) -> Self {
        let count = bundle.outcomes.len();
        let (mut bytes, mut brokers) =
            (Vec::with_capacity(3 * bundle.size_bytes() / 2), Vec::with_capacity(4 * count));
        let (mut named, mut facts, mut ends) =
            (bundle.brokers.iter(), Facts::default(), Vec::with_capacity(count));
        bundle.entries().for_each(|entry| {
            directory.describe(&entry, &named.next().unwrap_or_default(), &mut facts);
            let is_mark = matches!(entry.transaction.operation, Operation::SetPrice { .. });
            if facts.is_whole && !is_mark && entry.moved().is_none() && entry.audience() != Audience::Everyone
            {
                let all = facts.carriers.iter().map(|&(_, broker)| broker).chain([entry.transaction.by]);
                brokers.extend(all.filter(|&broker| broker != BrokerId::VENUE));
            } else {
                brokers.push(EVERYONE);
            }
            FeedEntry::encode(&entry, &facts, &mut bytes);
            ends.push((bytes.len() as u32, brokers.len() as u32));
        });
        Self { bytes, brokers, ends }
    }

    /// Each entry's encoding, and the brokers that it concerns.
    fn entries(&self) -> impl Iterator<Item = (&[u8], &[BrokerId])> {
        let range = |start: u32, end: u32| -> Range<usize> { start as usize..end as usize };
        let starts = [(0, 0)].into_iter().chain(self.ends.iter().copied());
        starts.zip(&self.ends).map(move |(start, end)| {
            (&self.bytes[range(start.0, end.0)], &self.brokers[range(start.1, end.1)])
        })
    }

    fn size_bytes(&self) -> usize {
        size_of::<Self>()
            + self.bytes.capacity()
            + size_of_val(&self.brokers[..])
            + size_of_val(&self.ends[..])
    }
}

/// All that the worker has while it works.
#[derive(Default)]
struct Splitter {
    directory: Directory,
    /// By their first transactions and their last.
    kept: BTreeMap<(Seq, Seq), SplitBundle>,
    kept_bytes: usize,
}

impl Splitter {
    fn page(&mut self, query: &FeedQuery, bundles: &[ExecutedBundle]) -> FeedPage {
        let mut is_wanted = vec![false; query.brokers.iter().max().map_or(0, |last| usize::from(last.0)) + 1];
        query.brokers.iter().for_each(|broker| is_wanted[usize::from(broker.0)] = true);
        let wants_all = std::mem::replace(&mut is_wanted[usize::from(EVERYONE.0)], true);
        let is_wanted = |broker: &BrokerId| is_wanted.get(usize::from(broker.0)) == Some(&true);
        let (mut entries, mut end) = (Packer::default(), query.from);
        for bundle in bundles {
            let split = self.kept.entry((bundle.first, bundle.last())).or_insert_with(|| {
                let split = SplitBundle::new(bundle, &self.directory);
                self.kept_bytes += split.size_bytes();
                split
            });
            assert!(bundle.first <= end, "the bundles follow each other");
            for (bytes, brokers) in split.entries().skip((end.0 - bundle.first.0) as usize) {
                if wants_all || brokers.iter().any(is_wanted) {
                    entries.push_encoded(bytes);
                }
            }
            end = Seq(bundle.last().0 + 1);
            if entries.size_bytes() >= PAGE_BYTES {
                break;
            }
        }
        while self.kept_bytes > KEPT_BYTES
            && let Some((_, oldest)) = self.kept.pop_first()
        {
            self.kept_bytes -= oldest.size_bytes();
        }
        FeedPage { end, entries: entries.take() }
    }
}

struct Question {
    asker: Asker,
    query: FeedQuery,
    bundles: Vec<ExecutedBundle>,
}

/// Answers the gateways' questions for their feeds, one after another.
pub struct Feeds {
    worker: Worker<(Box<Splitter>, Asker, FeedPage)>,
    /// Absent while the worker has it.
    splitter: Option<Box<Splitter>>,
    waiting: VecDeque<Question>,
}

impl Feeds {
    /// It has a thread unless it `is_simulated`.
    pub fn new(is_simulated: bool) -> Self {
        let worker = Worker::new("feed-splitter", is_simulated);
        Self { worker, splitter: Some(Box::default()), waiting: VecDeque::new() }
    }

    /// Lines a question up, with consecutive bundles from the one that holds its first transaction on, if there is one.
    pub fn ask(&mut self, asker: Asker, query: FeedQuery, bundles: Vec<ExecutedBundle>) {
        if self.waiting.len() < WAITING_MAX && self.waiting.iter().all(|other| other.asker != asker) {
            self.waiting.push_back(Question { asker, query, bundles });
        }
    }

    /// Gives the answers that are ready, keeps the worker busy, and says when to be called again. `moves_after` gives the
    /// next moves of accounts, and the transaction up to which those are all, if the archive has them.
    pub fn advance(
        &mut self,
        historian: &crate::Historian,
        moves_after: impl Fn(Seq) -> Option<(Vec<Move>, Seq)>,
        now: Time,
    ) -> (Vec<(Asker, LookupResult)>, Time) {
        let mut answers = Vec::new();
        if let Some((splitter, asker, page)) = self.worker.poll() {
            self.splitter = Some(splitter);
            answers.push((asker, LookupResult::Feed(page)));
        }
        let mut inline_count = 0;
        while !self.waiting.is_empty()
            && let Some(mut splitter) = self.splitter.take()
        {
            let Question { asker, query, bundles } = self.waiting.pop_front().expect("one is waiting");
            let directory = &mut splitter.directory;
            if let Some(catalog) =
                historian.confirmed_catalog().filter(|it| it.stored() > directory.catalog.stored())
            {
                directory.catalog = catalog.clone();
                directory.moved.retain(|_, &mut seq| seq > catalog.stored());
            }
            if let Some((moves, through)) =
                moves_after(directory.moves_through.max(directory.catalog.stored()))
            {
                directory.moved.extend(moves.iter().map(|moved| (moved.account, moved.seq)));
                directory.moves_through = through;
            }
            inline_count += 1 + bundles.iter().map(|bundle| bundle.outcomes.len()).sum::<usize>();
            if inline_count <= INLINE_TRANSACTIONS {
                answers.push((asker, LookupResult::Feed(splitter.page(&query, &bundles))));
                self.splitter = Some(splitter);
            } else {
                self.worker.start(move || {
                    let page = splitter.page(&query, &bundles);
                    (splitter, asker, page)
                });
            }
        }
        (answers, if self.worker.is_busy() { now + POLL_PERIOD } else { Time::MAX })
    }
}
