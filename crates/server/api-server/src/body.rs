//! Reading a request's body, which counts against its broker's memory: its stated length at once, and
//! anything beyond that as it arrives.

use std::time::Duration;

use axum::body::{Bytes, HttpBody};
use http_body_util::BodyExt;
use keelhaul_protocol::api::{Code, Failure};
use tokio::time::timeout;

use crate::memory::Reservation;

/// A body up to this size is parsed in about a millisecond, and so on the spot.
pub const QUICK_BYTES_MAX: usize = 256 << 10;
/// A client that is still sending would miss an early answer, so its body is read away for this long.
const DISCARD_TIME_MAX: Duration = Duration::from_secs(2);

pub trait RequestBody: HttpBody<Data = Bytes, Error: std::fmt::Display + Send> + Unpin {}
impl<Body: HttpBody<Data = Bytes, Error: std::fmt::Display + Send> + Unpin> RequestBody for Body {}

/// The next piece, or `None` at the end.
pub async fn next_piece(body: &mut impl RequestBody) -> Result<Option<Bytes>, Failure> {
    let frame = body.frame().await.transpose().map_err(|error| Code::Malformed.because(error))?;
    Ok(frame.and_then(|frame| frame.into_data().ok()))
}

/// A whole body, of at most so many bytes.
pub async fn read(
    body: &mut impl RequestBody,
    bytes_max: usize,
    memory: &Reservation,
) -> Result<Bytes, Failure> {
    let (mut bytes, stated_bytes) = (Vec::new(), body.size_hint().lower() as usize);
    check_size(stated_bytes, bytes_max)?;
    memory.add(stated_bytes)?;
    while !body.is_end_stream()
        && let Some(piece) = next_piece(body).await?
    {
        let arrived_bytes = bytes.len() + piece.len();
        check_size(arrived_bytes, bytes_max)?;
        memory.add(arrived_bytes.saturating_sub(bytes.len().max(stated_bytes)))?;
        if bytes.is_empty() && body.is_end_stream() {
            return Ok(piece);
        }
        bytes.extend_from_slice(&piece);
    }
    Ok(bytes.into())
}

pub fn check_size(bytes: usize, bytes_max: usize) -> Result<(), Failure> {
    if bytes > bytes_max {
        return Err(Code::TooLarge.because(format_args!("a message holds at most {} MiB", bytes_max >> 20)));
    }
    Ok(())
}

/// Reads a body away, for a short time.
pub async fn discard(body: &mut impl RequestBody) {
    _ = timeout(DISCARD_TIME_MAX, async { while let Ok(Some(_)) = next_piece(body).await {} }).await;
}

#[cfg(test)]
mod tests;
