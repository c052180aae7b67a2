//! How a gateway follows which assets have a rule: once in pages, and from then on by the changes.

use keelhaul_clearing::{AssetId, RuleId, Seq};
use serde::{Deserialize, Serialize};

/// How far a gateway has read the list. Either resolver can go on from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RuleCursor {
    /// It has the rules as they were after this transaction, but only up to this asset.
    Within(Seq, AssetId),
    /// It has every change through this transaction.
    After(Seq),
}

/// What follows a [`RuleCursor`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RulePage {
    /// Whether the list begins anew here, so that all earlier pages are void.
    pub is_first: bool,
    /// Assets with their rule and `cost_max`. One that has lost its rule has [`RuleId::NONE`].
    pub assets: Vec<(AssetId, RuleId, u32)>,
    /// Where to go on from, in a state that is not older than this page's.
    pub next: RuleCursor,
    /// If the list ends here for now, its digest.
    pub digest: Option<u64>,
}

impl RulePage {
    /// The whole list as it was after a transaction.
    pub fn whole(seq: Seq, digest: u64, assets: Vec<(AssetId, RuleId, u32)>) -> Self {
        Self { is_first: true, assets, next: RuleCursor::After(seq), digest: Some(digest) }
    }
}
