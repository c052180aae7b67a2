//! A model of 200 brokers of very uneven sizes with a connection of HTTP/2 each, with the costs that we measured on one
//! core. A call that finds its connection full waits in its client.

use super::*;
use crate::listener::STREAMS_PER_CONNECTION_MAX;

const BROKERS: usize = 200;
/// As in the markets of `bench`. The largest broker makes a quarter of the calls.
const SKEW: f64 = 1.2;
/// A step of a connection reads all that has come, and writes all that is ready.
const SOCKET: Duration = Duration::from_micros(30);
const READING: Duration = Duration::from_micros(6);
const REFUSING: Duration = Duration::from_micros(12);
const PASSING_ON: Duration = Duration::from_micros(18);
const ANSWERING: Duration = Duration::from_micros(16);
const SEQUENCING: Duration = Duration::from_millis(10);

/// A call is known by when it was made.
enum Step {
    Connection,
    Call(Instant),
    Answer(Instant),
}

#[derive(Clone, Default)]
struct Connection {
    unread: VecDeque<Instant>,
    open: usize,
    is_queued: bool,
}

impl Connection {
    fn room(&self) -> usize {
        STREAMS_PER_CONNECTION_MAX as usize - self.open
    }

    fn wake(&mut self, queue: &mut FairQueue<Step>, share: Share, now: Instant) {
        if !replace(&mut self.is_queued, true) {
            queue.push(share, false, now, Step::Connection);
        }
    }
}

/// How many calls a second are served, and the longest wait for any answer.
fn offer(rate: u32, seconds: u32) -> (u32, Duration) {
    let (mut queue, start) = (FairQueue::new(1), Instant::now());
    let size = |broker: usize| (broker as f64).powf(-SKEW);
    let scale = f64::from(rate) / (1..=BROKERS).map(size).sum::<f64>();
    let calls_of = |broker: usize| {
        let times = (0..).map(move |number| f64::from(number) / (scale * size(broker)));
        let times = times.take_while(|&time| time < seconds.into());
        times.map(move |time| (start + Duration::from_secs_f64(time), broker))
    };
    let mut calls: VecDeque<_> = (1..=BROKERS).flat_map(calls_of).collect();
    calls.make_contiguous().sort_unstable();
    let mut connections = vec![Connection::default(); 1 + BROKERS];
    let mut sequencing = VecDeque::<(Instant, Share, Instant)>::new();
    let (mut now, mut unanswered, mut served, mut longest_wait) = (start, calls.len(), 0, Duration::ZERO);
    while unanswered > 0 {
        while let Some((made_at, broker)) = calls.pop_front_if(|&mut (at, _)| at <= now) {
            let connection = &mut connections[broker];
            connection.unread.push_back(made_at);
            if connection.room() > 0 {
                connection.wake(&mut queue, Share::Calls(broker as Owner), now);
            }
        }
        while let Some((_, share, made_at)) = sequencing.pop_front_if(|&mut (at, ..)| at <= now) {
            queue.push(share, false, now, Step::Answer(made_at));
        }
        let Ok(Turn { step, since, is_shed, claim }) = queue.next(now) else {
            now += READING;
            continue;
        };
        let Share::Calls(broker) = claim.share else { unreachable!("there are only calls") };
        let connection = &mut connections[usize::from(broker)];
        let time = match step {
            Step::Connection => {
                let count = connection.unread.len().min(connection.room());
                for made_at in connection.unread.drain(..count) {
                    queue.push(claim.share, true, since, Step::Call(made_at));
                }
                (connection.open, connection.is_queued) = (connection.open + count, false);
                SOCKET + READING * count as u32
            }
            Step::Call(made_at) if !is_shed => {
                sequencing.push_back((now + SEQUENCING, claim.share, made_at));
                served += 1;
                PASSING_ON
            }
            Step::Call(made_at) | Step::Answer(made_at) => {
                (connection.open, unanswered) = (connection.open - 1, unanswered - 1);
                connection.wake(&mut queue, claim.share, now);
                longest_wait = longest_wait.max(now - made_at);
                if is_shed { REFUSING } else { ANSWERING }
            }
        };
        now += time;
        queue.finish(claim, time);
    }
    (served / seconds, longest_wait)
}

/// The port has time to refuse the excess, but lends it too late and too little.
#[test]
#[should_panic(expected = "calls wait in the client")]
fn known_issue_a_large_brokers_excess_is_refused_and_does_not_pile_up_in_its_client() {
    let (served, longest_wait) = offer(16_000, 20);
    assert!(served > 9_000, "only {served} a second are served");
    assert!(longest_wait < REQUEST_DEADLINE, "calls wait in the client for {longest_wait:?}");
}
