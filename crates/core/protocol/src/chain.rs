//! The hash chain that runs through the log, and through all that is made from it.
//!
//! An index says how far a node has come, but not along which history. Two histories can exist, as when disks are put
//! back to an older copy. So the leader gives each entry a [`Link`], which stays with the entry in its block and in
//! every copy of that. Whoever joins two stretches compares the hashes where they meet, and stops at a [`Fork`].
//!
//! Only the leader hashes. The hash covers the entry as it was appended, with its proofs of keys, which no block holds.
//! So it names a history. It does not guard a copy against damage, which is the work of checksums.

use std::fmt;

use derive_more::Display;
use serde::{Deserialize, Serialize};

use crate::{Fatal, Hash, log::LogIndex, text};

/// Names the whole log up to some entry. Before the first entry it is all zeros.
/// Enough of it is shown to tell two histories apart.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize, derive_more::Debug, Display)]
#[debug("{self}")]
#[display("{}", hex::encode(&_0[..8]))]
#[serde(transparent)]
pub struct ChainHash(#[serde(with = "text::hash")] pub Hash);

impl ChainHash {
    /// Fails unless another account of the log up to `index` has this hash too.
    pub fn ensure_same(self, other: Self, index: LogIndex) -> Result<(), Fork> {
        if self == other { Ok(()) } else { Err(Fork { index, ours: self, theirs: other }) }
    }
}

/// The entries that one leader appended in one term. Their hashes end in this name, so two logs that have the same stretch
/// at an index are the same up to there. The default stands for all entries that no leader has named.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stretch {
    /// The first of them.
    pub first: LogIndex,
    /// Random, since a log that was put back uses its terms and indexes again.
    pub nonce: u64,
}

impl Stretch {
    /// Reads the name in the log's hash up to `index`. A hash without one gives a first entry that no log reaches.
    pub fn of(hash: ChainHash, index: LogIndex) -> Self {
        let word = |place: usize| u64::from_le_bytes(hash.0.as_chunks().0[place]);
        let named = Self { first: LogIndex(word(2)), nonce: word(3) };
        if (LogIndex(1)..=index).contains(&named.first) { named } else { Self::default() }
    }

    /// Puts the name in place of the second half of a new entry's hash.
    pub fn mark(self, mut link: Link) -> Link {
        link.hash.0[16..].copy_from_slice([self.first.0, self.nonce].map(u64::to_le_bytes).as_flattened());
        link
    }
}

/// An entry's place in the chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    /// The log's hash before the entry.
    pub previous: ChainHash,
    /// Its hash after the entry.
    pub hash: ChainHash,
}

impl Link {
    /// The link of an entry that consensus made for itself. It says nothing, and leaves the hash as it is.
    pub fn unchanged(hash: ChainHash) -> Self {
        Self { previous: hash, hash }
    }
}

/// Keys a venue's chain, so that two venues share no hash even where their logs begin alike.
#[derive(Clone, Copy, Debug)]
pub struct ChainKey(Hash);

impl ChainKey {
    /// The key of the venue that has this name.
    pub fn of(venue: &str) -> Self {
        Self(blake3::derive_key("Keelhaul 0.3 hash chain of the log", venue.as_bytes()))
    }

    /// The link of an encoded command that is appended at `index`.
    pub fn link(&self, previous: ChainHash, index: LogIndex, command: &[u8]) -> Link {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        // With the command first, its chunks are aligned, and are hashed several at a time.
        hasher.update(command).update(&previous.0).update(&index.0.to_le_bytes());
        Link { previous, hash: ChainHash(hasher.finalize().into()) }
    }
}

/// Two accounts of the log that cannot both be true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("up to entry {} it has the hash {theirs}, where this node has {ours}", index.0)]
pub struct Fork {
    /// They differ at this entry, or before it.
    pub index: LogIndex,
    /// The hash of the history that was held.
    pub ours: ChainHash,
    /// The hash of the history that was met.
    pub theirs: ChainHash,
}

impl Fork {
    /// The error with which a node stops, when it has met the other history in `source`.
    pub fn met_in(self, source: impl fmt::Display) -> Fatal {
        another_history(source, self)
    }
}

/// The error with which a node stops, when some `evidence` shows that `source` is of another history.
pub fn another_history(source: impl fmt::Display, evidence: impl fmt::Display) -> Fatal {
    Fatal::other(format!(
        "{source} is of another history: {evidence}. Stop the venue, and run `keelhaul recover`"
    ))
}

#[test]
fn a_hash_depends_on_the_venue_the_past_the_index_and_the_command() {
    let (key, start) = (ChainKey::of("one"), ChainHash::default());
    let first = key.link(start, LogIndex(1), b"a").hash;
    assert_eq!(first, key.link(start, LogIndex(1), b"a").hash);
    for other in [
        ChainKey::of("other").link(start, LogIndex(1), b"a"),
        key.link(first, LogIndex(1), b"a"),
        key.link(start, LogIndex(2), b"a"),
        key.link(start, LogIndex(1), b"b"),
    ] {
        assert_ne!(first, other.hash);
    }
}
