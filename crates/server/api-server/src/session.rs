//! A gRPC session: many submissions in each message, admitted in order and answered as they finish.
//!
//! Each submission holds some of the session's credit until its answer is taken by the transport. So a
//! client that stops reading is soon no longer read from.

use std::sync::Arc;

use futures_util::{Stream, stream};
use keelhaul_api_types::{Answer, Answers, Submission, Submissions, answer};
use keelhaul_gateway::{Call, Reply, key_hash};
use tokio::sync::{Semaphore, mpsc};
use tonic::{Status, Streaming};

use crate::{
    caller::Caller,
    gateway_node::{Replies, SessionSender, SessionTicket, Ticket},
    handlers::submit,
    service::Service,
};

/// In transactions: a second's worth at a gateway's highest rate, and some.
const CREDIT: usize = 500_000;
/// What a submission or a ping takes of that, besides its transactions.
const ENVELOPE_CREDIT: usize = 4;
/// The most bursts of replies that go in one message.
const BURSTS_MAX: usize = 16;

struct Session {
    service: Service,
    caller: Caller,
    sender: SessionSender,
    credit: Arc<Semaphore>,
}

/// Serves a session, until the client has stopped sending and has all its answers.
pub fn open(
    service: Service,
    caller: Caller,
    mut messages: Streaming<Submissions>,
) -> impl Stream<Item = Result<Answers, Status>> {
    let (sender, replies) = mpsc::unbounded_channel();
    let session =
        Session { service, caller, sender: Arc::new(sender), credit: Arc::new(Semaphore::new(CREDIT)) };
    tokio::spawn(async move {
        while let Ok(Some(message)) = messages.message().await {
            session.take(message).await;
        }
    });
    stream::unfold(replies, |mut replies| async move {
        let mut bursts = Vec::new();
        let is_open = replies.recv_many(&mut bursts, BURSTS_MAX).await > 0;
        is_open.then(|| (Ok(gather(bursts)), replies))
    })
}

impl Session {
    async fn take(&self, message: Submissions) {
        let mut calls = Vec::with_capacity(message.submissions.len() + 1);
        if message.ping {
            let ticket = self.ticket(message.ping_id, false, 0, &mut calls).await;
            calls.push((Ticket::Session(self.sender.clone(), ticket), Call::Ping));
        }
        for Submission { id, key, request } in message.submissions {
            let request = request.unwrap_or_default();
            let packed = !request.packed.is_empty();
            // The key is checked every time, as it may be revoked while the session lasts.
            let key = if key.is_empty() { self.caller.key } else { key_hash(&key) };
            let checked = async {
                submit::check_message(&self.service, self.service.authenticate(&key)?, request).await
            };
            let checked = checked.await;
            let count = checked.as_ref().map_or(0, |submission| submission.transactions.len());
            let ticket = self.ticket(id, packed, count, &mut calls).await;
            match checked {
                Ok(submission) => {
                    calls.push((Ticket::Session(self.sender.clone(), ticket), Call::Submit(submission)))
                }
                Err(failure) => drop(self.sender.send(vec![(ticket, Err(failure))])),
            }
        }
        self.hand_over(calls);
    }

    /// Takes credit. Before waiting for it, hands over the calls that hold some.
    async fn ticket(
        &self,
        id: u64,
        packed: bool,
        count: usize,
        calls: &mut Vec<(Ticket, Call)>,
    ) -> SessionTicket {
        let needed = count + ENVELOPE_CREDIT;
        if self.credit.available_permits() < needed {
            self.hand_over(std::mem::take(calls));
        }
        SessionTicket {
            id,
            packed,
            _credit: self.credit.clone().acquire_many_owned(needed as u32).await.ok(),
        }
    }

    fn hand_over(&self, calls: Vec<(Ticket, Call)>) {
        let ids = calls.iter().filter_map(|call| match call {
            (Ticket::Session(_, ticket), Call::Submit(_)) => Some(ticket.id),
            _ => None,
        });
        let ids: Vec<_> = ids.collect();
        if let Err(failure) = self.service.send_calls(calls) {
            let refuse = |id| {
                let credit = self.credit.clone().try_acquire_many_owned(ENVELOPE_CREDIT as u32).ok();
                (SessionTicket { id, packed: false, _credit: credit }, Err(failure.clone()))
            };
            drop(self.sender.send(ids.into_iter().map(refuse).collect()));
        }
    }
}

fn gather(bursts: Vec<Replies>) -> Answers {
    let mut message = Answers::default();
    for (ticket, reply) in bursts.into_iter().flatten() {
        let result = match reply {
            Ok(Reply::Results(results, timing)) => {
                answer::Result::Reply(submit::acknowledge(&results, timing, ticket.packed))
            }
            Ok(pong) => {
                let Reply::Pong { is_connected, log_round_trip } = pong else {
                    panic!("a session makes only submissions and pings")
                };
                message.connected = Some(is_connected);
                message.log_round_trip_us = log_round_trip.as_micros() as u64;
                message.ping_id = ticket.id;
                continue;
            }
            Err(failure) => answer::Result::Error(failure.into()),
        };
        message.answers.push(Answer { id: ticket.id, result: Some(result) });
    }
    message
}
