//! A member of a list that is JSON within a cell.

use serde::de::{self, Deserialize, Deserializer, MapAccess};
use serde_json::Value;

use super::{
    fields::{COMMON_REF, kind_of},
    header::ECHO_CHARACTERS_MAX,
};

/// The fields of a JSON object. A map would keep just one of two with the same name, and hide that it has two meanings.
pub struct Member(pub Vec<(String, Value)>);

impl<'de> Deserialize<'de> for Member {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        json.deserialize_map(Self(Vec::new()))
    }
}

impl<'de> de::Visitor<'de> for Member {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(field) = map.next_entry::<String, Value>()? {
            if kind_of(&field.0).is_none() && field.0 != COMMON_REF {
                return Err(de::Error::custom(format_args!(
                    "{:?} is unknown",
                    String::from_iter(field.0.chars().take(ECHO_CHARACTERS_MAX))
                )));
            }
            if self.0.iter().any(|(name, _)| *name == field.0) {
                return Err(de::Error::custom(format_args!("{:?} is repeated", field.0)));
            }
            self.0.push(field);
        }
        Ok(self)
    }
}
