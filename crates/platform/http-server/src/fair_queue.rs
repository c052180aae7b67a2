//! Self-clocked fair queueing.
//!
//! Of the flows that wait, the one whose next item would finish first goes next, if all were served at the same rate. So
//! flows get equal shares of the cost, a cheap item passes the costly ones of other flows, and an idle flow takes no memory.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    hash::Hash,
    time::Duration,
};

#[derive(smart_default::SmartDefault)]
pub(crate) struct FairQueue<Flow, Item> {
    /// Each waiting flow's next item and its cost, by when it would finish and then by age.
    heads: BTreeMap<(Duration, u64), (Flow, Duration, Item)>,
    /// What waits behind each of those.
    tails: HashMap<Flow, Tail<Item>>,
    /// When the item that was served last would have finished.
    clock: Duration,
    head_count: u64,
    len: usize,
    /// Whether each flow is served from its two ends in turn.
    pub alternates: bool,
}

#[derive(smart_default::SmartDefault)]
struct Tail<Item> {
    items: VecDeque<(Duration, Item)>,
    took_newest: bool,
}

impl<Flow: Copy + Eq + Hash, Item> FairQueue<Flow, Item> {
    pub fn is_empty(&self) -> bool {
        self.heads.is_empty()
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, flow: Flow, cost: Duration, item: Item) {
        self.len += 1;
        if let Some(tail) = self.tails.get_mut(&flow) {
            return tail.items.push_back((cost, item));
        }
        self.tails.insert(flow, Tail::default());
        self.make_head(flow, cost, item);
    }

    /// The next item, and its cost.
    pub fn pop(&mut self) -> Option<(Duration, Item)> {
        let ((finish, _), (flow, cost, item)) = self.heads.pop_first()?;
        (self.clock, self.len) = (finish, self.len - 1);
        let tail = self.tails.get_mut(&flow).expect("each head has a tail");
        tail.took_newest = self.alternates && !tail.took_newest;
        match if tail.took_newest { tail.items.pop_back() } else { tail.items.pop_front() } {
            Some((cost, item)) => self.make_head(flow, cost, item),
            None => drop(self.tails.remove(&flow)),
        }
        assert_eq!(self.heads.len(), self.tails.len(), "each waiting flow has one head");
        Some((cost, item))
    }

    fn make_head(&mut self, flow: Flow, cost: Duration, item: Item) {
        self.head_count += 1;
        self.heads.insert((self.clock + cost, self.head_count), (flow, cost, item));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_micros(50);

    fn ask(queue: &mut FairQueue<u32, u32>, flow: u32, cost: Duration, count: usize) {
        (0..count).for_each(|_| queue.push(flow, cost, flow));
    }

    fn serve(queue: &mut FairQueue<u32, u32>, count: usize) -> Vec<u32> {
        (0..count).map(|_| queue.pop().unwrap().1).collect()
    }

    #[test]
    fn a_flood_delays_another_flow_by_one_item_however_long_either_was_idle() {
        let mut queue = FairQueue::default();
        ask(&mut queue, 2, COST, 1);
        ask(&mut queue, 1, COST, 2_000);
        serve(&mut queue, 1_000);
        ask(&mut queue, 2, COST, 100);
        assert_eq!(serve(&mut queue, 200), [1, 2].repeat(100));
    }

    #[test]
    fn flows_get_equal_cost_and_not_equal_items() {
        let mut queue = FairQueue::default();
        ask(&mut queue, 1, 100 * COST, 60);
        ask(&mut queue, 2, COST, 2_000);
        assert_eq!(serve(&mut queue, 1_010).iter().filter(|&&flow| flow == 1).count(), 10);
    }

    #[test]
    fn a_cheap_item_passes_a_crowd_of_costly_ones_and_idle_flows_are_forgotten() {
        let mut queue = FairQueue::default();
        (1..=3_000).for_each(|flow| ask(&mut queue, flow, 10 * COST, 2));
        ask(&mut queue, 0, COST, 1);
        assert_eq!(serve(&mut queue, 6_001)[0], 0);
        assert!(queue.is_empty() && queue.tails.is_empty());
    }
}
