//! From feature level 5, the symbol that scaled a row's amount goes to the venue as its `asset`. The row then fails if its
//! `ref` has come to mean another asset since it was checked.

use std::collections::BTreeMap;

use anyhow::ensure;
use keelhaul_clearing::{AssetId, Operation, files};
use keelhaul_client::Code;

use super::{input::Line, target::Target};
use crate::sheet::Claim;

/// By each transaction's place in the file.
#[derive(Default)]
pub struct StatedAssets(BTreeMap<u64, AssetId>);

impl StatedAssets {
    /// The rows that were applied below level 5 state none, so that they still equal what was applied.
    pub async fn choose(
        target: &Target,
        claims: &[Claim],
        lines: impl Iterator<Item = Line>,
    ) -> anyhow::Result<Self> {
        let applied = target.reach().await?.applied;
        let mut stated = Self::default();
        for claim in claims {
            ensure!(
                claim.is_rows_only_asset || claim.place <= applied,
                "{}: a `settle` takes one symbol for all its quantities: otherwise write each as in `1250 smallest units`",
                claim.cell
            );
            stated.0.extend(claim.is_rows_only_asset.then_some((claim.place, claim.said)));
        }
        let last = stated.0.range(..=applied).next_back().map_or(0, |it| *it.0);
        let repeats = (1..=last).zip(stated.add_to(lines)).filter(|it| stated.0.contains_key(&it.0));
        let repeats = repeats.map(|(place, line)| Ok((place, line?))).collect::<anyhow::Result<Vec<_>>>()?;
        // The level only rises, so the rows that were applied without an asset come first.
        let (mut low, mut high) = (0, repeats.len());
        while low < high {
            let middle = low.midpoint(high);
            let (place, line) = &repeats[middle];
            if was_applied(target, *place, line).await? { high = middle } else { low = middle + 1 }
        }
        repeats[..low].iter().for_each(|(place, _)| _ = stated.0.remove(place));
        Ok(stated)
    }

    pub fn add_to(&self, lines: impl Iterator<Item = Line>) -> impl Iterator<Item = Line> {
        (1..).zip(lines).map(|(place, line)| {
            let mut line = line?;
            if let Operation::Release { asset, .. }
            | Operation::Capture { asset, .. }
            | Operation::Settle { asset, .. } = &mut line.transaction.operation
            {
                *asset = asset.or(self.0.get(&place).copied());
            }
            Ok(line)
        })
    }
}

/// Whether this is what the stream has applied at a place. A repeat applies nothing.
async fn was_applied(target: &Target, place: u64, line: &files::Line) -> anyhow::Result<bool> {
    let repeat = [(line.transaction.clone(), line.note.clone())].into_iter().collect();
    match target.client.serial_stream(&target.stream.name, place).submit_noted(repeat).await {
        Err(failure) if failure.code == Code::StreamConflict => Ok(false),
        answer => Ok(answer.map(|_| true)?),
    }
}
