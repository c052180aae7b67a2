mod pools;
mod streams;

use super::*;

const STEP: Duration = Duration::from_micros(50);

/// A queue on one clock, whose steps are numbers.
struct Port {
    queue: FairQueue<u32>,
    now: Instant,
}

impl Port {
    fn new(threads: usize) -> Self {
        Self { queue: FairQueue::new(threads), now: Instant::now() }
    }

    fn ask(&mut self, share: Share, count: u32) {
        (0..count).for_each(|number| self.queue.push(share, true, self.now, number));
    }

    /// Runs the next step, which takes `time`.
    fn run(&mut self, time: Duration) -> Turn<u32> {
        let turn = self.queue.next(self.now).expect("a step may run");
        self.now += time;
        self.queue.finish(turn.claim, time);
        turn
    }

    /// How many MB each of these gets through in ten seconds, if it always has another 256 KB to send.
    fn megabytes(&mut self, shares: &[Share]) -> Vec<u32> {
        let (end, mut steps) = (self.now + Duration::from_secs(10), vec![0; shares.len()]);
        shares.iter().for_each(|&share| self.ask(share, 1));
        while self.now < end {
            match self.queue.next(self.now) {
                Ok(Turn { claim, .. }) => {
                    self.now += STEP;
                    self.queue.push(claim.share, false, self.now, 0);
                    self.queue.finish(claim, STEP);
                    self.queue.spend(claim.share, Duration::from_millis(4), self.now);
                    steps[shares.iter().position(|&share| share == claim.share).unwrap()] += 1;
                }
                Err(released_at) => self.now = released_at.expect("a share is held back"),
            }
        }
        steps.into_iter().map(|steps| steps / 4).collect()
    }
}

#[test]
fn a_flood_delays_another_share_by_one_step_however_long_either_was_idle() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(2), 1);
    port.run(STEP);
    port.ask(Share::Calls(1), 2000);
    (0..1000).for_each(|_| _ = port.run(STEP));
    port.ask(Share::Calls(2), 100);
    let served: Vec<_> = (0..200).map(|_| port.run(STEP).claim.share).collect();
    assert!(served.windows(3).all(|three| three[0] != three[1] || three[1] != three[2]), "{served:?}");
}

#[test]
fn a_hurried_share_passes_a_crowd_but_gets_no_more_time_than_another() {
    let (mut port, reader) = (Port::new(1), Share::Calls(99));
    port.ask(Share::Calls(0), 20);
    (0..20).for_each(|_| _ = port.run(STEP));
    port.ask(reader, 1);
    (1..=9).for_each(|broker| port.ask(Share::Calls(broker), 1000));
    port.queue.hurry(reader);
    assert_eq!(port.run(STEP).claim.share, reader);

    port.ask(reader, 1000);
    let is_readers = |_: &u32| {
        port.queue.hurry(reader);
        port.run(STEP).claim.share == reader
    };
    let steps = (0..1000).filter(is_readers).count();
    assert!((100..=106).contains(&steps), "{steps}");
}

#[test]
fn shares_get_equal_time_and_not_equal_steps() {
    let (mut port, mut long_steps) = (Port::new(1), 0);
    port.ask(Share::Feeds(1), 60);
    port.ask(Share::Calls(1), 1000);
    for _ in 0..1010 {
        let claim = port.queue.next(port.now).unwrap().claim;
        long_steps += u32::from(claim.share == Share::Feeds(1));
        port.queue.finish(claim, if claim.share == Share::Feeds(1) { 100 * STEP } else { STEP });
    }
    assert_eq!(long_steps, 10);
}

#[test]
fn work_under_way_goes_before_new_requests() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 2);
    port.queue.push(Share::Calls(1), false, port.now, 9);
    assert_eq!([(); 3].map(|()| port.run(STEP).step), [9, 0, 1]);
}

#[test]
fn a_share_follows_its_work_through_for_a_quantum_and_no_longer() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 1);
    port.ask(Share::Calls(2), 1);
    let followed_up = [(); 5].map(|()| {
        let claim = port.queue.next(port.now).unwrap().claim;
        port.queue.push(claim.share, false, port.now, 0);
        port.queue.finish(claim, QUANTUM / 2);
        claim.share
    });
    assert_eq!(followed_up, [1, 1, 2, 2, 1].map(Share::Calls));
}

#[test]
fn the_backlog_is_the_time_of_the_steps_that_may_run() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 1020);
    (0..1000).for_each(|_| _ = port.run(STEP));
    port.ask(Share::Strangers, 1000);
    port.queue.spend(Share::Strangers, 2 * BURST, port.now);
    assert!((19 * STEP..=20 * STEP).contains(&port.queue.backlog(port.now)));
}

#[test]
fn half_of_the_threads_are_kept_for_light_shares_with_little_running() {
    let mut port = Port::new(8);
    for owner in 1..=5 {
        port.queue.spend(Share::Calls(owner), BURST, port.now);
        port.ask(Share::Calls(owner), 10);
    }
    let mut running = || std::iter::from_fn(|| port.queue.next(port.now).ok()).count();
    assert_eq!(running(), 4);
    port.ask(Share::Calls(6), 10);
    for _ in 0..2 {
        assert_eq!(port.queue.next(port.now).unwrap().claim.share, Share::Calls(6));
    }
    assert!(port.queue.next(port.now).is_err());
}

#[test]
fn heavy_shares_divide_one_buckets_refill_and_the_venue_is_never_held_back() {
    assert!((620..640).contains(&Port::new(1).megabytes(&[Share::Calls(1)])[0]));
    let five = Port::new(1).megabytes(&[1, 2, 3, 4, 5].map(Share::Calls));
    assert!(five.iter().all(|megabytes| (110..150).contains(megabytes)), "{five:?}");
    assert!(Port::new(1).megabytes(&[Share::Calls(0), Share::BulkStrangers])[0] > 10_000);
}

#[test]
fn a_stall_sheds_nothing_from_a_short_backlog() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 50);
    port.now += Duration::from_secs(1);
    assert!(
        (0..50).all(|number| matches!(port.run(STEP), Turn { step, is_shed: false, .. } if step == number))
    );
}

/// Its client's other requests pile up in the sockets, and join it when the process wakes.
#[test]
fn a_request_that_lay_through_a_stall_keeps_the_rest_of_its_deadline() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 2);
    port.run(STEP);
    port.now += Duration::from_secs(4);
    port.ask(Share::Calls(1), 10_000);
    let woke_at = port.now;
    let first_shed = (0..10_000).find_map(|_| port.run(STEP).is_shed.then_some(port.now - woke_at));
    assert!(first_shed.is_some_and(|time| (QUEUE_DEADLINE..QUEUE_DEADLINE + 3 * STEP).contains(&time)));
}

#[test]
fn a_process_that_stalls_again_and_again_still_sheds() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 10_000);
    assert!((0..10).any(|_| {
        port.now += 2 * STALL_MIN;
        (0..500).any(|_| port.run(STEP).is_shed)
    }));
}

#[test]
fn the_time_for_which_a_share_is_held_back_is_no_stall() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(1), 100);
    port.queue.spend(Share::Calls(1), BURST + HOLD_MAX, port.now);
    port.now = port.queue.next(port.now).err().flatten().expect("it is held back");
    assert!(port.run(STEP).is_shed);
}

/// Offers requests for two seconds, so many times as fast as they can be served, when refusing one takes `refusal_time`.
/// Returns the percentage of the capacity that was served in time in the worse second, and the longest wait for a refusal.
fn overload(factor: u32, refusal_time: Duration) -> (u32, Duration) {
    let mut port = Port::new(1);
    let (start, mut arrival, mut in_time, mut slowest) = (port.now, port.now, [0; 2], Duration::ZERO);
    while let Some(in_time) = in_time.get_mut((port.now - start).as_secs() as usize) {
        while arrival <= port.now {
            port.queue.push(Share::Calls(1), true, arrival, 0);
            arrival += STEP / factor;
        }
        let turn = port.queue.next(port.now).unwrap();
        let (waited, time) = (port.now - turn.since, if turn.is_shed { refusal_time } else { STEP });
        *in_time += u32::from(!turn.is_shed && waited <= QUEUE_DEADLINE);
        slowest = slowest.max(if turn.is_shed { waited } else { Duration::ZERO });
        port.now += time;
        port.queue.finish(turn.claim, time);
    }
    (in_time[0].min(in_time[1]) / 200, slowest)
}

/// Every request is served or refused, so the time that the refusals take is all that may be lost.
#[test]
fn an_overload_is_shed_at_the_deadline_and_costs_only_the_time_of_its_refusals() {
    assert_eq!(overload(1, STEP / 5), (100, Duration::ZERO));
    for (factor, cheapness) in [(2, 5), (2, 20), (3, 20)] {
        let (percent, slowest_refusal) = overload(factor, STEP / cheapness);
        let best = 100 * (cheapness - factor) / (cheapness - 1);
        assert!(percent >= best && slowest_refusal <= QUEUE_DEADLINE + STEP, "{percent} {slowest_refusal:?}");
    }
}

/// Its refusals are late, as only four are made in a row.
#[test]
fn an_overload_that_cannot_even_be_refused_leaves_much_served_in_time() {
    assert!(overload(10, STEP / 5).0 >= 55, "{:?}", overload(10, STEP / 5));
}

#[test]
fn steps_can_be_taken_out_of_a_share_that_is_held_back() {
    let mut port = Port::new(1);
    port.ask(Share::Strangers, 4);
    port.queue.push(Share::Calls(1), false, port.now, 3);
    port.queue.spend(Share::Strangers, 2 * BURST, port.now);
    assert_eq!(port.queue.extract(|&step| step > 0).len(), 4);
    port.now = port.queue.next(port.now).err().flatten().expect("the strangers are held back");
    assert_eq!(port.run(STEP).step, 0);
    assert_eq!(port.queue.next(port.now).err(), Some(None));
}

/// A busy connection of HTTP/2 is such work, and so is a busy session.
#[test]
fn work_that_never_ends_leaves_late_requests_their_turns() {
    for (backlog, served) in [(10, 10), (10_000, 1000)] {
        let mut port = Port::new(1);
        port.ask(Share::Calls(1), backlog);
        port.queue.push(Share::Calls(1), false, port.now, u32::MAX);
        let is_served = |_: &u32| {
            let Turn { step, is_shed, .. } = port.run(STEP);
            if step == u32::MAX {
                port.queue.push(Share::Calls(1), false, port.now, step);
            }
            step != u32::MAX && !is_shed
        };
        assert!((0..10_000).filter(is_served).count() >= served);
    }
}

#[test]
fn newcomers_neither_starve_among_many_brokers_nor_take_much_of_their_time() {
    let mut port = Port::new(1);
    (1..=200).for_each(|broker| port.ask(Share::Calls(broker), 50));
    port.ask(Share::Newcomers, 9000);
    let steps = (0..9000).filter(|_| port.run(STEP).claim.share == Share::Newcomers).count();
    assert!((450..600).contains(&steps), "{steps}");
}

#[test]
fn late_newcomers_are_served_from_both_ends() {
    let mut port = Port::new(1);
    port.ask(Share::Newcomers, 100);
    port.now += NEWCOMER_DEADLINE + STEP;
    assert_eq!([(); 4].map(|()| port.run(STEP).step), [99, 0, 98, 1]);
}

/// Runs for so long, while 200 brokers keep the port busy with a request each. Gives the turns of the other shares.
fn beside_a_crowd(port: &mut Port, time: Duration, mut after_each: impl FnMut(&mut Port)) -> Vec<Turn<u32>> {
    let (end, mut others) = (port.now + time, Vec::new());
    (1..=200).for_each(|broker| port.ask(Share::Calls(broker), 1));
    while port.now < end {
        let turn = port.run(STEP);
        match turn.claim.share {
            share @ Share::Calls(1..=200) => port.ask(share, 1),
            _ => others.push(turn),
        }
        after_each(port);
    }
    others
}

/// At its own share of the time it would take 40 s.
#[test]
fn a_large_brokers_backlog_is_answered_in_time_beside_many_small_ones() {
    let mut port = Port::new(1);
    port.ask(Share::Calls(201), 4_096);
    assert_eq!(beside_a_crowd(&mut port, Duration::from_secs(3), |_| {}).len(), 4_096);
}

#[test]
fn urgent_shares_together_take_no_more_than_a_third_of_the_time() {
    let mut port = Port::new(1);
    (201..=205).for_each(|broker| port.ask(Share::Calls(broker), 20_000));
    beside_a_crowd(&mut port, URGENT, |_| {});
    let steps = beside_a_crowd(&mut port, 30_000 * STEP, |_| {}).len();
    assert!((9_000..=10_500).contains(&steps), "{steps}");
    port.queue.extract(|_| true);
    assert_eq!(port.queue.urgent_shares, 0);
}

#[test]
fn a_backlog_that_never_ends_gains_a_broker_a_sixteenth_of_the_time_and_a_stranger_nothing() {
    for (share, expected) in [(Share::Calls(201), 1_000..1_400), (Share::Strangers, 90..110)] {
        let mut port = Port::new(1);
        port.ask(share, 100_000);
        beside_a_crowd(&mut port, 2 * URGENT, |_| {});
        let steps = beside_a_crowd(&mut port, 20_000 * STEP, |_| {}).len();
        assert!(expected.contains(&steps), "{share:?} had {steps} of 20,000 steps");
    }
}

#[test]
fn late_newcomers_get_half_of_the_time_only_if_they_show_the_keys_of_many_owners() {
    for (owners, expected) in [(200, 9_000..10_500), (1, 1_000..2_200), (0, 1_000..1_300)] {
        let mut port = Port::new(1);
        port.ask(Share::Newcomers, 20_000);
        port.now += URGENT;
        let mut keys = (1..=owners).cycle();
        let vouch =
            |port: &mut Port| _ = keys.next().map(|key| port.queue.vouch_for_newcomers(key, port.now));
        let steps = beside_a_crowd(&mut port, 20_000 * STEP, vouch).len();
        assert!(expected.contains(&steps), "{steps}");
    }
}

#[test]
fn newcomers_are_not_marked_while_the_port_catches_up_after_a_standstill() {
    let mut port = Port::new(1);
    port.queue.excuse_newcomers(Duration::from_millis(75), port.now);
    port.ask(Share::Newcomers, 40_000);
    let is_unmarked = |number: &u16| {
        port.queue.vouch_for_newcomers(number % 200, port.now);
        !port.run(STEP).is_shed
    };
    assert_eq!((0..40_000).take_while(is_unmarked).count() / 100, 300);
}

#[test]
fn a_newcomer_that_is_late_behind_one_brokers_flood_is_not_marked() {
    let mut port = Port::new(1);
    port.ask(Share::Newcomers, 40_000);
    for number in 0..40_000 {
        assert!(!port.run(STEP).is_shed, "newcomer {number} is marked");
        port.queue.vouch_for_newcomers(if number % 10 == 0 { 2 + number % 199 } else { 1 }, port.now);
    }
}

/// The gateway calls these refusals `unavailable`, so that the broker turns to another.
#[test]
#[should_panic(expected = "calls are shed")]
fn known_issue_the_calls_that_pile_up_in_a_short_pause_are_all_served() {
    let mut port = Port::new(1);
    port.queue.excuse_newcomers(Duration::from_millis(400), port.now);
    port.ask(Share::Calls(201), 100);
    let turns = beside_a_crowd(&mut port, URGENT, |_| {});
    assert!(!turns.iter().any(|turn| turn.is_shed), "calls are shed");
}

/// Only its turn shows what a call is, and one that has had none by its deadline is refused.
#[test]
#[should_panic(expected = "the freeze has had no turn")]
fn known_issue_a_freeze_is_read_in_time_however_many_other_calls_the_venue_has_waiting() {
    const FREEZE: u32 = u32::MAX;
    let (mut port, venue) = (Port::new(1), Share::Calls(0));
    port.ask(venue, 10_000);
    port.queue.push(venue, true, port.now, FREEZE);
    port.ask(venue, 1_000);
    let turns = beside_a_crowd(&mut port, REQUEST_DEADLINE, |_| {});
    assert!(turns.iter().any(|turn| turn.step == FREEZE), "the freeze has had no turn");
}
