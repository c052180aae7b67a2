//! One broker's ids of a few seconds, in order.
//!
//! With thousands of brokers no bucket stays in the cache, and the way to a page is a chain of misses. So the latest ids
//! lie apart, and an id that is later than all is judged without following any pointer.

use keelhaul_clearing::Seq;

use crate::{ids::Suffix, paged_map::PagedMap};

/// With this many of the latest, the older half goes into the pages.
const LATEST_MAX: usize = 32;

/// For each id, how far after `base` its request's first transaction is.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket {
    /// The first transaction of the request that began the bucket.
    pub base: Seq,
    last: Suffix,
    /// They follow all the older ones. It is empty only if the bucket is.
    latest: Vec<(Suffix, u32)>,
    older: PagedMap<Suffix, u32>,
}

impl Bucket {
    pub fn len(&self) -> usize {
        self.latest.len() + self.older.len()
    }

    fn search(&self, id: Suffix) -> Result<usize, usize> {
        if id > self.last {
            Err(self.latest.len())
        } else {
            self.latest.binary_search_by_key(&id, |&(id, _)| id)
        }
    }

    pub fn get(&self, id: Suffix) -> Option<u32> {
        match self.search(id) {
            Ok(place) => Some(self.latest[place].1),
            Err(0) => self.older.get(id),
            Err(_) => None,
        }
    }

    pub fn insert(&mut self, id: Suffix, offset: u32) {
        match self.search(id) {
            Ok(place) => self.latest[place].1 = offset,
            Err(0) if !self.older.is_empty() => self.older.insert(id, offset),
            Err(place) => self.latest.insert(place, (id, offset)),
        }
        self.last = self.last.max(id);
        if self.latest.len() == LATEST_MAX {
            self.older.append(self.latest.drain(..LATEST_MAX / 2).as_slice());
        }
    }

    pub fn into_entries(self) -> impl Iterator<Item = (Suffix, u32)> {
        self.older.into_entries().chain(self.latest)
    }
}

/// Which ids count as the latest depends on the order of insertion.
impl PartialEq for Bucket {
    fn eq(&self, other: &Self) -> bool {
        self.base == other.base && self.clone().into_entries().eq(other.clone().into_entries())
    }
}

impl Eq for Bucket {}

#[test]
fn it_behaves_as_a_plain_map_however_far_out_of_order_ids_come() {
    for disorder in [1, 5, 40, 3_000] {
        let (mut bucket, mut plain) = (Bucket::default(), std::collections::BTreeMap::new());
        for step in 0..9_000_u32 {
            let id = [0, step.saturating_sub(step * step % 7_919 % disorder), 0];
            assert_eq!(bucket.get(id), plain.insert(id, step));
            bucket.insert(id, step);
        }
        assert!(bucket.len() == plain.len() && plain.iter().all(|(&id, &step)| bucket.get(id) == Some(step)));
        assert!(bucket.into_entries().eq(plain));
    }
}
