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

use crate::AccountBalances;

/// The numbers of the fields of `QueryReply`, and that of `balances` in `AccountBalances`.
const SEQ: u32 = 1;
const ACCOUNTS: u32 = 2;
const BALANCES: u32 = 2;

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

fn entries(account: &AccountBalances) -> impl Iterator<Item = Entry> {
    account.balances.iter().map(|(&asset, &amount)| Entry { asset, amount })
}

/// An account's fields before its balances, and those after them.
fn around(
    AccountBalances { account, balances: _, reserved, next }: &AccountBalances,
) -> [AccountBalances; 2] {
    let before = AccountBalances { account: *account, ..AccountBalances::default() };
    [before, AccountBalances { reserved: reserved.clone(), next: *next, ..AccountBalances::default() }]
}

fn encode_account(account: &AccountBalances, bytes: &mut Vec<u8>) {
    let [before, after] = around(account);
    before.encode_raw(bytes);
    for Entry { asset, amount } in entries(account) {
        // Two bytes of head, and two numbers with their keys. A 0 is left out.
        let (mut entry, mut end) = ([0; 2 + 6 + 11], 2);
        for (field, mut number) in [(1, asset.into()), (2, amount)].into_iter().filter(|&(_, it)| it != 0) {
            entry[end] = field << 3;
            while number >= 0x80 {
                end += 1;
                (entry[end], number) = (number as u8 | 0x80, number >> 7);
            }
            entry[end + 1] = number as u8;
            end += 2;
        }
        (entry[0], entry[1]) = ((BALANCES as u8) << 3 | WireType::LengthDelimited as u8, end as u8 - 2);
        bytes.extend_from_slice(&entry[..end]);
    }
    after.encode_raw(bytes);
}

fn decode_account(mut bytes: &[u8], context: DecodeContext) -> Result<AccountBalances, DecodeError> {
    let (mut account, mut balances) = (AccountBalances::default(), Vec::new());
    while !bytes.is_empty() {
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

impl Message for QueryReply {
    fn encode_raw(&self, buffer: &mut impl BufMut) {
        if self.seq != 0 {
            uint64::encode(SEQ, &self.seq, buffer);
        }
        let mut bytes = Vec::new();
        for account in &self.accounts {
            bytes.clear();
            encode_account(account, &mut bytes);
            encode_key(ACCOUNTS, WireType::LengthDelimited, buffer);
            encode_varint(bytes.len() as u64, buffer);
            buffer.put_slice(&bytes);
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
            let length: usize = entries(account).map(|entry| 2 + entry.encoded_len()).chain(others).sum();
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
