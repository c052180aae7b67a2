//! A table that is made from a list which only grows, and whose copies share all but the latest items.
//!
//! The catalog has millions of openings and listings, and any range may add one. So each *layer* is made from a stretch of
//! the list, and is several times as large as the next. An item is then copied only a few dozen times in all.

use std::sync::Arc;

const GROWTH: usize = 8;

#[derive(Debug, smart_default::SmartDefault)]
pub(crate) struct Layers<T> {
    /// The oldest first, each with the number of its items.
    layers: Vec<(usize, Arc<T>)>,
}

impl<T> Clone for Layers<T> {
    fn clone(&self) -> Self {
        Self { layers: self.layers.clone() }
    }
}

impl<T> Layers<T> {
    /// The table of a list that begins as this one's did, or is a beginning of that.
    pub fn following<'a, Item: Copy + 'a>(&self, list: impl Iterator<Item = &'a [Item]> + Clone) -> Self
    where
        T: FromIterator<Item>,
    {
        let (total, mut layers) = (list.clone().map(<[Item]>::len).sum::<usize>(), self.layers.clone());
        let mut covered: usize = layers.iter().map(|&(count, _)| count).sum();
        while let Some((count, _)) =
            layers.pop_if(|(count, _)| covered > total || *count < GROWTH * (total - covered))
        {
            covered -= count;
        }
        if covered < total {
            layers.push((total - covered, Arc::new(list.flatten().skip(covered).copied().collect())));
        }
        Self { layers }
    }

    /// This table with some later items.
    pub fn with<Item>(&self, items: Vec<Item>) -> Self
    where
        T: FromIterator<Item>,
    {
        let layer = (items.len(), Arc::new(items.into_iter().collect()));
        Self { layers: self.layers.iter().cloned().chain([layer]).collect() }
    }

    /// Each layer, with the number of items before its first.
    pub fn with_offsets(&self) -> impl Iterator<Item = (usize, &T)> {
        self.layers
            .iter()
            .scan(0, |end, (count, layer)| Some((std::mem::replace(end, *end + count), &**layer)))
    }

    /// The oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &T> {
        self.layers.iter().map(|(_, layer)| &**layer)
    }
}

#[test]
fn few_layers_hold_just_the_list_as_it_grows_and_is_cut_back() {
    let (list, mut table) = (Vec::from_iter(0..5_000), Layers::<Vec<u32>>::default());
    for length in (0..3_000).chain([2_999, 1_234, 0, 4_000, 4_001]) {
        table = table.following(list[..length].chunks(7));
        assert!(table.iter().flatten().eq(&list[..length]) && table.layers.len() <= 4, "at {length}");
    }
    let grown = table.following(list[..4_002].chunks(7));
    assert!(Arc::ptr_eq(&table.layers[0].1, &grown.layers[0].1));
}
