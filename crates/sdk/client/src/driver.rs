//! The one task that owns a client's queues of requests, and decides which gateway each of them uses.
//!
//! A queue stays on one session while it has requests in flight, as only there is a stream's order kept.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use keelhaul_api_types::Submission;
use keelhaul_clearing::{Packed, Transaction};
use keelhaul_timing::CLIENT_ATTEMPT_TIMEOUT;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;

use crate::{
    Code, Failure, RequestId, Shared, latency_monitor,
    link::{self, Event, Link},
    queue::Queue,
    split_request::Done,
};

/// How often gateways are pinged and timers looked at, while anything is in flight.
const TICK: Duration = Duration::from_millis(10);
/// A new session is pinged for this long, so that a distant gateway is known before the first request.
const WARM_UP: Duration = Duration::from_millis(250);
/// A move sends all that is in flight again, which can keep the next gateway silent for a moment. To move on from
/// that one too would send it all once more.
const STAY_AFTER_MOVE: Duration = Duration::from_millis(300);
const QUEUE_EVENTS_MAX: usize = 1024;
const BURST_MAX: usize = 4096;

/// What callers tell the driver.
pub enum Command {
    Open { queue: usize, key: Arc<str>, stream: Option<(String, u64)> },
    Submit { queue: usize, id: Option<RequestId>, transactions: Packed<Transaction>, done: Done },
    Refuse { queue: usize, failure: Failure, done: Done },
    Close { queue: usize },
}

struct RoutedQueue {
    key: Arc<str>,
    requests: Queue,
    link: usize,
    /// It stays on its link until then, unless that closes.
    stays_until: Instant,
    is_closed: bool,
}

struct Attempt {
    queue: usize,
    key: u64,
    sent_at: Instant,
}

struct Driver {
    shared: Arc<Shared>,
    links: Vec<Option<Link>>,
    queues: FxHashMap<usize, RoutedQueue>,
    /// The queues that may have something to send.
    ready: FxHashSet<usize>,
    attempts: FxHashMap<u64, Attempt>,
    attempts_made: u64,
    tick_at: Option<Instant>,
    /// Gateways are pinged until then even if nothing is in flight.
    ping_until: Instant,
}

pub fn spawn(shared: Arc<Shared>) -> mpsc::UnboundedSender<Command> {
    let (command_sender, commands) = mpsc::unbounded_channel();
    let (event_sender, events) = mpsc::channel(QUEUE_EVENTS_MAX);
    for (link, rpc) in shared.gateways.iter().enumerate() {
        tokio::spawn(link::maintain(link, rpc.clone(), shared.options.key.clone(), event_sender.clone()));
    }
    let links = shared.gateways.iter().map(|_| None).collect();
    let (queues, ready, attempts) = Default::default();
    let driver = Driver {
        shared,
        links,
        queues,
        ready,
        attempts,
        attempts_made: 0,
        tick_at: None,
        ping_until: Instant::now(),
    };
    tokio::spawn(driver.run(commands, events));
    command_sender
}

impl Driver {
    async fn run(
        mut self,
        mut commands: mpsc::UnboundedReceiver<Command>,
        mut events: mpsc::Receiver<(usize, Event)>,
    ) {
        let (mut new_commands, mut is_held, mut flush_at) = (Vec::new(), true, Instant::now());
        while is_held || self.tick_at.is_some() {
            let wake_at = if self.ready.is_empty() { self.tick_at } else { Some(flush_at) };
            let alarm = tokio::time::sleep_until(wake_at.unwrap_or(flush_at).into());
            tokio::select! {
                count = commands.recv_many(&mut new_commands, BURST_MAX), if is_held => is_held = count > 0,
                Some((link, event)) = events.recv() => self.handle_event(link, event, Instant::now()),
                () = alarm, if wake_at.is_some() => {}
            }
            // All that has arrived is heard before any gateway is judged to be silent.
            let now = Instant::now();
            for _ in 0..events.len() {
                let Ok((link, event)) = events.try_recv() else { break };
                self.handle_event(link, event, now);
            }
            new_commands.drain(..).for_each(|command| self.handle_command(command, now));
            let is_tick = self.tick_at.is_some_and(|tick_at| tick_at <= now);
            if is_tick {
                self.tick(now);
            }
            if is_tick || (flush_at <= now && !self.ready.is_empty()) {
                self.flush(is_tick && self.tick_at.is_some(), now);
                flush_at = now + self.shared.options.linger;
            }
        }
    }

    fn handle_command(&mut self, command: Command, now: Instant) {
        let options = &self.shared.options;
        match command {
            Command::Open { queue, key, stream } => {
                let (requests, link) = (Queue::new(stream, options.on_refusal), queue / 2 % self.links.len());
                self.queues
                    .insert(queue, RoutedQueue { key, requests, link, stays_until: now, is_closed: false });
            }
            Command::Submit { queue, id, transactions, done } => {
                let deadline = now + options.timeout;
                self.routed(queue).requests.push(id, transactions, done, deadline);
                self.ready.insert(queue);
            }
            Command::Refuse { queue, failure, done } => self.routed(queue).requests.refuse(failure, done),
            Command::Close { queue } => self.routed(queue).is_closed = true,
        }
        self.tick_at.get_or_insert(now);
    }

    fn routed(&mut self, id: usize) -> &mut RoutedQueue {
        self.queues.get_mut(&id).expect("a queue gives commands only while it is open")
    }

    fn handle_event(&mut self, link: usize, event: Event, now: Instant) {
        match event {
            Event::Opened(sender) => {
                self.links[link] = Some(Link::new(sender, now));
                self.ping_until = now + WARM_UP;
                self.tick_at.get_or_insert(now);
            }
            Event::Heard { answers, pong } => {
                let link = self.links[link].as_mut().expect("a link is opened before it is heard");
                link.hear(pong, now);
                for (id, result) in answers {
                    if matches!(&result, Err(failure) if failure.code == Code::Overloaded) {
                        link.overloaded_at = Some(now);
                    }
                    let Some(attempt) = self.attempts.remove(&id) else { continue };
                    let Some(routed) = self.queues.get_mut(&attempt.queue) else { continue };
                    routed.requests.answer(attempt.key, id, result, now);
                    if routed.requests.is_holding_back() {
                        self.ready.insert(attempt.queue);
                    }
                }
            }
            Event::Refused(failure) if self.links.iter().all(Option::is_none) => {
                self.queues.values_mut().for_each(|routed| routed.requests.fail_all(&failure));
            }
            Event::Refused(_) => {}
            Event::Closed => {
                self.links[link] = None;
                for (&id, routed) in self.queues.iter_mut().filter(|(_, routed)| routed.link == link) {
                    routed.requests.abandon(now);
                    self.ready.insert(id);
                }
            }
        }
    }

    fn tick(&mut self, now: Instant) {
        for (id, attempt) in
            self.attempts.extract_if(|_, attempt| now > attempt.sent_at + CLIENT_ATTEMPT_TIMEOUT)
        {
            if let Some(routed) = self.queues.get_mut(&attempt.queue) {
                let failure = Code::OutcomeUnknown.because("the gateway did not answer");
                routed.requests.answer(attempt.key, id, Err(failure), now);
            }
        }
        latency_monitor::review(self.links.iter_mut().flatten().map(|link| &mut link.latency), now);
        self.tick_at = (now < self.ping_until).then_some(now + TICK);
        self.queues.retain(|&id, routed| {
            routed.requests.expire(now);
            let is_awaited = routed.requests.is_awaited();
            if is_awaited || !(routed.is_closed || routed.requests.is_drained()) {
                self.ready.insert(id);
                self.tick_at = Some(now + TICK);
            }
            is_awaited || !routed.is_closed
        });
    }

    fn flush(&mut self, ping: bool, now: Instant) {
        for id in self.ready.drain() {
            let Some(routed) = self.queues.get_mut(&id) else { continue };
            let Some(chosen) = choose_link(&self.links, id / 2, routed, now) else { continue };
            if std::mem::replace(&mut routed.link, chosen) != chosen && !routed.requests.is_drained() {
                routed.stays_until = now + STAY_AFTER_MOVE;
                routed.requests.abandon(now);
            }
            let link = self.links[chosen].as_mut().expect("only an open link is chosen");
            if link.is_swamped(now) {
                let failure = Code::Overloaded.because("the gateway is offered more than it can answer");
                routed.requests.refuse_waiting(&failure);
            }
            routed.requests.poll(now, |key, request| {
                self.attempts_made += 1;
                self.attempts.insert(self.attempts_made, Attempt { queue: id, key, sent_at: now });
                let key = routed.key.to_string();
                link.outbox.push(Submission { id: self.attempts_made, key, request: Some(request) });
                self.attempts_made
            });
        }
        self.links.iter_mut().flatten().for_each(|link| link.flush(ping, now));
    }
}

/// The link that a stream should use now.
fn choose_link(links: &[Option<Link>], id: usize, routed: &RoutedQueue, now: Instant) -> Option<usize> {
    let open = links.iter().enumerate().filter_map(|(place, link)| Some((place, link.as_ref()?)));
    let Some(current) = links[routed.link].as_ref().filter(|_| !routed.requests.is_drained()) else {
        return pick(open, id, now);
    };
    let better = match current.trouble(now) {
        _ if now < routed.stays_until => None,
        // Even a gateway that has no leader just now is better, as it holds requests until it has one.
        Some(since) if current.is_silent(now) => {
            pick(open.filter(|(_, link)| link.has_answered_since(since, now)), id, now)
        }
        Some(since) => pick(open.filter(|(_, link)| link.outlasts(since, now)), id, now),
        None if current.latency.is_avoided(now) => pick(open.filter(|(_, link)| link.is_sound(now)), id, now),
        None => None,
    };
    better.or(Some(routed.link))
}

/// The best of some links. Streams divide themselves evenly among those that are equally good.
fn pick<'a>(
    links: impl Iterator<Item = (usize, &'a Link)> + Clone,
    stream: usize,
    now: Instant,
) -> Option<usize> {
    let best_rank = links.clone().map(|(_, link)| link.rank(now)).min()?;
    let mut best = links.filter(|(_, link)| link.rank(now) == best_rank);
    let count = best.clone().count();
    best.nth(stream % count).map(|(place, _)| place)
}
