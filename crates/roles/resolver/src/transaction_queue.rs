//! The transactions that are sequenced and not yet executed.
//!
//! A million may wait. One queue of them would copy tens of megabytes in one turn when it grew, and would from then on go
//! round through cold memory. So they lie in pages of one step each.

use std::collections::VecDeque;

use keelhaul_clearing::Transaction;
use keelhaul_engine::STEP_MAX;

/// Every page is full but the first and the last. Only a sole page may be empty.
#[derive(smart_default::SmartDefault)]
pub(crate) struct TransactionQueue<T = Transaction> {
    #[default([VecDeque::new()].into())]
    pages: VecDeque<VecDeque<T>>,
}

impl<T> TransactionQueue<T> {
    pub fn len(&self) -> usize {
        self.pages.iter().map(VecDeque::len).sum()
    }

    #[inline]
    pub fn get(&self, place: usize) -> &T {
        match place.checked_sub(self.pages[0].len()) {
            None => &self.pages[0][place],
            Some(later) => &self.pages[1 + later / STEP_MAX][later % STEP_MAX],
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten()
    }

    /// As many of the first ones as lie together, which is at least one if there is any.
    pub fn front(&self) -> &[T] {
        self.pages[0].as_slices().0
    }

    pub fn extend(&mut self, transactions: impl IntoIterator<Item = T>) {
        let mut transactions = transactions.into_iter();
        loop {
            let last = self.pages.back_mut().expect("there is always a page");
            last.extend(transactions.by_ref().take(STEP_MAX - last.len()));
            let Some(next) = transactions.next() else { return };
            let mut page = VecDeque::with_capacity(STEP_MAX);
            page.push_back(next);
            self.pages.push_back(page);
        }
    }

    pub fn drop_first(&mut self, mut count: usize) {
        while self.pages.len() > 1
            && let Some(page) = self.pages.pop_front_if(|page| page.len() <= count)
        {
            count -= page.len();
        }
        self.pages[0].drain(..count);
    }
}

#[test]
fn it_behaves_as_one_queue() {
    let (mut paged, mut first, mut end) = (TransactionQueue::default(), 0, 0);
    for (added, dropped) in
        [(3, 3), (STEP_MAX, 1), (1, 0), (3 * STEP_MAX, STEP_MAX), (5, 2 * STEP_MAX + 7), (0, STEP_MAX - 2)]
    {
        paged.extend(end..end + added);
        paged.drop_first(dropped);
        (first, end) = (first + dropped, end + added);
        assert!(paged.iter().copied().eq(first..end));
        assert!((0..paged.len()).map(|place| *paged.get(place)).eq(first..end));
        assert_eq!(paged.front().first().copied(), (first..end).next());
    }
}
