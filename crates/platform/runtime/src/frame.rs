//! Messages on a byte stream. A frame is its payload's length and CRC-32, as little-endian `u32`s, and then
//! the payload in postcard.

use std::{io, ops::RangeInclusive};

use bytes::{Buf, BufMut};
use keelhaul_clearing::Packer;
use keelhaul_protocol::{MESSAGE_BYTES_MAX, Role};
use postcard::de_flavors::{Flavor, Slice};
use serde::{Serialize, de::DeserializeOwned};

const HEADER_BYTES: usize = 8;
/// An empty buffer keeps room for as much as it has lately held, within these bounds.
const KEPT_BYTES: RangeInclusive<usize> = 1 << 20..=8 << 20;

/// The largest message that a role may send, which bounds what one peer can make a node hold.
///
/// Resolvers and archives pass on what an entry wrote. The state decides how much that is, once it is too late to refuse
/// the entry. So they may fill a frame, which holds as much as a record on an archive's disk.
pub fn payload_bytes_max(from: Role) -> usize {
    if matches!(from, Role::Resolver | Role::Archive) { u32::MAX as usize } else { MESSAGE_BYTES_MAX }
}

/// A queue of frames, of which the first and the last may be partial.
#[derive(Default)]
pub struct Frames {
    bytes: Vec<u8>,
    /// How many of those are consumed.
    start: usize,
    /// The most that it has held, less a little for each time that it was emptied since.
    peak: usize,
}

impl Frames {
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.compact();
        self.bytes.extend_from_slice(bytes);
    }

    /// Forgets the first `count` bytes.
    pub fn consume(&mut self, count: usize) {
        self.start += count;
        if count > 0 && self.bytes().is_empty() {
            self.peak = self.bytes.len().max(self.peak - self.peak / 256);
            self.start = 0;
            self.bytes.clear();
            if self.bytes.capacity() > (4 * self.peak).clamp(*KEPT_BYTES.start(), *KEPT_BYTES.end()) {
                self.bytes = Vec::new();
            }
        }
    }

    /// Moves what is left to the front, once that is little beside the room that it frees.
    fn compact(&mut self) {
        if self.start > 2 * self.bytes().len() {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
    }

    /// Encodes a value in place, and returns its frame's size. Nothing is added if it is too large.
    pub fn push(&mut self, value: &impl Serialize, payload_bytes_max: usize) -> Option<usize> {
        self.compact();
        let start = self.bytes.len();
        self.bytes.put_bytes(0, HEADER_BYTES);
        Packer::encode_onto(&mut self.bytes, value);
        let (mut header, payload) = self.bytes[start..].split_at_mut(HEADER_BYTES);
        if payload.len() > payload_bytes_max {
            tracing::error!(bytes = payload.len(), "dropped a message that is too large to send");
            self.bytes.truncate(start);
            return None;
        }
        header.put_u32_le(payload.len() as u32);
        header.put_u32_le(crc32fast::hash(payload));
        Some(self.bytes.len() - start)
    }

    /// Takes the first frame, if all of it is here. After an error the stream is of no further use.
    pub fn pop<T: DeserializeOwned>(&mut self, payload_bytes_max: usize) -> io::Result<Option<T>> {
        self.pop_metered(payload_bytes_max, usize::MAX)
    }

    /// As [`Self::pop`], but a frame may have only `item_bytes_max` outside its strings.
    pub fn pop_metered<T: DeserializeOwned>(
        &mut self,
        payload_bytes_max: usize,
        item_bytes_max: usize,
    ) -> io::Result<Option<T>> {
        let Some((mut header, rest)) = self.bytes().split_at_checked(HEADER_BYTES) else { return Ok(None) };
        let (length, checksum) = (header.get_u32_le() as usize, header.get_u32_le());
        if length > payload_bytes_max {
            return Err(invalid("a frame is too large"));
        }
        let Some(payload) = rest.get(..length) else { return Ok(None) };
        if crc32fast::hash(payload) != checksum {
            return Err(invalid("a frame's checksum is wrong"));
        }
        let value = T::deserialize(&mut postcard::Deserializer::from_flavor(Metered(
            Slice::new(payload),
            item_bytes_max,
        )));
        self.consume(HEADER_BYTES + length);
        value.map(Some).map_err(invalid)
    }
}

/// The error for bytes that no node of this cluster would send.
pub fn invalid(reason: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

/// Gives up after so many single bytes. A string takes no more room once it is decoded, but any other item may take a
/// hundred times as much, and each has at least one such byte.
struct Metered<'a>(Slice<'a>, usize);

impl<'a> Flavor<'a> for Metered<'a> {
    type Remainder = ();
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        self.1 = self.1.checked_sub(1).ok_or(postcard::Error::DeserializeBadEncoding)?;
        self.0.pop()
    }

    fn size_hint(&self) -> Option<usize> {
        self.0.size_hint()
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.0.try_take_n(count)
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded(words: &[&str]) -> Vec<u8> {
        let mut frames = Frames::default();
        for word in words {
            frames.push(word, 100).unwrap();
        }
        frames.bytes().to_vec()
    }

    #[test]
    fn frames_survive_arriving_a_byte_at_a_time() {
        let (mut frames, mut words) = (Frames::default(), Vec::new());
        for byte in encoded(&["keel", "", "haul"]) {
            frames.extend(&[byte]);
            words.extend(frames.pop::<String>(100).unwrap());
        }
        assert_eq!(words, ["keel", "", "haul"]);
    }

    #[test]
    fn a_frame_with_any_bit_flipped_is_never_delivered() {
        let bytes = encoded(&["keelhaul"]);
        for bit in 0..bytes.len() * 8 {
            let mut frames = Frames::default();
            frames.extend(&bytes);
            frames.bytes[bit / 8] ^= 1 << (bit % 8);
            assert!(!matches!(frames.pop::<String>(100), Ok(Some(_))), "bit {bit}");
        }
    }

    #[test]
    fn a_frame_that_is_too_large_is_refused_by_its_header() {
        let mut frames = Frames::default();
        frames.extend(&encoded(&["keelhaul"])[..HEADER_BYTES]);
        assert!(frames.pop::<String>(4).is_err());
    }
}
