//! The calls on their way from the port's threads to the gateway, and the replies on their way back.
//!
//! Waking a thread costs as much as a whole call does, so both cross in batches.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Instant,
};

use futures_util::task::AtomicWaker;
use keelhaul_gateway::{Call, Reply};
use keelhaul_protocol::api::Failure;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, oneshot},
};

use crate::{broker_quota::Permit, session::SessionTicket};

/// The port stops reading while the gateway has this many calls to take in: a few milliseconds' work.
const CALLS_MAX: usize = 2_048;

thread_local! {
    /// Each thread that makes calls has one runtime, for as long as the process lasts.
    static RUNTIME: &'static Handle = Box::leak(Box::new(Handle::current()));
}

/// Who waits for a reply.
pub enum Recipient {
    /// The permit lasts as long as the work does, even if the caller hangs up.
    Call(oneshot::Sender<Result<Reply, Failure>>, Option<Permit>),
    Session(SessionTicket),
}

/// Where a reply goes.
pub struct Ticket {
    recipient: Recipient,
    runtime: &'static Handle,
}

impl Ticket {
    pub(crate) fn answer(self, reply: Result<Reply, Failure>) {
        match self.recipient {
            Recipient::Call(sender, _permit) => drop(sender.send(reply)),
            Recipient::Session(ticket) => ticket.answer(reply),
        }
    }
}

pub struct QueuedCall {
    pub ticket: Ticket,
    pub call: Call,
    /// When it reached the socket. What it has waited since counts towards its deadline.
    pub since: Instant,
}

#[derive(Default)]
pub struct Inbox {
    calls: Mutex<Vec<QueuedCall>>,
    gateway: AtomicWaker,
    has_room: Notify,
}

impl Inbox {
    /// The gateway takes calls in this order.
    pub fn push(self: &Arc<Self>, recipient: Recipient, call: Call, since: Instant) {
        let runtime = RUNTIME.with(|&runtime| runtime);
        let mut calls = self.calls.lock();
        calls.push(QueuedCall { ticket: Ticket { recipient, runtime }, call, since });
        if calls.len() == 1 {
            drop(calls);
            // This runs after the tasks that are ready now have added their calls.
            let inbox = self.clone();
            runtime.spawn(async move { inbox.gateway.wake() });
        }
    }

    /// Puts all the calls that wait into an empty list.
    pub fn poll_take(&self, context: &mut Context<'_>, taken: &mut Vec<QueuedCall>) -> Poll<()> {
        self.gateway.register(context.waker());
        if taken.is_empty() {
            std::mem::swap(&mut *self.calls.lock(), taken);
        }
        if taken.len() >= CALLS_MAX {
            self.has_room.notify_waiters();
        }
        if taken.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    pub async fn room(&self) {
        let emptied = self.has_room.notified();
        if self.calls.lock().len() >= CALLS_MAX {
            emptied.await;
        }
    }
}

/// Has each reply given to its recipient on that one's own thread.
pub fn deliver(mut replies: Vec<(Ticket, Result<Reply, Failure>)>) {
    let answer_all =
        |replies: Vec<(Ticket, _)>| replies.into_iter().for_each(|(ticket, reply)| ticket.answer(reply));
    while let Some(&(Ticket { runtime, .. }, _)) = replies.first() {
        let theirs = replies.extract_if(.., |(ticket, _)| std::ptr::eq(ticket.runtime, runtime)).collect();
        if RUNTIME.with(|&own| std::ptr::eq(own, runtime)) {
            answer_all(theirs);
        } else {
            runtime.spawn(async move { answer_all(theirs) });
        }
    }
}

#[tokio::test]
async fn the_port_has_no_room_until_the_gateway_has_taken_its_backlog() {
    use futures_util::FutureExt;
    let (inbox, mut taken) = (Arc::<Inbox>::default(), Vec::new());
    for _ in 0..CALLS_MAX {
        assert!(inbox.room().now_or_never().is_some());
        inbox.push(Recipient::Call(oneshot::channel().0, None), Call::Ping, Instant::now());
    }
    let mut room = Box::pin(inbox.room());
    assert!(room.as_mut().now_or_never().is_none());
    std::future::poll_fn(|context| inbox.poll_take(context, &mut taken)).await;
    assert!(room.now_or_never().is_some() && taken.len() == CALLS_MAX);
}
