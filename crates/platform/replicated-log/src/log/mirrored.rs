//! A few numbers, stored twice.
//!
//! Entries can be fetched again from peers, but only by a replica that still knows which entries it had.
//! So whatever says that is written as two checksummed copies, and either will do.

use keelhaul_disk::record;

/// The size of both copies of `count` numbers.
pub const fn size(count: usize) -> usize {
    2 * (record::HEADER_BYTES + 8 * count)
}

/// Appends both copies.
pub fn append(buffer: &mut Vec<u8>, numbers: &[u64]) {
    let start = buffer.len();
    record::append_with(buffer, |buffer| buffer.extend(numbers.iter().flat_map(|n| n.to_le_bytes())));
    buffer.extend_from_within(start..);
}

/// The numbers that start these bytes, and whether both copies are sound.
pub fn parse<const COUNT: usize>(bytes: &[u8]) -> Option<([u64; COUNT], bool)> {
    let copy = |offset: usize| {
        let (payload, _) = record::parse(bytes.get(offset..)?).ok()?;
        let words: [[u8; 8]; COUNT] = payload.as_chunks().0.try_into().ok()?;
        Some(words.map(u64::from_le_bytes))
    };
    let (first, second) = (copy(0), copy(size(COUNT) / 2));
    Some((first.or(second)?, first == second))
}
