//! The id that makes a request safe to send again.

use std::{ops::RangeInclusive, str::FromStr, time::Duration};

use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid, Variant, fmt::Hyphenated};

use crate::api::{Code, Failure};

/// A broker's name for one request: a UUID of version 7, which begins with the time at which it was made.
#[derive(
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    derive_more::Debug,
    derive_more::Display,
)]
#[debug("{self}")]
#[display("{}", Uuid::from_bytes(*_0).hyphenated())]
pub struct RequestId(pub [u8; 16]);

impl RequestId {
    /// An id that was never applied is taken until it is this old by the venue's clock, and is `expired` after that.
    pub const AGE_MAX: Duration = Duration::from_secs(65);
    /// An id that is further ahead of the venue's clock than this is `malformed`.
    pub const LEAD_MAX: Duration = Duration::from_secs(10);

    /// How long its text is.
    pub const TEXT_BYTES: usize = Hyphenated::LENGTH;

    /// Its text, as it is displayed.
    pub fn text(self) -> [u8; Self::TEXT_BYTES] {
        let mut text = [0; _];
        Uuid::from_bytes(self.0).hyphenated().encode_lower(&mut text);
        text
    }

    /// The id that was made at this time, in milliseconds since 1970. It keeps 74 of the random bits.
    pub fn new(made_at_ms: u64, random: u128) -> Self {
        let random = *random.to_be_bytes().last_chunk().expect("there are 16 bytes");
        Self(Builder::from_unix_timestamp_millis(made_at_ms, &random).into_uuid().into_bytes())
    }

    /// When it was made, in milliseconds since 1970.
    pub fn made_at_ms(self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }

    /// The times by the venue's clock at which it can be applied.
    pub fn window_ms(self) -> RangeInclusive<u64> {
        let [lead, age] = [Self::LEAD_MAX, Self::AGE_MAX].map(|time| time.as_millis() as u64);
        self.made_at_ms().saturating_sub(lead)..=self.made_at_ms() + age
    }
}

impl FromStr for RequestId {
    type Err = Failure;

    fn from_str(text: &str) -> Result<Self, Failure> {
        let uuid = text.parse().map(Hyphenated::into_uuid).ok();
        uuid.filter(|uuid| uuid.get_version_num() == 7 && uuid.get_variant() == Variant::RFC4122)
            .map(|uuid| Self(uuid.into_bytes()))
            .ok_or_else(|| Code::Malformed.because("an `id` must be a UUID of version 7, with its hyphens"))
    }
}

#[test]
fn only_a_uuid_of_version_7_is_an_id() {
    // This is the example of RFC 9562.
    let id: RequestId = "017F22E2-79B0-7CC3-98C4-DC0C0C07398F".parse().unwrap();
    assert_eq!(id.made_at_ms(), 1_645_557_742_000);
    assert_eq!(id.to_string(), "017f22e2-79b0-7cc3-98c4-dc0c0c07398f");
    assert_eq!(RequestId::new(id.made_at_ms(), u128::from_be_bytes(id.0)), id);
    for other in [
        "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
        "017f22e2-79b0-7cc3-c8c4-dc0c0c07398f",
        "017f22e279b07cc398c4dc0c0c07398f",
        "order-17",
        "",
    ] {
        assert_eq!(other.parse::<RequestId>().unwrap_err().code, Code::Malformed, "{other}");
    }
}
