//! Who makes a quorum, and who must answer a census. The log itself says so.
//!
//! An entry may carry a new roster, and a replica goes by the last one that it holds, committed or not. A leader moves one
//! replica by one step along this line, and only when it has committed the step before and an entry of its own term:
//!
//! ```text
//! Outside <-> Learner <-> Counted <-> Suspended <-> Excused -> Outside
//! ```
//!
//! So whatever a log lacks was first committed under its last roster or one next to that. Their voters differ by one at
//! most, so their quorums overlap. And whoever any of them counts is awaited by that last one, so a census of those misses
//! nothing. `journal/the-roster-in-the-log.md` has the argument.

use std::ops::{BitAnd, BitOr, Sub};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::wire::Peer;

/// A replica's index must be below this.
pub const REPLICAS_MAX: u16 = u64::BITS as u16;

/// A set of replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peers(u64);

impl Peers {
    pub const NONE: Self = Self(0);
    /// The highest name that fits.
    pub const PEER_MAX: Peer = REPLICAS_MAX as Peer;

    pub fn only(peer: Peer) -> Self {
        if (1..=Self::PEER_MAX).contains(&peer) { Self(1 << (peer - 1)) } else { Self::NONE }
    }

    pub fn contains(self, peer: Peer) -> bool {
        !(self & Self::only(peer)).is_empty()
    }

    pub fn is_empty(self) -> bool {
        self == Self::NONE
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn iter(self) -> impl Iterator<Item = Peer> + Clone {
        (1..=Self::PEER_MAX - Peer::from(self.0.leading_zeros())).filter(move |&peer| self.contains(peer))
    }

    /// Whether these include more than half of `all`.
    pub fn are_most_of(self, all: Self) -> bool {
        2 * (self & all).len() > all.len()
    }
}

impl BitAnd for Peers {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for Peers {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl Sub for Peers {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl FromIterator<Peer> for Peers {
    fn from_iter<Iter: IntoIterator<Item = Peer>>(peers: Iter) -> Self {
        peers.into_iter().map(Self::only).fold(Self::NONE, BitOr::bitor)
    }
}

/// What a roster says of one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Outside,
    /// It is awaited, and is no voter.
    Learner,
    Counted,
    /// It is awaited, and is a voter that is not counted.
    Suspended,
    /// It is a voter that is neither counted nor awaited.
    Excused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// The entry that carries it, or 0 for the one that a log begins with.
    pub since: u64,
    /// A quorum is more than half as many as these.
    pub voters: Peers,
    /// The voters whose votes and acknowledgements count.
    pub counted: Peers,
    /// Those that must answer before anything is taken to exist nowhere.
    pub awaited: Peers,
}

impl Roster {
    pub fn of_founders(founders: Peers) -> Self {
        Self { since: 0, voters: founders, counted: founders, awaited: founders }
    }

    /// That of a log which is made anew after an index, among other replicas than its founders.
    pub fn first_after(pruned: u64, voters: Peers) -> Self {
        Self { since: pruned + 1, ..Self::of_founders(voters) }
    }

    pub fn quorum(self) -> usize {
        self.voters.len() / 2 + 1
    }

    pub fn is_quorum(self, peers: Peers) -> bool {
        (peers & self.counted).are_most_of(self.voters)
    }

    /// Whether these have a member in every quorum of this roster, and of any next to it.
    pub fn is_covered_by(self, peers: Peers) -> bool {
        2 * (self.awaited - peers).len() < self.voters.len()
    }

    /// Whether a majority of disks holds every committed entry even if one of the `unmarked` has lost its end.
    pub fn can_spare_one_of(self, unmarked: Peers, disks: Peers) -> bool {
        (self.awaited - disks).is_empty()
            || unmarked.iter().all(|peer| (disks - Peers::only(peer)).are_most_of(self.voters))
    }

    pub fn standing(self, peer: Peer) -> Standing {
        match [self.voters, self.counted, self.awaited].map(|set| set.contains(peer)) {
            [_, true, _] => Standing::Counted,
            [true, _, true] => Standing::Suspended,
            [true, _, false] => Standing::Excused,
            [false, _, true] => Standing::Learner,
            [false, _, false] => Standing::Outside,
        }
    }

    pub fn with(self, peer: Peer, standing: Standing) -> Self {
        use Standing::{Counted, Excused, Learner, Suspended};
        let put = |set, is_in| if is_in { set | Peers::only(peer) } else { set - Peers::only(peer) };
        Self {
            since: self.since,
            voters: put(self.voters, matches!(standing, Counted | Suspended | Excused)),
            counted: put(self.counted, standing == Counted),
            awaited: put(self.awaited, matches!(standing, Learner | Counted | Suspended)),
        }
    }

    /// Whether a leader could have made it.
    pub fn is_sound(&self) -> bool {
        self.is_quorum(self.counted) && (self.counted - (self.voters & self.awaited)).is_empty()
    }

    pub fn to_words(self) -> [u64; 4] {
        [self.since, self.voters.0, self.counted.0, self.awaited.0]
    }

    pub fn from_words([since, voters, counted, awaited]: [u64; 4]) -> Option<Self> {
        Some(Self { since, voters: Peers(voters), counted: Peers(counted), awaited: Peers(awaited) })
            .filter(Self::is_sound)
    }

    /// As it passes through the Raft library, in an entry's context or a snapshot's data.
    pub fn to_bytes(roster: Option<Self>) -> Bytes {
        roster.map_or_else(Bytes::new, |it| it.to_words().into_iter().flat_map(u64::to_le_bytes).collect())
    }

    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let words: [[u8; 8]; 4] = bytes.as_chunks().0.try_into().ok()?;
        Self::from_words(words.map(u64::from_le_bytes))
    }
}
