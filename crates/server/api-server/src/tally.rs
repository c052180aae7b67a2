//! Bodies that count against a broker's room: a request's as it arrives, an answer's until it is sent.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, ready},
};

use axum::body::{Body, Bytes, HttpBody};
use http_body::{Frame, SizeHint};
use keelhaul_protocol::api::Failure;

use crate::room::{Hold, Room};

/// A smaller piece of an answer fits in the socket's buffer, or waits there alone.
const COUNTED_BYTES_MIN: usize = 16 << 10;

/// Grows `hold` with what arrives, whatever length was stated. Once the room is full, sets `was_cut` and fails.
pub fn request(body: Body, hold: Arc<Hold>, was_cut: Arc<AtomicBool>) -> Body {
    let mut arrived_bytes = 0;
    let count = move |piece: Bytes| {
        arrived_bytes += piece.len();
        hold.grow_to(arrived_bytes);
        hold.room.ensure_space().inspect_err(|_| was_cut.store(true, Ordering::Relaxed)).map(|()| piece)
    };
    Body::new(Counted { body, count })
}

/// Ties each large piece to a hold, which ends when the transport lets go of the bytes.
pub fn answer(body: Body, room: Arc<Room>) -> Body {
    let count = move |piece: Bytes| {
        Ok(match piece.len() {
            ..COUNTED_BYTES_MIN => piece,
            bytes => Bytes::from_owner(Unsent { piece, _hold: room.hold(bytes) }),
        })
    };
    Body::new(Counted { body, count })
}

struct Unsent {
    piece: Bytes,
    _hold: Hold,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.piece
    }
}

struct Counted<Count> {
    body: Body,
    count: Count,
}

impl<Count: FnMut(Bytes) -> Result<Bytes, Failure> + Unpin> HttpBody for Counted<Count> {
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
    use futures_util::{StreamExt, stream};

    use super::*;

    /// 512 MiB that take 1 MiB, and state no length.
    fn flood() -> Body {
        Body::from_stream(stream::repeat(Ok::<_, Failure>(Bytes::from(vec![0; 1 << 20]))).take(512))
    }

    #[tokio::test]
    async fn a_request_of_unstated_length_is_cut_when_the_room_is_full() {
        let (room, was_cut) = (Room::new(1), Arc::new(AtomicBool::new(false)));
        let pieces = request(flood(), Arc::new(room.hold(0)), was_cut.clone()).into_data_stream();
        assert_eq!(pieces.take_while(|piece| std::future::ready(piece.is_ok())).count().await, 256);
        assert!(was_cut.load(Ordering::Relaxed));
        room.ensure_space().unwrap();
        let small = request(Body::from("{}"), Arc::new(room.hold(0)), was_cut);
        assert_eq!(to_bytes(small, 2).await.unwrap(), "{}");
    }

    #[tokio::test]
    async fn an_answer_counts_until_its_bytes_are_let_go() {
        let room = Room::new(1);
        let unsent: Vec<_> = answer(flood(), room.clone()).into_data_stream().collect().await;
        room.ensure_space().unwrap_err();
        drop(unsent);
        room.ensure_space().unwrap();
    }
}
