//! Bodies that count against a broker's memory: a request's as it arrives, an answer's until it is sent.

use std::{
    future,
    pin::Pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use futures_util::StreamExt;
use http_body::{Frame, SizeHint};
use http_body_util::{BodyExt, Full};
use keelhaul_protocol::api::{Code, Failure};
use tokio::time::timeout;

use crate::open_call::OpenCall;

/// A client that is still sending would miss an early answer, so its body is read away for this long.
const DISCARD_TIME_MAX: Duration = Duration::from_secs(2);

/// Reserves what arrives, whatever length was stated. If there is no room, it notes that the call was cut, and fails.
pub fn request(body: Body, call: Arc<OpenCall>) -> Body {
    let count = move |piece: Bytes| {
        let arrived_bytes = call.arrived_bytes.fetch_add(piece.len(), Relaxed) + piece.len();
        call.request.grow_to(arrived_bytes).inspect_err(|_| call.was_cut.store(true, Relaxed)).map(|()| piece)
    };
    Body::new(MeteredBody { body, count })
}

/// Counts a whole answer. The gRPC library would encode it only when the client is ready to read, and until then keep
/// a message of unknown size.
pub async fn encode_now(mut body: Body, call: &OpenCall) -> Body {
    if body.size_hint().exact().is_none() {
        let whole = body.collect().await.expect("the library reports a failure in the trailers");
        let trailers = whole.trailers().cloned().map(Ok);
        body = Body::new(Full::new(whole.to_bytes()).with_trailers(future::ready(trailers)));
    }
    call.answer.cover(body.size_hint().lower() as usize);
    body
}

/// Keeps the call open until the transport has let go of every piece.
pub fn answer(body: Body, call: Arc<OpenCall>) -> Body {
    let count = move |piece: Bytes| {
        call.answer.cover(piece.len());
        Ok(Bytes::from_owner(Unsent { piece, _call: call.clone() }))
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
    _call: Arc<OpenCall>,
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

    use keelhaul_protocol::keys::KeyProof;

    use super::*;
    use crate::memory::Memory;

    fn call(memory: &Memory) -> Arc<OpenCall> {
        Arc::new(OpenCall {
            key: KeyProof::of("key"),
            connection: None,
            request: memory.reserve(0).unwrap(),
            answer: memory.reserve(0).unwrap(),
            arrived_bytes: 0.into(),
            was_cut: false.into(),
        })
    }

    /// So many MiB, which take 1 MiB and state no length.
    fn flood(count: usize) -> Body {
        Body::from_stream(stream::repeat(Ok::<_, Failure>(Bytes::from(vec![0; 1 << 20]))).take(count))
    }

    #[tokio::test]
    async fn a_request_of_unstated_length_is_cut_when_the_budget_is_spent() {
        let memory = Memory::default();
        let flooding = call(&memory);
        let pieces = request(flood(512), flooding.clone()).into_data_stream();
        assert_eq!(pieces.take_while(|piece| future::ready(piece.is_ok())).count().await, 256);
        assert!(flooding.was_cut.load(Relaxed));
        drop(flooding);
        assert_eq!(to_bytes(request(Body::from("{}"), call(&memory)), 2).await.unwrap(), "{}");
    }

    #[tokio::test]
    async fn an_answer_counts_from_before_it_is_asked_for_until_its_bytes_are_let_go() {
        let memory = Memory::default();
        let call = call(&memory);
        let body = answer(encode_now(flood(2), &call).await, call);
        assert!(memory.reserve(255 << 20).is_err());
        let unsent: Vec<_> = StreamExt::collect(body.into_data_stream()).await;
        assert!(memory.reserve(255 << 20).is_err());
        drop(unsent);
        assert!(memory.reserve(256 << 20).is_ok());
    }
}
