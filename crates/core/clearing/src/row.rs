//! Keyed rows, which hold all the state that feature levels above the first add.
//!
//! Outside this crate a row is a key and some bytes, so one piece of code shards, hashes and stores them all. A new
//! kind of state needs a [`Table`] and a [`Record`](crate::Record), and no change elsewhere.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use smallvec::SmallVec;
use strum::VariantArray;

use crate::AccountId;

/// A kind of row. Its place in this list is its number in the state root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, VariantArray)]
#[expect(missing_docs, reason = "each is named after its record")]
pub enum Table {
    Reserved,
    Reservation,
    Instruction,
    Entitlement,
    Order,
    Lifecycle,
    PaidRange,
    Garbage,
    OpenItems,
    RateUnits,
    Matches,
}

impl Table {
    /// All of them, in order.
    pub const ALL: &[Self] = Self::VARIANTS;

    /// Whether the owner of each of its rows is an open account.
    #[inline]
    pub fn is_by_account(self) -> bool {
        match self {
            Self::Reserved | Self::Reservation | Self::Instruction | Self::Entitlement | Self::Order => true,
            Self::Lifecycle
            | Self::PaidRange
            | Self::Garbage
            | Self::OpenItems
            | Self::RateUnits
            | Self::Matches => false,
        }
    }

    /// Whether a transaction may ask for the [next](crate::View::next_row) of its rows.
    #[inline]
    pub fn is_searched(self) -> bool {
        matches!(self, Self::PaidRange | Self::Garbage)
    }
}

/// Names a row. Keys sort by their fields in order, so an owner's rows of one table are neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RowKey {
    /// What kind of row it is.
    pub table: Table,
    /// The id of an account, an asset or a broker. It alone decides the partition.
    pub owner: u32,
    /// Tells an owner's rows apart.
    pub major: u64,
    /// Tells apart those with the same `major`.
    pub minor: u32,
}

impl RowKey {
    /// The account whose partition holds the row. It need be open only if the table [is by account](Table::is_by_account).
    #[inline]
    pub fn home(self) -> AccountId {
        AccountId(self.owner)
    }

    /// Its place in its table, as one number.
    #[inline]
    pub fn place(self) -> u128 {
        u128::from(self.owner) << 96 | u128::from(self.major) << 32 | u128::from(self.minor)
    }

    /// The key at a place.
    pub fn at(table: Table, place: u128) -> Self {
        Self { table, owner: (place >> 96) as u32, major: (place >> 32) as u64, minor: place as u32 }
    }

    /// The lowest key of an owner in a table.
    pub fn first(table: Table, owner: u32) -> Self {
        Self { table, owner, major: 0, minor: 0 }
    }

    /// The highest key with the same table and owner.
    #[must_use]
    pub fn last(self) -> Self {
        Self { major: u64::MAX, minor: u32::MAX, ..self }
    }
}

/// A row, or its removal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Row {
    /// Which row.
    pub key: RowKey,
    /// What it holds. No row is empty, so an empty value removes it.
    pub value: RowValue,
}

/// The bytes of a row. Nearly all are short enough to need no allocation.
#[derive(Debug, Default, PartialEq, Eq, derive_more::Deref)]
#[deref(forward)]
pub struct RowValue(SmallVec<[u8; 40]>);

/// A derived one would copy byte by byte.
impl Clone for RowValue {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl From<&[u8]> for RowValue {
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl Serialize for RowValue {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for RowValue {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl de::Visitor<'_> for Visitor {
            type Value = RowValue;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("the bytes of a row")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<RowValue, E> {
                Ok(bytes.into())
            }
        }

        input.deserialize_bytes(Visitor)
    }
}
