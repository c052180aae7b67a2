//! The lines that are refused or taken according to the venue's feature level, and not by their form alone.

use std::path::Path;

use anyhow::Context;
use keelhaul_clearing::{FeatureLevel, Operation, Transaction};
use keelhaul_client::{Client, Code, Failure, rpc::StatusReply};

use super::input::Survey;

/// The lines of a file that ask the most of the level, each with that level and its number.
#[derive(Default)]
pub struct Levels {
    raised: FeatureLevel,
    /// It needs a level that no line before it has set.
    presumed: Option<(FeatureLevel, u64, Transaction)>,
    set: Option<(FeatureLevel, u64, Transaction)>,
}

impl Levels {
    pub fn add(&mut self, number: u64, transaction: &Transaction) {
        let (highest, level) = match transaction.operation {
            Operation::SetFeatureLevel { level } => (&mut self.set, level),
            ref operation => (&mut self.presumed, operation.level()),
        };
        if level > self.raised.max(FeatureLevel::FIRST) && highest.as_ref().is_none_or(|it| level > it.0) {
            *highest = Some((level, number, transaction.clone()));
        }
        self.raised = transaction.level_after(self.raised);
    }
}

/// Fails if the venue would refuse such a line. A dry run decides, as the status may lag behind an activation.
pub async fn ensure_usable(
    client: &Client,
    status: &StatusReply,
    survey: &Survey,
    path: &Path,
) -> anyhow::Result<()> {
    let Levels { presumed, set, .. } = &survey.levels;
    let doubtful = presumed.iter().filter(|(level, ..)| u32::from(level.0) > status.feature_level);
    for (_, number, transaction) in doubtful.chain(set) {
        ensure_taken(client, transaction)
            .await
            .with_context(|| format!("{}: line {number}", path.display()))?;
    }
    Ok(())
}

/// The level that a transaction sets, or else needs.
pub fn asked_by(transaction: &Transaction) -> FeatureLevel {
    match transaction.operation {
        Operation::SetFeatureLevel { level } => level,
        ref operation => operation.level(),
    }
}

pub async fn ensure_taken(client: &Client, transaction: &Transaction) -> Result<(), Failure> {
    match client.dry_run(&[transaction].into_iter().collect()).await {
        // Only a line that is taken can run for too long.
        Err(failure) if failure.code != Code::TooLarge => Err(failure),
        _ => Ok(()),
    }
}
