//! When the book is split. That never changes a result.
//!
//! A split book takes twice the processor time in all, and helps only some traffic. So it is tried when the node's thread is
//! full, and kept while it saves that thread time that it needs. journal/splitting-by-trial.md has the figures.

use crate::{Settings, load_gauge::Window};

/// With fewer cores, a split book is at most a sixth faster.
const CORES_MIN: usize = 6;
/// With fewer, not even a test splits it.
const TEST_CORES_MIN: usize = 3;
/// The thread is full once it has run for this share of so many windows in a row.
const FULL_SHARE: f64 = 0.85;
const FULL_WINDOWS: u32 = 3;
/// A split book is judged by so many windows at a time. A stall of the log or the executors is a small part of that.
const TRIAL_WINDOWS: u32 = 12;
/// It is kept while its traffic would take this share of the thread on a whole book, and it takes at most this part of that.
const NEEDED_SHARE: f64 = 0.75;
const TIME_KEPT_MAX: f64 = 0.9;
/// What filled the thread is forgotten after so many windows, and failed trials put the next off by no more.
const MEMORY_WINDOWS: u32 = 400;

/// Sums over some windows.
#[derive(Clone, Copy, Default)]
struct Load {
    windows: u32,
    shares: f64,
    executed: f64,
}

impl Load {
    fn add(&mut self, window: Window) {
        self.windows += 1;
        self.shares += window.share;
        self.executed += window.executed;
    }

    fn improves_on(self, full: Self) -> bool {
        let if_whole = full.shares * self.executed / full.executed.max(1.0);
        if_whole >= NEEDED_SHARE * f64::from(self.windows) && self.shares < TIME_KEPT_MAX * if_whole
    }
}

pub(crate) struct Splitter {
    batch_size: usize,
    /// The least state that is split, unless there are too few cores for any.
    bytes_min: Option<u64>,
    /// If that is 0, as in tests, it is split whenever more than this waits.
    waiting_min: u64,
    /// While the book is split: the load that filled the thread.
    full: Option<Load>,
    /// The windows of the present trial, or else the latest full ones.
    recent: Load,
    /// How many windows ago the book was split, or made whole.
    age: u32,
    /// For how many windows it stays whole, as its last trials failed.
    rest: u32,
}

impl Splitter {
    pub fn new(settings: &Settings, cores: usize) -> Self {
        let bytes_min = settings.sharded_bytes_min;
        Self {
            batch_size: (settings.parallel_transactions_min / 8).clamp(8, 256),
            bytes_min: (cores >= if bytes_min == 0 { TEST_CORES_MIN } else { CORES_MIN })
                .then_some(bytes_min),
            waiting_min: settings.parallel_transactions_min as u64 / 2,
            full: None,
            recent: Load::default(),
            age: 0,
            rest: 0,
        }
    }

    /// One that splits the book whenever it has work.
    #[cfg(test)]
    pub fn eager(batch_size: usize) -> Self {
        Self { batch_size, bytes_min: Some(0), waiting_min: 0, ..Self::new(&Settings::default(), 0) }
    }

    /// Takes the next window. The state's size is asked for only while the book is whole.
    pub fn note(&mut self, window: Window, state_bytes: impl FnOnce() -> u64) {
        self.age = self.age.saturating_add(1);
        self.recent.add(window);
        match self.full {
            None if window.share < FULL_SHARE || !window.had_help || self.age <= self.rest => {}
            None if self.recent.windows < FULL_WINDOWS => return,
            None if self.bytes_min.is_some_and(|least| least > 0 && state_bytes() >= least) => {
                (self.full, self.age) = (Some(self.recent), 0);
            }
            None => {}
            Some(_) if self.recent.windows < TRIAL_WINDOWS => return,
            Some(full) if self.recent.improves_on(full) && self.age < MEMORY_WINDOWS => {}
            Some(_) => {
                let longer = (4 * self.rest).clamp(TRIAL_WINDOWS, MEMORY_WINDOWS);
                (self.full, self.rest, self.age) =
                    (None, if self.age == TRIAL_WINDOWS { longer } else { 0 }, 0);
            }
        }
        self.recent = Load::default();
    }

    /// The size of the runners' batches, if the book should be split while so many transactions are `waiting`.
    pub fn batch_size(&self, waiting: u64) -> Option<usize> {
        (self.full.is_some() || self.bytes_min == Some(0) && waiting > self.waiting_min)
            .then_some(self.batch_size)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers so many transactions a window to a thread that can do `capacities` of them, whole and split. Says in how many
    /// of the windows the book was split.
    fn run(splitter: &mut Splitter, windows: usize, offered: f64, capacities: [f64; 2]) -> usize {
        let is_split_in = |_: &usize| {
            let is_split = splitter.batch_size(u64::MAX).is_some();
            let capacity = capacities[usize::from(is_split)];
            let executed = offered.min(capacity);
            splitter.note(Window { share: executed / capacity, executed, had_help: true }, || 1 << 30);
            is_split
        };
        (0..windows).filter(is_split_in).count()
    }

    fn usual() -> Splitter {
        Splitter::new(&Settings::default(), 8)
    }

    #[test]
    fn the_book_is_split_only_while_the_load_would_fill_the_thread() {
        let (splitter, capacities) = (&mut usual(), [100.0, 200.0]);
        let loads = [(99, 80.0), (2, 100.0), (99, 50.0), (99, 150.0), (96, 80.0), (96, 60.0)];
        let counts = loads.map(|(windows, offered)| run(splitter, windows, offered, capacities));
        assert_eq!(counts, [0, 0, 0, 96, 96, 12]);
    }

    #[test]
    fn traffic_that_gains_nothing_is_tried_ever_more_seldom_and_other_traffic_is_still_helped() {
        for split_capacity in [50.0, 105.0] {
            let splitter = &mut usual();
            assert_eq!(run(splitter, 1000, 500.0, [100.0, split_capacity]), 5 * TRIAL_WINDOWS as usize);
            assert!(run(splitter, 1000, 500.0, [100.0, 200.0]) > 1000 - MEMORY_WINDOWS as usize);
        }
    }

    #[test]
    fn a_spell_of_slow_work_does_not_keep_the_book_split_for_good() {
        let splitter = &mut usual();
        run(splitter, 3, 50.0, [1.0, 1.0]);
        assert!(run(splitter, 1000, 50.0, [100.0, 200.0]) > 0);
        assert_eq!(splitter.batch_size(u64::MAX), None);
    }

    #[test]
    fn few_cores_or_a_small_state_keep_it_whole_and_a_test_splits_it_whenever_it_has_work() {
        let with = |sharded_bytes_min, cores| {
            Splitter::new(&Settings { sharded_bytes_min, ..Settings::default() }, cores)
        };
        assert_eq!(
            [with(1, 5), with(2 << 30, 8)].map(|mut it| run(&mut it, 99, 150.0, [100.0, 200.0])),
            [0, 0]
        );
        assert_eq!([0, 5_000].map(|waiting| with(0, 3).batch_size(waiting)), [None, Some(256)]);
    }
}
