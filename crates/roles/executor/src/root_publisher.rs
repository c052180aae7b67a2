//! What an executor vouches for: its shard's roots to the archives, and balances' paths to gateways.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, ShardRoots},
    settlement::BatchNumber,
    speculation::Key,
};

use super::versioned_shard::VersionedShard;

const ROOTS_KEPT: usize = 512;
const ROOTS_RESENT_MAX: usize = 32;
const PROOFS_WAITING_MAX: usize = 1024;
/// An archive that lags gets old headers from its peers. If most go on asking this long, nobody has them.
const MISSING_ROOTS_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct RootPublisher {
    /// In order of batch, with a gap wherever the shard skipped to a later checkpoint.
    roots: VecDeque<ShardRoots>,
    /// Archives that want a past batch that is not kept: which, and since when.
    lacking: BTreeMap<NodeId, (BatchNumber, Time)>,
    proofs: VecDeque<(NodeId, u64, Key)>,
}

impl RootPublisher {
    pub fn announce(&mut self, roots: ShardRoots, archives: &[NodeId], io: &mut dyn Io) {
        archives.iter().for_each(|&archive| io.send(archive, ArchiveMessage::Roots(roots.clone()).into()));
        // A shard that went back to an earlier checkpoint makes the later roots again.
        self.roots.truncate(self.roots.partition_point(|kept| kept.batch < roots.batch));
        if self.roots.len() == ROOTS_KEPT {
            self.roots.pop_front();
        }
        self.roots.push_back(roots);
    }

    pub fn last_batch(&self) -> BatchNumber {
        self.roots.back().map_or(BatchNumber(0), |roots| roots.batch)
    }

    /// Sends roots again. Gives the number of archives that have long been stuck on a past batch not kept.
    pub fn resend(&mut self, archive: NodeId, from: BatchNumber, io: &mut dyn Io) -> usize {
        for roots in self.roots.iter().filter(|roots| roots.batch >= from).take(ROOTS_RESENT_MAX) {
            io.send(archive, ArchiveMessage::Roots(roots.clone()).into());
        }
        let now = io.now();
        self.lacking.retain(|&node, &mut (batch, since)| {
            (node != archive || batch == from) && now < since + MISSING_ROOTS_TIMEOUT * 2
        });
        if self.roots.iter().find(|roots| roots.batch >= from).is_some_and(|next| next.batch > from) {
            self.lacking.entry(archive).or_insert((from, now));
        }
        self.lacking.values().filter(|&&(_, since)| now > since + MISSING_ROOTS_TIMEOUT).count()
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
