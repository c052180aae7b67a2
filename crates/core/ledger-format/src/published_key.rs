//! All that the notice board says about which entries are the venue's: its keys, and its corrections.

use keelhaul_protocol::ledger::{EntryRef, Height, Note};

use crate::{Correction, Notice, PublicKey, SigningKey, signing::after_corrections};

/// A key that is replaced still counts for so many slots, which covers all that was signed before anybody could know.
const OVERLAP_SLOTS: u64 = 8;

/// The archives' key, and what has become of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublishedKey {
    /// The newest.
    pub key: PublicKey,
    /// Whether the venue began before 0.5, so that its unsigned entries count until the first signed one.
    pub has_unsigned_past: bool,
    /// The slot in which the first was published. A note bears only on the signatures of later slots.
    pub slot: u64,
    /// Each earlier key, and the slot in which it was replaced.
    pub replaced: Vec<(PublicKey, u64)>,
    /// Each correction, and the slot in which it was posted.
    pub corrections: Vec<(Correction, u64)>,
    /// The last note that this has taken in.
    pub notes_read: u64,
    /// Entries of later slots are as if they were not there.
    pub(crate) last_slot: u64,
}

impl PublishedKey {
    /// Stands in while a new venue's nodes wait for the true one. No entry counts under it.
    pub(crate) fn awaited() -> Self {
        Self::first(PublicKey([0; 32]), false, u64::MAX)
    }

    fn first(key: PublicKey, has_unsigned_past: bool, slot: u64) -> Self {
        let (replaced, corrections, notes_read) = Default::default();
        Self { key, has_unsigned_past, slot, replaced, corrections, notes_read, last_slot: u64::MAX }
    }

    /// Takes in the board's next note, and says whether it bears on which entries count.
    pub fn learn(known: &mut Option<Self>, note: &Note) -> bool {
        let is_news = match (&mut *known, Notice::read(note)) {
            (None, Some(Notice::Key { key, has_unsigned_past })) => {
                *known = Some(Self::first(key, has_unsigned_past, note.slot));
                true
            }
            (Some(known), Some(Notice::NewKey { number, key })) if number == known.replaced.len() + 1 => {
                known.replaced.push((std::mem::replace(&mut known.key, key), note.slot));
                true
            }
            (Some(known), Some(Notice::Correction(it))) if it.number == known.corrections.len() + 1 => {
                known.corrections.push((it, note.slot));
                true
            }
            _ => false,
        };
        known.iter_mut().for_each(|known| known.notes_read = note.number);
        is_news
    }

    /// Whether a key was the archives' and is no longer. It may have been stolen, so it must never be theirs again.
    pub fn has_retired(&self, key: PublicKey) -> bool {
        self.key != key && self.replaced.iter().any(|&(old, _)| old == key)
    }

    /// The note that replaces the newest key with this one, if a rotation has made it and the board has never had it.
    pub fn replacement(&self, new: &SigningKey) -> Option<Notice> {
        let (number, key) = (self.replaced.len() + 1, new.public());
        (new.is_replacement && self.key != key && !self.has_retired(key))
            .then_some(Notice::NewKey { number, key })
    }

    /// Whether a correction has taken this entry back, and with it whatever a reader has made of it.
    pub fn voids(&self, entry: EntryRef) -> bool {
        self.correction_of(entry.height, entry.slot).is_some()
    }

    /// The last correction that voids an entry.
    pub(crate) fn correction_of(&self, height: Height, slot: u64) -> Option<&Correction> {
        let voids = |(correction, posted): &&(Correction, u64)| correction.after < height && slot <= *posted;
        self.corrections.iter().rfind(voids).map(|(correction, _)| correction)
    }

    /// Shows the chain as it was just before the correction that has this place in the list.
    #[must_use]
    pub fn before_correction(&self, place: usize) -> Self {
        Self {
            corrections: self.corrections[..place].to_vec(),
            last_slot: self.corrections[place].1,
            ..self.clone()
        }
    }

    /// Whether a signature counts in a slot. One that was made without knowing of a correction does not count after it.
    pub(crate) fn has_signed(&self, slot: u64, message: &[u8], signature: &[u8]) -> bool {
        let message = after_corrections(self.corrections.partition_point(|it| it.1 < slot), message);
        let mut since = self.slot;
        self.replaced.iter().copied().chain([(self.key, u64::MAX)]).any(|(key, until)| {
            std::mem::replace(&mut since, until) < slot
                && slot <= until.saturating_add(OVERLAP_SLOTS)
                && key.has_signed(&message, signature)
        })
    }
}
