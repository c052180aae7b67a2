//! An operation's canonical encoding, in postcard: its number, and its plain fields in order.
//!
//! One that states tagged fields adds [`TAGGED`] to its number, and ends with them as a string of bytes: each tag, rising,
//! and then its value. Levels 2 and 3 had no tags, so the one field that each of them added has a number of its own.

use std::{fmt, num::NonZeroU64};

use bytes::{Buf, Bytes};
use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{DeserializeOwned, EnumAccess, Error, SeqAccess, VariantAccess, Visitor},
};

use super::Operation;
use crate::{Amount, Packer};

pub(super) const MOVE: u32 = 0x00;
pub(super) const ATOMIC: u32 = 0x01;
/// A `list_asset` whose only tagged field is `accrual`.
const LIST_BOND: u32 = 0x0e;
/// A `declare` whose only tagged field is `per`.
const DECLARE_PER: u32 = 0x21;
const TAGGED: u32 = 0x40;

/// A number, and the names that the golden schemas give to its variant and its fields.
pub(super) type Shape = (u32, &'static str, &'static [&'static str]);

const OTHER_SHAPES: [Shape; 4] = [
    (MOVE, "Move", &[]),
    (ATOMIC, "Atomic", &[]),
    (LIST_BOND, "ListBond", &["asset", "listing", "accrual", "tagged"]),
    (DECLARE_PER, "DeclarePer", &["asset", "rate", "per", "retire_ppm", "next", "tagged"]),
];
const NUMBERS: usize = Operation::ROWS.len() + OTHER_SHAPES.len();

/// By number, the names of the variants and of their fields.
static NAMES: ([&str; NUMBERS], [&[&str]; NUMBERS]) = {
    assert!(NUMBERS <= TAGGED as usize);
    let (mut variants, mut fields, mut place) = ([""; NUMBERS], [&[] as &[&str]; NUMBERS], 0);
    while place < NUMBERS {
        let (number, variant, its_fields) = match place.checked_sub(OTHER_SHAPES.len()) {
            Some(row) => Operation::ROWS[row],
            None => OTHER_SHAPES[place],
        };
        assert!(variants[number as usize].is_empty(), "two operations have one number");
        (variants[number as usize], fields[number as usize]) = (variant, its_fields);
        place += 1;
    }
    (variants, fields)
};

impl Serialize for Operation {
    #[inline]
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::ListAsset { asset, listing, accrual: Some(accrual), decimals: None } => {
                put(out, LIST_BOND, &(asset, listing, accrual))
            }
            Self::Declare { asset, rate, retire_ppm, next, per: Some(per), extra: None } => {
                put(out, DECLARE_PER, &(asset, rate, per, retire_ppm, next))
            }
            _ => self.encode_row(out),
        }
    }
}

#[inline]
pub(super) fn put<S: Serializer>(out: S, number: u32, fields: &impl Serialize) -> Result<S::Ok, S::Error> {
    out.serialize_newtype_variant("Operation", number, NAMES.0[(number & !TAGGED) as usize], fields)
}

/// The tagged fields that an operation states.
#[derive(Default)]
pub(super) struct Tagged(Vec<u8>);

impl Tagged {
    #[inline]
    pub fn with(mut self, tag: u8, field: &Option<impl Serialize>) -> Self {
        field.iter().for_each(|value| Packer::encode_onto(&mut self.0, &(tag, value)));
        self
    }

    #[inline]
    pub fn put<S: Serializer>(self, out: S, number: u32, plain: &impl Serialize) -> Result<S::Ok, S::Error> {
        if self.0.is_empty() { put(out, number, plain) } else { put(out, number | TAGGED, &(plain, self.0)) }
    }
}

impl<'de> Deserialize<'de> for Operation {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_enum("Operation", &NAMES.0, AnyOperation)
    }
}

struct AnyOperation;

impl<'de> Visitor<'de> for AnyOperation {
    type Value = Operation;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an operation")
    }

    #[inline]
    fn visit_enum<A: EnumAccess<'de>>(self, input: A) -> Result<Operation, A::Error> {
        match input.variant()? {
            (MOVE, movement) => movement.newtype_variant().map(Operation::Move),
            (ATOMIC, members) => members.newtype_variant().map(Operation::Atomic),
            (first, fields) => {
                let (number, is_tagged) = (first & !TAGGED, first & TAGGED != 0);
                let names = NAMES.1.get(number as usize).and_then(|all| Some((*all, all.split_last()?.1)));
                let (all, plain) = names.ok_or_else(unknown)?;
                fields.struct_variant(if is_tagged { all } else { plain }, FieldsOf { number, is_tagged })
            }
        }
    }
}

struct FieldsOf {
    number: u32,
    is_tagged: bool,
}

impl<'de> Visitor<'de> for FieldsOf {
    type Value = Operation;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an operation's fields")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, fields: A) -> Result<Operation, A::Error> {
        let input = &mut Input { fields, is_tagged: self.is_tagged, tagged: None };
        let operation = match self.number {
            LIST_BOND => Operation::ListAsset {
                asset: input.plain()?,
                listing: input.plain()?,
                accrual: Some(input.plain()?),
                decimals: None,
            },
            DECLARE_PER => Operation::Declare {
                asset: input.plain()?,
                rate: input.plain()?,
                per: Some(NonZeroU64::new(input.plain::<Amount>()?.0).ok_or_else(unknown)?),
                retire_ppm: input.plain()?,
                next: input.plain()?,
                extra: None,
            },
            number => Operation::decode_row(number, input)?,
        };
        // A tag that is left over is unknown, repeated or out of order.
        let is_whole = !self.is_tagged || input.tagged.as_ref().is_some_and(Bytes::is_empty);
        if is_whole { Ok(operation) } else { Err(unknown()) }
    }
}

/// The fields of one operation, which must be asked for in order.
pub(super) struct Input<A> {
    fields: A,
    is_tagged: bool,
    /// What is left of the tagged ones, once one has been asked for.
    tagged: Option<Bytes>,
}

impl<'de, A: SeqAccess<'de>> Input<A> {
    #[inline]
    pub fn plain<T: Deserialize<'de>>(&mut self) -> Result<T, A::Error> {
        self.fields.next_element()?.ok_or_else(unknown)
    }

    pub fn tagged<T: DeserializeOwned>(&mut self, tag: u8) -> Result<Option<T>, A::Error> {
        if self.is_tagged && self.tagged.is_none() {
            self.tagged = Some(self.plain()?);
        }
        let Some(rest) = self.tagged.as_mut().filter(|rest| rest.first() == Some(&tag)) else {
            return Ok(None);
        };
        let (value, tail) = postcard::take_from_bytes(&rest[1..]).map_err(Error::custom)?;
        rest.advance(rest.len() - tail.len());
        Ok(Some(value))
    }
}

#[cold]
pub(super) fn unknown<E: Error>() -> E {
    E::custom("this release knows no such operation or field")
}
