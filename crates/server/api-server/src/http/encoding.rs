//! Request bodies with a `Content-Encoding`.

use std::io::{Cursor, Read};

use axum::{body::Bytes, http::HeaderValue};
use flate2::bufread::MultiGzDecoder;
use keelhaul_api_types::MESSAGE_BYTES_MAX;
use keelhaul_protocol::api::{Code, Failure};

use crate::{body::check_size, caller::Caller};

/// So much is inflated on the spot. More waits for its broker's turn, as a few bytes can stand for megabytes.
const FIRST_STEP_BYTES: usize = 8 << 10;

/// The body as it was before it was compressed. It has the limit of a plain one, and counts against its broker's memory.
pub async fn decode(caller: &Caller, encoding: HeaderValue, body: Bytes) -> Result<Bytes, Failure> {
    match &encoding.as_bytes().to_ascii_lowercase()[..] {
        b"gzip" | b"x-gzip" => inflate(caller, body).await,
        // Some libraries put the charset in this header.
        b"" | b"identity" | b"utf-8" => Ok(body),
        _ => Err(Code::Malformed.because(format_args!("`Content-Encoding` must be gzip, not {encoding:?}"))),
    }
}

async fn inflate(caller: &Caller, body: Bytes) -> Result<Bytes, Failure> {
    let is_short = body.len() <= FIRST_STEP_BYTES;
    let (mut decoder, mut plain) = (MultiGzDecoder::new(Cursor::new(body)), Vec::new());
    loop {
        let is_quick = is_short && plain.is_empty();
        let room = plain.len().max(FIRST_STEP_BYTES).min(MESSAGE_BYTES_MAX + 1 - plain.len());
        let full = plain.len() + room;
        caller.memory.add(room)?;
        let step = move || match decoder.by_ref().take(room as u64).read_to_end(&mut plain) {
            Ok(_) => Ok((decoder, plain)),
            Err(error) => Err(Code::Malformed.because(format_args!("the body is not valid gzip: {error}"))),
        };
        (decoder, plain) = if is_quick { step() } else { caller.quota.compute(step).await }?;
        check_size(plain.len(), MESSAGE_BYTES_MAX)?;
        if plain.len() < full {
            return Ok(plain.into());
        }
    }
}
