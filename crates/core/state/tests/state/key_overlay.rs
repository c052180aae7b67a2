//! The search over insertions and removals, against a plain set.

use std::{
    cell::Cell,
    collections::{BTreeSet, VecDeque},
    fmt::Debug,
};

use keelhaul_clearing::{AccountId, BrokerId, RowKey, Table};
use keelhaul_state::{KeyOverlay, SearchKey};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

fn first<K: SearchKey>(keys: &BTreeSet<K>, from: K) -> Option<K> {
    keys.range(from..=from.group_end()).next().copied()
}

fn change<K: Ord>(keys: &mut BTreeSet<K>, key: K, exists: bool) {
    _ = if exists { keys.insert(key) } else { keys.remove(&key) };
}

/// The base takes over the changes in order, at its own pace, and they are forgotten some time later.
fn check<K: SearchKey + Debug>(keys: &[K]) {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (density, pace) = (random.random_range(0.1..0.9), [0.0, 0.02, 0.3][seed as usize % 3]);
        let mut base = BTreeSet::from_iter(keys.iter().copied().filter(|_| random.random_bool(0.7)));
        let (mut model, mut overlay) = (base.clone(), KeyOverlay::default());
        let (mut on_the_way, mut taken_over) = (VecDeque::new(), 0);
        for stamp in 1..200 {
            let (key, exists) = (keys[random.random_range(0..keys.len())], random.random_bool(density));
            if exists {
                overlay.insert(key, stamp);
            } else {
                overlay.remove(key, stamp, |from| first(&base, from));
            }
            change(&mut model, key, exists);
            on_the_way.push_back((key, exists));
            if random.random_bool(pace) {
                for (key, exists) in on_the_way.drain(..random.random_range(0..=on_the_way.len())) {
                    change(&mut base, key, exists);
                    taken_over += 1;
                }
            }
            if random.random_bool(0.2) {
                overlay.retain(|stamp| stamp > taken_over);
            }
            for &from in keys {
                let found = overlay.next(from, |from| first(&base, from));
                assert_eq!(found, first(&model, from), "seed {seed}, change {stamp}, from {from:?}");
            }
            let listed = overlay.iter_from(key, |from| first(&base, from));
            assert!(listed.eq(model.range(key..=key.group_end()).copied()), "seed {seed}, change {stamp}");
        }
    }
}

#[test]
fn a_search_of_rows_finds_what_a_plain_set_has_however_far_the_base_lags() {
    let mut keys = Vec::new();
    for (table, owner) in
        [(Table::PaidRange, 0), (Table::PaidRange, 1), (Table::PaidRange, u32::MAX), (Table::Garbage, 0)]
    {
        for major in [0, 1, u64::MAX] {
            keys.extend([0, 1, 2, u32::MAX].map(|minor| RowKey { table, owner, major, minor }));
        }
    }
    check(&keys);
}

#[test]
fn a_search_of_authorities_finds_what_a_plain_set_has_however_far_the_base_lags() {
    let of =
        |account| [0, 1, 2, 3, 7, 9, 10, u16::MAX - 1, u16::MAX].map(|it| (AccountId(account), BrokerId(it)));
    check(&[0, 1, u32::MAX].map(of).concat());
}

/// A key that counts how often it is compared.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Counted(u32);

thread_local! {
    static COMPARISONS: Cell<u64> = const { Cell::new(0) };
}

impl Ord for Counted {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        COMPARISONS.set(COMPARISONS.get() + 1);
        self.0.cmp(&other.0)
    }
}

impl PartialOrd for Counted {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl SearchKey for Counted {
    fn group_end(self) -> Self {
        Self(u32::MAX)
    }

    fn successor(self) -> Option<Self> {
        self.0.checked_add(1).map(Self)
    }

    fn seek(self, _: &keelhaul_state::State) -> Option<Self> {
        unreachable!("the base is every even number")
    }
}

#[test]
fn the_dearest_removal_and_search_hardly_grow_with_what_was_removed() {
    let dearest = |count: u32, order: fn(u32, u32) -> u32| {
        let (mut overlay, seek) =
            (KeyOverlay::default(), |from: Counted| Some(Counted(from.0.next_multiple_of(2))));
        let comparisons = (0..count).map(|place| {
            let key = Counted(2 * order(place, count));
            overlay.remove(key, (), seek);
            assert!(overlay.next(Counted(0), seek).is_some() && overlay.next(key, seek) > Some(key));
            COMPARISONS.take()
        });
        comparisons.max().unwrap()
    };
    for order in [|place, _| place, |place, count| count - 1 - place, |place, count| place * 7_919 % count] {
        let (small, large) = (dearest(1_000, order), dearest(10_000, order));
        assert!(large <= 2 * small, "{small} comparisons became {large}");
    }
}
