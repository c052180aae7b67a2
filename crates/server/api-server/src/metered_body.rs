//! Bodies that count against a broker's quota: a request's as it arrives, an answer's until it is sent.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use futures_util::StreamExt;
use http_body::{Frame, SizeHint};
use keelhaul_protocol::api::{Code, Failure};
use tokio::time::timeout;

use crate::broker_quota::{BrokerQuota, Reservation};

/// A client that is still sending would miss an early answer, so its body is read away for this long.
const DISCARD_TIME_MAX: Duration = Duration::from_secs(2);
/// A smaller piece of an answer fits in the socket's buffer, or waits there alone.
const COUNTED_BYTES_MIN: usize = 16 << 10;

/// Grows `reservation` with what arrives, whatever length was stated. Once the quota is full, sets `was_cut` and fails.
pub fn request(body: Body, reservation: Arc<Reservation>, was_cut: Arc<AtomicBool>) -> Body {
    let mut arrived_bytes = 0;
    let count = move |piece: Bytes| {
        arrived_bytes += piece.len();
        reservation.grow_to(arrived_bytes);
        reservation
            .quota
            .ensure_space()
            .inspect_err(|_| was_cut.store(true, Ordering::Relaxed))
            .map(|()| piece)
    };
    Body::new(MeteredBody { body, count })
}

/// Ties each large piece to a reservation, which ends when the transport lets go of the bytes.
pub fn answer(body: Body, quota: Arc<BrokerQuota>) -> Body {
    let count = move |piece: Bytes| {
        Ok(match piece.len() {
            ..COUNTED_BYTES_MIN => piece,
            bytes => Bytes::from_owner(Unsent { piece, _reservation: quota.reserve(bytes) }),
        })
    };
    Body::new(MeteredBody { body, count })
}

pub fn body_too_large() -> Failure {
    Code::TooLarge.because("a body holds at most 32 MiB")
}

/// Reads a body away, for a short time.
pub async fn discard(mut chunks: BodyDataStream) {
    _ = timeout(DISCARD_TIME_MAX, async { while let Some(Ok(_)) = chunks.next().await {} }).await;
}

struct Unsent {
    piece: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

struct MeteredBody<Count> {
    body: Body,
    count: Count,
}

impl<Count: FnMut(Bytes) -> Result<Bytes, Failure> + Unpin> HttpBody for MeteredBody<Count> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        Poll::Ready(frame.map(|frame| match frame?.into_data() {
            Ok(piece) => (self.count)(piece).map(Frame::data).map_err(axum::Error::new),
            Err(trailers) => Ok(trailers),
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use futures_util::stream;

    use super::*;

    /// 512 MiB that take 1 MiB, and state no length.
    fn flood() -> Body {
        Body::from_stream(stream::repeat(Ok::<_, Failure>(Bytes::from(vec![0; 1 << 20]))).take(512))
    }

    #[tokio::test]
    async fn a_request_of_unstated_length_is_cut_when_the_quota_is_full() {
        let (quota, was_cut) = (BrokerQuota::new(1), Arc::new(AtomicBool::new(false)));
        let pieces = request(flood(), Arc::new(quota.reserve(0)), was_cut.clone()).into_data_stream();
        assert_eq!(pieces.take_while(|piece| std::future::ready(piece.is_ok())).count().await, 256);
        assert!(was_cut.load(Ordering::Relaxed));
        quota.ensure_space().unwrap();
        let small = request(Body::from("{}"), Arc::new(quota.reserve(0)), was_cut);
        assert_eq!(to_bytes(small, 2).await.unwrap(), "{}");
    }

    #[tokio::test]
    async fn an_answer_counts_until_its_bytes_are_let_go() {
        let quota = BrokerQuota::new(1);
        let unsent: Vec<_> = answer(flood(), quota.clone()).into_data_stream().collect().await;
        quota.ensure_space().unwrap_err();
        drop(unsent);
        quota.ensure_space().unwrap();
    }
}
