//! A model of 200 brokers whose pools of HTTP/1.1 begin empty, with the costs that we measured on one core.
//! A call that finds no idle connection opens one, and is never sent if the kernel has no room for that.

use super::*;
use crate::listener::UNBEGUN_CONNECTIONS_MAX;

const BROKERS: usize = 200;
/// To read and refuse a call takes as long as to read it and pass it on. So the port can serve 22,000 a second.
const READING: Duration = Duration::from_micros(25);
const ANSWERING: Duration = Duration::from_micros(20);
const ACCEPTING: Duration = Duration::from_micros(20);
const CONNECTING: Duration = Duration::from_micros(40);
const SEQUENCING: Duration = Duration::from_millis(10);
const KERNEL_BACKLOG_MAX: usize = 4096;
const KEPT_MAX: usize = 9_216;
const PAUSE_AFTER: Duration = Duration::from_secs(3);
const SURGE_RATE: u32 = 40_000;

#[derive(Clone, Copy)]
struct Call {
    number: u32,
    broker: usize,
    sent_at: Instant,
    /// When its client hangs up, and sends it again.
    wanted_until: Instant,
    is_sequenced: bool,
    keeps_connection: bool,
}

#[derive(Debug, Default)]
struct Tally {
    served: u32,
    refused: u32,
    unsent: u32,
    longest_wait: Duration,
    /// Those refused 5 s or more after a surge, or so long after a pause that a gateway calls it `overloaded`.
    refused_long_after: u32,
}

#[derive(Clone, Copy, smart_default::SmartDefault)]
struct Conditions {
    #[default(Duration::from_secs(60))]
    patience: Duration,
    /// A pool closes a connection that comes free while it has so many idle.
    #[default(usize::MAX)]
    idle_max: usize,
    /// For how long the port stands still, at [`PAUSE_AFTER`].
    pause: Duration,
    /// For how long calls come at [`SURGE_RATE`], from [`PAUSE_AFTER`] on.
    surge: Duration,
}

fn offer(rate: u32, seconds: u32) -> Tally {
    offer_under(rate, seconds, Conditions::default())
}

fn offer_under(
    rate: u32,
    seconds: u32,
    Conditions { patience, idle_max, pause, surge }: Conditions,
) -> Tally {
    let times: Vec<_> = (0..seconds)
        .map(|second| Duration::from_secs(second.into()))
        .flat_map(|begin| {
            let rate = if (PAUSE_AFTER..PAUSE_AFTER + surge).contains(&begin) { SURGE_RATE } else { rate };
            (0..rate).map(move |number| begin + Duration::from_secs(1) * number / rate)
        })
        .collect();
    let count = times.len() as u32;
    let (mut awaited, mut has_ended) = (VecDeque::<Call>::new(), vec![false; times.len()]);
    let (mut queue, start, mut tally) = (FairQueue::new(1), Instant::now(), Tally::default());
    let (mut kernel, mut sequencing) = (VecDeque::new(), VecDeque::<(Instant, Call)>::new());
    let (mut now, mut idle, mut kept, mut unbegun) = (start, [0; BROKERS], 0, 0);
    let mut calls = (0..count).peekable();
    let due = |number: u32| start + times[number as usize];
    while tally.served + tally.refused + tally.unsent < count {
        if (PAUSE_AFTER..PAUSE_AFTER + pause).contains(&(now - start)) {
            now += pause;
            queue.excuse_newcomers(pause, now);
        }
        while let Some(number) = (calls.next_if(|&number| due(number) <= now))
            .or_else(|| awaited.pop_front_if(|call| call.wanted_until <= now).map(|call| call.number))
        {
            if has_ended[number as usize] {
                continue;
            }
            let broker =
                (u64::from(number).wrapping_mul(2_654_435_761).wrapping_pow(3) >> 32) as usize % BROKERS;
            let (sent_at, wanted_until) = (due(number), now + patience);
            let call =
                Call { number, broker, sent_at, wanted_until, is_sequenced: false, keeps_connection: true };
            awaited.push_back(call);
            if idle[broker] > 0 {
                idle[broker] -= 1;
                queue.push(Share::Calls(1 + broker as u16), true, now, call);
            } else if kernel.len() < KERNEL_BACKLOG_MAX {
                kernel.push_back(call);
            } else {
                tally.unsent += 1;
                has_ended[number as usize] = true;
            }
        }
        while let Some((_, call)) = sequencing.pop_front_if(|&mut (at, _)| at <= now) {
            queue.push(Share::Calls(1 + call.broker as u16), false, now, call);
        }
        if let Some(call) = kernel.pop_front_if(|_| unbegun < UNBEGUN_CONNECTIONS_MAX) {
            (now, unbegun) = (now + ACCEPTING, unbegun + 1);
            queue.push(Share::Newcomers, true, now, call);
        }
        let Ok(Turn { step: mut call, is_shed, claim, .. }) = queue.next(now) else {
            now += READING;
            continue;
        };
        let mut time = if call.is_sequenced { ANSWERING } else { READING };
        if claim.share == Share::Newcomers {
            call.keeps_connection = kept < KEPT_MAX;
            (time, kept, unbegun) = (time + CONNECTING, kept + 1, unbegun - 1);
            queue.vouch_for_newcomers(1 + call.broker as u16, now);
        }
        now += time;
        queue.finish(claim, time);
        if now >= call.wanted_until {
            kept -= usize::from(call.keeps_connection);
        } else if is_shed || call.is_sequenced {
            has_ended[call.number as usize] = true;
            *(if is_shed { &mut tally.refused } else { &mut tally.served }) += 1;
            tally.longest_wait = tally.longest_wait.max(now - call.sent_at);
            tally.refused_long_after +=
                u32::from(is_shed && now > start + PAUSE_AFTER + pause + surge + REQUEST_DEADLINE);
            if idle[call.broker] < idle_max {
                idle[call.broker] += usize::from(call.keeps_connection);
            } else {
                kept -= usize::from(call.keeps_connection);
            }
        } else {
            sequencing.push_back((now + SEQUENCING, Call { is_sequenced: true, ..call }));
        }
    }
    tally
}

#[test]
fn a_step_from_empty_pools_is_served_whole_or_its_excess_is_refused_within_a_second() {
    assert_eq!(offer(18_000, 3).served, 3 * 18_000);
    let tally = offer(21_000, 3);
    assert!(tally.longest_wait < Duration::from_secs(1) && tally.served > 60_000, "{tally:?}");
}

#[test]
fn in_an_overload_every_call_that_could_be_sent_is_answered_in_time_and_most_of_the_capacity_is_served() {
    for rate in [24_000, 40_000] {
        let tally = offer(rate, 10);
        assert!(tally.longest_wait < Duration::from_secs(3) && tally.served > 180_000, "{tally:?}");
    }
}

/// Patient clients get all but a few of these calls served, and wait under a second.
#[test]
#[should_panic(expected = "hang-ups have made an overload")]
fn known_issue_so_is_a_step_of_clients_that_hang_up_after_250_ms() {
    let tally =
        offer_under(21_000, 3, Conditions { patience: Duration::from_millis(250), ..Conditions::default() });
    assert!(
        tally.longest_wait < Duration::from_secs(1) && tally.served > 60_000,
        "hang-ups have made an overload: {tally:?}"
    );
}

/// While answers are late, calls keep opening connections, and those take the time that would let the port catch up.
#[test]
#[should_panic(expected = "it has not caught up")]
fn known_issue_a_port_that_kept_up_does_so_again_5_s_after_a_short_pause() {
    let refused = |pause| {
        offer_under(20_000, 12, Conditions { idle_max: 4, pause, ..Conditions::default() }).refused_long_after
    };
    assert_eq!(refused(Duration::ZERO), 0, "it is overloaded even without a pause");
    assert_eq!(refused(Duration::from_millis(300)), 0, "it has not caught up");
}

/// The model shows this only if the load stays near the port's capacity. On real processes it was once seen at a far lower one.
#[test]
#[should_panic(expected = "the refusals outlast the overload")]
fn known_issue_and_5_s_after_an_overload_has_ended() {
    let refused =
        |surge| offer_under(20_000, 17, Conditions { surge, ..Conditions::default() }).refused_long_after;
    assert_eq!(refused(Duration::ZERO), 0, "it is overloaded even without a surge");
    assert_eq!(refused(Duration::from_secs(6)), 0, "the refusals outlast the overload");
}
