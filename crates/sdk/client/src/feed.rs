//! A broker's entries as they happen, from whichever gateway can give them.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use keelhaul_api_types as rpc;
use keelhaul_clearing::Seq;
use tokio::time::{sleep, timeout};
use tonic::Streaming;

use crate::{
    Client, Failure,
    transport::{CallError, unanswered},
};

/// A gateway sends something every second, so one that is silent for this long is left.
const SILENCE_MAX: Duration = Duration::from_millis(2_500);
/// The pause after every gateway has failed.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Every entry that a broker may see, once each and in order, whatever happens to the gateways.
pub struct Feed {
    client: Client,
    next: Seq,
    marks: bool,
    gateway: usize,
    replies: Option<Streaming<rpc::LogReply>>,
    /// Since when no gateway has moved it on, or shown that there is nothing more. A mere heartbeat shows neither.
    failing_since: Option<Instant>,
}

impl Client {
    /// This key's entries from a transaction on. To survive a restart, save [`Feed::position`] and [`Self::generation`]
    /// with your books, and go on through [`Self::saved_in`].
    pub fn feed(&self, from: Seq) -> Feed {
        let gateway = self.shared.preferred.load(Ordering::Relaxed);
        Feed { client: self.clone(), next: from, marks: false, gateway, replies: None, failing_since: None }
    }
}

impl Feed {
    /// This feed, with every `set_price` that is `ok` too, or without.
    #[must_use]
    pub fn with_marks(self, marks: bool) -> Self {
        Self { marks, replies: None, ..self }
    }

    /// The first transaction that has not been passed yet.
    pub fn position(&self) -> Seq {
        self.next
    }

    /// The next entries. It returns about once a second even if there are none, as the position may have moved.
    ///
    /// It fails if all gateways fail for the client's timeout, or if the key is refused. After a failure,
    /// or if the call is dropped, it can be called again.
    pub async fn next_entries(&mut self) -> Result<Vec<rpc::LogEntry>, Failure> {
        let shared = self.client.shared.clone();
        for attempt in 1_usize.. {
            let url = &shared.options.gateways[self.gateway];
            let failure = match timeout(SILENCE_MAX, self.receive(url)).await {
                Ok(Ok(reply)) => {
                    self.failing_since.take_if(|_| reply.caught_up() || reply.next > self.next.0);
                    self.next = Seq(reply.next);
                    return Ok(reply.entries);
                }
                Ok(Err(failure)) => failure,
                Err(_) => CallError::silence(url),
            };
            self.replies = None;
            self.gateway = (self.gateway + 1) % shared.gateways.len();
            let failure = match failure {
                CallError::Gateway(failure) => failure,
                CallError::Transport(cause) => unanswered([&cause]),
            };
            let failing_for = self.failing_since.get_or_insert_with(Instant::now).elapsed();
            if !failure.code.is_retryable() || failing_for >= shared.options.timeout {
                self.failing_since = None;
                return Err(failure);
            }
            if attempt.is_multiple_of(shared.gateways.len()) {
                sleep(RETRY_PAUSE).await;
            }
        }
        unreachable!("the timeout comes first")
    }

    async fn receive(&mut self, url: &str) -> Result<rpc::LogReply, CallError> {
        let (failed, ended) =
            (|status| CallError::of(url, &status), || CallError::at(url, "it ended the feed"));
        if let Some(replies) = &mut self.replies {
            return replies.message().await.map_err(failed)?.ok_or_else(ended);
        }
        let request = self.client.request(rpc::FeedRequest {
            from: self.next.0,
            marks: self.marks,
            ..Default::default()
        });
        let mut gateway = self.client.shared.gateways[self.gateway].clone();
        let response = gateway.feed(request).await;
        let replies = self.replies.insert(self.client.shared.open(response.map_err(failed)?));
        self.client.saved_in = self.client.generation();
        replies.message().await.map_err(failed)?.ok_or_else(ended)
    }
}
