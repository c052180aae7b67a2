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
const TIME_KEPT_MAX: f64 = 0.8;
/// Under a backlog it must instead get so much more done than the whole book did, as the thread may be waiting for runners.
const SPEEDUP_MIN: f64 = 1.1;
/// Neither a split's term nor the rest after a failed one grows beyond so many windows.
const SPELL_MAX: u32 = 400;

/// Sums over some windows.
#[derive(Clone, Copy, Default)]
struct Load {
    windows: u32,
    shares: f64,
    executed: f64,
    /// How many of them ended with a backlog.
    behind: u32,
}

impl Load {
    fn add(&mut self, window: Window, is_behind: bool) {
        self.windows += 1;
        self.shares += window.share;
        self.executed += window.executed;
        self.behind += u32::from(is_behind);
    }
}

fn longer(spell: u32) -> u32 {
    (4 * spell).clamp(TRIAL_WINDOWS, SPELL_MAX)
}

pub(crate) struct Splitter {
    batch_size: usize,
    /// The least state that is split, unless there are too few cores for any.
    bytes_min: Option<u64>,
    /// More waiting transactions than this are a backlog. If that least state is 0, as in tests, any backlog splits the book.
    waiting_min: u64,
    /// While the book is split: the load that filled the thread.
    full: Option<Load>,
    /// The windows of the present trial, or else the latest full ones.
    recent: Load,
    /// How many windows ago the book was split, or made whole.
    age: u32,
    /// For how many windows it stays whole, as its last trials failed.
    rest: u32,
    /// For how many it stays split. What filled the thread may have passed, and only a whole book can show that.
    term: u32,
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
            term: 0,
        }
    }

    /// One that splits the book whenever it has work.
    #[cfg(test)]
    pub fn eager(batch_size: usize) -> Self {
        Self { batch_size, bytes_min: Some(0), waiting_min: 0, ..Self::new(&Settings::default(), 0) }
    }

    /// Takes the next window, and how many transactions wait for the thread. The state's size is asked for only while it is whole.
    pub fn note(&mut self, window: Window, backlog: u64, state_bytes: impl FnOnce() -> u64) {
        self.age = self.age.saturating_add(1);
        self.recent.add(window, backlog > self.waiting_min);
        match self.full {
            None if window.share < FULL_SHARE || !window.had_help || self.age <= self.rest => {}
            None if self.recent.windows < FULL_WINDOWS => return,
            None if self.bytes_min.is_some_and(|least| least > 0 && state_bytes() >= least) => {
                self.term = longer(if self.age < TRIAL_WINDOWS { self.term } else { 0 });
                (self.full, self.age) = (Some(self.recent), 0);
            }
            None => {}
            Some(_) if self.recent.windows < TRIAL_WINDOWS => return,
            Some(full) => self.judge(full),
        }
        self.recent = Load::default();
    }

    fn judge(&mut self, full: Load) {
        let Load { windows, shares, executed, behind } = self.recent;
        let (if_whole, needed) =
            (full.shares * executed / full.executed.max(1.0), NEEDED_SHARE * f64::from(windows));
        let is_behind = behind > windows * 3 / 4;
        let helps = if is_behind {
            executed / f64::from(windows) >= SPEEDUP_MIN * full.executed / f64::from(full.windows)
        } else {
            if_whole >= needed && shares < TIME_KEPT_MAX * if_whole
        };
        if !helps || self.age >= self.term && shares < needed {
            // A load that has simply ended says nothing against the next trial.
            let has_failed = !helps && self.age == TRIAL_WINDOWS && (is_behind || if_whole >= needed);
            (self.full, self.rest, self.age) = (None, if has_failed { longer(self.rest) } else { 0 }, 0);
        }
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
            splitter.note(
                Window { share: executed / capacity, executed, had_help: true },
                (100.0 * (offered - executed)) as u64,
                || 1 << 30,
            );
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
        let loads = [(99, 80.0), (2, 100.0), (99, 50.0), (99, 170.0), (99, 60.0)];
        let counts = loads.map(|(windows, offered)| run(splitter, windows, offered, capacities));
        assert_eq!(counts, [0, 0, 0, 96, 12]);
    }

    #[test]
    fn a_lasting_load_is_measured_again_ever_more_seldom() {
        assert_eq!(run(&mut usual(), 1000, 120.0, [100.0, 200.0]), 1000 - 5 * FULL_WINDOWS as usize);
    }

    #[test]
    fn short_lumps_do_not_put_off_help_with_a_lasting_load() {
        let (splitter, capacities) = (&mut usual(), [100.0, 200.0]);
        for _ in 0..9 {
            run(splitter, 3, 100.0, capacities);
            assert_eq!(run(splitter, 20, 50.0, capacities), TRIAL_WINDOWS as usize);
        }
        assert_eq!(run(splitter, 99, 170.0, capacities), 96);
    }

    #[test]
    fn traffic_that_gains_nothing_is_tried_ever_more_seldom_and_other_traffic_is_still_helped() {
        for split_capacity in [50.0, 105.0] {
            let splitter = &mut usual();
            assert_eq!(run(splitter, 1000, 500.0, [100.0, split_capacity]), 5 * TRIAL_WINDOWS as usize);
            assert!(run(splitter, 1000, 500.0, [100.0, 200.0]) > 1000 - SPELL_MAX as usize);
        }
    }

    #[test]
    fn a_split_book_that_frees_the_thread_but_gets_less_done_is_given_up() {
        let splitter = &mut usual();
        run(splitter, 3, 500.0, [100.0, 200.0]);
        let slower = Window { share: 0.5, executed: 88.0, had_help: true };
        (0..TRIAL_WINDOWS).for_each(|_| splitter.note(slower, 40_000, || 1 << 30));
        assert_eq!((splitter.batch_size(40_000), splitter.rest), (None, TRIAL_WINDOWS));
    }

    #[test]
    fn a_spell_of_slow_work_does_not_keep_the_book_split_for_long() {
        let splitter = &mut usual();
        run(splitter, 3, 50.0, [1.0, 1.0]);
        assert_eq!(run(splitter, 1000, 50.0, [100.0, 200.0]), TRIAL_WINDOWS as usize);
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
