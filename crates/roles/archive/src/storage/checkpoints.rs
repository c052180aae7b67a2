//! Which checkpoints and writes are kept for the nodes that are reading them.
//!
//! Each read *pins* what it needs for one more grace period. So a reader that goes on asking always gets to the end,
//! however slow it is, and one that has died holds nothing for long. Only a full disk overrules a pin.

use std::{collections::BTreeMap, io, time::Duration};

use keelhaul_protocol::{Shard, Time, log::LogIndex};

use super::{
    checkpoint::{MANIFEST, Manifest},
    pages::{Measure, Pages},
};
use crate::{files::Files, records};

/// Enough for every shard of two checkpoints.
const PAGINGS_MAX: usize = 600;

/// The checkpoints on disk.
pub(crate) struct Checkpoints {
    pub newest: Manifest,
    /// Its [weight](Manifest::weight) and the size of its registry, which take too long to add up in every turn.
    pub weight: u64,
    pub registry_bytes: u64,
    /// When it took the place of another.
    pub replaced_at: Option<Time>,
    /// Earlier ones, oldest first, each with when it was last read or else replaced.
    replaced: Vec<(Manifest, Time)>,
    /// The start of each segment from which somebody follows the log, and when that last happened.
    followed: BTreeMap<LogIndex, Time>,
    pagings: BTreeMap<(LogIndex, Shard, Measure), Pages>,
}

impl Checkpoints {
    pub fn new(newest: Manifest) -> Self {
        let (weight, registry_bytes) = (newest.weight(), newest.registry().map(|it| it.1.size_bytes()).sum());
        let (replaced_at, replaced, followed, pagings) = Default::default();
        Self { newest, weight, registry_bytes, replaced_at, replaced, followed, pagings }
    }

    /// Newest first.
    pub fn all(&self) -> impl Iterator<Item = &Manifest> {
        [&self.newest].into_iter().chain(self.replaced.iter().rev().map(|(manifest, _)| manifest))
    }

    /// The blocks after this entry are needed, by a checkpoint or by a node that follows the log.
    pub fn needed_after(&self) -> LogIndex {
        let oldest = self.all().last().unwrap_or(&self.newest).position.index;
        self.followed.keys().next().map_or(oldest, |&followed| followed.min(oldest))
    }

    pub fn replace(&mut self, manifest: Manifest, now: Time) {
        let Self { newest, weight, registry_bytes, .. } = Self::new(manifest);
        self.replaced.push((std::mem::replace(&mut self.newest, newest), now));
        (self.weight, self.registry_bytes, self.replaced_at) = (weight, registry_bytes, Some(now));
    }

    /// Pins the checkpoint at an entry, if it is still there, and gives a shard's pages of it.
    pub fn pin(&mut self, index: LogIndex, shard: Shard, measure: Measure, now: Time) -> Option<&Pages> {
        let manifest = match self.replaced.iter_mut().find(|(it, _)| it.position.index == index) {
            Some((manifest, used_at)) => {
                *used_at = now;
                manifest
            }
            None => Some(&self.newest).filter(|newest| newest.position.index == index)?,
        };
        if self.pagings.len() > PAGINGS_MAX {
            self.pagings.clear();
        }
        Some(
            self.pagings
                .entry((index, shard, measure))
                .or_insert_with(|| Pages::new(manifest, shard, measure)),
        )
    }

    /// Takes back an earlier one after a restart, and says whether it is still there. They must come oldest first.
    pub fn restore(&mut self, index: LogIndex, files: &mut Files, now: Time) -> io::Result<bool> {
        if self.replaced.last().is_some_and(|(it, _)| it.position.index == index) {
            return Ok(true);
        }
        // The start of the log has no file.
        let manifest = match index {
            LogIndex(0) => Some(Manifest::default()),
            _ => files.load(&records::numbered(MANIFEST, index))?,
        };
        Ok(manifest.map(|it| self.replaced.push((it, now))).is_some())
    }

    /// Pins the blocks from the start of a segment on.
    pub fn pin_blocks(&mut self, segment: LogIndex, now: Time) {
        self.followed.insert(segment, now);
    }

    /// Forgets what nobody has read for this long, but for the checkpoints that are `in_use` here, and says whether that was
    /// any checkpoint.
    pub fn retire(&mut self, grace: Duration, in_use: &[LogIndex], now: Time) -> bool {
        self.followed.retain(|_, used_at| now < *used_at + grace);
        let count = self.replaced.len();
        self.replaced.retain(|(manifest, used_at)| {
            let is_kept = now < *used_at + grace || in_use.contains(&manifest.position.index);
            if !is_kept {
                self.pagings.retain(|&(index, ..), _| index != manifest.position.index);
            }
            is_kept
        });
        self.replaced.len() < count
    }
}
