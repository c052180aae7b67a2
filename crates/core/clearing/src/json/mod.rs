//! Transactions as JSON.
//!
//! `op` may come last, so reading has two steps: `fields` collects an object's values without knowing
//! what they are for, and `operations` takes out those that the operation has. Any left over are an error.
//! Writing goes by the same table, and spells out every optional field that has a value.

mod fields;
mod forms;
mod names;
mod operations;

pub(crate) use fields::Fields;
pub(crate) use forms::{Writer, digits};
pub(crate) use names::Names;
pub use names::{FieldKind, all_fields};
pub(crate) use operations::take;
use serde::{Deserialize, Deserializer};

use crate::{BrokerId, Malformed, Note, Operation, Transaction};

/// The first integer that a reader which takes every number as a double may confuse with another.
const INEXACT_IN_DOUBLES: u64 = 1 << 53;

/// Appends one JSON object. Amounts and prices are numbers, unless a double could not hold them.
pub fn write(transaction: &Transaction, out: &mut Vec<u8>) {
    write_noted(transaction, Note::None, out);
}

/// The same, with its `reference` and `memo`.
pub fn write_noted(transaction: &Transaction, note: Note<&str>, out: &mut Vec<u8>) {
    operations::write(transaction, note, &mut Writer { out, quoted_from: INEXACT_IN_DOUBLES });
}

/// As [`write_noted`], but amounts and prices are always strings, as in the API's answers.
pub fn write_quoted(transaction: &Transaction, note: Note<&str>, out: &mut Vec<u8>) {
    operations::write(transaction, note, &mut Writer { out, quoted_from: 0 });
}

/// Reads and checks one transaction. It may leave out `by` if there is a default. Its note is checked and dropped.
pub fn parse(json: &[u8], default_by: Option<BrokerId>) -> Result<Transaction, Malformed> {
    parse_noted(json, default_by).map(|(transaction, _)| transaction)
}

/// The same, with its note.
pub fn parse_noted(json: &[u8], default_by: Option<BrokerId>) -> Result<(Transaction, Note), Malformed> {
    let unreadable = |problem| Malformed { field: None, problem };
    // Checking the whole text once is quicker than checking each string in it.
    let text = str::from_utf8(json).map_err(|error| unreadable(format!("not UTF-8: {error}")))?;
    let draft: Draft = serde_json::from_str(text).map_err(|error| {
        unreadable(format!("not a JSON object: {error}").replace(" at line 1 column ", " at column "))
    })?;
    let (transaction, note) = draft.unchecked_noted(default_by)?;
    transaction.check().map(|()| (transaction, note))
}

/// A transaction inside a larger JSON text, such as a request's `txs`, read in the same pass as the rest.
#[derive(Debug)]
pub struct Draft(Result<(Operation, Option<BrokerId>, Note), Malformed>);

impl Draft {
    /// Whether it is already certain to be refused.
    pub fn is_malformed(&self) -> bool {
        self.0.is_err()
    }

    /// The checked transaction, or what [`parse`] would have refused it for.
    pub fn finish(self, default_by: Option<BrokerId>) -> Result<Transaction, Malformed> {
        let transaction = self.unchecked(default_by)?;
        transaction.check().map(|()| transaction)
    }

    /// As [`Self::finish`], but the caller must see to [`Transaction::check`], which a module can make slow.
    #[inline]
    pub fn unchecked(self, default_by: Option<BrokerId>) -> Result<Transaction, Malformed> {
        self.unchecked_noted(default_by).map(|(transaction, _)| transaction)
    }

    /// The same, with its note, which is checked.
    #[inline]
    pub fn unchecked_noted(self, default_by: Option<BrokerId>) -> Result<(Transaction, Note), Malformed> {
        let (operation, by, note) = self.0?;
        let by = by.or(default_by).ok_or_else(|| Malformed::new("by", "is missing"))?;
        Ok((Transaction { by, operation }, note))
    }
}

impl<'de> Deserialize<'de> for Draft {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_any(fields::Object { has_members: true, make: operations::read }).map(Self)
    }
}
