//! What an executor vouches for: its shard's roots to the archives, and balances' paths to gateways.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, ShardRoots},
    settlement::BatchNumber,
    speculation::Key,
    timing::HEALTHY_LAG_MAX,
};

use super::versioned_shard::VersionedShard;

const ROOTS_KEPT: usize = 512;
const ROOTS_RESENT_MAX: usize = 32;
const PROOFS_WAITING_MAX: usize = 1024;
/// An archive that lags gets old headers from its peers. If most of those that are up go on asking this long, nobody
/// has them.
const MISSING_ROOTS_TIMEOUT: Duration = Duration::from_secs(5);
/// An archive that has been silent for this long is taken to be down. One that has not repeated a request for this long
/// is taken to have the roots that it asked for.
const SILENCE_MAX: Duration = HEALTHY_LAG_MAX;

/// An archive's request for the roots of a past batch, which this executor no longer has.
struct Want {
    batch: BatchNumber,
    since: Time,
    repeated_at: Time,
}

#[derive(Default)]
pub(crate) struct RootPublisher {
    /// In order of batch, with a gap wherever the shard skipped to a later checkpoint.
    roots: VecDeque<ShardRoots>,
    /// The batches whose roots were made from a checkpoint. An idle venue may take one some entries after the seal. Its
    /// roots then serve for a proof, but they name another hash of the log than the seal's, and so can finish no header.
    of_checkpoints: BTreeSet<BatchNumber>,
    wants: BTreeMap<NodeId, Want>,
    /// When each archive was last heard.
    heard_at: BTreeMap<NodeId, Time>,
    proofs: VecDeque<(NodeId, u64, Key)>,
}

impl RootPublisher {
    pub fn announce(
        &mut self,
        roots: ShardRoots,
        is_of_checkpoint: bool,
        archives: &[NodeId],
        io: &mut dyn Io,
    ) {
        archives.iter().for_each(|&archive| io.send(archive, ArchiveMessage::Roots(roots.clone()).into()));
        // A shard that went back to an earlier checkpoint makes the later roots again.
        self.roots.truncate(self.roots.partition_point(|kept| kept.batch < roots.batch));
        if self.roots.len() == ROOTS_KEPT {
            self.roots.pop_front();
        }
        let kept = self.roots.front().map_or(roots.batch, |oldest| oldest.batch)..roots.batch;
        self.of_checkpoints.retain(|batch| kept.contains(batch));
        self.of_checkpoints.extend(is_of_checkpoint.then_some(roots.batch));
        self.roots.push_back(roots);
    }

    pub fn last_batch(&self) -> BatchNumber {
        self.roots.back().map_or(BatchNumber(0), |roots| roots.batch)
    }

    pub fn hear(&mut self, archive: NodeId, now: Time) {
        self.heard_at.insert(archive, now);
    }

    /// Sends roots again. True if the archives have long been stuck on a past batch that is not kept.
    pub fn resend(&mut self, archive: NodeId, from: BatchNumber, io: &mut dyn Io) -> bool {
        for roots in self.roots.iter().filter(|roots| roots.batch >= from).take(ROOTS_RESENT_MAX) {
            io.send(archive, ArchiveMessage::Roots(roots.clone()).into());
        }
        let now = io.now();
        self.wants.retain(|&node, want| {
            (node != archive || want.batch == from) && now < want.repeated_at + SILENCE_MAX
        });
        let next = self.roots.iter().find(|roots| roots.batch >= from);
        if next.is_none_or(|next| next.batch == from) && !self.of_checkpoints.contains(&from) {
            return false;
        }
        self.wants.entry(archive).or_insert(Want { batch: from, since: now, repeated_at: now }).repeated_at =
            now;
        let stuck = self.wants.values().filter(|want| now > want.since + MISSING_ROOTS_TIMEOUT);
        let live = self.heard_at.values().filter(|&&heard_at| now < heard_at + SILENCE_MAX);
        stuck.count() > live.count() / 2
    }

    pub fn want_proof(&mut self, gateway: NodeId, id: u64, key: Key) {
        if self.proofs.len() == PROOFS_WAITING_MAX {
            self.proofs.pop_front();
        }
        self.proofs.push_back((gateway, id, key));
    }

    /// Answers those who wait for a proof, if the shard stands at a seal.
    pub fn prove(&mut self, held: &VersionedShard, io: &mut dyn Io) {
        while let Some(&(gateway, id, (account, asset))) = self.proofs.front()
            && let Some((batch, path)) = held.prove(account, asset)
        {
            let path = postcard::to_stdvec(&path).expect("encoding into memory cannot fail").into();
            io.send(gateway, ArchiveMessage::Proof { id, batch, path }.into());
            self.proofs.pop_front();
        }
    }
}
