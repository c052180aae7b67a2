//! What has changed since the last root.

/// A set that is cheap to add to. Repeats are dropped only when it would grow, so it holds each key at most four times.
#[derive(Clone, Debug)]
pub(super) struct Stale<K>(Vec<K>);

/// Below this many, repeats cost less than looking for them.
const REPEATS_IGNORED: usize = 1 << 14;

impl<K> Default for Stale<K> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<K: Copy + Ord> Stale<K> {
    #[inline]
    pub fn insert(&mut self, key: K) {
        // A hot account is mostly among the last few.
        if self.0.last_chunk::<4>().is_some_and(|last| last.contains(&key)) {
            return;
        }
        if self.0.len() == self.0.capacity() && self.0.len() >= REPEATS_IGNORED {
            self.0 = self.take();
            self.0.reserve(self.0.len());
        }
        self.0.push(key);
    }

    /// At least as many as there are.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Empties it, and gives the keys in order.
    pub fn take(&mut self) -> Vec<K> {
        let mut keys = std::mem::take(&mut self.0);
        keys.sort_unstable();
        keys.dedup();
        keys
    }
}

#[test]
fn keys_that_come_again_and_again_take_bounded_room() {
    let mut stale = Stale::default();
    (0..1_000_000).for_each(|number| stale.insert(number % 1000));
    assert!(stale.0.capacity() <= REPEATS_IGNORED);
    assert!(stale.take().into_iter().eq(0..1000));
}
