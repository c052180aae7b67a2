//! The two jobs that are done on each delta: decoding it, and folding it into the base. Each owns its data.

use keelhaul_clearing::{PARTITIONS, Packed, Shard, Write};
use keelhaul_state::{Commitment, State, runs};
use parking_lot::{RwLock, RwLockWriteGuard};

use super::deferred::Deferred;

/// A part weighs about so many balances, which take under a tenth of a millisecond to fold.
pub(super) const PART_WEIGHT: usize = 800;

/// Consecutive writes of one delta.
pub(super) type Part = Vec<Write>;

/// What has become of one delta in a job.
pub(super) struct Decoded {
    pub parts: Vec<Part>,
    /// Those of their writes that change the catalog.
    pub changes: Vec<Write>,
    pub rest: Packed<Write>,
}

/// Decodes so many parts, from the first of these deltas on.
pub(super) fn decode(deltas: Vec<Packed<Write>>, mut parts_left: usize, shard: Shard) -> Vec<Decoded> {
    let mut all = Vec::new();
    for mut rest in deltas {
        let (mut parts, mut changes) = (Vec::new(), Vec::new());
        while parts_left > 0 && !rest.is_empty() {
            let (mut part, mut weight) = (Vec::with_capacity(rest.len().min(PART_WEIGHT)), 0);
            while weight < PART_WEIGHT
                && let Some(write) = rest.pop_front()
            {
                weight += match write {
                    Write::Balance { .. } | Write::Authority { .. } | Write::Row(_) => 1,
                    Write::Credit { count, .. } | Write::Accounts { count, .. } => {
                        1 + count as usize / usize::from(shard.count) / 4
                    }
                    _ => {
                        changes.push(write.clone());
                        1
                    }
                };
                part.push(write);
            }
            parts.push(part);
            parts_left -= 1;
        }
        all.push(Decoded { parts, changes, rest });
        if parts_left == 0 {
            break;
        }
    }
    all
}

/// What it takes to fold writes into the base, and to hash it.
pub(super) struct Folder {
    pub commitment: Commitment,
    pub deferred: Deferred,
}

impl Folder {
    /// Readers of the base wait for one part at most. Unless it `defers`, nothing may be deferred already.
    pub fn fold(mut self, parts: Vec<Part>, defers: bool, base: &RwLock<State>) -> Self {
        for part in parts {
            if !defers {
                self.apply(part, base);
                continue;
            }
            let mut others = Vec::new();
            for write in part {
                match write {
                    Write::Balance { account, asset, amount } => self.deferred.push(account, asset, amount),
                    // It adds to the balances that came before it, whose accounts may be among those other writes.
                    Write::Credit { first, count, .. } if !self.deferred.is_empty() => {
                        self.apply(std::mem::take(&mut others), base);
                        for (first, _) in runs(Shard::WHOLE, first, count).take(PARTITIONS.into()) {
                            self.set_deferred(first.partition(), base);
                        }
                        others.push(write);
                    }
                    _ => others.push(write),
                }
            }
            self.apply(others, base);
        }
        self
    }

    /// Sets the deferred balances of whole partitions, until it has done so many parts.
    pub fn catch_up(mut self, parts: usize, base: &RwLock<State>) -> Self {
        let goal = self.deferred.len().saturating_sub(parts * PART_WEIGHT);
        for partition in 0..PARTITIONS {
            if self.deferred.len() > goal {
                self.set_deferred(partition, base);
            }
        }
        self
    }

    fn set_deferred(&mut self, partition: u16, base: &RwLock<State>) {
        for part in self.deferred.take(partition).chunks(PART_WEIGHT) {
            for &(account, asset, amount) in part {
                self.commitment.touch(&Write::Balance { account, asset, amount });
            }
            change(base, |base| base.set_balances(part));
        }
    }

    fn apply(&mut self, writes: Vec<Write>, base: &RwLock<State>) {
        writes.iter().for_each(|write| self.commitment.touch(write));
        change(base, |base| base.apply_all(writes));
    }
}

fn change(base: &RwLock<State>, change: impl FnOnce(&mut State)) {
    let mut base = base.write();
    change(&mut base);
    RwLockWriteGuard::unlock_fair(base);
}
