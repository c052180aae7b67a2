//! A JSON object, collected in one pass.
//!
//! Only broken JSON stops the pass. Any other fault is kept as a value, so that the caller can name the
//! field, and a request can say which of its transactions was at fault.

use std::{borrow::Cow, fmt};

use serde::de::{self, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use smallvec::SmallVec;

use super::{
    forms::{Form, digits},
    names::all_fields,
    operations::{read_item, read_member},
};
use crate::{GROUP_MOVEMENTS_MAX, Item, Malformed, Movement, SETTLE_ITEMS_MAX};

/// The most fields that an operation has: those of a bond's `list_asset` with a note.
const FIELDS_MAX: usize = 20;
/// An error repeats no more than this of a name that the sender made up.
const ECHO_CHARACTERS_MAX: usize = 40;

/// A field's value.
pub(crate) enum Value<'de> {
    Number(u64),
    Text(Cow<'de, str>),
    Flag(bool),
    Members(Vec<Result<Movement, Malformed>>),
    Items(Vec<Result<Item, Malformed>>),
    /// What no field takes: a null, an object, any other list, or a number that is not digits only.
    Other,
}

/// The fields of one object that have not been taken yet. There are so few that a search is quicker than a map.
pub(crate) struct Fields<'de>(SmallVec<[(Cow<'de, str>, Value<'de>); 8]>);

impl<'de> Fields<'de> {
    pub fn has(&self, name: &str) -> bool {
        self.0.iter().any(|(known, _)| known == name)
    }

    #[inline]
    pub fn take(&mut self, name: &str) -> Result<Value<'de>, Malformed> {
        let place = self.0.iter().position(|(known, _)| known == name);
        Ok(self.0.swap_remove(place.ok_or_else(|| Malformed::new(name, "is missing"))?).1)
    }

    #[inline]
    pub fn get<T: Form>(&mut self, name: &str) -> Result<T, Malformed> {
        T::take(name, self)
    }

    #[inline]
    pub fn integer(&mut self, name: &str, max: u64) -> Result<u64, Malformed> {
        let value = match self.take(name)? {
            Value::Number(number) => Some(number),
            Value::Text(text) => digits(&text),
            _ => None,
        };
        let fault = || Malformed::new(name, format_args!("must be an integer of digits only, at most {max}"));
        value.filter(|&value| value <= max).ok_or_else(fault)
    }

    pub fn text(&mut self, name: &str) -> Result<Cow<'de, str>, Malformed> {
        let Value::Text(text) = self.take(name)? else {
            return Err(Malformed::new(name, "must be a string"));
        };
        Ok(text)
    }

    /// The first fault, unless a name is unknown. That is the likelier cause of whatever else is wrong.
    #[cold]
    fn explain(&self, fault: Malformed) -> Malformed {
        let unknown = self.0.iter().find(|(name, _)| all_fields().iter().all(|(known, _)| known != name));
        unknown.map_or(fault, |(name, _)| Malformed::new(&echo(name), "is unknown"))
    }
}

fn echo(name: &str) -> String {
    name.escape_debug().take(ECHO_CHARACTERS_MAX).collect()
}

/// Reads an object, and gives what `make` makes of all its fields.
pub(super) struct Object<T> {
    /// Whether `txs` and `items` are read as lists. Lists do not nest.
    pub has_members: bool,
    pub make: fn(&mut Fields<'_>) -> Result<T, Malformed>,
}

impl<'de, T> DeserializeSeed<'de> for Object<T> {
    type Value = Result<T, Malformed>;

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<Self::Value, D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de, T> Visitor<'de> for Object<T> {
    type Value = Result<T, Malformed>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(if self.has_members { "a transaction, as an object" } else { "an object" })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut fields = Fields(SmallVec::new());
        while let Some(Value::Text(name)) = map.next_key_seed(ValueVisitor { list: "" })? {
            let seed = ValueVisitor { list: if self.has_members { &name } else { "" } };
            let name_it = |error| de::Error::custom(format_args!("in field `{}`: {error}", echo(&name)));
            let (value, is_repeated) = (map.next_value_seed(seed).map_err(name_it)?, fields.has(&name));
            if is_repeated || fields.0.len() == FIELDS_MAX {
                let problem = if is_repeated { "is repeated" } else { "is one more than any operation has" };
                return IgnoredAny
                    .visit_map(map)
                    .map(|_| Err(fields.explain(Malformed::new(&echo(&name), problem))));
            }
            fields.0.push((name, value));
        }
        let made = (self.make)(&mut fields).and_then(|made| match fields.0.first() {
            Some((name, _)) => Err(Malformed::new(name, "does not belong to this operation")),
            None => Ok(made),
        });
        Ok(made.map_err(|fault| fields.explain(fault)))
    }
}

#[derive(Clone, Copy)]
struct ValueVisitor<'a> {
    /// The field's name, if it may be a list.
    list: &'a str,
}

impl<'de> DeserializeSeed<'de> for ValueVisitor<'_> {
    type Value = Value<'de>;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<Value<'de>, D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for ValueVisitor<'_> {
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

    fn visit_seq<A: SeqAccess<'de>>(self, list: A) -> Result<Value<'de>, A::Error> {
        match self.list {
            "txs" => read_list(list, GROUP_MOVEMENTS_MAX, read_member).map(Value::Members),
            "items" => read_list(list, SETTLE_ITEMS_MAX, read_item).map(Value::Items),
            _ => IgnoredAny.visit_seq(list).map(|_| Value::Other),
        }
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

/// Reads a list of objects. One more than the `most` is enough to refuse it, so the rest are skipped.
fn read_list<'de, A: SeqAccess<'de>, T>(
    mut list: A,
    most: usize,
    make: fn(&mut Fields<'_>) -> Result<T, Malformed>,
) -> Result<Vec<Result<T, Malformed>>, A::Error> {
    let mut members = Vec::new();
    while members.len() <= most {
        let Some(member) = list.next_element_seed(Object { has_members: false, make })? else {
            return Ok(members);
        };
        members.push(member);
    }
    IgnoredAny.visit_seq(list).map(|_| members)
}
