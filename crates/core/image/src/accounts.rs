//! A partition's accounts as compressed pieces of *entries*, in order of id.
//!
//! An entry's *body* does not depend on its neighbours, and its size comes before it. So an account that has not changed
//! goes from one image to the next without being decoded.

use std::{collections::BTreeMap, io, ops::Range};

use bytes::Bytes;
use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Authority, BrokerId, Packed, Packer, Write};

use crate::{Census, Piece, malformed};

/// A piece ends with the entry that takes it past this size, so that it is worked on within the cache.
const PIECE_BYTES: usize = 256 << 10;
/// No piece is larger, even if its last entry has every broker's authority.
const PIECE_BYTES_MAX: usize = 4 << 20;
const ENTRY_BALANCES_MAX: usize = 4096;
const ZSTD_LEVEL: i32 = 1;

/// All that an account has.
#[derive(Default)]
pub(crate) struct Holdings {
    pub record: Account,
    pub authorities: BTreeMap<BrokerId, Authority>,
    pub balances: Vec<(AssetId, Amount)>,
}

impl Holdings {
    pub fn clear(&mut self) {
        self.record = Account::default();
        if !self.authorities.is_empty() {
            self.authorities.clear();
        }
        self.balances.clear();
    }

    /// Adds what an entry's body has, and says whether that goes on from the entry before.
    fn decode(&mut self, mut body: &[u8]) -> Option<bool> {
        let (count, is_continued) = take_count(&mut body)?;
        let broker = BrokerId(take_varint(&mut body)?.try_into().ok()?);
        let (&[class, frozen], mut rest) = body.split_first_chunk()?;
        self.record = Account { broker, class, frozen: frozen != 0 };
        for _ in 0..take_varint(&mut rest)? {
            let ((broker, terms), later) = postcard::take_from_bytes(rest).ok()?;
            self.authorities.insert(broker, terms);
            rest = later;
        }
        let mut asset = 0;
        for _ in 0..count {
            asset = take_step(&mut rest, asset)?;
            self.balances.push((AssetId(asset), Amount(take_varint(&mut rest)?)));
        }
        rest.is_empty().then_some(is_continued)
    }

    pub fn authority_writes(&self, account: AccountId) -> impl Iterator<Item = Write> {
        let given = self.authorities.iter();
        given.map(move |(&broker, &terms)| Write::Authority {
            account,
            broker,
            record: Some(Box::new(terms)),
        })
    }
}

/// Reads the entries of consecutive pieces.
pub(crate) struct Reader<Pieces> {
    pieces: Pieces,
    plain: Vec<u8>,
    /// The entry that comes next, and where in `plain` its body lies.
    next: Option<(AccountId, Range<usize>)>,
}

impl<Pieces: Iterator<Item = io::Result<Bytes>>> Reader<Pieces> {
    pub fn new(pieces: Pieces) -> io::Result<Self> {
        let mut reader = Self { pieces, plain: Vec::new(), next: None };
        reader.advance().map(|()| reader)
    }

    /// The next entry's account and body.
    #[inline]
    pub fn peek(&self) -> Option<(AccountId, &[u8])> {
        self.next.as_ref().map(|(account, body)| (*account, &self.plain[body.clone()]))
    }

    #[inline]
    pub fn advance(&mut self) -> io::Result<()> {
        let (mut before, mut offset) =
            self.next.take().map_or((0, 0), |(account, body)| (account.0, body.end));
        while offset >= self.plain.len() {
            let Some(piece) = self.pieces.next() else { return Ok(()) };
            (self.plain, before, offset) = (decompress(&piece?)?, 0, 0);
        }
        let mut rest = &self.plain[offset..];
        let head = take_step(&mut rest, before).zip(take_varint(&mut rest));
        let (account, size) = head.filter(|&(_, size)| size <= rest.len() as u64).ok_or_else(bad_entry)?;
        let start = self.plain.len() - rest.len();
        self.next = Some((AccountId(account), start..start + size as usize));
        Ok(())
    }

    /// Decodes the next entry in place of `holdings`. It gives the account, and whether that has had an entry before.
    pub fn read_entry(&mut self, holdings: &mut Holdings) -> io::Result<Option<(AccountId, bool)>> {
        let Some((account, body)) = self.peek() else { return Ok(None) };
        holdings.clear();
        let is_continued = holdings.decode(body).ok_or_else(bad_entry)?;
        self.advance().map(|()| Some((account, is_continued)))
    }

    /// Decodes an account in place of `holdings`. Unless it comes next, it has nothing.
    pub fn read_account(&mut self, account: AccountId, holdings: &mut Holdings) -> io::Result<()> {
        holdings.clear();
        while let Some((_, body)) = self.peek().filter(|&(next, _)| next == account) {
            holdings.decode(body).ok_or_else(bad_entry)?;
            self.advance()?;
        }
        Ok(())
    }
}

/// A reader of a section's leading pieces of accounts, and the writes that follow them.
pub(crate) fn take_apart(
    pieces: &[Piece],
) -> io::Result<(Reader<impl Iterator<Item = io::Result<Bytes>>>, impl Iterator<Item = Write>)> {
    let accounts = pieces.iter().filter_map(|piece| match piece {
        Piece::Accounts(_, bytes) => Some(Ok(bytes.clone())),
        Piece::Writes(_) => None,
    });
    let writes = pieces.iter().filter_map(|piece| match piece {
        Piece::Accounts(..) => None,
        Piece::Writes(writes) => Some(writes.iter()),
    });
    Ok((Reader::new(accounts)?, writes.flatten()))
}

/// The writes that a piece stands for.
pub fn writes_in(piece: &Piece) -> io::Result<Packed<Write>> {
    let bytes = match piece {
        Piece::Writes(writes) => return Ok(writes.clone()),
        Piece::Accounts(_, bytes) => bytes.clone(),
    };
    let (mut reader, mut holdings) = (Reader::new([Ok(bytes)].into_iter())?, Holdings::default());
    let mut writes = Packer::default();
    while let Some((account, is_continued)) = reader.read_entry(&mut holdings)? {
        if !is_continued {
            writes.push(&Write::Accounts { first: account, count: 1, record: holdings.record });
        }
        holdings.authority_writes(account).for_each(|write| writes.push(&write));
        for &(asset, amount) in &holdings.balances {
            writes.push_write(&Write::Balance { account, asset, amount });
        }
    }
    Ok(writes.take())
}

/// Makes pieces of accounts, which must come in order.
#[derive(Default)]
pub(crate) struct Writer {
    pieces: Vec<Piece>,
    /// The entries of the next piece, what they hold, and the last one's account.
    plain: Vec<u8>,
    census: Census,
    before: u32,
    body: Vec<u8>,
    compressor: Option<zstd::bulk::Compressor<'static>>,
}

impl Writer {
    #[inline]
    pub fn push_entry(&mut self, account: AccountId, body: &[u8]) -> io::Result<()> {
        let (count, is_continued) = take_count(&mut &*body).ok_or_else(bad_entry)?;
        self.census = self.census + Census { accounts: (!is_continued).into(), balances: count };
        push_varint(&mut self.plain, (account.0 - std::mem::replace(&mut self.before, account.0)).into());
        push_varint(&mut self.plain, body.len() as u64);
        self.plain.extend_from_slice(body);
        if self.plain.len() >= PIECE_BYTES { self.end_piece() } else { Ok(()) }
    }

    pub fn push_account(&mut self, account: AccountId, holdings: &Holdings) -> io::Result<()> {
        let (mut body, mut rest) = (std::mem::take(&mut self.body), &holdings.balances[..]);
        for number in 0..rest.len().div_ceil(ENTRY_BALANCES_MAX).max(1) {
            let balances;
            (balances, rest) = rest.split_at(rest.len().min(ENTRY_BALANCES_MAX));
            body.clear();
            push_varint(&mut body, 2 * balances.len() as u64 + u64::from(number > 0));
            let Account { broker, class, frozen } = holdings.record;
            push_varint(&mut body, broker.0.into());
            body.extend([class, frozen.into()]);
            if number == 0 && !holdings.authorities.is_empty() {
                body = postcard::to_extend(&holdings.authorities, body)
                    .expect("encoding into memory cannot fail");
            } else {
                body.push(0);
            }
            let mut before = 0;
            for &(asset, amount) in balances {
                push_varint(&mut body, (asset.0 - std::mem::replace(&mut before, asset.0)).into());
                push_varint(&mut body, amount.0);
            }
            self.push_entry(account, &body)?;
        }
        self.body = body;
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Vec<Piece>> {
        if !self.plain.is_empty() {
            self.end_piece()?;
        }
        Ok(self.pieces)
    }

    fn end_piece(&mut self) -> io::Result<()> {
        let compressor = match &mut self.compressor {
            Some(compressor) => compressor,
            none => none.insert(zstd::bulk::Compressor::new(ZSTD_LEVEL)?),
        };
        // The copy has no spare capacity.
        let bytes = Bytes::copy_from_slice(&compressor.compress(&self.plain)?);
        self.pieces.push(Piece::Accounts(std::mem::take(&mut self.census), bytes));
        self.plain.clear();
        self.before = 0;
        Ok(())
    }
}

fn decompress(piece: &[u8]) -> io::Result<Vec<u8>> {
    let size = zstd::zstd_safe::get_frame_content_size(piece).ok().flatten();
    let size = size.filter(|&size| size <= PIECE_BYTES_MAX as u64).ok_or_else(bad_entry)?;
    zstd::bulk::decompress(piece, size as usize).map_err(|_| bad_entry())
}

#[cold]
fn bad_entry() -> io::Error {
    malformed("it holds accounts that cannot be decoded")
}

/// The number of an entry's balances, and whether they go on from the entry before.
#[inline]
fn take_count(body: &mut &[u8]) -> Option<(u64, bool)> {
    take_varint(body).map(|both| (both / 2, both % 2 == 1))
}

#[inline]
fn take_step(bytes: &mut &[u8], before: u32) -> Option<u32> {
    before.checked_add(take_varint(bytes)?.try_into().ok()?)
}

/// Postcard's own is not inlined, and this runs twice for each balance.
#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

#[inline]
fn push_varint(bytes: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        bytes.push(value as u8 | 0x80);
        value >>= 7;
    }
    bytes.push(value as u8);
}
