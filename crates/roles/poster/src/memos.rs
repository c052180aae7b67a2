//! Posting the [memos](Memo) that must be on the base ledger before the transactions that were fetched are, and
//! those that no transaction need follow.
//!
//! Whoever has published a transaction may be a thief, who has left its memos out or posted false ones. So a poster tells
//! of all that is published while it runs, by whomever. A recovery doubts whatever any memo names, so one true one is enough.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_ledger_format::Memo;
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Timestamp, Topology,
    history::ExecutedBundle,
    keys::MemoKey,
    ledger::{LedgerMessage, Reply, Request},
    log::{Reference, StreamId},
    results::Closure,
};

/// Publishing waits for each memo, and the ledger keeps it for ever. So of a broker's streams only so many are named in
/// each period of the log's time, and of any more it is told only that there were some.
const NAMED_MAX: u32 = 65_536;
const PERIOD_MS: u64 = 2 * 3_600_000;
/// Ids that are further apart get a memo each, so that a jump of the clocks casts no doubt on the times that it leapt over.
const ID_DISTANCE_MAX_MS: u64 = 60_000;
/// What another has published is told of in steps of about a batch, so that a recovery doubts no more than by that one's memos.
const BELATED_STEP_MS: u64 = 2_000;
/// Any broker can close another time with each request, so the ledger is told of more only after this pause.
const CLOSED_PERIOD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct MemoQueue {
    key: MemoKey,
    ledger: ReplicaClient,
    /// The ids of the requests that have offered the memo in hand. A late answer to any of them counts.
    offers: Option<(Memo, BTreeSet<u64>)>,
    waiting: VecDeque<Memo>,
    /// Those of what was published already. Nothing waits for them.
    belated: VecDeque<Memo>,
    /// The last transaction that was final before it began, and the last that it has fetched.
    began_after: Option<Seq>,
    fetched: Seq,
    /// The period, and how many streams each broker has opened in it.
    opened: (u64, BTreeMap<BrokerId, u32>),
    /// How many keys are known to be revoked, how many were by the last transaction fetched, and how many the ledger
    /// has been told of.
    revoked: u64,
    revoked_by_fetched: u64,
    revoked_in_memo: u64,
    /// Keeps that memo from passing for a repeat of a thief's, which a recovery may have dismissed.
    salt: Option<u64>,
    /// The log's time that was last told.
    time: Timestamp,
    /// What each resolver last said is closed, what of that is on the ledger or `untold`, and when to look for more.
    closed: BTreeMap<NodeId, Vec<Closure>>,
    closed_known: BTreeSet<Closure>,
    closed_untold: Vec<Closure>,
    closed_due: Time,
}

impl MemoQueue {
    pub fn new(id: NodeId, topology: &Topology, key: MemoKey) -> Self {
        Self { key, ledger: ReplicaClient::new(id, Role::Ledger, topology), ..Self::default() }
    }

    /// Whether the ledger has the memos of all that was fetched.
    pub fn is_posted(&self) -> bool {
        self.waiting.is_empty() && self.revoked_in_memo >= self.revoked_by_fetched
    }

    /// Learns how far publishing is final. It goes by the least, so that a restart does not repeat a whole segment's memos,
    /// and a false mark is not believed for good.
    pub fn begin_after(&mut self, finalized: Seq) {
        self.began_after = Some(self.began_after.map_or(finalized, |earlier| earlier.min(finalized)));
    }

    /// Learns how many keys have been revoked. No transaction need follow the last.
    pub fn note_revoked(&mut self, count: u64) {
        self.revoked = self.revoked.max(count);
    }

    /// Learns which ids may have been called expired. No transaction need follow that either.
    pub fn note_closed(&mut self, resolver: NodeId, closures: Vec<Closure>, now: Time) {
        if closures.is_empty() {
            return;
        }
        self.closed.insert(resolver, closures);
        if self.closed_untold.is_empty() && now >= self.closed_due {
            let all = BTreeSet::from_iter(self.closed.values().flatten().copied());
            self.closed_untold.extend(all.difference(&self.closed_known));
            self.closed_known = all;
        }
    }

    /// Takes in what was fetched.
    pub fn note_fetched(&mut self, bundles: &[ExecutedBundle], published: Seq) {
        let count_through = |seq| bundles.partition_point(|bundle| bundle.last() <= seq);
        let (old, fresh) = bundles.split_at(count_through(published));
        let seen = self.fetched.max(self.began_after.unwrap_or_default());
        let unseen = old.get(count_through(seen)..).unwrap_or_default();
        for step in unseen.chunk_by(|one, next| one.time.0 / BELATED_STEP_MS == next.time.0 / BELATED_STEP_MS)
        {
            let memos = self.memos_of_references(step);
            self.belated.extend(memos);
        }
        self.fetched = bundles.iter().map(ExecutedBundle::last).fold(self.fetched, Seq::max);

        let Some(last) = fresh.last() else { return };
        self.revoked_by_fetched = self.revoked_by_fetched.max(last.revocation_count);
        self.note_revoked(last.revocation_count);
        if last.time.0.abs_diff(self.time.0) > Memo::TIME_STEP_MS {
            self.time = last.time;
            self.waiting.push_back(Memo::Time(last.last(), last.time));
        }
        let memos = self.memos_of_references(fresh);
        self.waiting.extend(memos);
    }

    /// When their ids were made, and which streams they opened.
    fn memos_of_references(&mut self, bundles: &[ExecutedBundle]) -> Vec<Memo> {
        let (first, last) = (bundles[0].first, bundles[bundles.len() - 1].last());
        let ids =
            bundles.iter().flat_map(ExecutedBundle::requests).filter_map(|(.., reference)| reference?.id());
        let times = Vec::from_iter(BTreeSet::from_iter(ids.map(|id| Timestamp(id.made_at_ms()))));
        let of_ids = times.chunk_by(|one, next| next.0 - one.0 <= ID_DISTANCE_MAX_MS).map(|near| Memo::Ids {
            first,
            last,
            oldest: near[0],
            newest: near[near.len() - 1],
        });

        let mut streams = BTreeSet::new();
        for bundle in bundles {
            if self.opened.0 != bundle.time.0 / PERIOD_MS {
                self.opened = (bundle.time.0 / PERIOD_MS, BTreeMap::new());
            }
            for (.., reference) in bundle.requests() {
                let Some(Reference::Stream(stream, 1)) = reference else { continue };
                let count = self.opened.1.entry(stream.broker).or_default();
                *count += 1;
                let named = if *count <= NAMED_MAX { stream } else { StreamId::any_of(stream.broker) };
                streams.insert(named.short_hash().to_le_bytes());
            }
        }
        let opened = |some: &[_]| Memo::Opened { first, last, streams: some.to_vec() };
        of_ids.chain(Vec::from_iter(streams).chunks(Memo::STREAMS_MAX).map(opened)).collect()
    }

    /// Looks at an answer of the ledger, which may be to one of its own requests.
    pub fn receive(&mut self, id: u64, reply: &Reply, now: Time) {
        let is_posted = matches!(reply, Reply::Posted(_));
        let Some((memo, _)) = self.offers.take_if(|(_, ids)| is_posted && ids.contains(&id)) else { return };
        match memo {
            Memo::Revoked(count) => self.revoked_in_memo = count,
            Memo::Closed(closures) => {
                self.closed_untold.drain(..closures.len());
                self.closed_due = now + CLOSED_PERIOD;
            }
            Memo::Opened { .. } | Memo::Ids { .. } | Memo::Time(..) => {
                for queue in [&mut self.waiting, &mut self.belated] {
                    queue.pop_front_if(|front| *front == memo);
                }
            }
        }
        self.ledger.ask_again_at(Time::ZERO);
    }

    /// Offers the next memo, and says when to be called again.
    pub fn advance(&mut self, io: &mut dyn Io) -> Time {
        if self.offers.is_none()
            && let Some(closures) = self.closed_untold.chunks(Memo::CLOSURES_MAX).next()
        {
            self.offers = Some((Memo::Closed(closures.to_vec()), BTreeSet::new()));
        }
        if self.offers.is_none() {
            let revoked = (self.revoked > self.revoked_in_memo).then_some(Memo::Revoked(self.revoked));
            let next = self.waiting.front().or(revoked.as_ref()).or(self.belated.front());
            self.offers = next.map(|memo| (memo.clone(), BTreeSet::new()));
        }
        let Some((memo, ids)) = &mut self.offers else { return Time::MAX };
        let salt = matches!(memo, Memo::Revoked(_))
            .then(|| self.salt.get_or_insert_with(|| io.random()).to_le_bytes());
        self.ledger.poll(io, |id| {
            ids.insert(id);
            let body = memo.seal_salted(&self.key, salt.as_slice().as_flattened());
            LedgerMessage::Request { id, request: Request::Memo(body) }
        })
    }
}

#[test]
fn it_tells_once_of_what_another_has_published_since_it_began_and_nothing_waits_for_that() {
    use keelhaul_clearing::{Outcome, Packed, Status};
    let bundle = |seq: u64| ExecutedBundle {
        first: Seq(seq),
        time: Timestamp(seq * BELATED_STEP_MS),
        outcomes: [Outcome { status: Status::Ok, amount: Default::default() }].into_iter().collect(),
        requests: [(1, Some(Reference::Id(BrokerId(1), keelhaul_protocol::RequestId::new(seq, 0))))]
            .into_iter()
            .collect(),
        transactions: Packed::default(),
        particulars: Default::default(),
        revocation_count: 0,
    };
    let mut queue = MemoQueue::default();
    queue.begin_after(Seq(u64::MAX));
    for published in [Seq(1), Seq(3)] {
        queue.begin_after(published);
        queue.note_fetched(&[1, 2, 3].map(bundle), Seq(3));
    }
    let memo = |it| Memo::Ids { first: Seq(it), last: Seq(it), oldest: Timestamp(it), newest: Timestamp(it) };
    assert_eq!(queue.belated, [2, 3].map(memo));
    assert!(queue.is_posted());
}

#[test]
fn beyond_its_allowance_a_brokers_streams_are_not_named_one_by_one() {
    use keelhaul_clearing::{Outcome, Packed};
    let stream = |broker, number: u32| StreamId { broker: BrokerId(broker), name: number.to_string() };
    let opening = |streams: Vec<StreamId>, time| ExecutedBundle {
        first: Seq(1),
        time: keelhaul_protocol::Timestamp(time),
        outcomes: streams
            .iter()
            .map(|_| Outcome { status: keelhaul_clearing::Status::Ok, amount: Default::default() })
            .collect(),
        requests: streams.into_iter().map(|it| (1, Some(Reference::Stream(it, 1)))).collect(),
        transactions: Packed::default(),
        particulars: Default::default(),
        revocation_count: 0,
    };
    let mut queue = MemoQueue::default();
    let mut named = |bundle| {
        queue.note_fetched(&[bundle], Seq(0));
        let streams = |memo| if let Memo::Opened { streams, .. } = memo { streams } else { Vec::new() };
        BTreeSet::from_iter(queue.waiting.drain(..).flat_map(streams).map(i64::from_le_bytes))
    };
    assert_eq!(named(opening((0..NAMED_MAX).map(|it| stream(1, it)).collect(), 0)).len(), NAMED_MAX as usize);
    let more = vec![stream(1, NAMED_MAX), stream(1, NAMED_MAX + 1), stream(2, 0)];
    let expected = [StreamId::any_of(BrokerId(1)).short_hash(), stream(2, 0).short_hash()];
    assert_eq!(named(opening(more.clone(), 0)), expected.into());
    assert_eq!(named(opening(more, PERIOD_MS)).len(), 3);
}
