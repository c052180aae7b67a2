//! A gRPC session: many submissions in each message, admitted in order and answered as they finish.
//!
//! Each submission holds some of its broker's memory until its answer is taken by the transport. While that is nearly spent,
//! a session is read no further until its client has read the answers that wait. It is not held back sooner, since a client
//! may send much before it reads anything.
//!
//! A session takes no more once that memory is spent, its key has ended, or the gateway is stopping. It then answers what
//! it has taken, and ends with the cause.
//!
//! Most messages are small, and need no wait. Those are taken as they are read from the socket, and their answers are
//! written to it by the task that brings them. Whatever is at all unusual is left to the ordinary way, through the library.

mod answers;

use std::{
    cell::RefCell,
    iter::from_fn,
    ops::ControlFlow,
    pin::pin,
    sync::Arc,
    task::Poll,
    time::{Duration, Instant},
};

use bytes::{Bytes, BytesMut};
use futures_util::{FutureExt, Stream, StreamExt, TryFutureExt, poll, stream};
use keelhaul_api_types::{Submission, Submissions};
use keelhaul_clearing::BrokerId;
use keelhaul_gateway::Call;
use keelhaul_http_server::{Shortcut, Traffic};
use keelhaul_protocol::{
    api::{Code, Failure},
    keys::{KeyGrant, KeyProof},
};
use prost::Message;
use smallvec::SmallVec;
use tokio::{spawn, sync::oneshot, time::sleep};

pub use self::answers::SessionTicket;
use self::answers::{Finished, Outcome, gather};
use crate::{
    caller::{Caller, KEY_CHECK_PERIOD, WriteAccess},
    grpc::{ARRIVAL_PRECISION, Messages, decode_with},
    handlers::submit::{self, Submitted},
    inbox::Recipient,
    memory::Memory,
    outbox,
    service::Service,
};

/// A session counts as at least this much, which its client may send before any of it is read.
const SESSION_BYTES: usize = 2 << 20;
/// What a submission or a ping takes besides its transactions, be its answer a refusal.
const ENVELOPE_BYTES: usize = 512;
/// What the task of a submission that is not plain takes, besides its steps.
const TASK_BYTES: usize = 1 << 10;
/// A few bytes make a submission, so a session also takes a turn after so many of those, which cost about this much.
const SUBMISSIONS_PER_TURN: u64 = 64;
const TURN_COST: Duration = Duration::from_micros(SUBMISSIONS_PER_TURN);
/// A session looks at its broker's memory after so many messages, submissions and transactions, which take under 1 MiB.
const ITEMS_PER_CHECK: usize = 1_024;

thread_local! {
    /// A request's transactions are a slice of this until they are checked, and so need no allocation of their own.
    static FRAME: RefCell<BytesMut> = RefCell::default();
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
    submission_count: u64,
    unchecked_items: usize,
    /// A wait for the client does not count towards the deadlines of the submissions that had arrived by its end.
    resumed_at: Instant,
}

/// Serves a session, until the client has stopped sending and has all its answers.
pub fn open(
    caller: &Arc<Caller>,
    mut messages: Messages,
    shortcut: Option<Shortcut>,
) -> Result<impl Stream<Item = Result<Bytes, Failure>> + use<>, Failure> {
    let is_venues = caller.write_access().is_ok_and(|access| access.broker == BrokerId::VENUE);
    // One of the venue's may bring a freeze, and so needs no room.
    if is_venues {
        caller.memory.cover(SESSION_BYTES)
    } else {
        caller.memory.add(SESSION_BYTES)?
    }
    let ((outbox, mut finished), (ended, end)) = (outbox::channel(shortcut), oneshot::channel());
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
        finished
            .poll_next(context)
            .map(|first| Some(gather(&mut [first?].into_iter().chain(from_fn(|| finished.try_next())))))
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
        let mut own_key = self.service.key_holder(self.key);
        let mut pace = Pace { submission_count: 0, unchecked_items: 0, resumed_at: self.caller.arrived_at };
        loop {
            let take = |bytes: &[u8], at| self.take_at_once(bytes, at, &mut own_key, &mut pace).is_some();
            messages.offer(take).await;
            // This is large, and would spread what every message needs of the task over many lines of the cache.
            if Box::pin(self.take_next(messages, &mut own_key, &mut pace)).await?.is_break() {
                return Ok(());
            }
        }
    }

    /// Takes a message of one frame whole, or does nothing if any part of it must wait, is refused or is not plain.
    fn take_at_once(
        &self,
        bytes: &[u8],
        arrived_at: Instant,
        mut own_key: impl FnMut() -> Result<KeyGrant, Failure>,
        pace: &mut Pace,
    ) -> Option<()> {
        // What a frame can grow to is small, and is gone before this thread does anything else.
        let copy = FRAME.with_borrow_mut(|room| {
            room.extend_from_slice(bytes);
            room.split().freeze()
        });
        let Submissions { submissions, ping, ping_id } = Submissions::decode(copy).ok()?;
        let count = pace.submission_count + submissions.len() as u64;
        let needs_turn = count / SUBMISSIONS_PER_TURN > pace.submission_count / SUBMISSIONS_PER_TURN;
        if needs_turn || self.service.ensure_running().is_err() || self.brokers_memory.is_nearly_spent() {
            return None;
        }
        let mut calls = SmallVec::<[_; 2]>::new();
        if ping {
            calls.push((self.ticket(ping_id).ok()?, Call::Ping));
        }
        for Submission { id, key, request } in submissions {
            let request = request.filter(submit::may_be_plain_and_quick)?;
            let request = submit::pack_message(self.access(&key, &mut own_key)?.ok()?, request).ok()?;
            let ticket = SessionTicket { packed: request.packed, ..self.ticket(id).ok()? };
            (request.is_plain() && request.is_ready(&self.service))
                .then(|| request.reserve(&ticket.memory))?
                .ok()?;
            calls.push((ticket, Call::Submit(request.submission)));
        }
        pace.submission_count = count;
        for (ticket, call) in calls {
            self.service.inbox().push(Recipient::Session(ticket), call, arrived_at.max(pace.resumed_at));
        }
        Some(())
    }

    /// Takes the next message, whatever it needs.
    async fn take_next(
        &self,
        messages: &mut Messages,
        mut own_key: impl FnMut() -> Result<KeyGrant, Failure>,
        pace: &mut Pace,
    ) -> Result<ControlFlow<()>, Failure> {
        let (Caller { connection, memory, .. }, service) = (&*self.caller, &self.service);
        let Some((bytes, arrived_at)) = messages.next(memory).await? else {
            return Ok(ControlFlow::Break(()));
        };
        service.ensure_running()?;
        let decoded = Arc::new(self.brokers_memory.reserve_with(0, self.is_venues)?);
        let room = decoded.clone();
        let decoding = pin!(decode_with(&self.caller, bytes, move |bytes| room.add(bytes)));
        let Submissions { submissions, ping, ping_id } = messages.read_during(memory, decoding).await?;
        if ping {
            service.inbox().push(Recipient::Session(self.ticket(ping_id)?), Call::Ping, arrived_at);
        }
        for submission in submissions {
            pace.submission_count += 1;
            if pace.submission_count.is_multiple_of(SUBMISSIONS_PER_TURN) {
                messages
                    .read_during(memory, pin!(connection.take_turn(Traffic::Calls, TURN_COST).map(Ok)))
                    .await?;
            }
            let access = self.access(&submission.key, &mut own_key);
            let taking = pin!(self.take(submission, access, arrived_at.max(pace.resumed_at)));
            pace.unchecked_items += messages.read_during(memory, taking).await?;
            self.keep_pace(pace, messages).await?;
        }
        self.keep_pace(pace, messages).await.map(ControlFlow::Continue)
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
