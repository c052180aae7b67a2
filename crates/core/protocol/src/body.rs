//! A batch's transactions as anybody may serve them: their canonical encodings, back to back.
//!
//! That is just what a header's `transactions_hash` covers. So it does not matter where a [`Body`] came from.

use bytes::{Buf, Bytes};
use keelhaul_clearing::{Packed, Seq, Transaction};

use crate::settlement::Header;

/// No reader takes more for one body. Two seconds at the highest rate that was ever measured make a twentieth of it.
pub const BODY_BYTES_MAX: usize = 1 << 30;

/// Bytes that have the hash in a header, or what is left of them to decode.
#[derive(Clone, Debug)]
pub struct Body {
    header: Header,
    bytes: Bytes,
}

impl Body {
    /// Believes these bytes only if they are the ones that the header commits to.
    pub fn verify(header: Header, bytes: Bytes) -> Option<Self> {
        (blake3::hash(&bytes) == header.transactions_hash).then_some(Self { header, bytes })
    }

    /// The header that vouches for it.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// What is yet to be decoded.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Decodes the next transaction. A dishonest venue can commit to any bytes, so there may be none though some are left.
    pub fn pop_front(&mut self) -> Option<Transaction> {
        let (transaction, rest) = postcard::take_from_bytes(&self.bytes).ok()?;
        self.bytes.advance(self.bytes.len() - rest.len());
        Some(transaction)
    }
}

/// Cuts one batch out of consecutive lists of transactions, which may begin before it and end after it.
#[derive(Clone, Copy, Debug)]
pub struct BodyCursor {
    /// The first transaction that has not come.
    pub next: Seq,
    last: Seq,
}

impl BodyCursor {
    /// At the start of a batch.
    pub fn new(header: &Header) -> Self {
        Self { next: header.first, last: header.last }
    }

    /// How many transactions are yet to come.
    pub fn remaining(&self) -> u64 {
        self.last.0.saturating_add(1).saturating_sub(self.next.0)
    }

    /// The bytes with which a list that begins at `first` continues the body. It decodes only a list that it must cut.
    pub fn take(&mut self, first: Seq, list: &Packed<Transaction>) -> Option<Bytes> {
        let skipped = self.next.0.checked_sub(first.0)?;
        let offered = (list.len() as u64).checked_sub(skipped)?;
        let count = Some(offered.min(self.remaining())).filter(|&count| count > 0)?;
        let from = skip(list.bytes(), skipped)?;
        let beyond = if count < offered { skip(from, count)?.len() } else { 0 };
        self.next.0 += count;
        Some(list.bytes().slice_ref(&from[..from.len() - beyond]))
    }
}

fn skip(bytes: &[u8], count: u64) -> Option<&[u8]> {
    (0..count).try_fold(bytes, |rest, _| Some(postcard::take_from_bytes::<Transaction>(rest).ok()?.1))
}

#[test]
fn a_batch_is_cut_out_of_lists_wherever_they_begin_and_end() {
    use keelhaul_clearing::{BrokerId, Operation};

    let numbered = |seq: u64| Transaction {
        by: BrokerId(0),
        operation: Operation::SetDateLimit { days: 50 * seq as u16 },
    };
    let list = |first: u64, last: u64| Packed::<Transaction>::from_iter((first..=last).map(numbered));
    for length in 1..12 {
        let mut cursor = BodyCursor { next: Seq(4), last: Seq(8) };
        assert_eq!(cursor.take(Seq(5), &list(5, 6)), None, "a list after a gap is of no use");
        let firsts = (1..20).step_by(length as usize);
        let pieces = Vec::from_iter(
            firsts.filter_map(|first| cursor.take(Seq(first), &list(first, first + length - 1))),
        );
        assert_eq!((&pieces.concat()[..], cursor.remaining()), (&list(4, 8).bytes()[..], 0));
    }
}
