//! The caller's end of a stream.

use std::sync::atomic::Ordering;

use keelhaul_clearing::{Packed, Transaction};
use keelhaul_public_types::api::{REQUEST_BYTES_MAX, REQUEST_TRANSACTIONS_MAX};
use tokio::sync::oneshot;

use crate::{Client, Code, Failure, Results, driver::Command};

/// Two seconds of the fastest cluster. Past this, a client refuses by itself.
const OUTSTANDING_TRANSACTIONS_MAX: usize = 2_000_000;

/// One of a broker's numbered streams. Its requests are applied at most once, in the order submitted.
pub struct Stream {
    client: Client,
    id: usize,
}

impl Stream {
    pub(crate) fn open(client: Client, name: &str, next: u64) -> Self {
        let id = client.shared.streams_opened.fetch_add(1, Ordering::Relaxed);
        drop(client.commands.send(Command::Open {
            id,
            key: client.key.clone(),
            name: name.to_owned(),
            next,
        }));
        Self { client, id }
    }

    /// Submits up to 8,000 transactions, all or none. The request is on its way when this returns, so
    /// submit several before awaiting any.
    ///
    /// If the venue finds the request too costly to take whole, it is split and sent in order. Other brokers'
    /// transactions may then come between the pieces, and a failure after the first piece is `OutcomeUnknown`.
    ///
    /// # Errors
    /// Two failures leave it open whether the transactions ran. Any other means that they never will.
    ///
    /// - [`Code::OutcomeUnknown`]: the request was sent, and no answer came in time.
    /// - [`Code::AlreadyApplied`]: these transactions were applied long ago under these numbers, and
    ///   [`Client::stream_entry`] has their results. If the venue cannot read its store, the message says that it
    ///   could not compare them. The stream goes on after them.
    pub fn submit(
        &self,
        transactions: Packed<Transaction>,
    ) -> impl Future<Output = Result<Results, Failure>> + use<> {
        let (sender, result) = oneshot::channel();
        self.submit_then(transactions, move |results| drop(sender.send(results)));
        async { result.await.unwrap_or_else(|_| Err(Code::OutcomeUnknown.because("the runtime stopped"))) }
    }

    /// As [`Self::submit`], with a callback. It runs on the client's own task, and must not block.
    pub fn submit_then(
        &self,
        transactions: Packed<Transaction>,
        done: impl FnOnce(Result<Results, Failure>) + Send + 'static,
    ) {
        let count = transactions.len();
        if count == 0 {
            return done(Ok(Results::new()));
        }
        let too_large = count > REQUEST_TRANSACTIONS_MAX || transactions.bytes().len() > REQUEST_BYTES_MAX;
        let shared = self.client.shared.clone();
        let outstanding = shared.outstanding.fetch_add(count, Ordering::Relaxed);
        let done = Box::new(move |results: Result<Results, Failure>| {
            shared.outstanding.fetch_sub(count, Ordering::Relaxed);
            if let Some((seq, _)) = results.as_ref().ok().and_then(|results| results.last()) {
                shared.seen.fetch_max(seq.0, Ordering::Release);
            }
            done(results);
        });
        let command = if too_large {
            let failure = Code::TooLarge.because("a request holds at most 8,000 transactions and 6 MiB");
            Command::Refuse { id: self.id, failure, done }
        } else if outstanding > OUTSTANDING_TRANSACTIONS_MAX {
            let failure = Code::Overloaded.because("this client has too much in flight");
            Command::Refuse { id: self.id, failure, done }
        } else {
            Command::Submit { id: self.id, transactions, done }
        };
        drop(self.client.commands.send(command));
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        drop(self.client.commands.send(Command::Close { id: self.id }));
    }
}
