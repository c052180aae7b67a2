//! Serde forms for binary fields: text in JSON, and unchanged between nodes.

/// A [`Hash`](crate::Hash) as hexadecimal.
pub mod hash {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    use crate::Hash;

    /// Writes it.
    pub fn serialize<S: Serializer>(hash: &Hash, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { hex::encode(hash).serialize(to) } else { hash.serialize(to) }
    }

    /// Reads it.
    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Hash, D::Error> {
        if !from.is_human_readable() {
            return Hash::deserialize(from);
        }
        hex::FromHex::from_hex(String::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// [`Bytes`](::bytes::Bytes) as standard base64.
pub mod bytes {
    use base64::{Engine, prelude::BASE64_STANDARD};
    use bytes::Bytes;
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

    /// Writes them.
    pub fn serialize<S: Serializer>(bytes: &Bytes, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { BASE64_STANDARD.encode(bytes).serialize(to) } else { bytes.serialize(to) }
    }

    /// Reads them.
    pub fn deserialize<'a, D: Deserializer<'a>>(from: D) -> Result<Bytes, D::Error> {
        if !from.is_human_readable() {
            return Bytes::deserialize(from);
        }
        BASE64_STANDARD.decode(String::deserialize(from)?).map(Bytes::from).map_err(D::Error::custom)
    }
}
