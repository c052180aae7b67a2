//! A message of gRPC on the wire: a head of five bytes, and then protobuf.

use bytes::Bytes;
use keelhaul_public_types::api::{Code, Failure};
use prost::Message;

/// Whether the message is compressed, and its length.
pub const HEAD_BYTES: usize = 5;

/// The head of a message with so many bytes of protobuf.
pub fn head(length: usize) -> [u8; HEAD_BYTES] {
    let mut head = [0; HEAD_BYTES];
    head[1..].copy_from_slice(&(length as u32).to_be_bytes());
    head
}

/// A message with its head.
pub fn encode(message: &impl Message) -> Bytes {
    let length = message.encoded_len();
    let mut bytes = Vec::with_capacity(HEAD_BYTES + length);
    bytes.extend(head(length));
    // `encode` would measure it again.
    message.encode_raw(&mut bytes);
    bytes.into()
}

/// How many bytes the message takes that these begin with, if they are enough to say. That includes its head.
pub fn length(bytes: &[u8], bytes_max: usize) -> Result<Option<usize>, Failure> {
    let Some(&[is_compressed, length @ ..]) = bytes.first_chunk::<HEAD_BYTES>() else { return Ok(None) };
    let length = u32::from_be_bytes(length) as usize;
    if is_compressed != 0 {
        return Err(Code::Malformed.because("a message must not be compressed"));
    } else if length > bytes_max {
        return Err(Code::TooLarge.because(format_args!("a message holds at most {} MiB", bytes_max >> 20)));
    }
    Ok(Some(HEAD_BYTES + length))
}
