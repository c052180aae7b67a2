//! The messages of the public API, generated from `proto/`.
//!
//! One description serves three purposes: gRPC carries these messages, HTTP carries them in JSON, and the
//! OpenAPI document is derived from them. So the two transports cannot drift apart.

mod codec;
mod connection_mark;
mod failure;
pub mod framing;
mod json;
mod query_reply;
mod reading;
mod stub_codec;
pub mod typed;

#[expect(missing_docs, reason = "generated code")]
mod generated {
    tonic::include_proto!("keelhaul.v1");
}

pub use codec::decode;
pub use connection_mark::connection_mark;
pub use failure::{failure_of, status_of, trailer_names};
pub use generated::*;
pub use query_reply::QueryReply;

/// The encoded description, for gRPC reflection.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");

/// The largest gRPC message or HTTP body. The largest request fits, in JSON too.
pub const MESSAGE_BYTES_MAX: usize = 32 << 20;
