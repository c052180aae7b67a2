//! Deciding a state root by the executors' votes on its *parts*, which are the partitions and the catalog.
//!
//! An archive cannot check a hash, and a false one would be anchored and halt the venue. But a shard usually has two
//! copies, so each executor's word is only a *vote*. A part's root counts once at least two executors, and most of those
//! that voted, agree on it. One vote is enough when no second is to be had: after a wait, or at once if that
//! executor was alone last time too. An executor's later vote replaces its earlier one.
//!
//! Votes are lost in a restart, and the executor that was right may not vote again in time. So that a batch was
//! *contested* is kept on disk, and told to the other archives. A lone vote does not finish such a batch, unless it is
//! that of the only executor that the topology has for the part.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::PARTITIONS;
use keelhaul_protocol::{
    Hash, NodeId, Role, Shard, Time, Topology, archive::ShardRoots, chain::ChainHash, settlement::BatchNumber,
};

/// How long after its seal a batch waits for second votes. A proof waits as long, once, when an executor dies.
pub(super) const SECOND_VOTE_TIMEOUT: Duration = Duration::from_secs(2);
/// Votes, 8 KiB for each copy of the state, are kept for this many batches either side of the last finished one.
const WINDOW_BATCHES: u64 = 256;
/// The catalog is numbered after the partitions.
const CATALOG: u16 = PARTITIONS;

/// A part's root and, for a partition, that of its rows. A shard that has no rows sends none, which stands for zeros.
type Roots = [Hash; 2];
const NO_ROWS: Hash = [0; _];

/// How the votes on one part stand.
enum Tally {
    None,
    Alone(NodeId, Roots),
    Agreed(Roots),
    Disputed,
}

#[derive(Default)]
pub(crate) struct RootVotes {
    votes: BTreeMap<BatchNumber, BTreeMap<NodeId, ShardRoots>>,
    /// The parts that were last decided by one vote, and whose it was, until another executor votes on them.
    sole_voters: BTreeMap<u16, NodeId>,
    /// The parts that the topology gives to one executor alone.
    sole_holders: BTreeMap<u16, NodeId>,
    /// The newest batch on which two executors are known to have differed before it was finished. Those before it
    /// are treated likewise.
    pub contested: BatchNumber,
    /// Votes that differed from an earlier one.
    pub contradiction_count: u64,
}

impl RootVotes {
    /// Notes the parts that the topology gives to one executor alone, so that no second vote is awaited for them.
    pub fn note_sole_voters(&mut self, topology: &Topology) {
        for part in 0..=CATALOG {
            let holds = |executor: &NodeId| {
                part == CATALOG || executor.index % topology.shards == part % topology.shards
            };
            if let [sole] = topology.of(Role::Executor).filter(holds).collect::<Vec<_>>()[..] {
                self.sole_voters.insert(part, sole);
                self.sole_holders.insert(part, sole);
            }
        }
    }

    /// Takes a vote, and names an executor that it contradicts. `rooted` is the last batch that is finished.
    pub fn hear(&mut self, from: NodeId, roots: ShardRoots, rooted: BatchNumber) -> Option<NodeId> {
        if roots.batch.0.abs_diff(rooted.0) > WINDOW_BATCHES || roots.shard.index >= roots.shard.count {
            return None;
        }
        self.sole_voters.retain(|&part, voter| *voter == from || root_of(&roots, part).is_none());
        let votes = self.votes.entry(roots.batch).or_default();
        let differs = |other: &ShardRoots| {
            let mut parts = roots.shard.partitions().chain([CATALOG]);
            parts.any(|part| root_of(other, part).is_some_and(|root| Some(root) != root_of(&roots, part)))
        };
        let contradicted = votes.iter().find(|(_, other)| differs(other)).map(|(&voter, _)| voter);
        self.contradiction_count += u64::from(contradicted.is_some());
        let contests = |(&voter, other): (&NodeId, &ShardRoots)| {
            voter != from && other.log_hash == roots.log_hash && differs(other)
        };
        if roots.batch > rooted.max(self.contested) && votes.iter().any(contests) {
            self.contested = roots.batch;
        }
        votes.insert(from, roots);
        contradicted
    }

    /// The roots that a batch is to be finished with, if the votes suffice. Those of another history do not count.
    pub fn decide(
        &mut self,
        batch: BatchNumber,
        log_hash: ChainHash,
        sealed_at: Time,
        now: Time,
    ) -> Option<ShardRoots> {
        self.votes.get_mut(&batch)?.retain(|_, roots| roots.log_hash == log_hash);
        let (has_waited, mut sole_voters) = (now >= sealed_at + SECOND_VOTE_TIMEOUT, BTreeMap::new());
        let roots = self.count(batch, |part, voter| {
            sole_voters.insert(part, voter);
            let may_be_alone = batch > self.contested || self.sole_holders.get(&part) == Some(&voter);
            may_be_alone && (has_waited || self.sole_voters.get(&part) == Some(&voter))
        })?;
        self.sole_voters = sole_voters;
        Some(roots)
    }

    /// The roots of a finished batch, for a proof. One vote will do, since a proof is checked against the header.
    pub fn recall(&self, batch: BatchNumber) -> Option<ShardRoots> {
        self.count(batch, |_, _| true)
    }

    pub fn forget_long_before(&mut self, rooted: BatchNumber) {
        self.votes.remove(&BatchNumber(rooted.0.saturating_sub(WINDOW_BATCHES + 1)));
    }

    /// Each part's winning root, if all have one. `is_enough` says whether a lone vote on a part will do.
    fn count(
        &self,
        batch: BatchNumber,
        mut is_enough: impl FnMut(u16, NodeId) -> bool,
    ) -> Option<ShardRoots> {
        let mut winner = |part| match self.tally(batch, part) {
            Tally::Agreed(root) => Some(root),
            Tally::Alone(voter, root) => is_enough(part, voter).then_some(root),
            Tally::None | Tally::Disputed => None,
        };
        let (mut partitions, rows): (Vec<_>, Vec<_>) =
            (0..PARTITIONS).map(|part| winner(part).map(<(Hash, Hash)>::from)).collect::<Option<_>>()?;
        if rows.iter().any(|root| *root != NO_ROWS) {
            partitions.extend(rows);
        }
        let log_hash = self.votes.get(&batch)?.values().next()?.log_hash;
        Some(ShardRoots { batch, log_hash, shard: Shard::WHOLE, partitions, catalog: winner(CATALOG)?[0] })
    }

    fn tally(&self, batch: BatchNumber, part: u16) -> Tally {
        let votes = self.votes.get(&batch).into_iter().flatten();
        let votes: Vec<_> =
            votes.filter_map(|(&voter, roots)| Some((voter, root_of(roots, part)?))).collect();
        let has_majority = |root| 2 * votes.iter().filter(|(_, other)| *other == root).count() > votes.len();
        match votes[..] {
            [] => Tally::None,
            [(voter, root)] => Tally::Alone(voter, root),
            _ => votes
                .iter()
                .find(|(_, root)| has_majority(*root))
                .map_or(Tally::Disputed, |it| Tally::Agreed(it.1)),
        }
    }
}

/// What a vote says of a part, if its shard has that.
fn root_of(roots: &ShardRoots, part: u16) -> Option<Roots> {
    let Shard { index, count } = roots.shard;
    match part {
        CATALOG => Some([roots.catalog, NO_ROWS]),
        _ if part % count == index => {
            let place = usize::from(part / count);
            let rows = roots.partitions.get(usize::from((PARTITIONS - index).div_ceil(count)) + place);
            Some([*roots.partitions.get(place)?, rows.copied().unwrap_or(NO_ROWS)])
        }
        _ => None,
    }
}
