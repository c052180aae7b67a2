//! The caller's end of a submission: with an id, or on a stream.

use std::sync::{Arc, atomic::Ordering};

use keelhaul_clearing::{Noted, Packed, Transaction};
use keelhaul_public_types::api::{Progress, REQUEST_BYTES_MAX, REQUEST_TRANSACTIONS_MAX};
use tokio::sync::oneshot;

use crate::{
    Client, Code, Failure, RequestId, Results, Shared,
    driver::{Command, StreamStart},
    mailbox::Mailbox,
    queue::CallersId,
    split_request::Done,
};

/// Two seconds of the fastest cluster. Past this, a client refuses by itself.
const OUTSTANDING_TRANSACTIONS_MAX: usize = 2_000_000;

/// The way to one of the driver's queues, which holds the requests of one stream, or those of one key that have ids.
pub(crate) struct QueueHandle {
    shared: Arc<Shared>,
    mailbox: Mailbox,
    queue: usize,
}

impl QueueHandle {
    pub fn open(shared: Arc<Shared>, mailbox: Mailbox, key: Arc<str>, stream: Option<StreamStart>) -> Self {
        let kind = usize::from(stream.is_some());
        let count = shared.queues_opened[kind].fetch_add(1, Ordering::Relaxed);
        let (queue, home) = (2 * count + kind, count % shared.gateways.len());
        mailbox.command(Command::Open { queue, home, key, stream });
        Self { shared, mailbox, queue }
    }

    /// Opens another queue of the same driver.
    pub fn sibling(&self, key: Arc<str>, stream: Option<StreamStart>) -> Self {
        Self::open(self.shared.clone(), self.mailbox.clone(), key, stream)
    }

    fn submit(
        &self,
        id: Option<CallersId>,
        transactions: Noted,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        let (sender, result) = oneshot::channel();
        self.submit_then(id, transactions, move |results| drop(sender.send(results)));
        async { result.await.unwrap_or_else(|_| Err(Code::OutcomeUnknown.because("the runtime stopped"))) }
    }

    fn submit_then(
        &self,
        id: Option<CallersId>,
        transactions: Noted,
        done: impl FnOnce(Result<Results, Failure>) + Send + 'static,
    ) {
        let (count, queue) = (transactions.len(), self.queue);
        if count == 0 {
            return done(match id.filter(|it| it.was_sent) {
                // No results would say that nothing was applied under the id.
                Some(CallersId { id, .. }) => Err(Failure {
                    progress: Some(Progress { id, confirmed: Vec::new(), refusal: None }.into()),
                    ..Code::OutcomeUnknown.because("a resend needs the request's transactions")
                }),
                None => Ok(Results::default()),
            });
        }
        let too_large = count > REQUEST_TRANSACTIONS_MAX || transactions.size_bytes() > REQUEST_BYTES_MAX;
        let shared = self.shared.clone();
        let outstanding = shared.outstanding.fetch_add(count, Ordering::Relaxed);
        let done: Done = Box::new(move |results| {
            shared.outstanding.fetch_sub(count, Ordering::Relaxed);
            done(results);
        });
        let command = if too_large {
            let failure =
                Code::TooLarge.because("a request holds at most 8,000 transactions and 6 MiB").for_good();
            Command::Refuse { queue, failure, done }
        } else if outstanding > OUTSTANDING_TRANSACTIONS_MAX && !id.is_some_and(|it| it.was_sent) {
            let failure = Code::Overloaded.because("this client has too much in flight");
            Command::Refuse { queue, failure, done }
        } else {
            Command::Submit { queue, id, transactions, done }
        };
        self.mailbox.command(command);
    }
}

impl Drop for QueueHandle {
    fn drop(&mut self) {
        self.mailbox.command(Command::Close { queue: self.queue });
    }
}

impl Client {
    /// Submits up to 8,000 transactions under a new id, to be applied once, all or none. The request is on its way
    /// when this returns. Any number of threads may submit at once, and there is no order among their requests.
    ///
    /// If the venue finds the request too costly to take whole, it is split and sent in order. Other transactions may
    /// then come between the pieces, and a failure after the first piece is `OutcomeUnknown`.
    ///
    /// # Errors
    /// [`Code::OutcomeUnknown`] means that no answer came in time. Its [`Failure::progress`] has the id with which to
    /// [`Self::resend`], and the results of any pieces so far. Any other failure means that the transactions never will be
    /// applied.
    pub fn submit(
        &self,
        transactions: Packed<Transaction>,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.submit_noted(transactions.into())
    }

    /// As [`Self::submit`], for transactions that have a `reference` or a `memo`.
    pub fn submit_noted(
        &self,
        transactions: Noted,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.requests.submit(None, transactions)
    }

    /// As [`Self::submit`], with a callback. It runs on the client's own task, and must not block.
    pub fn submit_then(
        &self,
        transactions: Packed<Transaction>,
        done: impl FnOnce(Result<Results, Failure>) + Send + 'static,
    ) {
        self.submit_noted_then(transactions.into(), done);
    }

    /// As [`Self::submit_then`], with notes.
    pub fn submit_noted_then(
        &self,
        transactions: Noted,
        done: impl FnOnce(Result<Results, Failure>) + Send + 'static,
    ) {
        self.requests.submit_then(None, transactions, done);
    }

    /// As [`Self::submit`], with an id from [`crate::new_id`]. Store the id first, and after a crash any process
    /// may [`Self::resend`] the request.
    ///
    /// # Errors
    /// A refusal says that this call added nothing, but not that no earlier one did.
    pub fn submit_with_id(
        &self,
        id: RequestId,
        transactions: Packed<Transaction>,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.submit_noted_with_id(id, transactions.into())
    }

    /// As [`Self::submit_with_id`], with notes.
    pub fn submit_noted_with_id(
        &self,
        id: RequestId,
        transactions: Noted,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.requests.submit(Some(CallersId { id, was_sent: false }), transactions)
    }

    /// As [`Self::submit_with_id`], for a request that may have been sent before. It is applied only once.
    ///
    /// # Errors
    /// It is refused only if no earlier copy can have been applied either.
    pub fn resend(
        &self,
        id: RequestId,
        transactions: Packed<Transaction>,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.resend_noted(id, transactions.into())
    }

    /// As [`Self::resend`], with the notes that the request had.
    pub fn resend_noted(
        &self,
        id: RequestId,
        transactions: Noted,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.requests.submit(Some(CallersId { id, was_sent: true }), transactions)
    }
}

/// One of a broker's numbered streams. Its requests are applied at most once, in the order submitted.
pub struct Stream(pub(crate) QueueHandle);

impl Stream {
    /// As [`Client::submit`], but after all that was submitted to this stream before. Submit several before awaiting
    /// any. If [`Results::replayed`] is set, somebody else has used these numbers for the same transactions,
    /// and with [`Results::maybe_replayed`] somebody may have.
    ///
    /// # Errors
    /// Two failures leave it open whether the transactions ran. Any other means that they never will.
    ///
    /// - [`Code::OutcomeUnknown`]: the request was sent, now or before a crash, and no results came in time.
    /// - [`Code::AlreadyApplied`]: these numbers were used long ago, and the venue cannot read its store to say for
    ///   what. The stream goes on after them.
    pub fn submit(
        &self,
        transactions: Packed<Transaction>,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.submit_noted(transactions.into())
    }

    /// As [`Self::submit`], for transactions that have a `reference` or a `memo`.
    pub fn submit_noted(
        &self,
        transactions: Noted,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        self.0.submit(None, transactions)
    }

    /// As [`Self::submit`], with a callback. It runs on the client's own task, and must not block.
    pub fn submit_then(
        &self,
        transactions: Packed<Transaction>,
        done: impl FnOnce(Result<Results, Failure>) + Send + 'static,
    ) {
        self.submit_noted_then(transactions.into(), done);
    }

    /// As [`Self::submit_then`], with notes.
    pub fn submit_noted_then(
        &self,
        transactions: Noted,
        done: impl FnOnce(Result<Results, Failure>) + Send + 'static,
    ) {
        self.0.submit_then(None, transactions, done);
    }
}
