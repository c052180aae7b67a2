//! The transactions that are sequenced and not yet executed. They stay in the batches that they were decoded into,
//! which any thread may share.

use std::{
    collections::VecDeque,
    ops::{Deref, Range},
    sync::Arc,
};

use keelhaul_clearing::{Seq, Transaction};

/// Two batches that have no more than this together are joined, as each batch costs its readers something.
const JOINED_MAX: usize = 256;

/// Consecutive transactions. A copy shares them.
#[derive(Clone)]
pub struct Slice {
    batch: Arc<Vec<Transaction>>,
    /// The number of the batch's first transaction.
    base: u64,
    seqs: Range<u64>,
}

impl Slice {
    /// Numbers some transactions from `first` on.
    pub fn new(first: Seq, transactions: Vec<Transaction>) -> Self {
        let seqs = first.0..first.0 + transactions.len() as u64;
        Self { batch: Arc::new(transactions), base: first.0, seqs }
    }

    /// Their numbers.
    pub fn seqs(&self) -> Range<Seq> {
        Seq(self.seqs.start)..Seq(self.seqs.end)
    }

    /// Those of them that have these numbers.
    #[must_use]
    pub fn part(&self, seqs: Range<Seq>) -> Self {
        Self { seqs: self.overlap(&seqs), batch: self.batch.clone(), base: self.base }
    }

    fn overlap(&self, seqs: &Range<Seq>) -> Range<u64> {
        let start = seqs.start.0.clamp(self.seqs.start, self.seqs.end);
        start..seqs.end.0.clamp(start, self.seqs.end)
    }

    #[inline]
    fn at(&self, seqs: Range<u64>) -> &[Transaction] {
        &self.batch[(seqs.start - self.base) as usize..(seqs.end - self.base) as usize]
    }
}

impl Deref for Slice {
    type Target = [Transaction];

    #[inline]
    fn deref(&self) -> &[Transaction] {
        self.at(self.seqs.clone())
    }
}

/// A queue of consecutive transactions.
pub struct Waiting {
    /// None is empty.
    slices: VecDeque<Slice>,
    end: Seq,
}

impl Waiting {
    /// An empty one, whose first transaction will follow this one.
    pub fn after(executed: Seq) -> Self {
        Self { slices: VecDeque::new(), end: Seq(executed.0 + 1) }
    }

    /// The numbers of all that it holds.
    pub fn seqs(&self) -> Range<Seq> {
        self.slices.front().map_or(self.end, |first| first.seqs().start)..self.end
    }

    /// Takes in the next transactions.
    pub fn push(&mut self, mut transactions: Vec<Transaction>) {
        let first = self.end;
        self.end.0 += transactions.len() as u64;
        if let Some(last) = self.slices.back_mut()
            && last.batch.len() + transactions.len() <= JOINED_MAX
            && let Some(batch) = Arc::get_mut(&mut last.batch)
        {
            batch.append(&mut transactions);
            last.seqs.end = self.end.0;
        } else if !transactions.is_empty() {
            self.slices.push_back(Slice::new(first, transactions));
        }
    }

    /// Forgets the transactions up to this one. The batches that it no longer needs go to `spent`, to be freed elsewhere.
    pub fn pass(&mut self, executed: Seq, spent: &mut Vec<Slice>) {
        assert!(executed < self.end, "only what waits is executed");
        spent.extend(std::iter::from_fn(|| self.slices.pop_front_if(|it| it.seqs.end <= executed.0 + 1)));
        if let Some(first) = self.slices.front_mut() {
            first.seqs.start = first.seqs.start.max(executed.0 + 1);
        }
    }

    /// Has at least so many lie together at the [front](Self::front), or all that there are. It copies twice as many, so
    /// each transaction is copied about twice at most while others wait behind it.
    pub fn gather(&mut self, least: usize) {
        if self.slices.len() > 1 && self.front().len() < least {
            let first = self.seqs().start;
            let copies = Vec::from_iter(self.iter(first..Seq(first.0 + 2 * least as u64)).cloned());
            self.pass(Seq(first.0 + copies.len() as u64 - 1), &mut Vec::new());
            self.slices.push_front(Slice::new(first, copies));
        }
    }

    /// As many of the first ones as lie together, which is at least one if there is any.
    pub fn front(&self) -> &[Transaction] {
        self.slices.front().map_or(&[], Deref::deref)
    }

    /// One that it holds. It takes a search, so use [`Self::iter`] for many.
    #[inline]
    pub fn get(&self, seq: Seq) -> &Transaction {
        let slice = &self.slices[self.place_of(seq)];
        &slice[(seq.0 - slice.seqs.start) as usize]
    }

    /// Those that it holds of these numbers.
    pub fn iter(&self, seqs: Range<Seq>) -> impl Iterator<Item = &Transaction> {
        self.overlapping(&seqs).flat_map(move |slice| slice.at(slice.overlap(&seqs)))
    }

    /// The same, for other threads.
    pub fn slices(&self, seqs: Range<Seq>) -> impl Iterator<Item = Slice> {
        self.overlapping(&seqs).map(move |slice| slice.part(seqs.clone()))
    }

    fn overlapping<'a>(&'a self, seqs: &Range<Seq>) -> impl Iterator<Item = &'a Slice> + use<'a> {
        let end = if seqs.is_empty() { 0 } else { seqs.end.0 };
        self.slices.range(self.place_of(seqs.start)..).take_while(move |slice| slice.seqs.start < end)
    }

    #[inline]
    fn place_of(&self, seq: Seq) -> usize {
        self.slices.partition_point(|slice| slice.seqs.end <= seq.0)
    }
}

#[test]
fn it_behaves_as_one_queue_whatever_is_shared() {
    use keelhaul_clearing::{AssetId, BrokerId, Operation, Price};
    use rand::{Rng, SeedableRng};

    let marked = |seq| Transaction {
        by: BrokerId(1),
        operation: Operation::SetPrice { asset: AssetId(1), price: Price(seq) },
    };
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let (mut waiting, mut first, mut end, mut shared) = (Waiting::after(Seq(6)), 7, 7, Vec::new());
    for _ in 0..2_000 {
        let added = [0, 1, 40, 300][random.random_range(0..4)];
        waiting.push((end..end + added).map(marked).collect());
        end += added;
        first = random.random_range(first..=end.min(first + 200));
        waiting.pass(Seq(first - 1), &mut Vec::new());
        let least = [0, 0, 5, 400][random.random_range(0..4)];
        waiting.gather(least as usize);
        assert!(waiting.front().len() as u64 >= (end - first).min(least));
        assert_eq!(waiting.seqs(), Seq(first)..Seq(end));
        assert_eq!(waiting.front().first().cloned(), (first..end).map(marked).next());
        let [from, to] = [(); 2].map(|()| random.random_range(first - 3..end + 3));
        let held = from.max(first)..to.min(end);
        assert!(held.clone().all(|seq| *waiting.get(Seq(seq)) == marked(seq)));
        assert!(waiting.iter(Seq(from)..Seq(to)).cloned().eq(held.clone().map(marked)));
        let earlier = std::mem::replace(&mut shared, waiting.slices(Seq(from)..Seq(to)).collect());
        assert!(shared.iter().flat_map(|slice| slice.to_vec()).eq(held.map(marked)));
        assert!(earlier.iter().all(|slice| slice.iter().cloned().eq(slice.seqs.clone().map(marked))));
    }
}
