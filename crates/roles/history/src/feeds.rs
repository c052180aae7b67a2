//! Splitting the log by broker, for the gateways' feeds.
//!
//! Each new bundle is decoded once, however many gateways ask. Each entry is encoded with its parties' brokers and its assets'
//! terms, and gets a list of the brokers that it concerns. A gateway's page is then a copy of some of those bytes.
//! Feeds that are late have other threads, so that they hold up nobody. Those encode only what is asked for, and keep nothing.
//!
//! Blocks name most of the brokers, and the store's catalog has the rest. An entry for which anything is unknown goes to every
//! gateway, which asks a resolver. So feeds go on without the store.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    time::Duration,
};

use keelhaul_clearing::{AccountId, BrokerId, Movement, Operation, Packed, Seq, Status};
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
    Historian,
    index::{catalog::Catalog, listings::RecentTerms},
    readers::Asker,
};

/// A page ends with the bundle that brings it to this size.
const PAGE_BYTES: usize = 1 << 20;
/// The newest bundles are kept for other gateways: about half a second of the burst.
const KEPT_BYTES: usize = 16 << 20;
/// To split fewer transactions is quicker than to wake the worker.
const INLINE_TRANSACTIONS: usize = 128;
/// One gateway fetches a page for those that are near the log's end, and one for those that are far from it.
const LATE_SPLITTERS: usize = 2;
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
        // The fees' account is the venue's from the start, and nothing opens it.
        let at_start = (account == AccountId::FEES).then_some(BrokerId::VENUE);
        self.catalog.carriers.of(account, seq).or(at_start).filter(|_| is_known)
    }

    /// Finds an entry's facts.
    fn describe(&self, entry: &Entry, named: &Brokers, Facts { carriers, terms, is_whole }: &mut Facts) {
        carriers.clear();
        terms.clear();
        let moved = entry.transaction.movements().iter().filter(|_| entry.outcome.status == Status::Ok);
        // Cash has no terms to be found, and a plain transfer needs none.
        let needs_terms = |it: &&Movement| {
            entry.detail.is_some() || !matches!(it, Movement::Transfer { .. } | Movement::Sweep { .. })
        };
        terms.extend(
            moved.filter(needs_terms).filter_map(|it| {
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

    /// Gives `visit` each entry of a bundle, with its facts and the brokers that it concerns.
    fn split(&self, bundle: &ExecutedBundle, mut visit: impl FnMut(&Entry, &Facts, &[BrokerId])) {
        let (mut named, mut facts, mut brokers) = (bundle.brokers.iter(), Facts::default(), Vec::new());
        bundle.entries().for_each(|entry| {
            self.describe(&entry, &named.next().unwrap_or_default(), &mut facts);
            brokers.clear();
            let is_mark = matches!(entry.transaction.operation, Operation::SetPrice { .. });
            if facts.is_whole && !is_mark && entry.moved().is_none() && entry.audience() != Audience::Everyone
            {
                let all = facts.carriers.iter().map(|&(_, broker)| broker).chain([entry.transaction.by]);
                brokers.extend(all.filter(|&broker| broker != BrokerId::VENUE));
            } else {
                brokers.push(EVERYONE);
            }
            visit(&entry, &facts, &brokers);
        });
    }

    /// Takes in what the archive has learnt since it last did.
    fn refresh(&mut self, historian: &Historian, moves_after: impl Fn(Seq) -> Option<(Vec<Move>, Seq)>) {
        if let Some(catalog) = historian.confirmed_catalog().filter(|it| it.stored() > self.catalog.stored())
        {
            self.catalog = catalog.clone();
            self.moved.retain(|_, &mut seq| seq > catalog.stored());
        }
        if let Some((moves, through)) = moves_after(self.moves_through.max(self.catalog.stored())) {
            self.moved.extend(moves.iter().map(|moved| (moved.account, moved.seq)));
            self.moves_through = through;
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
        let mut ends = Vec::with_capacity(count);
        directory.split(bundle, |entry, facts, concerned| {
            brokers.extend_from_slice(concerned);
            FeedEntry::encode(entry, facts, &mut bytes);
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
        let is_wanted = |brokers: &[BrokerId]| {
            wants_all || brokers.iter().any(|it| is_wanted.get(usize::from(it.0)) == Some(&true))
        };
        let (mut bytes, mut count, mut end) = (Vec::new(), 0, query.from);
        for bundle in bundles {
            assert!(bundle.first <= end, "the bundles follow each other");
            if query.is_late() {
                self.directory.split(bundle, |entry, facts, brokers| {
                    if entry.seq >= end && is_wanted(brokers) {
                        FeedEntry::encode(entry, facts, &mut bytes);
                        count += 1;
                    }
                });
            } else {
                let split = self.kept.entry((bundle.first, bundle.last())).or_insert_with(|| {
                    let split = SplitBundle::new(bundle, &self.directory);
                    self.kept_bytes += split.size_bytes();
                    split
                });
                let later = split.entries().skip((end.0 - bundle.first.0) as usize);
                for (encoded, _) in later.filter(|(_, brokers)| is_wanted(brokers)) {
                    bytes.extend_from_slice(encoded);
                    count += 1;
                }
            }
            end = Seq(bundle.last().0 + 1);
            if bytes.len() >= PAGE_BYTES {
                break;
            }
        }
        while self.kept_bytes > KEPT_BYTES
            && let Some((_, oldest)) = self.kept.pop_first()
        {
            self.kept_bytes -= oldest.size_bytes();
        }
        FeedPage { end, entries: Packed::from_parts(count, bytes.into()) }
    }
}

struct Question {
    asker: Asker,
    query: FeedQuery,
    bundles: Vec<ExecutedBundle>,
}

/// A splitter is absent while its worker has it.
type Station = (Worker<(Box<Splitter>, Asker, FeedPage)>, Option<Box<Splitter>>);

/// Questions of one kind, and those who answer them.
struct Lane {
    stations: Vec<Station>,
    waiting: VecDeque<Question>,
}

/// Answers the gateways' questions for their feeds.
pub struct Feeds {
    live: Lane,
    late: Lane,
}

impl Feeds {
    /// It has threads unless it `is_simulated`.
    pub fn new(is_simulated: bool) -> Self {
        let lane = |name, count| Lane {
            stations: (0..count).map(|_| (Worker::new(name, is_simulated), Some(Box::default()))).collect(),
            waiting: VecDeque::new(),
        };
        Self { live: lane("feed-splitter", 1), late: lane("late-splitter", LATE_SPLITTERS) }
    }

    /// Lines a question up, with consecutive bundles from the one that holds its first transaction on, if there is one.
    pub fn ask(&mut self, asker: Asker, query: FeedQuery, bundles: Vec<ExecutedBundle>) {
        let Lane { waiting, .. } = if query.is_late() { &mut self.late } else { &mut self.live };
        if waiting.len() < WAITING_MAX && waiting.iter().all(|other| other.asker != asker) {
            waiting.push_back(Question { asker, query, bundles });
        }
    }

    /// Gives the answers that are ready, keeps the workers busy, and says when to be called again. `moves_after` gives the
    /// next moves of accounts, and the transaction up to which those are all, if the archive has them.
    pub fn advance(
        &mut self,
        historian: &Historian,
        moves_after: impl Fn(Seq) -> Option<(Vec<Move>, Seq)>,
        now: Time,
    ) -> (Vec<(Asker, LookupResult)>, Time) {
        let (mut answers, mut due, mut inline_count) = (Vec::new(), Time::MAX, 0);
        for Lane { stations, waiting } in [&mut self.live, &mut self.late] {
            for (worker, idle) in stations {
                if let Some((splitter, asker, page)) = worker.poll() {
                    *idle = Some(splitter);
                    answers.push((asker, LookupResult::Feed(page)));
                }
                while let Some(mut splitter) = idle.take_if(|_| !waiting.is_empty()) {
                    let Question { asker, query, bundles } = waiting.pop_front().expect("one is waiting");
                    splitter.directory.refresh(historian, &moves_after);
                    inline_count += 1 + bundles.iter().map(|bundle| bundle.outcomes.len()).sum::<usize>();
                    if inline_count <= INLINE_TRANSACTIONS {
                        answers.push((asker, LookupResult::Feed(splitter.page(&query, &bundles))));
                        *idle = Some(splitter);
                    } else {
                        worker.start(move || {
                            let page = splitter.page(&query, &bundles);
                            (splitter, asker, page)
                        });
                    }
                }
                if worker.is_busy() {
                    due = now + POLL_PERIOD;
                }
            }
        }
        (answers, due)
    }
}
