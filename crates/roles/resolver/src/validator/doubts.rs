//! Questions to `holds` whose answers keep changing while chunks are out.
//!
//! A busy client's balance may hover about a rule's threshold. No value that is sent with a chunk will then do, and each
//! wrong one makes the resolver's one thread run the rule again. But such a question has only two answers, so an executor
//! can run the rule for both.

use keelhaul_protocol::speculation::Key;
use keelhaul_rules::HostCall;
use rustc_hash::FxHashMap;

/// Each re-run has its question doubted for so many transactions that name the balance. That bounds the executors' extra
/// work by what the resolver's thread still loses, and a question that has settled is soon forgotten.
const USES_PER_RERUN: u16 = 32;
const BALANCES_MAX: usize = 4096;

/// For each balance, the threshold that it last crossed, and for how many more transactions that is doubted.
#[derive(Default)]
pub(crate) struct Doubts(FxHashMap<Key, (i64, u16)>);

impl Doubts {
    /// Notes that a rule ran again because a balance had crossed a threshold.
    pub fn raise(&mut self, key: Key, threshold: i64) {
        if self.0.len() == BALANCES_MAX {
            self.0.clear();
        }
        let doubt = self.0.entry(key).or_default();
        *doubt = (threshold, doubt.1.saturating_add(USES_PER_RERUN));
    }

    /// The question that is in doubt about a balance, for one more transaction that names it.
    pub fn spend(&mut self, key @ (account, asset): Key) -> Option<HostCall> {
        if self.0.is_empty() {
            return None;
        }
        let (amount, uses_left) = self.0.remove(&key)?;
        self.0.extend((uses_left > 1).then(|| (key, (amount, uses_left - 1))));
        Some(HostCall::Holds { account: account.0.into(), asset: asset.0.into(), amount })
    }
}
