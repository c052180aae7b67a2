//! The reply to a query, which may hold a million balances.
//!
//! Generated code looks each one up in its map to decode it, and measures each four times to encode it. This gives the
//! same bytes and the same maps, at a fraction of the cost.

use bytes::{Buf, BufMut, Bytes};
use prost::{
    DecodeError, Message,
    encoding::{
        DecodeContext, WireType, bytes as raw, decode_key, encode_key, encode_varint, encoded_len_varint,
        message, skip_field, uint64,
    },
};

use crate::{AccountBalances, framing};

/// The numbers of the fields of `QueryReply`, and that of `balances` in `AccountBalances`.
const SEQ: u32 = 1;
const ACCOUNTS: u32 = 2;
const BALANCES: u32 = 2;
/// An entry of `balances` has this key and a byte of length, and then two numbers with their keys.
const ENTRY_KEY: u8 = (BALANCES as u8) << 3 | WireType::LengthDelimited as u8;
const ENTRY_BYTES_MAX: usize = 2 + 6 + 11;

/// The state after exactly `seq` transactions.
#[derive(Clone, Debug, Default, PartialEq, serde::Serialize, utoipa::ToSchema)]
#[expect(missing_docs, reason = "the API's description is that of the `.proto`")]
pub struct QueryReply {
    #[serde(serialize_with = "crate::json::decimal")]
    #[schema(value_type = String)]
    pub seq: u64,
    pub accounts: Vec<AccountBalances>,
}

/// How an entry of the map travels.
#[derive(Message)]
struct Entry {
    #[prost(uint32, tag = "1")]
    asset: u32,
    #[prost(uint64, tag = "2")]
    amount: u64,
}

fn entries(account: &AccountBalances) -> impl Iterator<Item = (u32, u64)> {
    account.balances.iter().map(|(&asset, &amount)| (asset, amount))
}

/// An account's fields before its balances, and those after them.
fn around(
    AccountBalances { account, balances: _, reserved, next }: &AccountBalances,
) -> [AccountBalances; 2] {
    let before = AccountBalances { account: *account, ..AccountBalances::default() };
    [before, AccountBalances { reserved: reserved.clone(), next: *next, ..AccountBalances::default() }]
}

/// Encodes a field `accounts` with these balances in place of its own.
fn encode_account(
    account: &AccountBalances,
    balances: impl Iterator<Item = (u32, u64)>,
    scratch: &mut Vec<u8>,
    buffer: &mut impl BufMut,
) {
    let [before, after] = around(account);
    scratch.clear();
    before.encode_raw(scratch);
    scratch.reserve(balances.size_hint().0 * ENTRY_BYTES_MAX);
    for (asset, amount) in balances {
        let start = scratch.len();
        scratch.extend_from_slice(&[0; ENTRY_BYTES_MAX]);
        let (entry, mut end) = (&mut scratch[start..], 2);
        // A 0 is left out.
        for (field, mut number) in [(1, asset.into()), (2, amount)].into_iter().filter(|&(_, it)| it != 0) {
            entry[end] = field << 3;
            while number >= 0x80 {
                end += 1;
                (entry[end], number) = (number as u8 | 0x80, number >> 7);
            }
            entry[end + 1] = number as u8;
            end += 2;
        }
        (entry[0], entry[1]) = (ENTRY_KEY, end as u8 - 2);
        scratch.truncate(start + end);
    }
    after.encode_raw(scratch);
    encode_key(ACCOUNTS, WireType::LengthDelimited, buffer);
    encode_varint(scratch.len() as u64, buffer);
    buffer.put_slice(scratch);
}

/// The entry that these bytes begin with and what follows it, if it has the usual form: both numbers, in order.
fn usual_entry(bytes: &[u8]) -> Option<((u32, u64), &[u8])> {
    let [ENTRY_KEY, length @ ..0x80, rest @ ..] = bytes else { return None };
    let (mut entry, rest) = rest.split_at_checked((*length).into())?;
    let mut number = |field: u8| {
        entry = entry.strip_prefix(&[field << 3])?;
        // Nine bytes cannot overflow.
        let (digits, others) = entry.split_at(entry.iter().take(9).position(|&byte| byte < 0x80)? + 1);
        entry = others;
        Some(digits.iter().rfold(0, |number, &byte| number << 7 | u64::from(byte & 0x7f)))
    };
    let balance = (number(1)?.try_into().ok()?, number(2)?);
    entry.is_empty().then_some((balance, rest))
}

fn decode_account(mut bytes: &[u8], context: DecodeContext) -> Result<AccountBalances, DecodeError> {
    let (mut account, mut balances) = (AccountBalances::default(), Vec::new());
    while !bytes.is_empty() {
        if let Some((balance, rest)) = usual_entry(bytes) {
            balances.push(balance);
            bytes = rest;
            continue;
        }
        match decode_key(&mut bytes)? {
            (BALANCES, kind) => {
                let mut entry = Entry::default();
                message::merge(kind, &mut entry, &mut bytes, context.clone())?;
                balances.push((entry.asset, entry.amount));
            }
            (field, kind) => account.merge_field(field, kind, &mut bytes, context.clone())?,
        }
    }
    Ok(AccountBalances { balances: balances.into_iter().collect(), ..account })
}

impl QueryReply {
    /// What [`framing::encode`] gives for a reply, if each account had the balances beside it. No map is built.
    pub fn encode_from<'a>(
        seq: u64,
        accounts: impl Iterator<Item = (&'a AccountBalances, impl Iterator<Item = (u32, u64)>)>,
    ) -> Bytes {
        let (mut bytes, mut scratch) = (framing::head(0).to_vec(), Vec::new());
        Self { seq, accounts: Vec::new() }.encode_raw(&mut bytes);
        accounts.for_each(|(account, balances)| encode_account(account, balances, &mut scratch, &mut bytes));
        let head = framing::head(bytes.len() - framing::HEAD_BYTES);
        bytes[..framing::HEAD_BYTES].copy_from_slice(&head);
        // An answer counts against its caller by its length.
        bytes.into_boxed_slice().into()
    }
}

impl Message for QueryReply {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        if self.seq != 0 {
            uint64::encode(SEQ, &self.seq, buffer);
        }
        let mut scratch = Vec::new();
        for account in &self.accounts {
            encode_account(account, entries(account), &mut scratch, buffer);
        }
    }

    fn merge_field(
        &mut self,
        field: u32,
        kind: WireType,
        buffer: &mut impl Buf,
        context: DecodeContext,
    ) -> Result<(), DecodeError> {
        match field {
            SEQ => uint64::merge(kind, &mut self.seq, buffer, context),
            ACCOUNTS => {
                let mut bytes = Bytes::new();
                raw::merge(kind, &mut bytes, buffer, context.clone())?;
                decode_account(&bytes, context).map(|account| self.accounts.push(account))
            }
            _ => skip_field(kind, field, buffer, context),
        }
    }

    fn encoded_len(&self) -> usize {
        let seq = if self.seq == 0 { 0 } else { uint64::encoded_len(SEQ, &self.seq) };
        let account = |account: &AccountBalances| {
            let others = around(account).map(|part| part.encoded_len());
            let lengths = entries(account).map(|(asset, amount)| 2 + Entry { asset, amount }.encoded_len());
            let length: usize = lengths.chain(others).sum();
            1 + encoded_len_varint(length as u64) + length
        };
        seq + self.accounts.iter().map(account).sum::<usize>()
    }

    fn clear(&mut self) {
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(PartialEq, Message)]
    struct Generated {
        #[prost(uint64, tag = "1")]
        seq: u64,
        #[prost(message, repeated, tag = "2")]
        accounts: Vec<AccountBalances>,
    }

    fn accounts() -> Vec<AccountBalances> {
        let edges = || (0..=64).flat_map(|bits| [(1_u128 << bits) - 1, 1 << bits]).map(|it| it as u64);
        let account = |(shift, number): (usize, u64)| AccountBalances {
            account: number as u32,
            balances: edges().map(|it| it as u32).zip(edges().cycle().skip(shift)).take(shift).collect(),
            reserved: (shift % 3 == 1).then(|| crate::Amounts { amounts: [(7, number)].into() }),
            next: (shift % 2 == 1).then_some(number as u32),
        };
        edges().enumerate().map(account).collect()
    }

    #[test]
    fn a_reply_has_the_bytes_that_generated_code_gives_it() {
        for (seq, accounts) in [(0, Vec::new()), (u64::MAX, accounts())] {
            let bytes = Generated { seq, accounts: accounts.clone() }.encode_to_vec();
            let reply = QueryReply { seq, accounts };
            assert_eq!((reply.encode_to_vec(), reply.encoded_len()), (bytes.clone(), bytes.len()));
            assert_eq!(QueryReply::decode(&bytes[..]).unwrap(), reply);
            let parts = reply.accounts.iter().map(|account| (account, entries(account)));
            assert_eq!(QueryReply::encode_from(seq, parts), framing::encode(&reply));
        }
    }

    #[test]
    fn damaged_bytes_are_read_or_refused_as_by_generated_code() {
        let whole = Generated { seq: 9, accounts: accounts()[9..14].to_vec() }.encode_to_vec();
        for (place, bit) in (0..whole.len()).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
            let mut bytes = whole.clone();
            bytes[place] ^= 1 << bit;
            let read = QueryReply::decode(&bytes[..])
                .map(|QueryReply { seq, accounts }| Generated { seq, accounts });
            assert_eq!(read.ok(), Generated::decode(&bytes[..]).ok());
        }
    }

    #[test]
    fn the_proto_has_no_field_that_is_missing_here() {
        let (_, fields) = include_str!("../proto/keelhaul.proto").split_once("message QueryReply {").unwrap();
        assert!(
            fields.starts_with(
                " uint64 seq = 1 [jstype = JS_STRING]; repeated AccountBalances accounts = 2; }"
            )
        );
    }
}
