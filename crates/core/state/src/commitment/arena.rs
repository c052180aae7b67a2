//! The nodes of trees in one array, where siblings lie side by side and a link is four bytes.

use std::ops::{Index, IndexMut};

const SIBLINGS_MAX: usize = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct Arena<T> {
    nodes: Vec<T>,
    /// The places that were given back, by their number of nodes less one.
    free: [Vec<u32>; SIBLINGS_MAX],
}

impl<T: Copy> Arena<T> {
    /// Takes one to four siblings, and gives the place of the first.
    #[inline]
    pub fn insert(&mut self, siblings: &[T]) -> u32 {
        if let Some(place) = self.free[siblings.len() - 1].pop() {
            self.nodes[place as usize..][..siblings.len()].copy_from_slice(siblings);
            return place;
        }
        let place = self.nodes.len();
        // All partitions grow together, so doubling would leave gigabytes unused.
        if place + siblings.len() > self.nodes.capacity() {
            self.nodes.reserve_exact(place / 4 + SIBLINGS_MAX);
        }
        self.nodes.extend_from_slice(siblings);
        u32::try_from(place).expect("a partition has fewer nodes than that")
    }

    pub fn remove(&mut self, place: u32, siblings: usize) {
        self.free[siblings - 1].push(place);
    }

    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }
}

impl<T> Index<u32> for Arena<T> {
    type Output = T;

    #[inline]
    fn index(&self, place: u32) -> &T {
        &self.nodes[place as usize]
    }
}

impl<T> IndexMut<u32> for Arena<T> {
    #[inline]
    fn index_mut(&mut self, place: u32) -> &mut T {
        &mut self.nodes[place as usize]
    }
}
