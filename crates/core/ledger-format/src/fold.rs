//! The one rule for which of the ledger's entries are the venue's. Every reader goes through it.
//!
//! It has two steps. [`Claim::of`] checks an entry by itself, and [`ChainState::step`] holds the claim to those before it.
//! Whether an entry that counts is also *true* is the audit's business.

use keelhaul_protocol::{
    ledger::{Author, LedgerEntry},
    settlement::GenerationName,
};

use crate::{DecodeError, Payload, PublishedKey, Signed, Watermarks, payload};

/// What one entry says, and on whose word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Claim {
    /// The ledger wrote it, in a rewrite.
    Filler,
    /// A correction has taken it back, and given the chain to this generation.
    Void(GenerationName),
    /// Somebody appended it who does not hold the archives' key.
    Foreign,
    /// It has the form of 0.4, on a chain that began in that form.
    Unsigned(Payload),
    /// The archives' key has signed it for this very place in the chain.
    Signed(Signed),
    /// It cannot be read, and the venue answers for that: it is signed, or from before the venue had a key.
    Unreadable(DecodeError),
}

impl Claim {
    /// Checks an entry against the key that the notice board gives, if it gives any.
    pub fn of(entry: &LedgerEntry, key: Option<&PublishedKey>) -> Self {
        if entry.author != Author::Venue || key.is_some_and(|key| entry.slot > key.last_slot) {
            return Self::Filler;
        } else if let Some(correction) = key.and_then(|key| key.correction_of(entry.height, entry.slot)) {
            return Self::Void(correction.generation);
        }
        let in_force = key.filter(|key| key.slot < entry.slot);
        if payload::has_signed_form(&entry.payload) {
            return match in_force.and_then(|it| Signed::verify(entry, it)) {
                Some(signed) => signed.map_or_else(Self::Unreadable, Self::Signed),
                None => Self::Foreign,
            };
        }
        match Payload::decode(&entry.payload) {
            _ if key.is_some_and(|key| !key.has_unsigned_past) => Self::Foreign,
            Ok(payload) => Self::Unsigned(payload),
            Err(_) if in_force.is_some() => Self::Foreign,
            Err(error) => Self::Unreadable(error),
        }
    }

    /// The state after the entry, if that needs no entry before it. So a reader may begin here, and not at height 1.
    ///
    /// Whoever signs an entry has folded the chain up to its parent. An unsigned one counts unless a signed one precedes
    /// it, and none precedes the key.
    pub fn implied_state(&self, entry: &LedgerEntry, key: Option<&PublishedKey>) -> Option<ChainState> {
        match *self {
            Self::Signed(Signed { generation, payload: Payload { watermarks, .. }, .. }) => {
                Some(ChainState { generation, is_signed: true, watermarks, skipped_count: 0 })
            }
            Self::Unsigned(Payload { watermarks, .. }) if key.is_none_or(|key| entry.slot <= key.slot) => {
                Some(ChainState { watermarks, ..ChainState::default() })
            }
            _ => None,
        }
    }

    /// Its contents, whether or not they count.
    pub fn into_payload(self) -> Option<Payload> {
        match self {
            Self::Unsigned(payload) | Self::Signed(Signed { payload, .. }) => Some(payload),
            Self::Filler | Self::Void(_) | Self::Foreign | Self::Unreadable(_) => None,
        }
    }

    /// Lets go of the body, which the fold does not need.
    #[must_use]
    pub fn without_body(mut self) -> Self {
        if let Self::Unsigned(payload) | Self::Signed(Signed { payload, .. }) = &mut self {
            payload.body = bytes::Bytes::new();
        }
        self
    }
}

/// Where the venue's chain stands after some entry. The default is that of an empty ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainState {
    /// The only generation whose entries count from here on.
    pub generation: GenerationName,
    /// Whether a signed entry has counted, after which no unsigned one does.
    pub is_signed: bool,
    /// Those of the last entry that counted.
    pub watermarks: Watermarks,
    /// How many entries were appended in the venue's name and did not count, since this fold began.
    pub skipped_count: u64,
}

/// What became of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// It is the venue's.
    Counts,
    /// It is as if the entry were not there.
    Skipped,
    /// It changes nothing, but an audit holds it against the venue.
    Unreadable(DecodeError),
}

impl ChainState {
    /// Takes the next entry.
    pub fn step(&mut self, claim: &Claim) -> Ruling {
        match claim {
            Claim::Filler => return Ruling::Skipped,
            &Claim::Void(generation) => {
                (self.generation, self.is_signed) = (generation, true);
                return Ruling::Skipped;
            }
            &Claim::Unreadable(error) => return Ruling::Unreadable(error),
            Claim::Unsigned(payload) if !self.is_signed => self.watermarks = payload.watermarks,
            Claim::Signed(signed) if signed.generation_before() == self.generation => {
                (self.generation, self.is_signed) = (signed.generation, true);
                self.watermarks = signed.payload.watermarks;
            }
            Claim::Foreign | Claim::Unsigned(_) | Claim::Signed(_) => {
                self.skipped_count += 1;
                return Ruling::Skipped;
            }
        }
        Ruling::Counts
    }
}
