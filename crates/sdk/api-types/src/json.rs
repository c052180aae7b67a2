//! The fields whose JSON form is not the obvious one.

use std::{collections::BTreeMap, fmt::Display};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::Error};
use serde_json::value::RawValue;

pub fn decimal<S: Serializer>(number: &impl Display, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(number)
}

pub fn optional_decimal<S: Serializer>(number: &Option<u64>, serializer: S) -> Result<S::Ok, S::Error> {
    number.map(|number| number.to_string()).serialize(serializer)
}

pub fn legs<S: Serializer>(legs: &Option<crate::Legs>, serializer: S) -> Result<S::Ok, S::Error> {
    legs.as_ref().map(|list| &list.legs).serialize(serializer)
}

pub fn decimals<S: Serializer>(numbers: &BTreeMap<u32, u64>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(numbers.iter().map(|(key, number)| (key, number.to_string())))
}

pub fn amounts<S: Serializer>(map: &Option<crate::Amounts>, serializer: S) -> Result<S::Ok, S::Error> {
    decimals(map.as_ref().map_or(&BTreeMap::new(), |map| &map.amounts), serializer)
}

pub fn base64<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&BASE64_STANDARD.encode(bytes))
}

/// Text that is JSON already.
pub fn raw<S: Serializer>(text: &str, serializer: S) -> Result<S::Ok, S::Error> {
    serde_json::from_str::<&RawValue>(text).map_err(S::Error::custom)?.serialize(serializer)
}

pub fn is_zero(number: &u64) -> bool {
    *number == 0
}

pub fn from_decimal<'de, D: Deserializer<'de>, T: From<u64>>(text: D) -> Result<T, D::Error> {
    <&str>::deserialize(text)?.parse::<u64>().map(T::from).map_err(de::Error::custom)
}

pub fn from_base64<'de, D: Deserializer<'de>>(text: D) -> Result<bytes::Bytes, D::Error> {
    BASE64_STANDARD.decode(<&str>::deserialize(text)?).map(Into::into).map_err(de::Error::custom)
}
