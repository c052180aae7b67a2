//! A session's answers, from the gateway's replies to encoded messages.

use bytes::Bytes;
use keelhaul_api_types::{Answer, Answers, SubmitReply, answer};
use keelhaul_gateway::Reply;
use keelhaul_protocol::api::{Failure, REQUEST_TRANSACTIONS_MAX};
use prost::Message;
use tokio::sync::oneshot;

use crate::{grpc::encode, handlers::submit, memory::Reservation, outbox};

/// The answers that are ready go in one message, which is closed at this size.
const ANSWERS_BYTES: usize = 256 << 10;

/// What must be remembered of a submission or a ping to answer it.
pub struct SessionTicket {
    pub(super) id: u64,
    pub(super) packed: bool,
    /// For the submission and then its answer, until the transport takes that.
    pub(super) memory: Reservation,
    pub(super) outbox: outbox::Sender<Finished>,
}

pub(super) struct Finished {
    id: u64,
    outcome: Result<Outcome, Failure>,
    /// There is none for what the transport is already waiting for.
    memory: Option<Reservation>,
}

pub(super) enum Outcome {
    /// The gateway's reply, and whether its results are to be packed.
    Reply(Reply, bool),
    /// An answer that took more than that: one with legs or a warning, or that of a dry run.
    Made(Box<SubmitReply>),
    /// A message of its own: the same with so many legs that another thread encoded it, or one that missed the shortcut.
    Encoded(Bytes),
    /// No answer, but a mark that is dropped once the transport has taken all before it.
    Mark(oneshot::Sender<()>),
}

impl Outcome {
    pub async fn made(id: u64, reply: SubmitReply) -> Self {
        let item_count = submit::item_count(&reply);
        if item_count <= REQUEST_TRANSACTIONS_MAX {
            return Self::Made(reply.into());
        }
        let answers = vec![Answer { id, result: Some(answer::Result::Reply(reply)) }];
        let encode = move || encode(&Answers { answers, ..Answers::default() });
        Self::Encoded(submit::encode_results(item_count, encode).await)
    }
}

impl SessionTicket {
    /// It is the same for all the tickets of one session.
    pub fn session(&self) -> usize {
        self.outbox.address()
    }

    /// Answers it and others of its session, if it can in one write to the socket.
    pub fn answer_with(
        self,
        reply: Result<Reply, Failure>,
        others: impl Iterator<Item = (Self, Result<Reply, Failure>)>,
    ) {
        let (outbox, first) = self.into_answer(reply);
        let mut answers =
            [first].into_iter().chain(others.map(|(ticket, reply)| ticket.into_answer(reply).1));
        if outbox.shortcut().is_some() {
            for message in gather(&mut answers) {
                if !outbox.shortcut().is_some_and(|shortcut| shortcut.try_send(&message)) {
                    outbox.send(Finished { id: 0, outcome: Ok(Outcome::Encoded(message)), memory: None });
                }
            }
        }
        answers.for_each(|answer| outbox.send(answer));
    }

    fn into_answer(self, reply: Result<Reply, Failure>) -> (outbox::Sender<Finished>, Finished) {
        let outcome = reply.map(|reply| Outcome::Reply(reply, self.packed));
        (self.outbox, Finished { id: self.id, outcome, memory: Some(self.memory) })
    }

    pub(super) fn finish(self, outcome: Result<Outcome, Failure>) {
        self.outbox.send(Finished { id: self.id, outcome, memory: Some(self.memory) });
    }
}

/// The encoded messages for the first of some answers: one for the small ones, and perhaps a large one.
pub(super) fn gather(answers: &mut dyn Iterator<Item = Finished>) -> impl Iterator<Item = Bytes> + use<> {
    let (mut message, mut bytes, mut large) = (Answers::default(), 0, None);
    for Finished { id, outcome, memory } in answers {
        let result = match outcome {
            Ok(Outcome::Reply(Reply::Results(results, provenance), packed)) => {
                answer::Result::Reply(submit::acknowledge(&results, &provenance, packed))
            }
            Ok(Outcome::Reply(Reply::Pong { is_connected, log_round_trip, oldest_wait, .. }, _)) => {
                message.connected = Some(is_connected);
                message.log_round_trip_us = log_round_trip.as_micros() as u64;
                message.oldest_wait_us = Some(oldest_wait.as_micros() as u64);
                message.ping_id = id;
                continue;
            }
            Ok(Outcome::Reply(..)) => unreachable!("a session only submits and pings"),
            Ok(Outcome::Mark(mark)) => {
                drop(mark);
                continue;
            }
            Ok(Outcome::Encoded(bytes)) => {
                large = Some((bytes, memory));
                break;
            }
            Ok(Outcome::Made(reply)) => answer::Result::Reply(*reply),
            Err(failure) => answer::Result::Error(failure.into()),
        };
        let answer = Answer { id, result: Some(result) };
        bytes += answer.encoded_len();
        message.answers.push(answer);
        if bytes >= ANSWERS_BYTES {
            break;
        }
    }
    let small = (message != Answers::default()).then(|| encode(&message));
    small.into_iter().chain(large.into_iter().map(|(bytes, _memory)| bytes))
}

#[test]
fn an_answer_with_many_legs_is_encoded_away_from_the_serving_thread() {
    use std::pin::pin;

    use futures_util::poll;
    use keelhaul_api_types::{Legs, TransactionResult};
    let legs = Some(Legs { legs: vec![Default::default(); 1_000] });
    let results = vec![TransactionResult { legs, ..Default::default() }; 9];
    let reply = SubmitReply { results, ..Default::default() };
    tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build().unwrap().block_on(async {
        let (other_thread, is_freed) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || is_freed.recv());
        let mut making = pin!(Outcome::made(7, reply.clone()));
        assert!(poll!(&mut making).is_pending(), "it needs no other thread");
        drop(other_thread);
        let memory = crate::memory::Memory::new(Default::default()).reserve(0).unwrap();
        let finished = Finished { id: 7, outcome: Ok(making.await), memory: Some(memory) };
        let answers = vec![Answer { id: 7, result: Some(answer::Result::Reply(reply)) }];
        let expected = encode(&Answers { answers, ..Default::default() });
        assert!(gather(&mut [finished].into_iter()).eq([expected]));
    });
}
