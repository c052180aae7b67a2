//! How the generated stubs read and write their messages.

use std::marker::PhantomData;

use bytes::Buf;
use prost::Message;
use tonic::{
    Status,
    codec::{Codec, DecodeBuf, Decoder},
};
use tonic_prost::ProstEncoder;

/// The library's codec, but it takes each message out of the stream's buffer first. A step through that buffer is a
/// call, and a page of a feed or of assets takes one for every number.
#[derive(Default)]
pub struct StubCodec<Out, In>(PhantomData<(Out, In)>);

#[derive(Default)]
pub struct WholeDecoder<In>(PhantomData<In>);

impl<Out: Message + 'static, In: Message + Default + 'static> Codec for StubCodec<Out, In> {
    type Encode = Out;
    type Decode = In;
    type Encoder = ProstEncoder<Out>;
    type Decoder = WholeDecoder<In>;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self::Decoder {
        WholeDecoder::default()
    }
}

impl<In: Message + Default> Decoder for WholeDecoder<In> {
    type Item = In;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<In>, Status> {
        let message = buffer.copy_to_bytes(buffer.remaining());
        In::decode(message).map(Some).map_err(|error| Status::internal(error.to_string()))
    }
}
