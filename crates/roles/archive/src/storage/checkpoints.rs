//! Which checkpoints and writes are kept for the nodes that are reading them.
//!
//! Each read *pins* what it needs for one more grace period. So a reader that goes on asking always gets to the end,
//! however slow it is, and one that has died holds nothing for long. Only a full disk overrules a pin.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{Time, log::LogIndex};

use super::checkpoint::Manifest;

/// The checkpoints on disk.
pub(crate) struct Checkpoints {
    pub newest: Manifest,
    /// When that took the place of another.
    pub replaced_at: Option<Time>,
    /// Earlier ones, oldest first, each with when it was last read or else replaced.
    replaced: Vec<(Manifest, Time)>,
    /// The start of each segment from which somebody follows the log, and when that last happened.
    followed: BTreeMap<LogIndex, Time>,
}

impl Checkpoints {
    pub fn new(newest: Manifest) -> Self {
        Self { newest, replaced_at: None, replaced: Vec::new(), followed: BTreeMap::new() }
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
        self.replaced.push((std::mem::replace(&mut self.newest, manifest), now));
        self.replaced_at = Some(now);
    }

    /// Pins the checkpoint at an entry, if it is still there.
    pub fn pin(&mut self, index: LogIndex, now: Time) -> Option<&Manifest> {
        let Some((manifest, used_at)) = self.replaced.iter_mut().find(|(it, _)| it.position.index == index)
        else {
            return Some(&self.newest).filter(|newest| newest.position.index == index);
        };
        *used_at = now;
        Some(manifest)
    }

    /// Pins the blocks from the start of a segment on.
    pub fn pin_blocks(&mut self, segment: LogIndex, now: Time) {
        self.followed.insert(segment, now);
    }

    /// Forgets what nobody has read for this long, and says whether that was any checkpoint.
    pub fn retire(&mut self, grace: Duration, now: Time) -> bool {
        self.followed.retain(|_, used_at| now < *used_at + grace);
        self.replaced.extract_if(.., |(_, used_at)| now >= *used_at + grace).count() > 0
    }
}
