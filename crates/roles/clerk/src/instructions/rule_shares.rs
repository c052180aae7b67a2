//! Keeps one asset's rule from holding up the other assets' instructions.
//!
//! A clerk runs each rule before it submits, so no gateway can protect it from a slow one that always denies.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_clearing::AssetId;
use keelhaul_protocol::Time;

/// An asset is *in debt* once its rule has taken this much more than half of the time.
const BURST: Duration = Duration::from_millis(100);
const DEBT_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct RuleShares {
    paid_up_at: BTreeMap<AssetId, Time>,
}

impl RuleShares {
    pub fn charge(&mut self, calls: &[AssetId], time: Duration, now: Time) {
        for &asset in calls {
            let paid_up_at = self.paid_up_at.entry(asset).or_default();
            *paid_up_at = (now.max(*paid_up_at) + 2 * time / calls.len() as u32).min(now + DEBT_MAX);
        }
    }

    pub fn is_in_debt(&self, asset: AssetId, now: Time) -> bool {
        self.paid_up_at.get(&asset).is_some_and(|&at| at > now + BURST)
    }
}

#[test]
fn an_asset_is_in_debt_only_while_its_rule_takes_over_half_of_the_time() {
    let (mut shares, [light, heavy], call) =
        (RuleShares::default(), [1, 2].map(AssetId), Duration::from_millis(10));
    for now in (0..100).map(|round| 3 * call * round) {
        shares.charge(&[light, heavy, heavy], 3 * call, now);
        assert!(!shares.is_in_debt(light, now));
    }
    assert!(shares.is_in_debt(heavy, 300 * call) && !shares.is_in_debt(heavy, 400 * call));
}
