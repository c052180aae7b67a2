//! Works out for the gateways how long a call to each asset's rule can take.

use keelhaul_clearing::RuleId;
use keelhaul_protocol::results::ReadResult;
use keelhaul_rule_engine::TimeBound;
use keelhaul_state::Catalog;
use rustc_hash::FxHashMap;

/// One read analyses about this much code, which takes a few milliseconds.
const READ_BYTES_MAX: usize = 64 << 10;
/// Each analysis has a fixed cost too, so a shorter module counts as this long.
const MODULE_BYTES_MIN: usize = 4 << 10;

/// What is known of each rule that an asset has had. A rule's id always names the same module.
#[derive(Default)]
pub(crate) struct CallTimes(FxHashMap<RuleId, TimeBound>);

impl CallTimes {
    /// The time for every asset that has a rule, with the digest of the rules that these times are for.
    pub fn read(&mut self, catalog: &Catalog) -> ReadResult {
        let (mut digest, mut analysed_bytes, mut times) = (catalog.rules_digest(), 0, Vec::new());
        for (id, asset) in catalog.assets() {
            let Some(module) = catalog.rule(asset.rule) else { continue };
            let bound = match self.0.get(&asset.rule) {
                Some(&bound) => bound,
                None if analysed_bytes < READ_BYTES_MAX => {
                    analysed_bytes += module.0.len().max(MODULE_BYTES_MIN);
                    *self.0.entry(asset.rule).or_insert(TimeBound::of(module))
                }
                None => {
                    // A digest that does not match makes the gateway ask again.
                    digest = !catalog.rules_digest();
                    TimeBound::ANY
                }
            };
            times.push((id, asset.rule, bound.call_time(asset.cost_max).as_micros() as u32));
        }
        ReadResult::CallTimes(digest, times)
    }
}
