use std::hash::BuildHasher;

use keelhaul_clearing::{Account, Amount};
use rustc_hash::FxBuildHasher;

use super::*;

const KEY: Key = (AccountId(7), AssetId(1));

fn delta(seq: u64, batch: u64, amount: u64) -> Delta {
    let write = Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(amount) };
    let end = Position { seq: Seq(seq), batch: BatchNumber(batch), ..Position::default() };
    Delta { previous: Default::default(), end, writes: [write].iter().collect() }
}

fn just_loaded() -> VersionedShard {
    let mut state = State::genesis(Shard::WHOLE);
    state.apply(&Write::Accounts { first: KEY.0, count: 1, record: Account::default() });
    VersionedShard::new(state, Position::default(), BatchNumber(0), true)
}

fn shard_after(deltas: &[Delta]) -> VersionedShard {
    let mut versions = just_loaded();
    while versions.work(Time::ZERO).is_none() {}
    versions.reader(Seq(0))(KEY);
    deltas.iter().for_each(|delta| versions.push(delta, Time::ZERO));
    versions.note();
    versions
}

#[test]
fn a_reader_sees_the_last_version_before_its_own_transaction() {
    let versions = shard_after(&[delta(10, 0, 100), delta(20, 0, 200)]);
    let seen = [10, 11, 20, 21].map(|before| versions.reader(Seq(before))(KEY).unwrap().1.0);
    assert_eq!(seen, [0, 100, 100, 200]);
}

#[test]
fn the_base_includes_an_entry_only_once_all_its_deltas_are_folded() {
    let (mut versions, mut now) = (shard_after(&[delta(10, 1, 100), delta(10, 1, 200)]), Time::ZERO);
    while versions.base_after(Seq(10)).is_none() {
        now = now.max(versions.next_work().unwrap());
        versions.work(now);
    }
    assert_eq!(Vec::from_iter(versions.base.read().balances()), [(KEY.0, KEY.1, Amount(200))]);
}

/// A simulated hash takes seven polls on average, so at the usual period these would take over 7 s.
#[test]
fn a_backlog_of_small_batches_is_not_hashed_at_the_pace_of_the_usual_poll() {
    let deltas: Vec<_> = (1..=200).map(|batch| delta(batch, batch, batch)).collect();
    let (mut versions, mut now) = (shard_after(&deltas), Time::ZERO);
    while versions.work(now).is_none_or(|roots| roots.batch.0 < 200) {
        now = now.max(versions.next_work().unwrap());
    }
    assert!(now < Duration::from_secs(3), "{now:?}");
}

/// At a low priority, an executor that is behind would never catch up on full cores.
#[test]
fn hashing_yields_to_other_work_only_while_it_keeps_up() {
    assert!(just_loaded().hasher.is_late());
    let mut versions = shard_after(&Vec::from_iter((1..=5).map(|batch| delta(batch, batch, batch))));
    let mut is_late_after_next_batch = |()| {
        while versions.work(Time::ZERO).is_none() {}
        versions.hasher.is_late()
    };
    assert_eq!([(); 5].map(&mut is_late_after_next_batch), [true, true, true, false, false]);

    let burst = (0..=BACKLOG_MAX).map(|_| Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(7) });
    versions.push(&delta(6, 6, 6), Time::ZERO);
    versions.push(&Delta { writes: burst.collect(), ..delta(7, 6, 7) }, Time::ZERO);
    while versions.work(Time::ZERO).is_none() {}
    assert!(versions.hasher.is_late(), "a full backlog takes no more deltas, so it never holds two seals");
}

#[test]
fn one_that_catches_up_hashes_first_at_the_last_batch_that_has_a_root_and_gives_the_same_roots() {
    let deltas = Vec::from_iter((1..=5).map(|batch| delta(batch, batch, batch)));
    let all_roots = |mut versions: VersionedShard| {
        let steps = std::iter::from_fn(|| versions.next_work().map(|_| versions.work(Time::ZERO)));
        Vec::from_iter(steps.flatten())
    };
    let state = shard_after(&[]).base.read().clone();
    let mut late = VersionedShard::new(state, Position::default(), BatchNumber(4), true);
    deltas.iter().for_each(|delta| late.push(delta, Time::ZERO));
    assert!(late.prove(KEY.0, KEY.1).is_none());
    assert_eq!(all_roots(late), all_roots(shard_after(&deltas))[3..]);
}

#[test]
fn a_large_delta_is_taken_in_slices_and_shows_while_the_base_is_being_hashed() {
    let mut versions = shard_after(&[delta(1, 1, 1)]);
    versions.work(Time::ZERO);
    let count = 100 * (DECODED_PARTS * jobs::PART_WEIGHT) as u64;
    let writes =
        (1..=count).map(|amount| Write::Balance { account: KEY.0, asset: KEY.1, amount: Amount(amount) });
    versions.push(&Delta { writes: writes.collect(), ..delta(2, 1, 0) }, Time::ZERO);
    let turns = std::iter::from_fn(|| (versions.head().seq < Seq(2)).then(|| versions.note())).count();
    assert!(turns >= 50 && matches!(versions.phase, Phase::Hashing { .. }));
    assert_eq!(versions.reader(Seq(3))(KEY).unwrap().1, Amount(count));
}

#[test]
fn a_batch_is_hashed_as_it_was_at_its_seal_while_later_writes_are_readable() {
    let first_roots = |versions: &mut VersionedShard| {
        std::iter::repeat_with(|| versions.work(Time::ZERO)).find_map(|roots| roots)
    };
    let mut ahead = shard_after(&[delta(10, 1, 100), delta(20, 1, 200)]);
    assert_eq!(first_roots(&mut ahead), first_roots(&mut shard_after(&[delta(10, 1, 100)])));
    assert_eq!(ahead.reader(Seq(21))(KEY).unwrap().1, Amount(200));
}

#[test]
fn helpers_fold_to_the_same_roots_while_the_shard_is_read() {
    let delta = |number: u64| {
        let write = |it: u64| Write::Balance {
            account: KEY.0,
            asset: AssetId((it * number % 5_003) as u32),
            amount: Amount(number),
        };
        Delta { writes: (0..number.pow(3) % 40_000).map(write).collect(), ..delta(number, number / 7, 0) }
    };
    let roots_with = |cores: usize| {
        let (mut shard, mut roots) = (just_loaded(), Vec::new());
        shard.helpers = Helpers::for_cores(cores.try_into().unwrap()).unwrap().into();
        let mut deltas = (1..=70).map(delta).peekable();
        while deltas.peek().is_some() || shard.next_work().is_some() {
            deltas.next().inspect(|delta| shard.push(delta, Time::ZERO));
            roots.extend(shard.work(Time::ZERO));
            shard.check_invariants();
            assert!(shard.reader(Seq(71))(KEY).unwrap().1.0 <= shard.received().seq.0);
        }
        roots
    };
    let alone = roots_with(1);
    assert_eq!(alone.len(), 11);
    assert_eq!(roots_with(3), alone);
}

#[test]
fn a_shard_that_nobody_reads_keeps_no_versions_until_somebody_does() {
    let mut shard = shard_after(&[]);
    shard.versions_wanted.set(0);
    let mut read_after = |number| {
        shard.push(&delta(number, 0, number), Time::ZERO);
        shard.note();
        shard.reader(Seq(9))(KEY).unwrap().1.0
    };
    assert_eq!([1, 2].map(&mut read_after), [0, 2]);
}

/// Accounts are opened, set and credited at random, in this shard and the other.
#[test]
fn deferring_gives_the_roots_and_the_base_of_one_write_after_another_whenever_it_is_read() {
    let shard = Shard { index: 1, count: 2 };
    for (seed, cores) in (1..=24).zip([1, 1, 3].into_iter().cycle()) {
        let mut draws = 0_u64;
        let mut below = |end: u32| {
            draws += 1;
            (FxBuildHasher.hash_one((seed, draws * draws, draws)) % u64::from(end)) as u32
        };
        let mut plain = State::genesis(shard);
        let mut held = VersionedShard::new(plain.clone(), Position::default(), BatchNumber(1), true);
        held.helpers = Helpers::for_cores(cores.try_into().unwrap()).unwrap().into();
        let (mut open, mut expected, mut roots, mut has_deferred) = (1, Vec::new(), Vec::new(), false);
        for number in 1..=60 {
            let mut writes = Vec::new();
            for _ in 0..below(2_000) {
                let (first, asset, amount) = (below(open), AssetId(below(3)), Amount(below(4).into()));
                writes.push(match below(200) {
                    0 => {
                        open += 40;
                        Write::Accounts { first: AccountId(open - 40), count: 40, record: Account::default() }
                    }
                    1 if seed % 2 == 0 => {
                        let count = 1 + below(open - first);
                        Write::Credit { first: AccountId(first), count, asset, amount: Amount(5) }
                    }
                    _ => Write::Balance { account: AccountId(first), asset, amount },
                });
            }
            writes.iter().for_each(|write| plain.apply(write));
            if number % 8 == 0 {
                let mut commitment = Commitment::new(shard);
                commitment.update(&plain);
                expected.push(commitment.partition_roots());
            }
            held.push(&Delta { writes: writes.iter().collect(), ..delta(number, number / 8, 0) }, Time::ZERO);
            for _ in 0..below(8) {
                roots.extend(held.work(Time::ZERO).map(|it| it.partitions));
                held.check_invariants();
                has_deferred |= held.is_deferring;
                held.versions_wanted.set(usize::from(below(12) == 0));
            }
        }
        while held.next_work().is_some() || held.base_after(Seq(60)).is_none() {
            roots.extend(held.work(Time::ZERO).map(|it| it.partitions));
        }
        assert!(has_deferred && roots == expected, "seed {seed}");
        assert!(held.base.read().balances().eq(plain.balances()), "seed {seed}");
    }
}
