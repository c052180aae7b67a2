//! The answer to a read of assets.

use keelhaul_clearing::{Asset, AssetId, Date, FeatureLevel, Lifecycle, Packed};
use serde::{Deserialize, Serialize};

/// Listed assets. They stay encoded until they are used, so the threads that pass payments on need only copy them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AssetPage {
    /// A bond is given the `decimals` of its cash.
    pub records: Packed<(AssetId, Asset)>,
    /// Each lifecycle that is not the default, after the place of its record.
    pub lifecycles: Packed<(u32, Lifecycle)>,
    /// The business date.
    pub date: Date,
    /// The feature level.
    pub level: FeatureLevel,
}

impl AssetPage {
    /// Its assets, as far as they can be read.
    pub fn assets(&self) -> Vec<(AssetId, Asset, Lifecycle)> {
        let mut assets = Vec::with_capacity(self.records.len().min(super::READ_RECORDS_MAX));
        self.records.decodes_all(|(asset, record)| {
            assets.push((asset, record, Lifecycle::default()));
            true
        });
        self.lifecycles.decodes_all(|(place, lifecycle)| {
            assets.get_mut(place as usize).map(|it| it.2 = lifecycle).is_some()
        });
        assets
    }
}
