//! Protobuf, with a bound on what a request may grow to.
//!
//! Two bytes on the wire make an empty transaction, which takes over a hundred in memory. So the parts of a
//! submission are counted before any of them is built.

use std::any::TypeId;

use keelhaul_public_types::api::{Code, Failure, REQUEST_TRANSACTIONS_MAX};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};

use crate::{Submission, Submissions, SubmitEachRequest, SubmitRequest, Transaction};

/// The largest request has for each transaction a group and its 16 members. This leaves a little over.
const PARTS_MAX: usize = 20 * REQUEST_TRANSACTIONS_MAX;
/// The numbers of the fields that lead from `Submissions` to the members of a group or a `settle`: `submissions`,
/// `request`, `txs`, `atomic` or `settle`, and `txs` or `items`.
const NESTING: [&[u32]; 5] = [&[1], &[3], &[3], &[7, 29], &[1]];
/// In a request that submits nothing, a byte can be a number of four, in a list that has doubled, and again in a copy.
const LIST_FACTOR: usize = 12;

/// Decodes a request. Its parts can take a hundred times what they did on the wire, so `make_room` is asked first.
pub fn decode<In: Message + Default + 'static>(
    bytes: bytes::Bytes,
    make_room: impl FnOnce(usize) -> Result<(), Failure>,
) -> Result<In, Failure> {
    let nesting = match TypeId::of::<In>() {
        kind if kind == TypeId::of::<Submissions>() => &NESTING[..],
        kind if kind == TypeId::of::<SubmitRequest>() => &NESTING[2..],
        kind if kind == TypeId::of::<SubmitEachRequest>() => &[&[1], NESTING[2], NESTING[3], NESTING[4]],
        _ => &[],
    };
    let list_bytes = if nesting.is_empty() { bytes.len() * LIST_FACTOR } else { 0 };
    let count = parts(&bytes, nesting).map_err(|error| Code::Malformed.because(error))?;
    if count > PARTS_MAX {
        return Err(Code::TooLarge.because("this message holds too many transactions or other items"));
    }
    make_room(list_bytes + count * size_of::<Submission>().max(size_of::<Transaction>()))?;
    In::decode(bytes).map_err(|error| Code::Malformed.because(error))
}

/// How many messages lie along a path of fields.
fn parts(mut bytes: &[u8], nesting: &[&[u32]]) -> Result<usize, DecodeError> {
    let Some((&wanted, deeper)) = nesting.split_first() else { return Ok(0) };
    let mut count = 0;
    while !bytes.is_empty() && count <= PARTS_MAX {
        let (field, kind) = decode_key(&mut bytes)?;
        let mut value = bytes;
        skip_field(kind, field, &mut bytes, DecodeContext::default())?;
        if wanted.contains(&field) && kind == WireType::LengthDelimited {
            let length = decode_varint(&mut value)? as usize;
            count += 1 + parts(&value[..length], deeper)?;
        }
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Atomic, Movement, transaction::Operation};

    fn request(groups: usize, members: usize) -> SubmitRequest {
        let operation = Some(Operation::Atomic(Atomic { txs: vec![Movement::default(); members] }));
        SubmitRequest {
            txs: vec![Transaction { operation, ..Default::default() }; groups],
            ..Default::default()
        }
    }

    fn refusal<In: Message + Default + 'static>(message: &In) -> Option<Code> {
        decode::<In>(message.encode_to_vec().into(), |_| Ok(())).err().map(|failure| failure.code)
    }

    #[test]
    fn the_lists_of_a_read_are_counted_before_they_are_built() {
        let (query, mut room) = (crate::QueryRequest { accounts: vec![0; 1_000], ..Default::default() }, 0);
        let make_room = |bytes| {
            room = bytes;
            Ok(())
        };
        decode::<crate::QueryRequest>(query.encode_to_vec().into(), make_room).unwrap();
        assert!(room >= size_of_val(&*query.accounts));
    }

    #[test]
    fn the_largest_request_is_decoded_and_a_swarm_of_empty_parts_is_not() {
        let cases =
            [(8_000, 16, None), (PARTS_MAX, 0, Some(Code::TooLarge)), (1, PARTS_MAX, Some(Code::TooLarge))];
        for (groups, members, expected) in cases {
            let request = request(groups, members);
            assert_eq!(refusal(&request), expected);
            let submissions = vec![Submission { request: Some(request), ..Default::default() }];
            assert_eq!(refusal(&Submissions { submissions, ..Submissions::default() }), expected);
        }
        let operation = Some(Operation::Settle(crate::Settle {
            items: vec![Default::default(); PARTS_MAX],
            asset: None,
        }));
        let swarm = SubmitRequest {
            txs: vec![Transaction { operation, ..Default::default() }],
            ..Default::default()
        };
        assert_eq!(refusal(&swarm), Some(Code::TooLarge));
        let submissions = vec![Submission::default(); PARTS_MAX + 1];
        assert_eq!(refusal(&Submissions { submissions, ..Submissions::default() }), Some(Code::TooLarge));
    }
}
