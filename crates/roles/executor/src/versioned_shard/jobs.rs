//! The two jobs that are done on each delta: decoding it, and folding it into the base. Each owns its data.

use std::sync::Arc;

use keelhaul_clearing::{Packed, Shard, Write};
use keelhaul_state::{Commitment, State};
use parking_lot::{RwLock, RwLockWriteGuard};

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

/// Readers of the base wait for one part at most.
pub(super) fn fold(parts: Vec<Part>, base: Arc<RwLock<State>>, mut commitment: Commitment) -> Commitment {
    for part in parts {
        part.iter().for_each(|write| commitment.touch(write));
        let mut base = base.write();
        base.apply_all(part);
        RwLockWriteGuard::unlock_fair(base);
    }
    commitment
}
