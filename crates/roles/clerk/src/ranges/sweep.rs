//! One pass of the executors over some accounts, and the ranges that come of it.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

use keelhaul_clearing::{AccountId, AssetId, Claim, RANGE_ACCOUNTS_MAX, Seq, Shard};
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    clerical::{ClerkMessage, Findings, Sought, Survey},
};

use super::{Duty, Range};

/// Passing over so many accounts costs about as much as another transaction.
const GAP_MAX: u32 = 64;
/// No shard is asked while so many of its accounts wait, nor any while so many are in ranges that wait.
const WAITING_MAX: usize = 200_000;
/// An executor's shard is usually a moment behind the clerk.
const RETRY_DELAY: Duration = Duration::from_millis(10);

struct Cursor {
    executors: ReplicaClient,
    /// The first account that is yet to be searched.
    next: u64,
    claims: Vec<(AssetId, AccountId, Claim)>,
    /// Since when it has been asking in vain.
    asking_since: Option<Time>,
}

pub(super) struct Sweep {
    pub number: u64,
    pub duty: Duty,
    /// The assets that are still sought, each with whether it has had any range.
    pub assets: BTreeMap<AssetId, bool>,
    pub ranges: VecDeque<Range>,
    /// How many of its ranges are in transactions that the feed has yet to show.
    pub sent: usize,
    sought: Sought,
    min_seq: Seq,
    last: AccountId,
    shards: Vec<Cursor>,
}

impl Sweep {
    pub fn new(
        number: u64,
        sought: Sought,
        accounts: RangeInclusive<AccountId>,
        min_seq: Seq,
        topology: &Topology,
    ) -> Self {
        let cursor = |shard| {
            // Another executor may have adopted the shard, so all are asked in the end.
            let mut nodes = Vec::from_iter(topology.of(Role::Executor));
            nodes.sort_by_key(|node| node.index % topology.shards != shard);
            let first = NodeId { role: Role::Clerk, index: 0 };
            let executors =
                ReplicaClient::new(first, Role::Executor, &Topology { nodes, ..Topology::default() });
            Cursor { executors, next: accounts.start().0.into(), claims: Vec::new(), asking_since: None }
        };
        let (duty, assets) = match &sought {
            Sought::Holders(events) => (Duty::Pay, events.iter().map(|it| (it.0, false)).collect()),
            Sought::Orders(cycles) => (Duty::Fill, cycles.iter().map(|it| (it.0, false)).collect()),
        };
        let (shards, last) = ((0..topology.shards).map(cursor).collect(), *accounts.end());
        Self { number, duty, assets, ranges: VecDeque::new(), sent: 0, sought, min_seq, last, shards }
    }

    pub fn is_over(&self) -> bool {
        let is_searched = self.shards.iter().all(|cursor| cursor.next > self.last.0.into());
        self.assets.is_empty() || (is_searched && self.ranges.is_empty() && self.sent == 0)
    }

    pub fn asking_since(&self) -> Option<Time> {
        self.shards.iter().filter_map(|cursor| cursor.asking_since).min()
    }

    pub fn poll(&mut self, io: &mut dyn Io) {
        let mut waiting = 0;
        let is_full = self.ranges.iter().any(|range| {
            waiting += range.count.max(GAP_MAX) as usize;
            waiting > WAITING_MAX
        });
        let count = self.shards.len() as u16;
        for (index, cursor) in (0..).zip(&mut self.shards).filter(|_| !is_full) {
            if cursor.next <= self.last.0.into() && cursor.claims.len() < WAITING_MAX {
                cursor.asking_since.get_or_insert(io.now());
                cursor.executors.poll(io, |id| {
                    let (shard, accounts) =
                        (Shard { index, count }, AccountId(cursor.next as u32)..=self.last);
                    let survey =
                        Survey { shard, min_seq: self.min_seq, accounts, sought: self.sought.clone() };
                    ClerkMessage::Survey { id, survey }
                });
            }
        }
    }

    /// Takes in an executor's answer, if it is awaited here, and makes ranges of the claims that `hold` as far as all shards have come.
    pub fn on_findings(
        &mut self,
        id: u64,
        findings: Option<&Findings>,
        holds: impl Fn(AssetId, AccountId, Claim) -> bool,
        now: Time,
    ) {
        let awaited = self.shards.iter_mut().position(|cursor| cursor.executors.on_response(id, true));
        let Some(cursor) = awaited.map(|shard| &mut self.shards[shard]) else { return };
        let Some(Findings { through, claims }) = findings.filter(|it| u64::from(it.through.0) >= cursor.next)
        else {
            cursor.executors.avoid_current(now);
            return cursor.executors.ask_again_at(now + RETRY_DELAY);
        };
        cursor.claims.extend(claims.iter().filter(|(_, account, _)| account <= through));
        (cursor.next, cursor.asking_since) = (u64::from(through.0) + 1, None);

        let end = self.shards.iter().map(|cursor| cursor.next).min().expect("there is a shard");
        let shards = self.shards.iter_mut();
        let mut claims =
            Vec::from_iter(shards.flat_map(|it| it.claims.extract_if(.., |it| u64::from(it.1.0) < end)));
        claims.sort_unstable();
        for (asset, account, claim) in claims {
            let Some(has_range) = self.assets.get_mut(&asset).filter(|_| holds(asset, account, claim)) else {
                continue;
            };
            *has_range = true;
            if let Some(last) = self.ranges.back_mut().filter(|last| last.asset == asset)
                && let Some(offset) = account.0.checked_sub(last.first.0)
                && offset < RANGE_ACCOUNTS_MAX.min(last.count + GAP_MAX)
            {
                (last.count, last.claims) = (last.count.max(offset + 1), last.claims + 1);
            } else {
                let (sweep, duty) = (self.number, self.duty);
                self.ranges.push_back(Range { sweep, duty, asset, first: account, count: 1, claims: 1 });
            }
        }
    }
}
