//! The one rule for which of the ledger's entries are the venue's. Every reader goes through it.
//!
//! It has two steps. [`Digest::of`] checks an entry by itself, and [`ChainState::step`] holds it to those before it.
//! Whether its bodies and its roots are also *true* is the audit's business.

use keelhaul_protocol::{
    Hash,
    ledger::{Author, LedgerEntry},
    settlement::{GenerationName, Header},
};

use crate::{
    DecodeError, Flaw, Kind, Payload, PublishedKey, Signed, Watermarks, continuity::Advance, payload,
};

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

    /// Its contents, whether or not they count.
    pub fn into_payload(self) -> Option<Payload> {
        match self {
            Self::Unsigned(payload) | Self::Signed(Signed { payload, .. }) => Some(payload),
            Self::Filler | Self::Void(_) | Self::Foreign | Self::Unreadable(_) => None,
        }
    }
}

/// All that the fold needs of an entry. It has no body, so many can be kept.
#[derive(Clone, Debug)]
pub struct Digest {
    claim: Claim,
    advance: Option<Advance>,
    /// Whether it counts, whatever precedes it. Whoever signs an entry has folded the chain up to its parent. An unsigned
    /// one counts unless a signed one precedes it, and none precedes the key.
    stands_alone: bool,
}

impl Digest {
    /// Checks an entry against the key that the notice board gives, if it gives any.
    pub fn of(entry: &LedgerEntry, key: Option<&PublishedKey>) -> Self {
        let mut claim = Claim::of(entry, key);
        let (advance, stands_alone) = match &claim {
            Claim::Signed(it) => (Some(Advance::of(&it.payload, it.certificate.as_ref())), true),
            Claim::Unsigned(it) => {
                (Some(Advance::of(it, None)), key.is_none_or(|key| entry.slot <= key.slot))
            }
            _ => (None, false),
        };
        if let Claim::Unsigned(payload) | Claim::Signed(Signed { payload, .. }) = &mut claim {
            (payload.headers, payload.body) = Default::default();
        }
        Self { claim, advance, stands_alone }
    }

    /// Its headers, whether or not they count.
    pub fn headers(&self) -> &[Header] {
        self.advance.as_ref().map_or(&[], |advance| &advance.headers)
    }

    pub(crate) fn body_hash(&self) -> Hash {
        self.advance.as_ref().map_or_else(Hash::default, |advance| advance.body_hash)
    }

    /// The state after the entry, if a reader may begin here, and not at height 1.
    ///
    /// Its watermarks are held to nothing before it, so one of the entries that come `later` must continue them. A succession
    /// needs none, as it only repeats what a recovery has folded.
    pub fn starting_state<'a>(&self, mut later: impl Iterator<Item = &'a Self>) -> Option<ChainState> {
        let advance = self.advance.as_ref().filter(|_| self.stands_alone)?;
        let root = advance.headers.last().map(|header| header.root);
        let mut state = ChainState { watermarks: advance.claimed, root, ..ChainState::default() };
        if let Claim::Signed(signed) = &self.claim {
            (state.generation, state.is_signed) = (signed.generation, true);
            if matches!(signed.kind, Kind::Succession { .. }) {
                return Some(state);
            }
        }
        let mut ahead = state;
        later.any(|digest| ahead.step(digest) == Ruling::Counts).then_some(state)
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
    /// The state root of the last header, if this fold has met one.
    pub root: Option<Hash>,
    /// The first [flaw](Ruling::Flawed) since this fold began. Nothing more should be posted until it is corrected.
    pub flaw: Option<Flaw>,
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
    /// It is the venue's, but does not continue the chain. It moves no watermark, and an audit holds it against the venue.
    Flawed(Flaw),
}

impl ChainState {
    /// Takes the next entry.
    pub fn step(&mut self, Digest { claim, advance, .. }: &Digest) -> Ruling {
        let ruling = self.attribute(claim);
        let Some(advance) = advance.as_ref().filter(|_| ruling == Ruling::Counts) else { return ruling };
        match advance.follow(&self.watermarks, self.root) {
            Ok(root) => {
                (self.watermarks, self.root) = (advance.claimed, root);
                Ruling::Counts
            }
            Err(flaw) => {
                self.flaw.get_or_insert(flaw);
                Ruling::Flawed(flaw)
            }
        }
    }

    /// Says only whose the next entry is, and moves no watermark. It is for a reader that works them out from the bodies.
    pub fn attribute(&mut self, claim: &Claim) -> Ruling {
        match claim {
            Claim::Filler => return Ruling::Skipped,
            &Claim::Void(generation) => {
                (self.generation, self.is_signed) = (generation, true);
                return Ruling::Skipped;
            }
            &Claim::Unreadable(error) => return Ruling::Unreadable(error),
            Claim::Unsigned(_) if !self.is_signed => {}
            Claim::Signed(signed) if signed.generation_before() == self.generation => {
                (self.generation, self.is_signed) = (signed.generation, true);
            }
            Claim::Foreign | Claim::Unsigned(_) | Claim::Signed(_) => {
                self.skipped_count += 1;
                return Ruling::Skipped;
            }
        }
        Ruling::Counts
    }
}
