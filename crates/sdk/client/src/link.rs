//! The connection to one gateway, and the judgement of its health.
//!
//! While anything is in flight every gateway is pinged. One that answers pings as soon as the others do is merely
//! busy, and sending its work elsewhere would only add load. One that is silent, or says that it has lost the
//! cluster, is left as soon as another is seen to be better. So is one that lags.

use std::time::{Duration, Instant};

use keelhaul_api_types::{
    Answers, MESSAGE_BYTES_MAX, Submission, Submissions, answer, failure_of, keelhaul_client::KeelhaulClient,
};
use keelhaul_clearing::{Outcome, Seq};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{
    Request,
    transport::{Certificate, Channel, ClientTlsConfig, Endpoint},
};

use crate::{Code, Failure, Results, latency_monitor::LatencyMonitor};

/// With the time to the next ping and the resend, losing a gateway stays under 100 ms. To leave one needlessly costs
/// only the resend.
const SILENCE_MAX: Duration = Duration::from_millis(25);
/// Another gateway must have answered this long after the silence began, or it may be the client that is cut off.
const WITNESS_DELAY: Duration = Duration::from_millis(15);
/// When the leader fails, all gateways lose the cluster and regain it, but their pings tell of it up to
/// this far apart. That is no reason to move.
const SKEW_MAX: Duration = Duration::from_millis(30);
/// A gateway that has just come back is busy with what piled up, and may go again.
const PROBATION: Duration = Duration::from_millis(500);
/// A refusal for overload is remembered for this long.
const REFUSAL_MEMORY: Duration = Duration::from_millis(200);
/// A gateway is swamped if it has lately refused for overload, and what is sent to it waits this long even to be refused.
const SWAMPED_QUEUEING: Duration = Duration::from_millis(40);
const REDIAL_PAUSE: Duration = Duration::from_millis(100);
/// A connection that carries nothing for this long is probed, and after as long again is made anew.
const KEEP_ALIVE: Duration = Duration::from_secs(3);
const WINDOW_BYTES: u32 = 16 << 20;
const QUEUE_MESSAGES_MAX: usize = 64;
/// A message is closed at this size.
const MESSAGE_BYTES: usize = 256 << 10;
/// What a submission takes besides its transactions, at most.
const ENVELOPE_BYTES: usize = 256;

pub type Rpc = KeelhaulClient<Channel>;

/// The answer to a ping.
pub struct Pong {
    connected: bool,
    ping_id: u64,
    log_round_trip: Duration,
}

/// What a link's task tells the driver.
pub enum Event {
    Opened(mpsc::Sender<Submissions>),
    Heard {
        answers: Vec<(u64, Result<Results, Failure>)>,
        pong: Option<Pong>,
    },
    Closed,
    /// The gateway does not know the client's key.
    Refused(Failure),
}

/// A connection that is made when first used, and again whenever it breaks.
pub fn dial(url: &str, ca: Option<&str>) -> Result<Rpc, Failure> {
    let unusable = |error| Code::Malformed.because(format_args!("cannot use the gateway {url}: {error}"));
    let mut endpoint = Endpoint::from_shared(url.to_owned())
        .map_err(unusable)?
        .connect_timeout(KEEP_ALIVE)
        .http2_keep_alive_interval(KEEP_ALIVE)
        .keep_alive_timeout(KEEP_ALIVE)
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES);
    if url.starts_with("https:") {
        let tls = ClientTlsConfig::new().ca_certificates(ca.map(Certificate::from_pem));
        endpoint = endpoint.tls_config(tls).map_err(unusable)?;
    }
    Ok(Rpc::new(endpoint.connect_lazy()).max_decoding_message_size(MESSAGE_BYTES_MAX))
}

/// A request that shows a key.
pub fn with_key<Message>(message: Message, key: &str) -> Request<Message> {
    let mut request = Request::new(message);
    // What cannot go in a header is no key, and the gateway will say so.
    if let Ok(bearer) = format!("Bearer {key}").parse() {
        request.metadata_mut().insert("authorization", bearer);
    }
    request
}

/// Keeps a session open to gateway number `link`, until the driver is gone.
pub async fn maintain(link: usize, mut rpc: Rpc, key: String, events: mpsc::Sender<(usize, Event)>) {
    let tell = async |event| drop(events.send((link, event)).await);
    let sessions = async {
        loop {
            let (sender, queue) = mpsc::channel(QUEUE_MESSAGES_MAX);
            drop(sender.try_send(Submissions { ping: true, ..Submissions::default() }));
            match rpc.session(with_key(ReceiverStream::new(queue), &key)).await {
                Ok(response) => {
                    let mut messages = response.into_inner();
                    tell(Event::Opened(sender)).await;
                    while let Ok(Some(answers)) = messages.message().await {
                        tell(decode(answers)).await;
                    }
                    tell(Event::Closed).await;
                }
                Err(status) => {
                    if let Some(failure) = failure_of(&status).filter(|failure| !failure.code.is_retryable())
                    {
                        tell(Event::Refused(failure)).await;
                    }
                }
            }
            tokio::time::sleep(REDIAL_PAUSE).await;
        }
    };
    tokio::select! {
        () = sessions => {}
        () = events.closed() => {}
    }
}

fn decode(Answers { answers, connected, ping_id, log_round_trip_us }: Answers) -> Event {
    let garbled = || Code::OutcomeUnknown.because("the gateway's answer cannot be read");
    let results_of = |result| match result {
        Some(answer::Result::Reply(reply)) => {
            let mut results = Results { outcomes: Vec::new(), replayed: reply.replayed };
            for run in reply.packed {
                let mut rest = &run.outcomes[..];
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
    Event::Heard { answers, pong: connected.map(|connected| Pong { connected, ping_id, log_round_trip }) }
}

/// The driver's end of an open session.
pub struct Link {
    sender: mpsc::Sender<Submissions>,
    pub outbox: Vec<Submission>,
    pub latency: LatencyMonitor,
    /// When the gateway last refused a request as `overloaded`.
    pub overloaded_at: Option<Instant>,
    /// When the first ping since the gateway last spoke was sent.
    pinged_at: Option<Instant>,
    /// What it last said of its touch with the cluster, when it began to say so, and when it last did.
    connected: bool,
    changed_at: Instant,
    confirmed_at: Instant,
}

impl Link {
    pub fn new(sender: mpsc::Sender<Submissions>, now: Instant) -> Self {
        Self {
            sender,
            outbox: Vec::new(),
            latency: LatencyMonitor::new(now),
            overloaded_at: None,
            pinged_at: None,
            connected: true,
            changed_at: now,
            confirmed_at: now,
        }
    }

    pub fn hear(&mut self, pong: Option<Pong>, now: Instant) {
        if self.is_silent(now) {
            self.changed_at = now;
        }
        self.pinged_at = None;
        if let Some(Pong { connected, ping_id, log_round_trip }) = pong {
            self.latency.hear_answer(ping_id, log_round_trip, now);
            if connected != self.connected {
                self.changed_at = now;
            }
            (self.connected, self.confirmed_at) = (connected, now);
        }
    }

    /// Lower is better, for a stream that is free to choose.
    pub fn rank(&self, now: Instant) -> impl Ord + use<> {
        (
            self.is_silent(now),
            !self.connected,
            now < self.changed_at + PROBATION,
            self.latency.is_avoided(now),
        )
    }

    /// Whether there is nothing at all against this gateway.
    pub fn is_sound(&self, now: Instant) -> bool {
        self.trouble(now).is_none() && now >= self.changed_at + PROBATION && !self.latency.is_avoided(now)
    }

    /// Whether a ping has gone unanswered for too long.
    pub fn is_silent(&self, now: Instant) -> bool {
        let silence_max = SILENCE_MAX.max(self.latency.busy_silence());
        self.pinged_at.is_some_and(|pinged_at| now > pinged_at + silence_max)
    }

    /// Whether the gateway is sent more than it can even refuse. That queue is in front of its admission, which cannot
    /// see it, and would grow until every answer was late. Pings stand in it too, so the client can.
    pub fn is_swamped(&self, now: Instant) -> bool {
        self.latency.queueing_last > SWAMPED_QUEUEING
            && self.overloaded_at.is_some_and(|overloaded_at| now < overloaded_at + REFUSAL_MEMORY)
    }

    /// Since when the gateway has been silent or cut off, if it is.
    pub fn trouble(&self, now: Instant) -> Option<Instant> {
        if self.is_silent(now) { self.pinged_at } else { (!self.connected).then_some(self.changed_at) }
    }

    /// Whether this gateway has answered a ping well after `time`.
    pub fn has_answered_since(&self, time: Instant, now: Instant) -> bool {
        !self.is_silent(now) && self.confirmed_at >= time + WITNESS_DELAY
    }

    /// Whether this gateway has been well at a time when one in trouble since `trouble` was not.
    pub fn outlasts(&self, trouble: Instant, now: Instant) -> bool {
        self.trouble(now).is_none() && self.confirmed_at >= trouble.max(self.changed_at) + SKEW_MAX
    }

    /// Sends the outbox, as far as there is room.
    pub fn flush(&mut self, mut ping: bool, now: Instant) {
        if ping {
            self.pinged_at.get_or_insert(now);
        }
        while ping || !self.outbox.is_empty() {
            let Ok(permit) = self.sender.try_reserve() else { return };
            let mut bytes = 0;
            let fitting = self.outbox.iter().take_while(|submission| {
                let has_room = bytes < MESSAGE_BYTES;
                bytes +=
                    ENVELOPE_BYTES + submission.request.as_ref().map_or(0, |request| request.packed.len());
                has_room
            });
            let count = fitting.count();
            let submissions = self.outbox.drain(..count).collect();
            permit.send(Submissions {
                submissions,
                ping: std::mem::take(&mut ping),
                ping_id: self.latency.ping_id(now),
            });
        }
    }
}

#[test]
fn a_gateway_whose_pings_have_lately_queued_may_be_silent_for_longer() {
    let (mut now, ms) = (Instant::now(), Duration::from_millis);
    let mut link = Link::new(mpsc::channel(1).0, now);
    let mut is_silent_after = |pings: u32, round_trip: Duration| {
        for _ in 0..pings {
            let pong = Pong { connected: true, ping_id: link.latency.ping_id(now), log_round_trip: ms(2) };
            now += round_trip;
            link.hear(Some(pong), now);
        }
        link.flush(true, now);
        link.is_silent(now + ms(50))
    };
    assert!(is_silent_after(100, ms(3)));
    assert!(!is_silent_after(1, ms(25)));
    assert!(is_silent_after(100, ms(3)));
}

#[test]
fn a_gateway_is_swamped_only_while_it_both_refuses_and_lets_pings_wait() {
    let (now, ms) = (Instant::now(), Duration::from_millis);
    let mut link = Link::new(mpsc::channel(1).0, now);
    link.latency.hear_answer(0, ms(2), now + ms(3));
    link.latency.hear_answer(0, ms(2), now + ms(150));
    assert!(!link.is_swamped(now + ms(150)), "it was only paused");
    link.overloaded_at = Some(now + ms(150));
    assert!(link.is_swamped(now + ms(160)) && !link.is_swamped(now + ms(400)));
    link.latency.hear_answer(link.latency.ping_id(now + ms(160)), ms(2), now + ms(170));
    assert!(!link.is_swamped(now + ms(170)), "it refuses promptly");
}
