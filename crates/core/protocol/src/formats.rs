//! The one switch that all new forms of the log, the files and the ledger share. docs/reference/formats.md has its rules.

use keelhaul_clearing::{BrokerId, FeatureLevel, Operation, Transaction};
use serde::{Deserialize, Serialize};

/// Whose forms a venue writes. It only ever rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Formats {
    /// Only what 0.4 can read, so that a venue which it began can still go back to it.
    #[default]
    #[serde(rename = "0.4")]
    V0_4,
    /// Those of this release.
    #[serde(rename = "0.5")]
    V0_5,
}

impl Formats {
    /// Whether the switch is still off.
    pub fn is_old(&self) -> bool {
        *self == Self::V0_4
    }

    /// Whether this transaction turns the switch on, as the venue's raising of the feature level does.
    pub fn is_switched_by(Transaction { by, operation }: &Transaction) -> bool {
        *by == BrokerId::VENUE
            && matches!(*operation, Operation::SetFeatureLevel { level } if level > FeatureLevel::FIRST)
    }
}
