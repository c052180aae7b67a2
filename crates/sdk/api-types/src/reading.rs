//! From a typed message to a transaction.
//!
//! Its fields are handed by name to the reader that JSON has, so that defaults and "malformed" are defined once.

use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use keelhaul_clearing::{BrokerId, Malformed, Note, json::Draft};
use serde::{
    Deserialize, Deserializer,
    de::{
        IntoDeserializer, Visitor,
        value::{Error, MapDeserializer, SeqDeserializer},
    },
    forward_to_deserialize_any,
};

impl crate::Transaction {
    /// What it means if its `by` is this unless it says otherwise. The caller must see to
    /// [`check`](keelhaul_clearing::Transaction::check).
    pub fn unchecked(&self, default_by: BrokerId) -> Result<keelhaul_clearing::Transaction, Malformed> {
        self.unchecked_noted(default_by).map(|(transaction, _)| transaction)
    }

    /// The same, with its note, which is checked.
    pub fn unchecked_noted(
        &self,
        default_by: BrokerId,
    ) -> Result<(keelhaul_clearing::Transaction, Note), Malformed> {
        Draft::deserialize(Value::Message(self))
            .expect("a message is an object")
            .unchecked_noted(Some(default_by))
    }
}

enum Value<'a> {
    Number(u64),
    Flag(bool),
    Text(&'a str),
    Binary(&'a [u8]),
    List(Vec<Value<'a>>),
    Message(&'a dyn Fields),
}

/// The build script implements this for each message of `transactions.proto`.
trait Fields {
    fn list<'a>(&'a self, fields: &mut Vec<(&'static str, Option<Value<'a>>)>);
}

include!(concat!(env!("OUT_DIR"), "/fields.rs"));

/// A type that a message's field can have.
trait Field {
    fn value(&self) -> Option<Value<'_>>;
}

macro_rules! scalars {
    ($($type:ty: |$field:ident| $value:expr;)*) => {$(
        impl Field for $type {
            fn value(&self) -> Option<Value<'_>> {
                let $field = self;
                Some($value)
            }
        }
    )*};
}

scalars! {
    u32: |number| Value::Number((*number).into());
    u64: |number| Value::Number(*number);
    bool: |flag| Value::Flag(*flag);
    String: |text| Value::Text(text);
    Bytes: |bytes| Value::Binary(bytes);
}

impl<T: Field> Field for Option<T> {
    fn value(&self) -> Option<Value<'_>> {
        self.as_ref()?.value()
    }
}

impl<T: Fields> Field for Vec<T> {
    fn value(&self) -> Option<Value<'_>> {
        Some(Value::List(self.iter().map(|member| Value::Message(member)).collect()))
    }
}

impl<'de> Deserializer<'de> for Value<'de> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        match self {
            Self::Number(number) => visitor.visit_u64(number),
            Self::Flag(flag) => visitor.visit_bool(flag),
            Self::Text(text) => visitor.visit_borrowed_str(text),
            Self::Binary(bytes) => visitor.visit_str(&BASE64_STANDARD.encode(bytes)),
            Self::List(members) => visitor.visit_seq(SeqDeserializer::new(members.into_iter())),
            Self::Message(message) => {
                let mut fields = Vec::with_capacity(8);
                message.list(&mut fields);
                let present = fields.into_iter().filter_map(|(name, value)| Some((Self::Text(name), value?)));
                visitor.visit_map(MapDeserializer::new(present))
            }
        }
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 f32 f64 char str string bytes byte_buf option unit unit_struct
        newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}

impl<'de> IntoDeserializer<'de> for Value<'de> {
    type Deserializer = Self;

    fn into_deserializer(self) -> Self {
        self
    }
}

#[cfg(test)]
mod tests {
    use prost::{
        Message,
        encoding::{bytes, uint64},
    };

    use super::*;

    /// A message with so many fields, each a number or else, where the message has no number there, some text.
    fn filled(operation: u32, count: u32, number: u64, text: &[u8]) -> crate::Transaction {
        let decode = |fields: &Vec<u8>| {
            let mut message = Vec::new();
            bytes::encode(operation, fields, &mut message);
            crate::Transaction::decode(&message[..])
        };
        let mut fields = Vec::new();
        for tag in 1..=count {
            let mut choices = [fields.clone(), fields.clone(), fields];
            uint64::encode(tag, &number, &mut choices[0]);
            bytes::encode(tag, &text.to_vec(), &mut choices[1]);
            fields = choices.into_iter().find(|fields| decode(fields).is_ok()).unwrap();
        }
        crate::Transaction { by: (count % 2 == 1).then_some(number as u32), ..decode(&fields).unwrap() }
    }

    #[test]
    fn every_operation_means_what_its_json_does_or_is_malformed_in_the_same_way() {
        let mut understood = std::collections::BTreeSet::new();
        for (operation, count) in (2..64).flat_map(|operation| (0..17).map(move |count| (operation, count))) {
            for number in [0, 2, 300, 70_000, u64::MAX] {
                for text in [&b"cash"[..], b"bond", b"2030-01-31", b"\x12\x02\x08\x07", b"\x08\x07"] {
                    let typed = filled(operation, count, number, text);
                    let draft: Draft = serde_json::from_slice(&serde_json::to_vec(&typed).unwrap()).unwrap();
                    let read = typed.unchecked(BrokerId(3));
                    assert_eq!(read, draft.unchecked(Some(BrokerId(3))), "{typed:?}");
                    if let Ok(read) = &read {
                        assert_eq!(crate::typed::transaction(read).unchecked(BrokerId(4)).as_ref(), Ok(read));
                    }
                    understood.extend(read.ok().map(|_| operation));
                }
            }
        }
        assert!(understood.len() >= 36, "{understood:?}");
    }
}
