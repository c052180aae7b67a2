//! A gRPC session: many submissions in each message, admitted in order and answered as they finish.
//!
//! Each submission holds some of its broker's memory until its answer is taken by the transport. While that is nearly spent,
//! a session is read no further until its client has read the answers that wait. It is not held back sooner, since a client
//! may send much before it reads anything.
//!
//! A session takes no more once that memory is spent, its key has ended, or the gateway is stopping. It then answers what
//! it has taken, and ends with the cause.

use std::{
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use axum::body::Bytes;
use futures_util::{FutureExt, Stream, StreamExt, TryFutureExt, poll, stream};
use keelhaul_api_types::{Answer, Answers, Submission, Submissions, SubmitReply, answer};
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::{Call, Reply};
use keelhaul_http_server::Traffic;
use keelhaul_protocol::{
    api::{Code, Failure, REQUEST_TRANSACTIONS_MAX},
    keys::{KeyGrant, KeyProof},
};
use prost::Message;
use tokio::{spawn, sync::oneshot, time::sleep};

use crate::{
    caller::{Caller, KEY_CHECK_PERIOD, WriteAccess},
    grpc::{ARRIVAL_PRECISION, Messages, decode_with, encode},
    handlers::submit::{self, Submitted},
    inbox::Recipient,
    memory::{Memory, Reservation},
    outbox,
    service::Service,
};

/// A session counts as at least this much, which its client may send before any of it is read.
const SESSION_BYTES: usize = 2 << 20;
/// What a submission or a ping takes besides its transactions, be its answer a refusal.
const ENVELOPE_BYTES: usize = 512;
/// What the task of a submission that is not plain takes, besides its steps.
const TASK_BYTES: usize = 1 << 10;
/// The answers that are ready go in one message, which is closed at this size.
const ANSWERS_BYTES: usize = 256 << 10;
/// A few bytes make a submission, so a session also takes a turn after so many of those, which cost about this much.
const SUBMISSIONS_PER_TURN: u64 = 64;
const TURN_COST: Duration = Duration::from_micros(SUBMISSIONS_PER_TURN);
/// A session looks at its broker's memory after so many messages, submissions and transactions, which take under 1 MiB.
const ITEMS_PER_CHECK: usize = 1_024;

/// What must be remembered of a submission or a ping to answer it.
pub struct SessionTicket {
    id: u64,
    packed: bool,
    /// For the submission and then its answer, until the transport takes that.
    memory: Reservation,
    outbox: outbox::Sender<Finished>,
}

struct Finished {
    id: u64,
    outcome: Result<Outcome, Failure>,
    memory: Reservation,
}

enum Outcome {
    /// The gateway's reply, and whether its results are to be packed.
    Reply(Reply, bool),
    /// An answer that took more than that: one with legs or a warning, or that of a dry run.
    Made(Box<SubmitReply>),
    /// The same, but with so many legs that it is a message of its own, which was encoded on another thread.
    Encoded(Bytes),
    /// No answer, but a mark that is dropped once the transport has taken all before it.
    Mark(oneshot::Sender<()>),
}

impl Outcome {
    async fn made(id: u64, reply: SubmitReply) -> Self {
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
    pub fn answer(self, reply: Result<Reply, Failure>) {
        let packed = self.packed;
        self.finish(reply.map(|reply| Outcome::Reply(reply, packed)));
    }

    fn finish(self, outcome: Result<Outcome, Failure>) {
        self.outbox.send(Finished { id: self.id, outcome, memory: self.memory });
    }
}

struct Session {
    caller: Arc<Caller>,
    /// These three are the caller's. Each message needs them, and nothing else of the caller.
    service: Service,
    key: KeyProof,
    brokers_memory: Arc<Memory>,
    is_venues: bool,
    outbox: outbox::Sender<Finished>,
}

struct Pace {
    unchecked_items: usize,
    /// A wait for the client does not count towards the deadlines of the submissions that had arrived by its end.
    resumed_at: Instant,
}

/// Serves a session, until the client has stopped sending and has all its answers.
pub fn open(
    caller: &Arc<Caller>,
    mut messages: Messages,
) -> Result<impl Stream<Item = Result<Bytes, Failure>> + use<>, Failure> {
    let is_venues = caller.write_access().is_ok_and(|access| access.broker == BrokerId::VENUE);
    // One of the venue's may bring a freeze, and so needs no room.
    if is_venues {
        caller.memory.cover(SESSION_BYTES)
    } else {
        caller.memory.add(SESSION_BYTES)?
    }
    let ((outbox, mut finished), (ended, end)) = (outbox::channel(), oneshot::channel());
    let session = Session {
        caller: caller.clone(),
        service: caller.service.clone(),
        key: caller.key,
        brokers_memory: caller.quota.memory.clone(),
        is_venues,
        outbox,
    };
    spawn(async move {
        _ = ended.send(tokio::select! {
            biased;
            end = session.take_all(&mut messages) => end,
            end = session.watch_key() => end,
        });
        drop(session);
        messages.discard().await;
    });
    let batches = stream::poll_fn(move |context| {
        finished.poll_next(context).map(|first| Some(gather(first?, &mut finished)))
    });
    let answers = batches.flat_map(stream::iter).map(Ok);
    Ok(answers.chain(stream::once(end).filter_map(async |end| end.ok()?.err().map(Err))))
}

impl Session {
    async fn watch_key(&self) -> Result<(), Failure> {
        loop {
            sleep(KEY_CHECK_PERIOD).await;
            self.caller.ensure_welcome()?;
        }
    }

    async fn take_all(&self, messages: &mut Messages) -> Result<(), Failure> {
        let (Caller { connection, memory, .. }, service) = (&*self.caller, &self.service);
        let (mut own_key, mut count) = (service.key_holder(self.key), 0);
        let mut pace = Pace { unchecked_items: 0, resumed_at: self.caller.arrived_at };
        while let Some((bytes, arrived_at)) = messages.next(memory).await? {
            service.ensure_running()?;
            let decoded = Arc::new(self.brokers_memory.reserve_with(0, self.is_venues)?);
            let room = decoded.clone();
            let decoding = pin!(decode_with(&self.caller, bytes, move |bytes| room.add(bytes)));
            let Submissions { submissions, ping, ping_id } = messages.read_during(memory, decoding).await?;
            if ping {
                service.inbox().push(Recipient::Session(self.ticket(ping_id)?), Call::Ping, arrived_at);
            }
            for submission in submissions {
                count += 1;
                if count % SUBMISSIONS_PER_TURN == 0 {
                    messages
                        .read_during(memory, pin!(connection.take_turn(Traffic::Calls, TURN_COST).map(Ok)))
                        .await?;
                }
                let access = self.access(&submission.key, &mut own_key);
                let taking = pin!(self.take(submission, access, arrived_at.max(pace.resumed_at)));
                pace.unchecked_items += messages.read_during(memory, taking).await?;
                self.keep_pace(&mut pace, messages).await?;
            }
            self.keep_pace(&mut pace, messages).await?;
        }
        Ok(())
    }

    /// Waits for the client to read its answers, if they could spend its broker's memory.
    async fn keep_pace(&self, pace: &mut Pace, messages: &mut Messages) -> Result<(), Failure> {
        let Caller { quota, memory, .. } = &*self.caller;
        pace.unchecked_items += 1;
        if pace.unchecked_items < ITEMS_PER_CHECK {
            return Ok(());
        }
        pace.unchecked_items = 0;
        if quota.memory.is_nearly_spent() {
            let ((mark, is_reached), began_at) = (oneshot::channel(), Instant::now());
            self.ticket(0)?.finish(Ok(Outcome::Mark(mark)));
            messages.read_during(memory, pin!(is_reached.map(|_| Ok(())))).await?;
            if began_at.elapsed() > ARRIVAL_PRECISION {
                pace.resumed_at = Instant::now();
            }
        }
        Ok(())
    }

    /// The key is checked every time, as it may be revoked while the session lasts. Of an unknown one it may not be sure.
    fn access(
        &self,
        key: &str,
        own_key: impl FnOnce() -> Result<KeyGrant, Failure>,
    ) -> Option<Result<WriteAccess, Failure>> {
        let (proof, grant) = if key.is_empty() {
            (self.key, own_key())
        } else {
            let proof = KeyProof::of(key);
            (proof, self.service.admit_at_once(key, &proof, false)?)
        };
        Some(grant.and_then(|grant| WriteAccess::new(proof, grant)))
    }

    /// Says how many transactions it has taken.
    async fn take(
        &self,
        Submission { id, key, request }: Submission,
        access: Option<Result<WriteAccess, Failure>>,
        arrived_at: Instant,
    ) -> Result<usize, Failure> {
        let mut ticket = self.ticket(id)?;
        let Some(access) = access else {
            // The submissions behind it must not wait, so it is refused even if the key turns out to be good.
            let (service, key) = (self.service.clone(), KeyProof::of(&key));
            spawn(async move {
                let late = || Code::Unavailable.because("this gateway has only now heard of this key");
                ticket.finish(Err(service.admit_when_sure(&key).await.err().unwrap_or_else(late)));
            });
            return Ok(0);
        };
        let checked = async {
            let request = submit::check_message(&self.service, access?, request.unwrap_or_default()).await?;
            // The gateway keeps the deadline of a plain one.
            if !request.is_plain() {
                request.deadline(arrived_at).ensure_time()?;
            }
            Ok(request)
        };
        let checked = checked.await;
        let count = checked.as_ref().map_or(0, |request| request.submission.transactions.len());
        match checked {
            Ok(request) if request.is_plain() => match request.reserve(&ticket.memory) {
                Ok(()) => {
                    ticket.packed = request.packed;
                    let call = Call::Submit(request.submission);
                    self.service.inbox().push(Recipient::Session(ticket), call, arrived_at);
                }
                // A freeze may follow. But what follows a refusal in a stream is of no use.
                Err(failure) if self.is_venues && request.submission.stream().is_none() => {
                    ticket.finish(Err(failure))
                }
                Err(failure) => return Err(failure),
            },
            Ok(request) => {
                let (service, deadline) = (self.service.clone(), request.deadline(arrived_at));
                let mut answering = async move {
                    let submitted = submit::submit(&service, &ticket.memory, request, arrived_at);
                    let steps = Box::pin(deadline.keep(submitted.and_then(Submitted::answer)));
                    let room = ticket.memory.add(TASK_BYTES + size_of_val(&*steps));
                    let answer = std::future::ready(room).and_then(|()| steps);
                    let outcome = answer.and_then(|(reply, _)| Outcome::made(id, reply).map(Ok)).await;
                    ticket.finish(outcome);
                }
                .boxed();
                // Its first step sends the call, which so keeps its place among the session's others.
                if poll!(&mut answering) == Poll::Pending {
                    spawn(answering);
                }
            }
            Err(failure) => ticket.finish(Err(failure)),
        }
        Ok(count)
    }

    fn ticket(&self, id: u64) -> Result<SessionTicket, Failure> {
        let memory = self.brokers_memory.reserve_with(ENVELOPE_BYTES, self.is_venues)?;
        Ok(SessionTicket { id, packed: false, memory, outbox: self.outbox.clone() })
    }
}

/// The encoded messages for an answer and those that are ready behind it: one for the small ones, and perhaps a large one.
fn gather(first: Finished, rest: &mut outbox::Receiver<Finished>) -> impl Iterator<Item = Bytes> + use<> {
    let (mut message, mut bytes, mut large) = (Answers::default(), 0, None);
    for Finished { id, outcome, memory } in [first].into_iter().chain(std::iter::from_fn(|| rest.try_next()))
    {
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
        let finished = Finished { id: 7, outcome: Ok(making.await), memory };
        let answers = vec![Answer { id: 7, result: Some(answer::Result::Reply(reply)) }];
        let expected = encode(&Answers { answers, ..Default::default() });
        assert!(gather(finished, &mut outbox::channel().1).eq([expected]));
    });
}
