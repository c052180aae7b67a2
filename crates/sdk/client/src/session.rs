//! A session with one gateway: the task that opens one after another, and the streams that the driver's task then works.

use std::{
    collections::VecDeque,
    sync::{Arc, atomic::Ordering},
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::{Buf, Bytes, BytesMut};
use h2::SendStream;
use keelhaul_api_types::{
    Answers, MESSAGE_BYTES_MAX, Submissions, answer,
    framing::{self, HEAD_BYTES},
};
use keelhaul_clearing::{Outcome, Seq};
use prost::Message;
use tokio::sync::{oneshot, watch};
use tonic::{
    Status,
    codegen::http::{HeaderValue, Request, header},
    metadata::{GRPC_CONTENT_TYPE, MetadataMap},
};

use crate::{
    Code, Results, Shared,
    channel::{Channel, Replies},
    link::{Event, Pong},
    mailbox::Mailbox,
    transport::{CallError, attempt, causes, with_key},
};

const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// Thousands of clients lose a gateway together. So one that is served by another waits longer, by a random part of this.
const REDIAL_SPREAD: Duration = Duration::from_secs(20);
/// The id of the ping that opens a session. All others have 0.
const OPENING_PING: u64 = 1;

/// What has come of an attempt to open a session.
pub type News = Result<Box<Session>, Event>;

/// Keeps a session open to gateway number `link`, until the driver is gone.
pub async fn maintain(
    link: usize,
    channel: Channel,
    shared: Arc<Shared>,
    mailbox: Mailbox,
    mut is_served: watch::Receiver<bool>,
) {
    let (url, mut driver) = (&shared.options.gateways[link], is_served.clone());
    let sessions = async {
        loop {
            let (is_open, end) = oneshot::channel();
            let opening =
                Box::pin(attempt(url, Session::open(&channel, &shared, mailbox.waker(link), is_open)));
            let news = opening.await.map_err(|error| match error {
                CallError::Transport(cause) => Event::Unreachable(cause),
                CallError::Gateway(failure) if failure.code.is_retryable() => {
                    Event::Unreachable(format!("{url}: {failure}"))
                }
                CallError::Gateway(failure) => Event::Refused(failure),
            });
            mailbox.tell(link, news);
            _ = end.await;
            tokio::time::sleep(REDIAL_PAUSE).await;
            let pause = REDIAL_SPREAD.mul_f64(rand::random());
            _ = tokio::time::timeout(pause, is_served.wait_for(|is_served| !is_served)).await;
        }
    };
    tokio::select! {
        () = sessions => {}
        _ = driver.wait_for(|_| false) => {}
    }
}

/// The two streams of an open session.
pub struct Session {
    outgoing: SendStream<Bytes>,
    incoming: Replies,
    waker: Waker,
    /// The messages for which the gateway has had no room yet.
    unsent: VecDeque<Submissions>,
    /// The beginning of a message whose end has yet to come.
    partial: BytesMut,
    header: MetadataMap,
    /// How often the client's generation had changed when it last took this session's.
    generation_noted: Option<u64>,
    _is_open: oneshot::Sender<()>,
}

impl Session {
    /// Only a ping goes before the gateway has begun its answer. No proxy can retry a call after that, so each copy is the client's.
    async fn open(
        channel: &Channel,
        shared: &Shared,
        waker: Waker,
        is_open: oneshot::Sender<()>,
    ) -> Result<Box<Self>, Status> {
        let url = channel.uri().to_string();
        let request = Request::post(format!("{}/keelhaul.v1.Keelhaul/Session", url.trim_end_matches('/')));
        let mut request = request.body(()).map_err(|error| Status::from_error(error.into()))?;
        *request.headers_mut() = with_key((), &shared.key()).into_parts().0.into_headers();
        request.headers_mut().insert(header::CONTENT_TYPE, GRPC_CONTENT_TYPE);
        request.headers_mut().insert(header::TE, HeaderValue::from_static("trailers"));
        // Under TLS, nginx holds back an answer's headers until it has a message to send with them.
        let ping = Submissions { submissions: Vec::new(), ping: true, ping_id: OPENING_PING };
        let begun = channel.begin(request, framing::encode(&ping), false).await;
        let (response, outgoing) = begun.map_err(Status::from_error)?;
        let (head, incoming) = response.into_parts();
        if let Some(status) = Status::from_header_map(&head.headers) {
            return Err(status);
        }
        let header = MetadataMap::from_headers(head.headers);
        shared.note_session(&header);
        let (unsent, partial, generation_noted) = Default::default();
        let (incoming, _is_open) = (Replies(incoming), is_open);
        Ok(Box::new(Self { outgoing, incoming, waker, unsent, partial, header, generation_noted, _is_open }))
    }

    pub fn send(&mut self, message: Submissions) {
        if self.unsent.is_empty() && self.has_room() {
            self.write(&message);
        } else {
            self.unsent.push_back(message);
        }
    }

    /// The library would take any amount, and each message is a copy of its transactions.
    fn has_room(&mut self) -> bool {
        self.outgoing.reserve_capacity(1);
        let context = &mut Context::from_waker(&self.waker);
        while self.outgoing.capacity() == 0 {
            let Poll::Ready(Some(Ok(_))) = self.outgoing.poll_capacity(context) else { return false };
        }
        true
    }

    fn write(&mut self, message: &Submissions) {
        // If the stream has ended, its answers will too.
        _ = self.outgoing.send_data(framing::encode(message), false);
    }

    /// Sends what has waited for room, and tells of all that has arrived. Once the session has ended, it says why.
    pub fn exchange(&mut self, shared: &Shared, mut hear: impl FnMut(Event)) -> Result<(), String> {
        while !self.unsent.is_empty()
            && self.has_room()
            && let Some(message) = self.unsent.pop_front()
        {
            self.write(&message);
        }
        while let Poll::Ready(piece) = self.incoming.poll_piece(&mut Context::from_waker(&self.waker)) {
            let mut bytes = piece.ok_or_else(|| self.farewell())?.map_err(|error| causes(&error))?;
            if !self.partial.is_empty() {
                self.partial.extend_from_slice(&bytes);
                let Some(_) = whole_length(&self.partial)? else { continue };
                bytes = std::mem::take(&mut self.partial).freeze();
            }
            while let Some(length) = whole_length(&bytes)? {
                let answers =
                    Answers::decode(bytes.slice(HEAD_BYTES..length)).map_err(|error| causes(&error))?;
                bytes.advance(length);
                hear(self.take_in(answers, shared));
            }
            self.partial.extend_from_slice(&bytes);
        }
        Ok(())
    }

    /// What the gateway said after its last answer.
    fn farewell(&mut self) -> String {
        let trailers = self.incoming.0.poll_trailers(&mut Context::from_waker(&self.waker));
        let status =
            if let Poll::Ready(Ok(Some(it))) = trailers { Status::from_header_map(&it) } else { None };
        let status = status.filter(|status| !status.message().is_empty());
        status.map_or_else(|| "no cause was given".into(), |status| status.message().into())
    }

    fn take_in(&mut self, mut answers: Answers, shared: &Shared) -> Event {
        // The driver would take that ping's answer for that of its own.
        answers.connected.take_if(|_| answers.ping_id == OPENING_PING);
        let event = decode(answers);
        // A piece's results count even if the rest of its request fails.
        if let Some(Seq(seq)) = event.last_confirmed() {
            let changes = shared.generation_changes.load(Ordering::Acquire);
            if self.generation_noted.replace(changes) != Some(changes) {
                shared.note_generation(&self.header);
            }
            shared.seen.fetch_max(seq, Ordering::Release);
        }
        event
    }
}

/// The length of the message that these bytes begin with, if they hold all of it.
fn whole_length(bytes: &[u8]) -> Result<Option<usize>, String> {
    let length = framing::length(bytes, MESSAGE_BYTES_MAX).map_err(|failure| failure.message)?;
    Ok(length.filter(|&length| length <= bytes.len()))
}

fn decode(Answers { answers, connected, log_round_trip_us, oldest_wait_us, .. }: Answers) -> Event {
    let garbled = || Code::OutcomeUnknown.because("the gateway's answer cannot be read");
    let results_of = |result| match result {
        Some(answer::Result::Reply(reply)) => {
            let mut results =
                Results { replayed: reply.replayed, warning: reply.warning, ..Results::default() };
            for run in reply.packed {
                results.reasons.extend(run.reasons.into_iter().map(|(seq, reason)| (Seq(seq), reason)));
                let mut rest = &run.outcomes[..];
                results.outcomes.reserve(rest.len().min(run.count as usize));
                for seq in (run.first..).take(run.count as usize) {
                    let (outcome, tail) =
                        postcard::take_from_bytes::<Outcome>(rest).map_err(|_| garbled())?;
                    results.outcomes.push((Seq(seq), outcome));
                    rest = tail;
                }
            }
            Ok(results)
        }
        Some(answer::Result::Error(error)) => Err(error.into()),
        None => Err(garbled()),
    };
    let answers = answers.into_iter().map(|answer| (answer.id, results_of(answer.result))).collect();
    let log_round_trip = Duration::from_micros(log_round_trip_us);
    let oldest_wait = Duration::from_micros(oldest_wait_us.unwrap_or_default());
    Event::Heard { answers, pong: connected.map(|connected| Pong { connected, log_round_trip, oldest_wait }) }
}

#[cfg(test)]
mod tests;
