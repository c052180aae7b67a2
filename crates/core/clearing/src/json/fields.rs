//! A JSON object, collected in one pass.
//!
//! Only broken JSON stops the pass. Any other fault is kept as a value, so that the caller can name the
//! field, and a request can say which of its transactions was at fault.

use std::{borrow::Cow, fmt, marker::PhantomData};

use serde::de::{
    self, Deserialize, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor,
};
use strum::{EnumString, VariantNames};

use crate::{GROUP_MOVEMENTS_MAX, Malformed, Movement};

/// Every field that any operation has.
#[derive(Clone, Copy, EnumString, VariantNames)]
#[strum(serialize_all = "snake_case")]
#[rustfmt::skip]
pub(super) enum Field {
    Op, By, From, To, Asset, Amount, Keep, Buyer, Seller, Quantity, Price, Account, CashAmount, Units, Txs,
    Broker, Allowed, First, Count, Class, Symbol, Kind, Cash, Issuer, BandBps, FeeBps, CouponBps, Frequency,
    Maturity, Date, Frozen, Rule, Wasm, Param, CostMax, ChargeMax, Limit, Days, EndOfMonth, Dated, DayCount,
    Level,
}

const NAMES: &[&str] = Field::VARIANTS;

impl Field {
    pub fn name(self) -> &'static str {
        NAMES[self as usize]
    }

    #[cold]
    pub fn fault(self, problem: impl fmt::Display) -> Malformed {
        Malformed::new(self.name(), problem)
    }
}

/// The most fields that an operation has: those of a bond's `list_asset`.
const FIELDS_MAX: usize = 16;
/// An error repeats no more than this of a name that the sender made up.
const ECHO_CHARACTERS_MAX: usize = 40;

/// A field's value.
#[derive(Default)]
pub(super) enum Value<'de> {
    Number(u64),
    Text(Cow<'de, str>),
    Flag(bool),
    Members(Vec<Result<Movement, Malformed>>),
    /// What no field takes: a null, an object, or a number that is not digits only.
    #[default]
    Other,
}

/// The value of a string of digits.
pub(crate) fn digits(text: &str) -> Option<u64> {
    if text.starts_with('+') { None } else { text.parse().ok() }
}

/// The fields of one object.
pub(super) struct Fields<'de> {
    /// A bit for each field that is present and not yet taken.
    present: u64,
    /// Where in `values` each of those is.
    places: [u8; NAMES.len()],
    values: [Value<'de>; FIELDS_MAX],
}

impl<'de> Fields<'de> {
    fn insert(&mut self, field: Field, value: Value<'de>) -> Result<(), Malformed> {
        if self.has(field) {
            return Err(field.fault("is repeated"));
        }
        let place = self.present.count_ones() as usize;
        *self.values.get_mut(place).ok_or_else(|| field.fault("is one more than any operation has"))? = value;
        self.places[field as usize] = place as u8;
        self.present |= 1 << field as u8;
        Ok(())
    }

    pub fn has(&self, field: Field) -> bool {
        self.present & (1 << field as u8) != 0
    }

    #[inline]
    pub fn take(&mut self, field: Field) -> Result<&mut Value<'de>, Malformed> {
        if !self.has(field) {
            return Err(field.fault("is missing"));
        }
        self.present &= !(1 << field as u8);
        Ok(&mut self.values[usize::from(self.places[field as usize])])
    }

    fn ensure_all_taken(&self) -> Result<(), Malformed> {
        match NAMES.get(self.present.trailing_zeros() as usize) {
            Some(name) => Err(Malformed::new(name, "does not belong to this operation")),
            None => Ok(()),
        }
    }
}

/// What can be made of an object's fields.
pub(super) trait FromFields: Sized {
    /// Whether a list among them is read as a group's members. Groups do not nest.
    const HAS_MEMBERS: bool;

    fn from_fields(fields: &mut Fields<'_>) -> Result<Self, Malformed>;
}

/// Reads any JSON value, and makes a `T` of it if it can.
pub(super) fn object<'de, T: FromFields, D: Deserializer<'de>>(
    json: D,
) -> Result<Result<T, Malformed>, D::Error> {
    json.deserialize_any(ObjectVisitor(PhantomData))
}

struct ObjectVisitor<T>(PhantomData<T>);

impl<'de, T: FromFields> Visitor<'de> for ObjectVisitor<T> {
    type Value = Result<T, Malformed>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a transaction, as an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut fields = Fields { present: 0, places: [0; NAMES.len()], values: Default::default() };
        while let Some(Key(key)) = map.next_key()? {
            let seed = ValueVisitor { has_members: T::HAS_MEMBERS };
            let inserted = match key {
                Ok(field) => {
                    let name_it =
                        |error| de::Error::custom(format_args!("in field `{}`: {error}", field.name()));
                    fields.insert(field, map.next_value_seed(seed).map_err(name_it)?)
                }
                Err(name) => map.next_value().map(|IgnoredAny| Err(Malformed::new(&name, "is unknown")))?,
            };
            if let Err(fault) = inserted {
                return IgnoredAny.visit_map(map).map(|_| Err(fault));
            }
        }
        Ok(T::from_fields(&mut fields).and_then(|made| fields.ensure_all_taken().map(|()| made)))
    }
}

/// A known field, or the start of an unknown name.
struct Key(Result<Field, Box<str>>);

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_identifier(KeyVisitor)
    }
}

struct KeyVisitor;

impl Visitor<'_> for KeyVisitor {
    type Value = Key;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a field's name")
    }

    #[inline]
    fn visit_str<E>(self, name: &str) -> Result<Key, E> {
        Ok(Key(name.parse().map_err(|_| name.escape_debug().take(ECHO_CHARACTERS_MAX).collect())))
    }
}

struct Member(Result<Movement, Malformed>);

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        object(json).map(Self)
    }
}

struct ValueVisitor {
    has_members: bool,
}

impl<'de> DeserializeSeed<'de> for ValueVisitor {
    type Value = Value<'de>;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<Value<'de>, D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a field's value")
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value<'de>, E> {
        Ok(Value::Number(number))
    }

    fn visit_borrowed_str<E>(self, text: &'de str) -> Result<Value<'de>, E> {
        Ok(Value::Text(text.into()))
    }

    fn visit_str<E>(self, unescaped: &str) -> Result<Value<'de>, E> {
        Ok(Value::Text(unescaped.to_owned().into()))
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Value<'de>, E> {
        Ok(Value::Flag(flag))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Value<'de>, A::Error> {
        // One member too many is enough to refuse the group.
        let mut members = Vec::new();
        while self.has_members && members.len() <= GROUP_MOVEMENTS_MAX {
            let Some(Member(member)) = list.next_element()? else { return Ok(Value::Members(members)) };
            members.push(member);
        }
        IgnoredAny.visit_seq(list).map(|_| Value::Members(members))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Value<'de>, A::Error> {
        IgnoredAny.visit_map(map).map(|_| Value::Other)
    }

    fn visit_i64<E>(self, _negative: i64) -> Result<Value<'de>, E> {
        Ok(Value::Other)
    }

    /// `-0`, `1.0`, `1e3` and integers past 64 bits all arrive here.
    fn visit_f64<E>(self, _: f64) -> Result<Value<'de>, E> {
        Ok(Value::Other)
    }

    fn visit_unit<E>(self) -> Result<Value<'de>, E> {
        Ok(Value::Other)
    }
}
