//! A gRPC session: many submissions in each message, admitted in order and answered as they finish.
//!
//! Each submission holds some of its broker's memory until its answer is taken by the transport. A session takes no
//! more once that memory is spent, its key has ended or the gateway is stopping.
//! It then answers what it has taken, and ends with the cause.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures_util::{Stream, StreamExt, stream};
use keelhaul_api_types::{Answer, Answers, Submission, Submissions, SubmitReply, answer, status_of};
use keelhaul_gateway::{Call, Reply};
use keelhaul_http_server::spawn;
use keelhaul_protocol::api::{Code, Failure};
use keelhaul_protocol::keys::KeyProof;
use tokio::{
    sync::{mpsc, oneshot},
    time::sleep,
};
use tonic::{Status, Streaming};

use crate::{
    broker_quota::QUEUED_CALLS_MAX,
    caller::{Caller, Writer},
    gateway_node::{Replies, SessionSender, SessionTicket, Ticket},
    handlers::{dry_run::dry_run, legs::LegsWanted, submit},
    memory::out_of_memory,
    open_call::KEY_CHECK_PERIOD,
    service::{Service, wrong_reply_kind},
};

/// What a submission or a ping takes besides its transactions, be its answer a refusal.
const ENVELOPE_BYTES: usize = 512;
/// The most bursts of replies that go in one message.
const BURSTS_MAX: usize = 16;
/// One message can hold 160,000 submissions. They go to the gateway's thread in pieces, with others' calls between.
const PIECE_CALLS_MAX: usize = QUEUED_CALLS_MAX as usize / 4;

struct Session {
    service: Service,
    caller: Caller,
    sender: SessionSender,
    /// For the answers that come later: those with legs, and those of dry runs.
    late_sender: mpsc::UnboundedSender<(Result<SubmitReply, Failure>, SessionTicket)>,
}

/// Serves a session, until the client has stopped sending and has all its answers.
pub fn open(
    service: Service,
    caller: Caller,
    messages: Streaming<Submissions>,
) -> impl Stream<Item = Result<Answers, Status>> {
    let (sender, replies) = mpsc::unbounded_channel();
    let (late_sender, mut late) = mpsc::unbounded_channel();
    let session = Session { service, caller, sender: Arc::new(sender), late_sender };
    let (ended, taking) = oneshot::channel();
    spawn(async move {
        drop(ended.send(tokio::select! {
            end = session.take_all(messages) => end,
            end = session.key_end() => end,
            end = session.service.run_until_stopped() => end,
        }));
    });
    let cause = stream::once(taking).filter_map(async |end| Some(Err(status_of(end.ok()?.err()?))));
    let prompt = stream::unfold(replies, |mut replies| async move {
        let mut bursts = Vec::new();
        let is_open = replies.recv_many(&mut bursts, BURSTS_MAX).await > 0;
        is_open.then(|| (Ok(gather(bursts)), replies))
    });
    let late = stream::poll_fn(move |context| late.poll_recv(context));
    stream::select(
        prompt,
        late.map(|(reply, ticket)| {
            let result =
                reply.map_or_else(|failure| answer::Result::Error(failure.into()), answer::Result::Reply);
            Ok(Answers {
                answers: vec![Answer { id: ticket.id, result: Some(result) }],
                ..Answers::default()
            })
        }),
    )
    .chain(cause)
}

impl Session {
    async fn key_end(&self) -> Result<(), Failure> {
        loop {
            sleep(KEY_CHECK_PERIOD).await;
            self.service.authenticate(&self.caller.key)?;
        }
    }

    async fn take_all(&self, mut messages: Streaming<Submissions>) -> Result<(), Failure> {
        while let Ok(Some(message)) = messages.message().await {
            self.caller.call.arrived_bytes.store(0, Relaxed);
            self.take(message).await?;
        }
        if self.caller.call.was_cut.load(Relaxed) { Err(out_of_memory()) } else { Ok(()) }
    }

    async fn take(&self, message: Submissions) -> Result<(), Failure> {
        let requests = message.submissions.iter().filter_map(|submission| submission.request.as_ref());
        let decoded_bytes = message.submissions.capacity() * size_of::<Submission>()
            + requests.map(submit::decoded_bytes).sum::<usize>();
        let _decoded = self.caller.quota.memory.reserve(decoded_bytes)?;
        let mut calls = Vec::with_capacity(PIECE_CALLS_MAX.min(message.submissions.len() + 1));
        if message.ping {
            let ticket = self.ticket(message.ping_id, false, 0)?;
            calls.push((Ticket::Session(self.sender.clone(), ticket), Call::Ping));
        }
        for Submission { id, key, request } in message.submissions {
            let request = request.unwrap_or_default();
            let (packed, legs, is_dry_run) = (!request.packed.is_empty(), request.legs(), request.dry_run());
            // The key is checked every time, as it may be revoked while the session lasts.
            let key = if key.is_empty() { self.caller.key } else { KeyProof::of(&key) };
            let checked = async {
                let writer = Writer::new(key, self.service.authenticate(&key)?)?;
                submit::check_message(&self.service, writer, request).await
            };
            let checked = checked.await;
            let bytes = checked
                .as_ref()
                .map_or(0, |submission| submit::held_bytes(submission, packed && !legs && !is_dry_run));
            let ticket = self.ticket(id, packed, bytes)?;
            match checked {
                Ok(submission) if is_dry_run => self.start_dry_run(ticket, submission),
                Ok(submission) if legs => calls.push(self.submit_with_legs(ticket, submission)),
                Ok(submission) => {
                    calls.push((Ticket::Session(self.sender.clone(), ticket), Call::Submit(submission)))
                }
                Err(failure) => drop(self.sender.send(vec![(ticket, Err(failure))])),
            }
            if calls.len() == PIECE_CALLS_MAX {
                self.hand_over(std::mem::take(&mut calls)).await?;
            }
        }
        self.hand_over(calls).await
    }

    /// The call keeps its place among the session's others, and a task of its own waits for the rest.
    fn submit_with_legs(
        &self,
        ticket: SessionTicket,
        submission: keelhaul_gateway::Submission,
    ) -> (Ticket, Call) {
        let (legs, late_sender) =
            (LegsWanted::new(&self.service, submission.broker), self.late_sender.clone());
        let (sender, reply) = oneshot::channel();
        spawn(async move {
            let reply = match reply.await {
                Ok(Ok(Reply::Results(results, provenance))) => {
                    legs.add_to(submit::acknowledge(&results, &provenance, false), &ticket.memory).await
                }
                Ok(Ok(_)) => wrong_reply_kind(),
                Ok(Err(failure)) => Err(failure),
                Err(_) => Err(Code::OutcomeUnknown.because("the gateway has stopped, or is too far behind")),
            };
            drop(late_sender.send((reply, ticket)));
        });
        (Ticket::Call(sender, None), Call::Submit(submission))
    }

    fn start_dry_run(&self, ticket: SessionTicket, submission: keelhaul_gateway::Submission) {
        let (service, late_sender) = (self.service.clone(), self.late_sender.clone());
        tokio::spawn(async move {
            late_sender.send((dry_run(&service, submission, &ticket.memory).await, ticket)).ok()
        });
    }

    fn ticket(&self, id: u64, packed: bool, bytes: usize) -> Result<SessionTicket, Failure> {
        Ok(SessionTicket { id, packed, memory: self.caller.quota.memory.reserve(ENVELOPE_BYTES + bytes)? })
    }

    async fn hand_over(&self, calls: Vec<(Ticket, Call)>) -> Result<(), Failure> {
        let places = self.caller.quota.places_in_queue(calls.len()).await;
        let ids = calls.iter().filter_map(|call| match call {
            (Ticket::Session(_, ticket), Call::Submit(_)) => Some(ticket.id),
            _ => None,
        });
        let ids: Vec<_> = ids.collect();
        if let Err(failure) = self.service.send_calls(calls, Some(places)) {
            let refuse = |id| Ok((self.ticket(id, false, 0)?, Err(failure.clone())));
            drop(self.sender.send(ids.into_iter().map(refuse).collect::<Result<_, Failure>>()?));
        }
        Ok(())
    }
}

fn gather(bursts: Vec<Replies>) -> Answers {
    let mut message = Answers::default();
    for (ticket, reply) in bursts.into_iter().flatten() {
        let result = match reply {
            Ok(Reply::Results(results, provenance)) => {
                answer::Result::Reply(submit::acknowledge(&results, &provenance, ticket.packed))
            }
            Ok(pong) => {
                let Reply::Pong { is_connected, log_round_trip, oldest_wait } = pong else {
                    panic!("a session makes only submissions and pings")
                };
                message.connected = Some(is_connected);
                message.log_round_trip_us = log_round_trip.as_micros() as u64;
                message.oldest_wait_us = oldest_wait.as_micros() as u64;
                message.ping_id = ticket.id;
                continue;
            }
            Err(failure) => answer::Result::Error(failure.into()),
        };
        message.answers.push(Answer { id: ticket.id, result: Some(result) });
    }
    message
}
