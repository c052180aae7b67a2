use keelhaul_protocol::{Message, Role, Site};

use super::*;

const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
/// What a machine of the first speed runs in 10 ms.
const COST: u64 = 30_000_000;

struct Silent;

impl Io for Silent {
    fn now(&self) -> Time {
        Time::ZERO
    }

    fn send(&mut self, _: NodeId, _: Message) {}

    fn random(&mut self) -> u64 {
        0
    }
}

fn executor(index: u16) -> NodeId {
    NodeId { role: Role::Executor, index }
}

/// A pool of two executors, of which the second may be in another site.
fn pool(second_site: Site) -> ExecutorPool {
    let topology = Topology { shards: 1, sites: [(executor(1), second_site)].into(), ..Topology::default() };
    let mut pool = ExecutorPool::new(RESOLVER, &topology);
    let status = ExecutorStatus { shard: Shard::WHOLE, head: Some(Seq(0)), is_stalled: false, threads: 1 };
    (0..2).for_each(|index| pool.on_status(executor(index), status, Time::ZERO));
    pool.review(&mut Silent);
    pool
}

/// Runs 100 chunks on an executor, one at a time, and counts those that came back later than was allowed.
fn count_overdue(pool: &mut ExecutorPool, executor: NodeId, work: Duration, round_trip: Duration) -> usize {
    let is_overdue = |&second: &u64| {
        let sent_at = Time::from_secs(second);
        let (attempt, usual) = pool.book(executor, COST, true, sent_at).unwrap();
        pool.on_returned(attempt, COST, work, sent_at + work + round_trip);
        sent_at + work + round_trip > usual
    };
    (0..100).filter(is_overdue).count()
}

fn pick(pool: &ExecutorPool) -> Option<NodeId> {
    pool.pick(COST, Urgency::Ordinary, |_| false, Time::ZERO)
}

#[test]
fn a_slow_machine_is_given_the_time_that_it_needs_and_less_of_the_queue() {
    let (mut pool, round_trip) = (pool(Site(0)), Duration::from_millis(2));
    assert_eq!(count_overdue(&mut pool, executor(0), Duration::from_millis(30), round_trip), 1);
    assert_eq!(count_overdue(&mut pool, executor(1), Duration::from_millis(10), round_trip), 0);
    for index in 0..2 {
        pool.book(executor(index), COST, true, Time::ZERO);
    }
    assert_eq!(pick(&pool), Some(executor(1)));
}

#[test]
fn a_long_round_trip_is_learnt_and_that_executor_gets_only_the_probes() {
    let (mut pool, work) = (pool(Site(0)), Duration::from_millis(10));
    assert_eq!(count_overdue(&mut pool, executor(0), work, Duration::from_millis(20)), 1);
    assert_eq!(count_overdue(&mut pool, executor(1), work, Duration::from_millis(2)), 0);
    let mut to_the_slow = 0;
    for now in (100..100 + 2 * PROBE_PERIOD).map(Time::from_secs) {
        let picked = pool.pick(COST, Urgency::Ordinary, |_| false, now).unwrap();
        let (attempt, _) = pool.book(picked, COST, true, now).unwrap();
        pool.release(attempt);
        to_the_slow += u32::from(picked == executor(0));
    }
    assert_eq!(to_the_slow, 2);
}

#[test]
fn work_leaves_the_site_only_when_it_has_no_room() {
    let mut pool = pool(Site(1));
    let picked = [(); 3].map(|()| pick(&pool).inspect(|&it| _ = pool.book(it, COST, true, Time::ZERO)));
    assert_eq!(picked, [0, 0, 1].map(|index| Some(executor(index))));
}

#[test]
fn work_waits_for_room_here_rather_than_go_to_a_site_that_has_been_silent_through_an_election() {
    let (mut pool, now) = (pool(Site(1)), Time::from_millis(70));
    for _ in 0..CHUNKS_PER_EXECUTOR {
        pool.book(executor(0), COST, true, now);
    }
    assert_eq!(pool.pick(COST, Urgency::Ordinary, |_| false, now), None);
    pool.hear(executor(1), now);
    assert_eq!(pool.pick(COST, Urgency::Ordinary, |_| false, now), Some(executor(1)));
}

#[test]
fn an_executor_that_was_late_gets_nothing_until_it_is_heard() {
    let mut pool = pool(Site(1));
    let (attempt, usual) = pool.book(executor(0), COST, true, Time::ZERO).unwrap();
    pool.on_overdue(attempt, usual);
    assert_eq!(pick(&pool), Some(executor(1)));
    pool.hear(executor(0), usual);
    assert_eq!(pick(&pool), Some(executor(0)));
}

#[test]
fn a_hedge_goes_to_the_executor_that_was_heard_last() {
    let (mut pool, now) = (pool(Site(0)), Time::from_millis(90));
    for index in 0..2 {
        pool.hear(executor(index), now + Duration::from_millis(index.into()));
    }
    assert_eq!(pool.pick(COST, Urgency::Urgent, |_| false, now * 2), Some(executor(1)));
}

#[test]
fn executors_whose_shards_stand_still_in_different_places_are_all_used() {
    let mut pool = pool(Site(0));
    for (index, head) in [(0, 1_000), (1, 990)] {
        let status =
            ExecutorStatus { shard: Shard::WHOLE, head: Some(Seq(head)), is_stalled: true, threads: 1 };
        pool.on_status(executor(index), status, Time::ZERO);
    }
    pool.best_heads = [Seq(1_000); 2];
    pool.review(&mut Silent);
    assert_eq!(pool.usable(), 2);
}

#[test]
fn an_executor_of_many_threads_takes_twice_as_many_chunks() {
    let mut pool = pool(Site(0));
    let status = ExecutorStatus { shard: Shard::WHOLE, head: Some(Seq(0)), is_stalled: false, threads: 4 };
    pool.on_status(executor(1), status, Time::ZERO);
    let mut taken = [0, 0];
    while let Some(picked) = pick(&pool) {
        pool.book(picked, COST, true, Time::ZERO);
        taken[usize::from(picked.index)] += 1;
    }
    assert_eq!((taken, pool.room()), ([2, 4], 6));
}

#[test]
fn chunks_grow_with_the_speed_that_all_executors_have_shown_but_only_as_far_as_they_have_threads() {
    let scale_with = |threads, works_us: [u64; 2]| {
        let mut pool = pool(Site(0));
        let status = ExecutorStatus { shard: Shard::WHOLE, head: Some(Seq(0)), is_stalled: false, threads };
        for (index, work_us) in (0..).zip(works_us) {
            pool.on_status(executor(index), status, Time::ZERO);
            count_overdue(&mut pool, executor(index), Duration::from_micros(work_us), Duration::ZERO);
        }
        (pool.scaled(COST) + COST / 2) / COST
    };
    assert_eq!([scale_with(8, [500, 300]), scale_with(8, [10, 10])], [3, 8]);
    assert_eq!([scale_with(8, [10, 5_000]), scale_with(1, [10, 10])], [1, 1]);
}
