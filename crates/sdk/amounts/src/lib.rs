//! Amounts and assets as people write them. The venue itself knows only ids and whole numbers of the smallest unit.

mod catalog;
mod numbers;
mod unit;

pub use catalog::{Catalog, Terms};
pub use numbers::parse_whole;
use sha2::{Digest, Sha256};
pub use unit::{Measure, Unit};

/// The `ref` that two brokers get from the text that both have for a trade.
pub fn common_ref(text: &str) -> u64 {
    let digest = Sha256::digest(text);
    u64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes")) & (u64::MAX >> 1)
}
