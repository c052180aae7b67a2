//! A transaction's `reference` and `memo`.
//!
//! No result depends on them, so they are no part of a [`Transaction`]. They travel as bytes beside a request's packed
//! transactions, which keeps them from the executors, the state root and the base ledger. `Debug` never shows them.

use std::fmt;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::{Malformed, Packed, Packer, Transaction};

/// The longest `reference`, in Unicode scalar values.
pub const REFERENCE_CHARS_MAX: usize = 35;
/// The longest `memo`.
pub const MEMO_CHARS_MAX: usize = 140;

/// What a sender wrote on one transaction.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note<Text = String> {
    /// Nothing.
    #[default]
    None,
    /// Only a `reference`.
    Reference(Text),
    /// Only a `memo`.
    Memo(Text),
    /// A `reference` and a `memo`.
    Both(Text, Text),
    /// Nobody knows, as the transaction was recovered from the base ledger.
    Lost,
}

impl<Text> fmt::Debug for Note<Text> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::None => "None",
            Self::Reference(_) => "Reference(..)",
            Self::Memo(_) => "Memo(..)",
            Self::Both(..) => "Both(..)",
            Self::Lost => "Lost",
        })
    }
}

impl<Text> Note<Text> {
    /// The note that has these fields.
    pub fn new(reference: Option<Text>, memo: Option<Text>) -> Self {
        match (reference, memo) {
            (None, None) => Self::None,
            (Some(reference), None) => Self::Reference(reference),
            (None, Some(memo)) => Self::Memo(memo),
            (Some(reference), Some(memo)) => Self::Both(reference, memo),
        }
    }
}

impl<Text: AsRef<str>> Note<Text> {
    /// The same, with borrowed text.
    pub fn borrowed(&self) -> Note<&str> {
        self.convert()
    }

    /// The same, with text of its own.
    pub fn owned(&self) -> Note {
        self.convert()
    }

    fn convert<'a, Other: From<&'a str>>(&'a self) -> Note<Other> {
        let other = |text: &'a Text| text.as_ref().into();
        match self {
            Self::None => Note::None,
            Self::Reference(reference) => Note::Reference(other(reference)),
            Self::Memo(memo) => Note::Memo(other(memo)),
            Self::Both(reference, memo) => Note::Both(other(reference), other(memo)),
            Self::Lost => Note::Lost,
        }
    }
}

impl<'a> Note<&'a str> {
    /// Its `reference`.
    pub fn reference(self) -> Option<&'a str> {
        if let Self::Reference(reference) | Self::Both(reference, _) = self { Some(reference) } else { None }
    }

    /// Its `memo`.
    pub fn memo(self) -> Option<&'a str> {
        if let Self::Memo(memo) | Self::Both(_, memo) = self { Some(memo) } else { None }
    }

    /// Whether it has either.
    pub fn has_text(self) -> bool {
        !matches!(self, Self::None | Self::Lost)
    }

    /// Its fields, by name.
    pub fn fields(self) -> impl Iterator<Item = (&'static str, &'a str)> {
        let fields = [("reference", self.reference()), ("memo", self.memo())];
        fields.into_iter().filter_map(|(name, text)| Some((name, text?)))
    }

    /// Fails unless a sender may write it. The error does not repeat the text.
    pub fn check(self) -> Result<(), Malformed> {
        let check = |name, text: Option<&str>, chars_max| {
            let is_well_formed = |text: &str| {
                (1..=chars_max).contains(&text.chars().count()) && !text.contains(char::is_control)
            };
            let problem = format_args!("must have 1 to {chars_max} characters, and no control character");
            if text.is_none_or(is_well_formed) { Ok(()) } else { Err(Malformed::new(name, problem)) }
        };
        if self == Self::Lost {
            return Err(Malformed::new("reference", "cannot be decoded"));
        }
        check("reference", self.reference(), REFERENCE_CHARS_MAX)?;
        check("memo", self.memo(), MEMO_CHARS_MAX)
    }

    /// Whether a transaction that was applied with this note is repeated by one with that.
    pub fn is_repeated_by(self, repeat: Note<&str>) -> bool {
        self == Self::Lost || self == repeat
    }
}

/// The notes of consecutive transactions, in postcard, up to the last that has one. So equal notes are equal bytes.
///
/// Neither the sequencers nor the resolvers look inside, so any bytes must be readable. The notes end where they stop making sense.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Notes(#[serde(deserialize_with = "crate::sharing::bytes")] Bytes);

impl fmt::Debug for Notes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Notes({} bytes)", self.0.len())
    }
}

impl Notes {
    /// Those of transactions that have none.
    pub const NONE: Self = Self(Bytes::new());

    /// Wraps bytes from anybody. Only those that were [packed](NotesPacker) can be compared.
    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    /// The encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// Whether no transaction has one.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// One for each transaction, without end.
    pub fn iter(&self) -> impl Iterator<Item = Note<&str>> {
        let mut rest = &self.0[..];
        std::iter::repeat_with(move || take_note(&mut rest))
    }

    /// Drops the first transaction's, and gives it.
    pub fn pop_front(&mut self) -> Note {
        let mut rest = &self.0[..];
        let note = take_note(&mut rest).owned();
        self.0.advance(self.0.len() - rest.len());
        note
    }

    /// Takes away those of the first so many transactions.
    #[must_use]
    pub fn split_to(&mut self, count: usize) -> Self {
        let mut rest = &self.0[..];
        let first = std::iter::repeat_with(|| take_note(&mut rest)).take(count).collect();
        self.0.advance(self.0.len() - rest.len());
        first
    }
}

#[inline]
fn take_note<'a>(bytes: &mut &'a [u8]) -> Note<&'a str> {
    if bytes.is_empty() {
        return Note::None;
    }
    let fits =
        |text: Option<&str>, chars_max| text.is_none_or(|it| it.len() <= chars_max * size_of::<char>());
    let taken = postcard::take_from_bytes::<Note<&str>>(bytes).ok();
    let taken =
        taken.filter(|(it, _)| fits(it.reference(), REFERENCE_CHARS_MAX) && fits(it.memo(), MEMO_CHARS_MAX));
    let note;
    (note, *bytes) = taken.unwrap_or_default();
    note
}

/// Builds [`Notes`].
#[derive(Default)]
pub struct NotesPacker {
    bytes: Vec<u8>,
    /// How many transactions without a note follow those bytes.
    blank_count: usize,
}

impl NotesPacker {
    /// Appends the next transaction's.
    #[inline]
    pub fn push(&mut self, note: Note<&str>) {
        if matches!(note, Note::None) {
            self.blank_count += 1;
            return;
        }
        (0..std::mem::take(&mut self.blank_count))
            .for_each(|_| Packer::encode_onto(&mut self.bytes, &Note::<&str>::None));
        Packer::encode_onto(&mut self.bytes, &note);
    }

    /// Appends those of so many transactions. Whatever their bytes are, they cannot spill over to later ones.
    pub fn append(&mut self, notes: &Notes, count: usize) {
        if notes.is_empty() {
            self.blank_count += count;
        } else {
            self.bytes.reserve(notes.0.len());
            notes.iter().take(count).for_each(|note| self.push(note));
        }
    }

    /// The size of what was pushed.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Hands over what was pushed, and starts again.
    pub fn take(&mut self) -> Notes {
        Notes(std::mem::take(self).bytes.into())
    }
}

impl<'a> FromIterator<Note<&'a str>> for Notes {
    fn from_iter<I: IntoIterator<Item = Note<&'a str>>>(notes: I) -> Self {
        let mut packer = NotesPacker::default();
        notes.into_iter().for_each(|note| packer.push(note));
        packer.take()
    }
}

/// A request's transactions with their notes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Noted {
    /// The transactions.
    pub transactions: Packed<Transaction>,
    /// Their notes.
    pub notes: Notes,
}

impl Noted {
    /// How many transactions there are.
    pub fn len(&self) -> usize {
        self.transactions.len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.transactions.is_empty()
    }

    /// What counts towards a request's size.
    pub fn size_bytes(&self) -> usize {
        self.transactions.bytes().len() + self.notes.0.len()
    }

    /// Decodes each transaction and its note.
    pub fn iter(&self) -> impl Iterator<Item = (Transaction, Note<&str>)> {
        self.transactions.iter().zip(self.notes.iter())
    }

    /// Takes away the first so many, or all if there are fewer.
    #[must_use]
    pub fn split_to(&mut self, count: usize) -> Self {
        let transactions: Packed<_> =
            std::iter::from_fn(|| self.transactions.pop_front()).take(count).collect();
        Self { notes: self.notes.split_to(transactions.len()), transactions }
    }
}

impl From<Packed<Transaction>> for Noted {
    fn from(transactions: Packed<Transaction>) -> Self {
        Self { transactions, notes: Notes::NONE }
    }
}

impl<Text: AsRef<str>> FromIterator<(Transaction, Note<Text>)> for Noted {
    fn from_iter<I: IntoIterator<Item = (Transaction, Note<Text>)>>(items: I) -> Self {
        let mut notes = NotesPacker::default();
        let keep_note = |(transaction, note): (Transaction, Note<Text>)| {
            notes.push(note.borrowed());
            transaction
        };
        let transactions = items.into_iter().map(keep_note).collect();
        Self { transactions, notes: notes.take() }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn any_note() -> impl Strategy<Value = Note> {
        (prop::option::of("\\PC{1,35}"), prop::option::weighted(0.2, "\\PC{1,140}"))
            .prop_map(|(reference, memo)| Note::new(reference, memo))
    }

    proptest! {
        #[test]
        fn notes_are_the_same_bytes_however_they_are_cut_and_joined(
            notes in prop::collection::vec(any_note(), 0..8),
            cut in 0..8usize,
        ) {
            let (pack, cut) = (|notes: &[Note]| Notes::from_iter(notes.iter().map(Note::borrowed)), cut.min(notes.len()));
            let (mut rest, mut joined) = (pack(&notes), NotesPacker::default());
            prop_assert!(rest.iter().map(|note| note.owned()).take(notes.len()).eq(notes.iter().cloned()));
            let first = rest.split_to(cut);
            prop_assert_eq!((&first, &rest), (&pack(&notes[..cut]), &pack(&notes[cut..])));
            joined.append(&first, cut);
            joined.append(&rest, notes.len() - cut);
            prop_assert_eq!(joined.take(), pack(&notes));
        }

        #[test]
        fn no_bytes_reach_the_notes_of_the_next_request(bytes in prop::collection::vec(0..6u8, 0..24)) {
            let mut joined = NotesPacker::default();
            joined.append(&Notes(bytes.into()), 2);
            joined.push(Note::Reference("next"));
            let joined = joined.take();
            prop_assert_eq!(Vec::from_iter(joined.iter().skip(2).take(2)), [Note::Reference("next"), Note::None]);
        }
    }

    #[test]
    fn debug_shows_no_text() {
        let note = Note::Both("private", "private");
        assert_eq!(format!("{note:?} {:?}", Notes::from_iter([note])), "Both(..) Notes(17 bytes)");
    }
}
