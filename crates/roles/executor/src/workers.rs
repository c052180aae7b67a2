//! The threads that run a chunk's transactions. Those do not depend on each other, so each thread takes the next that is left.

use std::{
    num::NonZero,
    ops::Range,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A thread is woken only for about half a millisecond of work, in a rule's instructions.
const SHARE_COST_MIN: u64 = 4_000_000;

/// The caller's thread and any others, each with a `W` of its own.
pub(crate) struct Workers<W> {
    pub each: Vec<W>,
    others: Option<ThreadPool>,
}

impl<W: Default> Default for Workers<W> {
    fn default() -> Self {
        Self { each: vec![W::default()], others: None }
    }
}

impl<W: Default + Send> Workers<W> {
    pub fn new(count: NonZero<usize>) -> std::io::Result<Self> {
        let builder =
            ThreadPoolBuilder::new().num_threads(count.get() - 1).thread_name(|it| format!("rules-{it}"));
        let others = (count.get() > 1).then(|| builder.build()).transpose().map_err(std::io::Error::other)?;
        Ok(Self { each: (0..count.get()).map(|_| W::default()).collect(), others })
    }

    /// How many of them share work that costs so much.
    pub fn count_for(&self, cost: u64) -> usize {
        ((cost / SHARE_COST_MIN) as usize).clamp(1, self.each.len())
    }

    /// Has `count` of them do `work` on the places in order, for as long as `has_time`. It leaves those that were not begun.
    pub fn share(
        &mut self,
        count: usize,
        places: &mut Range<usize>,
        work: impl Fn(&mut W, usize) + Sync,
        mut has_time: impl FnMut() -> bool,
    ) {
        let (next, end) = (AtomicUsize::new(places.start), places.end);
        let take = || Some(next.fetch_add(1, Relaxed)).filter(|&place| place < end);
        let (own, others) = self.each[..count].split_first_mut().expect("the caller works too");
        let mut lead = || {
            while take().map(|place| work(own, place)).is_some() && has_time() {}
            places.start = next.swap(end, Relaxed).min(end);
        };
        let help = |worker: &mut W| std::iter::from_fn(take).for_each(|place| work(worker, place));
        match &self.others {
            Some(pool) if count > 1 => pool.in_place_scope(|scope| {
                others.iter_mut().for_each(|worker| scope.spawn(|_| help(worker)));
                lead();
            }),
            _ => lead(),
        }
    }
}

#[test]
fn each_place_is_worked_on_once_however_often_time_runs_out() {
    let mut workers = Workers::<Vec<usize>>::new(NonZero::new(4).unwrap()).unwrap();
    let mut places = 0..20_000;
    for count in (1..=4).cycle() {
        workers.share(count, &mut places, Vec::push, || false);
        let mut done = workers.each.concat();
        done.sort_unstable();
        assert!(done.into_iter().eq(0..places.start));
        if places.start >= 1000 {
            break;
        }
    }
}
