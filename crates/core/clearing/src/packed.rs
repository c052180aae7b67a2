//! Lists kept in their canonical encoding, so that nodes pass them on without decoding.

use std::marker::PhantomData;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use smart_default::SmartDefault;

use crate::{Outcome, Write};

const VARINT_BYTES_MAX: usize = 10;
/// The first number whose varint is longer than a word.
const SHORT_VARINT_END: u64 = 1 << 56;
/// A buffer that one huge list made larger than this is cut down again.
const KEPT_BYTES_MAX: usize = 1 << 20;

/// Items in postcard, back to back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, SmartDefault)]
#[serde(bound = "")]
pub struct Packed<T> {
    count: u32,
    #[serde(deserialize_with = "crate::sharing::bytes")]
    bytes: Bytes,
    item: PhantomData<fn() -> T>,
}

impl<T> Packed<T> {
    /// Wraps bytes that are known to hold `count` encoded items.
    pub fn from_parts(count: u32, bytes: Bytes) -> Self {
        Self { count, bytes, item: PhantomData }
    }

    /// Joins lists, without decoding them.
    pub fn concat<'a>(lists: impl Iterator<Item = &'a Self> + Clone) -> Self
    where
        T: 'a,
    {
        let bytes = Vec::from_iter(lists.clone().map(|list| &list.bytes[..])).concat();
        Self::from_parts(lists.map(|list| list.count).sum(), bytes.into())
    }

    /// A copy in memory of its own, which keeps no larger buffer alive.
    #[must_use]
    pub fn unshared(&self) -> Self {
        Self::from_parts(self.count, Bytes::copy_from_slice(&self.bytes))
    }

    /// How many items there are.
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Whether the encoding has these two bytes in a row. It needs no preparation, and so suits short lists.
    pub fn contains_pair(&self, [first, second]: [u8; 2]) -> bool {
        let pairs = self.bytes.iter().zip(self.bytes.get(1..).unwrap_or_default());
        pairs.fold(false, |is_found, (&one, &next)| is_found | (one == first) & (next == second))
    }

    /// The encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl<T: DeserializeOwned> Packed<T> {
    /// Decodes the first item and drops it from the list. It panics as [`Packed::iter`] does.
    #[inline]
    pub fn pop_front(&mut self) -> Option<T> {
        self.count = self.count.checked_sub(1)?;
        let (item, tail) = postcard::take_from_bytes(&self.bytes).expect("a packed list holds whole items");
        self.bytes.advance(self.bytes.len() - tail.len());
        Some(item)
    }

    /// Decodes a list from a node that is not trusted, and shows each item to `visit`. It says whether the list held
    /// just as many whole items as it claimed, and `visit` accepted them all.
    pub fn decodes_all(&self, mut visit: impl FnMut(T) -> bool) -> bool {
        let mut rest = &self.bytes[..];
        let decodes_next = |_| {
            postcard::take_from_bytes(rest).is_ok_and(|(item, tail)| {
                rest = tail;
                visit(item)
            })
        };
        (0..self.count).all(decodes_next) && rest.is_empty()
    }

    /// Decodes the items.
    ///
    /// # Panics
    /// If the bytes are damaged. Only nodes pack lists, and links and disks carry checksums.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = T> + '_ {
        let mut rest = &self.bytes[..];
        (0..self.count).map(move |_| {
            let (item, tail) = postcard::take_from_bytes(rest).expect("a packed list holds whole items");
            rest = tail;
            item
        })
    }
}

/// Builds a [`Packed`] list.
#[derive(Debug, SmartDefault)]
pub struct Packer<T> {
    count: u32,
    bytes: Vec<u8>,
    item: PhantomData<fn(T)>,
}

impl<T: Serialize> Packer<T> {
    /// An empty one with room for so many bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), ..Self::default() }
    }

    /// Appends an item.
    pub fn push(&mut self, item: &T) {
        self.push_alike(item);
    }

    /// Appends something that is encoded as an item is, such as a tuple of references to its parts.
    #[inline]
    pub fn push_alike(&mut self, item: &impl Serialize) {
        Packer::encode_onto(&mut self.bytes, item);
        self.count += 1;
    }

    /// Appends an item to any buffer.
    #[inline]
    pub fn encode_onto(buffer: &mut Vec<u8>, item: &T) {
        postcard::serialize_with_flavor(item, Append(buffer)).expect("encoding into memory cannot fail");
    }

    /// Appends a whole list without decoding it.
    pub fn append(&mut self, items: &Packed<T>) {
        self.append_encoded(items.count, &items.bytes);
    }

    /// Appends so many items that are encoded already.
    pub fn append_encoded(&mut self, count: u32, items: &[u8]) {
        self.bytes.extend_from_slice(items);
        self.count += count;
    }

    /// Appends all that another has, which keeps its buffer.
    pub fn drain_from(&mut self, other: &mut Self) {
        self.bytes.append(&mut other.bytes);
        self.count += std::mem::take(&mut other.count);
    }

    /// Appends an item that is encoded already.
    pub fn push_encoded(&mut self, item: &[u8]) {
        self.append_encoded(1, item);
    }

    /// How many items were pushed.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// The size of what was pushed.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Hands over what was pushed, and starts again.
    pub fn take(&mut self) -> Packed<T> {
        Packed::from_parts(std::mem::take(&mut self.count), std::mem::take(&mut self.bytes).into())
    }

    /// As [`Packer::take`], but hands over a copy. The buffer has its size by now, and stays in the cache.
    pub fn take_copy(&mut self) -> Packed<T> {
        let packed = Packed::from_parts(std::mem::take(&mut self.count), Bytes::copy_from_slice(&self.bytes));
        self.bytes.clear();
        self.bytes.shrink_to(KEPT_BYTES_MAX);
        packed
    }
}

/// Postcard's own way into a `Vec` calls `memcpy` for every integer.
struct Append<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Append<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        if bytes.len() <= VARINT_BYTES_MAX {
            bytes.iter().for_each(|&byte| self.0.push(byte));
        } else {
            self.0.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

impl Packer<Write> {
    /// As [`Packer::push`], in the same bytes, but quicker for balances.
    ///
    /// A resolver pushes about four of these a transaction, and postcard branches on every byte of them.
    #[inline]
    pub fn push_write(&mut self, write: &Write) {
        const BALANCE_VARIANT: u8 = 0;
        match *write {
            Write::Balance { account, asset, amount } if amount.0 < SHORT_VARINT_END => {
                self.push_numbers(BALANCE_VARIANT, [account.0.into(), asset.0.into(), amount.0]);
            }
            _ => self.push(write),
        }
    }
}

impl Packer<Outcome> {
    /// As [`Packer::push`], in the same bytes, but quicker.
    #[inline]
    pub fn push_outcome(&mut self, outcome: Outcome) {
        match outcome.amount.0 {
            amount @ ..SHORT_VARINT_END => self.push_numbers(outcome.status as u8, [amount]),
            _ => self.push(&outcome),
        }
    }
}

impl<T> Packer<T> {
    /// Appends an item that is a variant's number and up to three varints, without branching on their lengths.
    #[inline]
    fn push_numbers<const N: usize>(&mut self, variant: u8, numbers: [u64; N]) {
        const ROOM: usize = 32;
        let (start, mut length) = (self.bytes.len(), 1);
        self.bytes.extend_from_slice(&[variant; ROOM]);
        let room: &mut [u8; ROOM] = self.bytes.last_chunk_mut().expect("it was just added");
        for number in numbers {
            let (bytes, used) = short_varint(number);
            room[length..length + bytes.len()].copy_from_slice(&bytes);
            length += used;
        }
        self.bytes.truncate(start + length);
        self.count += 1;
    }
}

/// Spreads 56 bits over eight bytes, and says how many are needed. All but the last of those have the high bit set.
#[inline]
fn short_varint(value: u64) -> ([u8; 8], usize) {
    let halves = (value & 0x0fff_ffff) | (value >> 28 << 32);
    let quarters = (halves & 0x0000_3fff_0000_3fff) | (halves & 0x0fff_c000_0fff_c000) << 2;
    let bytes = (quarters & 0x007f_007f_007f_007f) | (quarters & 0x3f80_3f80_3f80_3f80) << 1;
    let last = (bytes | 1).ilog2() / 8;
    let continuations = 0x8080_8080_8080_8080 & ((1 << (8 * last)) - 1);
    ((bytes | continuations).to_le_bytes(), last as usize + 1)
}

impl<T: Serialize, Item: std::borrow::Borrow<T>> FromIterator<Item> for Packed<T> {
    fn from_iter<I: IntoIterator<Item = Item>>(items: I) -> Self {
        let mut packer = Packer::default();
        items.into_iter().for_each(|item| packer.push(item.borrow()));
        packer.take()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{AccountId, Amount, AssetId, Status};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5_000))]
        #[test]
        fn a_balance_of_any_width_is_packed_as_postcard_would(bits: u64, shifts in [0..64u32, 0..64, 0..64]) {
            let [account, asset, amount] = shifts.map(|shift| bits >> shift);
            let (account, asset) = (AccountId(account as u32), AssetId(asset as u32));
            let write = Write::Balance { account, asset, amount: Amount(amount) };
            let mut packer = Packer::default();
            packer.push_write(&write);
            prop_assert_eq!(packer.take(), [write].iter().collect());
        }

        #[test]
        fn an_outcome_of_any_status_and_width_is_packed_as_postcard_would(
            status in prop::sample::select(<Status as strum::VariantArray>::VARIANTS),
            bits: u64,
            shift in 0..64u32,
        ) {
            let (outcome, mut packer) = (Outcome { status, amount: Amount(bits >> shift) }, Packer::default());
            packer.push_outcome(outcome);
            prop_assert_eq!(packer.take(), [outcome].iter().collect());
        }
    }
}
