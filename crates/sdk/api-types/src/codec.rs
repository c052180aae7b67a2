//! Protobuf, with a bound on what a message may grow to.
//!
//! Two bytes on the wire make an empty transaction, which takes over a hundred in memory. So the parts of a
//! submission are counted before any of them is built.

use std::{any::TypeId, marker::PhantomData};

use bytes::Buf;
use keelhaul_public_types::api::{Code, REQUEST_TRANSACTIONS_MAX};
use prost::{
    DecodeError, Message,
    encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field},
};
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder},
};
use tonic_prost::ProstEncoder;

use crate::{Submissions, SubmitRequest, status_of};

/// The largest request has for each transaction a group and its 16 members. This leaves a little over.
const PARTS_MAX: usize = 20 * REQUEST_TRANSACTIONS_MAX;
/// The numbers of the fields that lead from `Submissions` to a group's members: `submissions`, `request`,
/// `txs`, `atomic` and `txs`.
const NESTING: [u32; 5] = [1, 3, 3, 7, 1];

/// The codec of every call. It sends `Out` and takes `In`.
pub struct Bounded<Out, In>(PhantomData<fn(Out) -> In>);

impl<Out, In> Default for Bounded<Out, In> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<Out: Message + 'static, In: Message + Default + 'static> Codec for Bounded<Out, In> {
    type Encode = Out;
    type Decode = In;
    type Encoder = ProstEncoder<Out>;
    type Decoder = Self;

    fn encoder(&mut self) -> ProstEncoder<Out> {
        ProstEncoder::new(Default::default())
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<Out, In: Message + Default + 'static> Decoder for Bounded<Out, In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        decode(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}

fn decode<In: Message + Default + 'static>(bytes: bytes::Bytes) -> Result<In, Status> {
    let nesting = match TypeId::of::<In>() {
        kind if kind == TypeId::of::<Submissions>() => &NESTING[..],
        kind if kind == TypeId::of::<SubmitRequest>() => &NESTING[2..],
        _ => &[],
    };
    if parts(&bytes, nesting).map_err(|error| status_of(Code::Malformed.because(error)))? > PARTS_MAX {
        return Err(status_of(Code::TooLarge.because("this message holds too many transactions")));
    }
    // This may be a reply, and then no code may promise that nothing was sequenced.
    In::decode(bytes).map_err(|error| Status::internal(error.to_string()))
}

/// How many messages lie along a path of fields.
fn parts(mut bytes: &[u8], nesting: &[u32]) -> Result<usize, DecodeError> {
    let Some((&wanted, deeper)) = nesting.split_first() else { return Ok(0) };
    let mut count = 0;
    while !bytes.is_empty() && count <= PARTS_MAX {
        let (field, kind) = decode_key(&mut bytes)?;
        let mut value = bytes;
        skip_field(kind, field, &mut bytes, DecodeContext::default())?;
        if (field, kind) == (wanted, WireType::LengthDelimited) {
            let length = decode_varint(&mut value)? as usize;
            count += 1 + parts(&value[..length], deeper)?;
        }
    }
    Ok(count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Atomic, Movement, Submission, Transaction, failure_of, transaction::Operation};

    fn request(groups: usize, members: usize) -> SubmitRequest {
        let operation = Some(Operation::Atomic(Atomic { txs: vec![Movement::default(); members] }));
        SubmitRequest { txs: vec![Transaction { by: None, operation }; groups], ..Default::default() }
    }

    fn refusal<In: Message + Default + 'static>(message: &In) -> Option<Code> {
        let status = decode::<In>(message.encode_to_vec().into()).err()?;
        Some(failure_of(&status).unwrap().code)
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
        let submissions = vec![Submission::default(); PARTS_MAX + 1];
        assert_eq!(refusal(&Submissions { submissions, ..Submissions::default() }), Some(Code::TooLarge));
    }
}
