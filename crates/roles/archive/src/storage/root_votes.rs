//! Deciding a state root by the executors' votes on its *parts*, which are the partitions and the catalog.
//!
//! A false hash would be anchored and halt the venue. But a shard usually has two copies, so each executor's word is only
//! a *vote*. A part's root counts once at least two executors, and most of those that voted, agree on it. An executor's
//! later vote replaces its earlier one.
//!
//! When no second vote is to be had, an archive hashes the part itself: after a wait, or at once if that executor was
//! alone last time too, or if the other copies are lost with their site. The vote counts if any archive agrees with it.
//! It counts unchecked only if the topology has no other executor for the part.
//!
//! Votes are lost in a restart, and an archive of an earlier release takes a lone vote unchecked. So that a batch was
//! *contested* is kept on disk, and told to the other archives.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use keelhaul_clearing::PARTITIONS;
use keelhaul_protocol::{
    Hash, NodeId, Role, Shard, Site, Time, Topology, archive::ShardRoots, chain::ChainHash,
    settlement::BatchNumber, timing::log_limited,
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

/// A part with a lone vote, which waits for an archive's hash.
#[derive(Clone, Copy)]
pub(crate) struct Doubt {
    pub part: u16,
    /// Another archive has hashed it, and differs from the executor. Either of them may be wrong.
    pub is_disputed: bool,
}

#[derive(Default)]
pub(crate) struct RootVotes {
    votes: BTreeMap<BatchNumber, BTreeMap<NodeId, ShardRoots>>,
    /// What the archive has hashed itself.
    own: BTreeMap<BatchNumber, Vec<ShardRoots>>,
    /// What the other archives have, by who it was and the number of the slice.
    of_peers: BTreeMap<BatchNumber, BTreeMap<(NodeId, u16), ShardRoots>>,
    /// The batch that was last counted, and its parts that wait for an archive's hash, if any do.
    pub unconfirmed: Option<(BatchNumber, Vec<Doubt>)>,
    /// The parts that were last decided by one vote, and whose it was, until another executor votes on them.
    sole_voters: BTreeMap<u16, NodeId>,
    /// The parts that the topology gives to one executor alone.
    sole_holders: BTreeMap<u16, NodeId>,
    /// While any site is lost, the parts that one executor alone holds in the others.
    sole_survivors: BTreeMap<u16, NodeId>,
    lost_sites: BTreeSet<Site>,
    /// The newest batch on which an executor is known to have been contradicted before it was finished. Those before
    /// it are treated likewise.
    pub contested: BatchNumber,
    /// Votes that differed from an earlier one.
    pub contradiction_count: u64,
}

impl RootVotes {
    /// Notes the parts that the topology gives to one executor alone, so that no second vote is awaited for them.
    pub fn note_sole_voters(&mut self, topology: &Topology) {
        self.sole_holders = sole_holders(topology, &BTreeSet::new());
        self.sole_voters.extend(&self.sole_holders);
    }

    /// Notes which sites are lost now, and says whether that is news.
    pub fn note_lost_sites(&mut self, lost: BTreeSet<Site>, topology: &Topology) -> bool {
        let is_news = lost != self.lost_sites;
        if is_news {
            self.sole_survivors =
                if lost.is_empty() { BTreeMap::new() } else { sole_holders(topology, &lost) };
            self.lost_sites = lost;
        }
        is_news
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

    pub fn hear_own(&mut self, roots: ShardRoots) {
        self.own.entry(roots.batch).or_default().push(roots);
    }

    /// Takes what another archive has hashed. Only what it has said before is no news.
    pub fn hear_peer(&mut self, peer: NodeId, roots: ShardRoots, rooted: BatchNumber) -> bool {
        let is_awaited = (rooted.0 + 1..=rooted.0 + WINDOW_BATCHES).contains(&roots.batch.0);
        if !is_awaited || roots.shard.index >= roots.shard.count.min(PARTITIONS) {
            return true;
        }
        self.of_peers.entry(roots.batch).or_default().insert((peer, roots.shard.index), roots).is_none()
    }

    /// What this archive has hashed of a batch that it has not finished.
    pub fn own(&self, batch: BatchNumber) -> &[ShardRoots] {
        self.own.get(&batch).map_or(&[], Vec::as_slice)
    }

    fn peers_roots(&self, batch: BatchNumber, log_hash: ChainHash, part: u16) -> impl Iterator<Item = Roots> {
        let all = self.of_peers.get(&batch).into_iter().flat_map(BTreeMap::values);
        all.filter(move |roots| roots.log_hash == log_hash).filter_map(move |roots| root_of(roots, part))
    }

    fn own_root(&self, batch: BatchNumber, part: u16) -> Option<Roots> {
        self.own(batch).iter().find_map(|roots| root_of(roots, part))
    }

    /// The roots that a batch is to be finished with, if the votes suffice. Those of another history do not count.
    pub fn decide(
        &mut self,
        batch: BatchNumber,
        log_hash: ChainHash,
        sealed_at: Time,
        now: Time,
    ) -> Option<ShardRoots> {
        self.unconfirmed = None;
        self.votes.get_mut(&batch)?.retain(|_, roots| roots.log_hash == log_hash);
        let has_waited = now >= sealed_at + SECOND_VOTE_TIMEOUT;
        let (mut sole_voters, mut doubted) = (BTreeMap::new(), Vec::new());
        let roots = self.count(batch, |part, voter, root| {
            sole_voters.insert(part, voter);
            let is_alone = has_waited
                || [&self.sole_voters, &self.sole_survivors].iter().any(|it| it.get(&part) == Some(&voter));
            let is_believed =
                self.sole_holders.get(&part) == Some(&voter) || self.confirms(batch, log_hash, part, root);
            doubted.extend((is_alone && !is_believed).then_some((part, voter)));
            is_alone && is_believed
        });
        if let Some((_, voter)) = doubted.iter().find(|&&(part, _)| self.own_root(batch, part).is_some()) {
            log_limited!(error, %voter, batch = batch.0, "an executor and this archive disagree on a state root");
            self.contested = self.contested.max(batch);
        } else if !doubted.is_empty() {
            let doubt = |(part, _)| Doubt {
                part,
                is_disputed: self.peers_roots(batch, log_hash, part).next().is_some(),
            };
            self.unconfirmed = Some((batch, doubted.into_iter().map(doubt).collect()));
        }
        let roots = roots?;
        self.sole_voters = sole_voters;
        Some(roots)
    }

    /// Whether this archive's own hash is the same, or for want of that, another archive's.
    fn confirms(&self, batch: BatchNumber, log_hash: ChainHash, part: u16, root: Roots) -> bool {
        let own = self.own_root(batch, part);
        own.map_or_else(|| self.peers_roots(batch, log_hash, part).any(|it| it == root), |own| own == root)
    }

    /// The roots of a finished batch, for a proof. One vote will do, since a proof is checked against the header.
    pub fn recall(&self, batch: BatchNumber) -> Option<ShardRoots> {
        self.count(batch, |_, _, _| true)
    }

    pub fn forget_long_before(&mut self, rooted: BatchNumber) {
        self.votes.remove(&BatchNumber(rooted.0.saturating_sub(WINDOW_BATCHES + 1)));
        self.own.retain(|&batch, _| batch > rooted);
        self.of_peers.retain(|&batch, _| batch > rooted);
    }

    /// Each part's winning root, if all have one. `is_enough` is asked of every lone vote whether it will do.
    fn count(
        &self,
        batch: BatchNumber,
        mut is_enough: impl FnMut(u16, NodeId, Roots) -> bool,
    ) -> Option<ShardRoots> {
        let winner = |part| match self.tally(batch, part) {
            Tally::Agreed(root) => Some(root),
            Tally::Alone(voter, root) => is_enough(part, voter, root).then_some(root),
            Tally::None | Tally::Disputed => None,
        };
        let mut winners = Vec::from_iter((0..=CATALOG).map(winner));
        let [catalog, _] = winners.pop()??;
        let (mut partitions, rows): (Vec<_>, Vec<_>) =
            winners.into_iter().map(|roots| roots.map(<(Hash, Hash)>::from)).collect::<Option<_>>()?;
        if rows.iter().any(|root| *root != NO_ROWS) {
            partitions.extend(rows);
        }
        let log_hash = self.votes.get(&batch)?.values().next()?.log_hash;
        Some(ShardRoots { batch, log_hash, shard: Shard::WHOLE, partitions, catalog })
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

/// The parts that only one executor holds, apart from those in the `lost` sites.
fn sole_holders(topology: &Topology, lost: &BTreeSet<Site>) -> BTreeMap<u16, NodeId> {
    let left =
        Vec::from_iter(topology.of(Role::Executor).filter(|&it| !lost.contains(&topology.site_of(it))));
    let sole_holder = |part| {
        let mut holders =
            left.iter().filter(|it| part == CATALOG || it.index % topology.shards == part % topology.shards);
        let &first = holders.next()?;
        holders.next().is_none().then_some((part, first))
    };
    (0..=CATALOG).filter_map(sole_holder).collect()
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

#[test]
fn a_lone_vote_is_checked_at_once_only_while_every_other_copy_is_in_a_lost_site() {
    let nodes = Vec::from_iter((0..3).map(|index| NodeId { role: Role::Executor, index }));
    let sites = nodes.iter().map(|&node| (node, Site(node.index))).collect();
    let topology = Topology { nodes, sites, shards: 1, ..Topology::default() };
    let (batch, log_hash) = (BatchNumber(1), ChainHash::default());
    for (lost, own, is_checked) in [(1..3, 1, true), (1..3, 2, true), (1..2, 1, false), (0..0, 1, false)] {
        let mut votes = RootVotes::default();
        votes.note_lost_sites((1..3).map(Site).collect(), &topology);
        votes.note_lost_sites(lost.map(Site).collect(), &topology);
        let partitions = vec![[1; 32]; PARTITIONS.into()];
        let roots = ShardRoots { batch, log_hash, shard: Shard::WHOLE, partitions, catalog: [1; 32] };
        votes.hear(topology.nodes[0], roots.clone(), BatchNumber(0));
        assert!(votes.decide(batch, log_hash, Time::ZERO, Time::ZERO).is_none());
        assert_eq!(votes.unconfirmed.is_some(), is_checked);
        votes.hear_own(ShardRoots { catalog: [own; 32], ..roots });
        assert_eq!(votes.decide(batch, log_hash, Time::ZERO, Time::ZERO).is_some(), is_checked && own == 1);
        assert_eq!(votes.contested == batch, own != 1);
    }
}
