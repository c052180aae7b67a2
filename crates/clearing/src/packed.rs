//! Lists kept in their canonical encoding, so that nodes pass them on without decoding.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Write;

/// Items in postcard, back to back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Packed<T> {
    count: u32,
    bytes: Bytes,
    item: PhantomData<fn() -> T>,
}

impl<T> Default for Packed<T> {
    fn default() -> Self {
        Self::from_parts(0, Bytes::new())
    }
}

impl<T> Packed<T> {
    /// Wraps bytes that are known to hold `count` encoded items.
    pub fn from_parts(count: u32, bytes: Bytes) -> Self {
        Self { count, bytes, item: PhantomData }
    }

    /// How many items there are.
    pub fn len(&self) -> usize {
        self.count as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// The encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl<T: DeserializeOwned> Packed<T> {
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
#[derive(Debug)]
pub struct Packer<T> {
    count: u32,
    bytes: Vec<u8>,
    item: PhantomData<fn(T)>,
}

impl<T> Default for Packer<T> {
    fn default() -> Self {
        Self { count: 0, bytes: Vec::new(), item: PhantomData }
    }
}

impl<T: Serialize> Packer<T> {
    /// Appends an item.
    pub fn push(&mut self, item: &T) {
        let bytes = std::mem::take(&mut self.bytes);
        self.bytes = postcard::to_extend(item, bytes).expect("encoding into memory cannot fail");
        self.count += 1;
    }

    /// Takes back the latest item, which must be `item`.
    pub fn retract(&mut self, item: &T) {
        let size = postcard::ser_flavors::Size::default();
        let size_bytes: usize = postcard::serialize_with_flavor(item, size).expect("counting cannot fail");
        self.bytes.truncate(self.bytes.len() - size_bytes);
        self.count -= 1;
    }

    /// Appends a whole list without decoding it.
    pub fn append(&mut self, items: &Packed<T>) {
        self.bytes.extend_from_slice(&items.bytes);
        self.count += items.count;
    }

    /// Appends an item that is encoded already.
    pub fn push_encoded(&mut self, item: &[u8]) {
        self.bytes.extend_from_slice(item);
        self.count += 1;
    }

    /// The size of what was pushed.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Hands over what was pushed, and starts again.
    pub fn take(&mut self) -> Packed<T> {
        Packed::from_parts(std::mem::take(&mut self.count), std::mem::take(&mut self.bytes).into())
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
            Write::Balance { account, asset, amount } if amount.0 < 1 << 56 => {
                self.bytes.push(BALANCE_VARIANT);
                self.push_varint(account.0.into());
                self.push_varint(asset.0.into());
                self.push_varint(amount.0);
                self.count += 1;
            }
            _ => self.push(write),
        }
    }

    /// Spreads 56 bits over eight bytes, and keeps those needed, all but the last with the high bit set.
    #[inline]
    fn push_varint(&mut self, value: u64) {
        let halves = (value & 0x0fff_ffff) | (value >> 28 << 32);
        let quarters = (halves & 0x0000_3fff_0000_3fff) | (halves & 0x0fff_c000_0fff_c000) << 2;
        let bytes = (quarters & 0x007f_007f_007f_007f) | (quarters & 0x3f80_3f80_3f80_3f80) << 1;
        let last = (bytes | 1).ilog2() / 8;
        let continuations = 0x8080_8080_8080_8080 & ((1 << (8 * last)) - 1);
        let end = self.bytes.len() + last as usize + 1;
        self.bytes.extend_from_slice(&(bytes | continuations).to_le_bytes());
        self.bytes.truncate(end);
    }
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
    use crate::{AccountId, Amount, AssetId};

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
    }
}
