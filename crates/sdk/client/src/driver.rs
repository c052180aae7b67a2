//! What owns a client's queues of requests, and decides which gateway each of them uses.
//!
//! Each queue has a *home* among the gateways, so that the queues are spread evenly. When its oldest request is late and
//! another gateway is far quicker, it *moves*: all that it has in flight is sent through that gateway too, in order, and
//! the first answer to each request counts. It returns home after a while, if that is usable by then.
//! A distant gateway is left sooner, once a near one answers.
//!
//! A gateway that is cut off says `unavailable` at once, which is how a client that seldom sends learns of it. So a request
//! goes to the other gateways before that answer counts. Those to which no session is open are dialed first.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use keelhaul_api_types::{Submission, Submissions, SubmitRequest};
use keelhaul_clearing::Noted;
use keelhaul_timing::CLIENT_ATTEMPT_TIMEOUT;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{
    Code, Failure, Options, Results,
    hedging::Hedging,
    link::{self, Event, Link},
    pipeline::Pipeline,
    queue::{CallersId, Queue},
    split_request::Done,
    unordered::Unordered,
};

/// How often a queue is looked at while it has a request that is late, or is held back.
const TICK: Duration = Duration::from_millis(10);
/// Any other is looked at so many times within the timeout.
const TICKS_PER_TIMEOUT: u32 = 100;
/// A gateway that has made a request late is likely to do it again, so a queue that has moved stays away this long.
const ABSENCE: Duration = Duration::from_secs(5);
/// A gateway that lets a request wait this long does not serve the client, whatever it says of itself.
const UNSERVED_WAIT: Duration = Duration::from_secs(1);

/// Where a stream is opened.
pub struct StreamStart {
    pub name: String,
    pub owner: Option<u32>,
    pub next: u64,
    /// Whether an earlier sender may have sent the numbers from there on.
    pub may_repeat: bool,
    /// Whether each request, and each piece of one, waits for the results of the one before.
    pub is_serial: bool,
}

/// What callers tell the driver.
pub enum Command {
    Open { queue: usize, home: usize, key: Arc<str>, stream: Option<StreamStart> },
    Submit { queue: usize, id: Option<CallersId>, transactions: Noted, done: Done },
    Refuse { queue: usize, failure: Failure, done: Done },
    Close { queue: usize },
}

struct RoutedQueue {
    /// None stands for the session's own, which may have been replaced.
    key: Option<Arc<str>>,
    stream: Option<String>,
    owner: Option<u32>,
    requests: Box<dyn Queue>,
    hedging: Hedging,
    home: usize,
    link: usize,
    /// Until then it stays where it is, unless a request is late.
    stays_until: Instant,
    /// When it came there, unless it has been refused since.
    moved_at: Option<Instant>,
    /// When it may next ask the gateways about a late request.
    ask_at: Instant,
    /// The attempts that went by `link`, from the oldest that is unanswered, and when each did.
    sent: VecDeque<(u64, Instant)>,
    /// Every open gateway has refused it, and it sends nothing until the others have been dialed.
    awaits_dials: bool,
    is_closed: bool,
    /// Whether it is among the driver's `ready`, and among its `busy_count`.
    is_ready: bool,
    is_busy: bool,
}

struct Attempt {
    queue: usize,
    key: u64,
    link: usize,
    sent_at: Instant,
}

pub struct Driver {
    options: Options,
    links: Vec<Option<Link>>,
    /// Why each of those that are closed could last not be opened.
    unreachable: BTreeMap<usize, String>,
    /// When that was, or when the gateway refused the key.
    dial_failed_at: Vec<Option<Instant>>,
    queues: FxHashMap<usize, RoutedQueue>,
    /// The queues that may have something to send.
    ready: Ready,
    /// How many need ticks.
    busy_count: usize,
    /// By number, and so from the oldest.
    attempts: BTreeMap<u64, Attempt>,
    attempts_made: u64,
    /// Whether a request had waited for [`UNSERVED_WAIT`] at the last tick. A copy of one that is answered does not count.
    is_kept_waiting: bool,
    tick_at: Option<Instant>,
    /// Until then, what is ready lingers.
    flush_at: Instant,
}

#[derive(Default)]
struct Ready(SmallVec<[usize; 2]>);

impl Ready {
    fn add(&mut self, queue: usize, routed: &mut RoutedQueue) {
        if !std::mem::replace(&mut routed.is_ready, true) {
            self.0.push(queue);
        }
    }
}

impl Driver {
    pub fn new(options: Options, now: Instant) -> Self {
        let links = options.gateways.iter().map(|_| None).collect();
        let (unreachable, queues, ready, attempts) = Default::default();
        Self {
            dial_failed_at: vec![None; options.gateways.len()],
            options,
            links,
            unreachable,
            queues,
            ready,
            busy_count: 0,
            attempts,
            attempts_made: 0,
            is_kept_waiting: false,
            tick_at: None,
            flush_at: now,
        }
    }

    /// Whether all its queues are closed and done with. A new one needs one that is open.
    pub fn is_finished(&self) -> bool {
        self.queues.is_empty()
    }

    /// When it must next [advance](Self::advance), if nothing is heard before.
    pub fn due(&self) -> Option<Instant> {
        let flush_at = (!self.ready.0.is_empty()).then_some(self.flush_at);
        self.tick_at.into_iter().chain(flush_at).min()
    }

    /// Whether it can do without the gateways that it has lost.
    pub fn is_served(&self, now: Instant) -> bool {
        self.links.iter().flatten().any(|link| !link.has_failed(now)) && !self.is_kept_waiting
    }

    /// Does what is due, and has each message sent by its link.
    pub fn advance(&mut self, now: Instant, send: impl FnMut(usize, Submissions)) {
        let is_tick = self.tick_at.is_some_and(|tick_at| tick_at <= now);
        if is_tick {
            self.tick(now);
        }
        if is_tick || (self.flush_at <= now && !self.ready.0.is_empty()) {
            self.flush_at = now + self.flush(now, send).max(self.options.linger);
        }
        if self.busy_count == 0 {
            (self.tick_at, self.is_kept_waiting) = (None, false);
        }
    }

    pub fn handle_command(&mut self, command: Command, now: Instant) {
        let options = &self.options;
        match command {
            Command::Open { queue, home, key, stream } => {
                let routed = RoutedQueue {
                    key: (*key != options.key).then_some(key),
                    requests: match &stream {
                        Some(start) => Box::new(
                            Pipeline::new(start.next, options.on_refusal)
                                .repeating(start.may_repeat)
                                .serial(start.is_serial),
                        ),
                        None => Box::new(Unordered::new(options.on_refusal, options.timeout)),
                    },
                    owner: stream.as_ref().and_then(|start| start.owner),
                    stream: stream.map(|start| start.name),
                    hedging: Hedging::new(),
                    home,
                    link: home,
                    stays_until: now,
                    moved_at: None,
                    ask_at: now,
                    sent: VecDeque::new(),
                    awaits_dials: false,
                    is_closed: false,
                    is_ready: false,
                    is_busy: false,
                };
                self.queues.insert(queue, routed);
            }
            Command::Submit { queue, id, transactions, done } => {
                let deadline = now + options.timeout;
                self.stir(queue).requests.push(id, transactions, done, deadline);
            }
            Command::Refuse { queue, failure, done } => self.stir(queue).requests.refuse(failure, done),
            Command::Close { queue } => self.stir(queue).is_closed = true,
        }
    }

    /// A queue that has a command, and so is ready and busy.
    fn stir(&mut self, queue: usize) -> &mut RoutedQueue {
        let routed = self.queues.get_mut(&queue).expect("a queue gives commands only while it is open");
        self.ready.add(queue, routed);
        self.busy_count += usize::from(!std::mem::replace(&mut routed.is_busy, true));
        routed
    }

    pub fn handle_event(&mut self, link: usize, event: Event, now: Instant) {
        if matches!(event, Event::Unreachable(_) | Event::Refused(_)) {
            self.dial_failed_at[link] = Some(now);
        }
        match event {
            Event::Unreachable(cause) => _ = self.unreachable.insert(link, cause),
            Event::Opened => {
                self.unreachable.remove(&link);
                self.links[link] = Some(Link::default());
                self.queues.iter_mut().for_each(|(&queue, routed)| self.ready.add(queue, routed));
            }
            Event::Heard { answers, pong } => {
                let link = self.links[link].as_mut().expect("a link is opened before it is heard");
                if let Some(pong) = pong {
                    link.hear(pong, now);
                    for (&queue, routed) in self.queues.iter_mut().filter(|(_, it)| it.is_late(now)) {
                        self.ready.add(queue, routed);
                    }
                }
                answers.into_iter().for_each(|(attempt, result)| self.answer(attempt, result, now));
            }
            Event::Refused(failure) if self.links.iter().all(Option::is_none) => {
                self.queues.values_mut().for_each(|routed| routed.requests.fail_all(&failure));
            }
            Event::Refused(_) => {}
            Event::Closed(cause) => {
                (self.links[link], self.dial_failed_at[link]) = (None, None);
                let url = &self.options.gateways[link];
                let end = Code::Unavailable.because(format_args!("the session with {url} ended: {cause}"));
                for (&queue, routed) in self.queues.iter_mut().filter(|(_, routed)| routed.link == link) {
                    routed.requests.note_trouble(end.clone());
                    routed.send_again(now);
                    self.ready.add(queue, routed);
                }
            }
        }
    }

    fn answer(&mut self, attempt: u64, result: Result<Results, Failure>, now: Instant) {
        let Some(Attempt { queue, key, link, sent_at }) = self.attempts.remove(&attempt) else { return };
        let Some(routed) = self.queues.get_mut(&queue) else { return };
        let mut is_diverted = false;
        match &result {
            Ok(_) if routed.requests.awaits(key) => routed.hedging.on_result(now - sent_at),
            // Copies would add to the overload, and pings are late everywhere.
            Err(failure) if failure.code == Code::Overloaded => {
                (routed.stays_until, routed.moved_at) = (now + ABSENCE, None);
            }
            Err(failure)
                if failure.code == Code::Unavailable
                    && let other = link::next_in_touch(&self.links, link)
                    && (other.is_some() || has_dials_ahead(&self.links, &self.dial_failed_at, now))
                    && routed.requests.divert(key, attempt, self.links.len() - 1, now) =>
            {
                self.links[link].iter_mut().for_each(|link| link.note_cut_off(now));
                if routed.link == link {
                    routed.awaits_dials = other.is_none();
                    routed.requests.note_trouble(failure.clone());
                    // A stream moves once it has its other answers, as nothing takes it out of doubt but results.
                    if routed.stream.is_some() {
                        routed.stays_until = now + ABSENCE;
                    } else {
                        (routed.link, routed.moved_at) = (other.unwrap_or(link), Some(now));
                        routed.send_again(now);
                    }
                }
                is_diverted = true;
            }
            _ => {}
        }
        if !is_diverted {
            routed.requests.answer(key, attempt, result, now);
        }
        let is_awaited =
            |attempt| self.attempts.get(&attempt).is_some_and(|it| routed.requests.awaits(it.key));
        while routed.sent.pop_front_if(|&mut (attempt, _)| !is_awaited(attempt)).is_some() {}
        if routed.is_done() && !routed.is_closed {
            self.busy_count -= usize::from(std::mem::take(&mut routed.is_busy));
        } else if is_diverted || routed.requests.is_holding_back() {
            self.ready.add(queue, routed);
        }
    }

    fn tick(&mut self, now: Instant) {
        while let Some((&attempt, oldest)) = self.attempts.first_key_value()
            && now > oldest.sent_at + CLIENT_ATTEMPT_TIMEOUT
        {
            self.answer(attempt, Err(Code::OutcomeUnknown.because("the gateway did not answer")), now);
        }
        self.tick_at = None;
        let mut old = self.attempts.values().take_while(|it| now >= it.sent_at + UNSERVED_WAIT);
        self.is_kept_waiting =
            old.any(|it| self.queues.get(&it.queue).is_some_and(|routed| routed.requests.awaits(it.key)));
        let is_cut_off = !self.unreachable.is_empty() && self.links.iter().all(Option::is_none);
        let outage = is_cut_off.then(|| crate::transport::unanswered(self.unreachable.values()));
        self.queues.retain(|&queue, routed| {
            routed.requests.expire(now, outage.as_ref());
            let is_gone = routed.is_closed && !routed.requests.is_awaited();
            if is_gone || routed.is_done() {
                self.busy_count -= usize::from(std::mem::take(&mut routed.is_busy));
            } else {
                self.ready.add(queue, routed);
            }
            !is_gone
        });
    }

    /// Sends what is ready, and says how long the next submissions should linger.
    fn flush(&mut self, now: Instant, mut send: impl FnMut(usize, Submissions)) -> Duration {
        let mut linger = None;
        let usable = link::usable(&self.links, now);
        for queue in self.ready.0.drain(..) {
            let Some(routed) = self.queues.get_mut(&queue) else { continue };
            routed.is_ready = false;
            linger = Some(routed.hedging.linger().min(linger.unwrap_or(Duration::MAX)));
            routed.awaits_dials = routed.awaits_dials
                && self.links.iter().flatten().all(|link| link.cut_off_since.is_some())
                && has_dials_ahead(&self.links, &self.dial_failed_at, now);
            routed.choose_link(&usable, &mut self.links, now);
            let Some(link) = self.links[routed.link].as_mut().filter(|_| !routed.awaits_dials) else {
                advance_to(&mut self.tick_at, now + TICK);
                continue;
            };
            routed.requests.poll(now, &mut |key, label, transactions| {
                let request = SubmitRequest {
                    id: label.map(|label| label.id.to_string()),
                    take: label.and_then(|label| label.take),
                    piece_of: label.and_then(|label| label.piece_of),
                    stream: routed.stream.clone(),
                    owner: routed.owner,
                    first: label.is_none().then_some(key),
                    packed: transactions.transactions.bytes().clone(),
                    packed_notes: transactions.notes.bytes().clone(),
                    ..Default::default()
                };
                self.attempts_made += 1;
                let key_shown = routed.key.as_deref().unwrap_or_default().to_owned();
                let id = self.attempts_made;
                self.attempts.insert(id, Attempt { queue, key, link: routed.link, sent_at: now });
                routed.sent.push_back((id, now));
                link.outbox.push(Submission { id, key: key_shown, request: Some(request) });
                id
            });
            advance_to(&mut self.tick_at, routed.next_look(self.options.timeout, now));
        }
        for (place, link) in self.links.iter_mut().enumerate() {
            link.iter_mut()
                .for_each(|link| link.flush(self.attempts_made, now, |message| send(place, message)));
        }
        linger.unwrap_or_default()
    }
}

/// Whether some gateway has no session, and no dial has failed there since the last of the open ones was found cut off.
fn has_dials_ahead(links: &[Option<Link>], failed_at: &[Option<Instant>], now: Instant) -> bool {
    let since = links.iter().flatten().map(|link| link.cut_off_since.unwrap_or(now)).max();
    links.iter().zip(failed_at).any(|(link, &failed_at)| link.is_none() && failed_at < since)
}

fn advance_to(due: &mut Option<Instant>, time: Instant) {
    *due = Some(due.map_or(time, |due| due.min(time)));
}

impl RoutedQueue {
    fn is_done(&self) -> bool {
        !self.requests.is_awaited() && self.requests.is_drained()
    }

    /// To wake costs a client nearly as much as a request does, so one whose requests are merely under way sleeps on.
    fn next_look(&self, timeout: Duration, now: Instant) -> Instant {
        let Some(late_at) = self.late_at() else { return now + TICK };
        let is_calm = now < late_at && !self.requests.is_holding_back();
        let pause = if is_calm { (timeout / TICKS_PER_TIMEOUT).clamp(TICK, 10 * TICK) } else { TICK };
        late_at.max(self.ask_at).min(now + pause)
    }

    fn late_at(&self) -> Option<Instant> {
        self.sent.front().map(|&(_, sent_at)| sent_at + self.hedging.patience())
    }

    fn is_late(&self, now: Instant) -> bool {
        self.late_at().is_some_and(|late_at| late_at <= now)
    }

    /// Moves if a request is late, or its link has closed. Else it heads for home, or for the next link that is `usable`.
    fn choose_link(&mut self, usable: &[usize], links: &mut [Option<Link>], now: Instant) {
        let is_open = links[self.link].is_some();
        let chosen = if is_open && self.is_late(now) {
            self.quicker_link(usable, links, now)
        } else if now >= self.stays_until || self.may_leave_refuge(usable, links) {
            first_from(self.home, usable)
        } else if !is_open || self.sent.is_empty() {
            first_from(self.link, usable)
        } else {
            None
        };
        let Some(chosen) = chosen.filter(|&chosen| chosen != self.link) else { return };
        // A queue with nothing in flight has met no trouble, and may come home as soon as it can.
        if !self.sent.is_empty() {
            self.stays_until = now + ABSENCE;
        }
        (self.link, self.moved_at) = (chosen, Some(now));
        self.send_again(now);
    }

    /// Whether it has moved to a distant gateway, and a nearer one has answered since.
    fn may_leave_refuge(&self, usable: &[usize], links: &[Option<Link>]) -> bool {
        let nearer = first_from(self.home, usable).and_then(|link| links[link].as_ref());
        !usable.contains(&self.link)
            && self.moved_at.zip(nearer).is_some_and(|(moved_at, link)| link.has_answered(moved_at))
    }

    /// A gateway that has outrun the oldest request, or that answers while this queue's own is silent. Until there is
    /// one, all are asked whenever the wait has grown by half. In turn would be too slow when a whole site is lost.
    fn quicker_link(&mut self, usable: &[usize], links: &mut [Option<Link>], now: Instant) -> Option<usize> {
        let (sent_at, late_at) = (self.sent.front()?.1, self.late_at()?);
        // The other gateways are then slow too, until there is a new leader, and only silence shows which are gone.
        let own = links[self.link].as_ref()?;
        let is_silent = own.is_silent((late_at - sent_at) / 2, now);
        // A distant gateway is idle, and so has no long wait to show even when the whole venue stalls.
        let is_quicker = |&other: &usize| match &links[other] {
            Some(link) if is_silent => link.has_answered(late_at),
            Some(link) => {
                (usable.contains(&other) || own.cut_off_since.is_some()) && link.has_outrun(sent_at, late_at)
            }
            None => false,
        };
        let quicker = (self.link + 1..links.len()).chain(0..self.link).find(is_quicker);
        if quicker.is_none() && now >= self.ask_at {
            // Most late requests are answered before the second round, and the first can do without its own gateway.
            let spared = (self.ask_at < late_at).then_some(self.link);
            self.ask_at = now + (now - sent_at) / 2;
            let asked = links.iter_mut().enumerate().filter(|&(place, _)| Some(place) != spared);
            asked.filter_map(|(_, link)| link.as_mut()).for_each(|link| link.is_asked = true);
        }
        quicker
    }

    fn send_again(&mut self, now: Instant) {
        self.requests.abandon(now);
        self.sent.clear();
    }
}

/// The first of the links from `start` on, going round.
fn first_from(start: usize, links: &[usize]) -> Option<usize> {
    links.iter().find(|&&link| link >= start).or(links.first()).copied()
}

#[cfg(test)]
mod tests;
