//! Self-clocked fair queueing.
//!
//! Of the flows that wait, the one whose next item would finish first goes next, if all were served at the same rate. So
//! flows get equal shares of the cost, a cheap item passes the costly ones of other flows, and an idle flow takes no memory.
//!
//! With equal shares alone, the largest of many flows would wait until its calls were overdue, and they would get no answer
//! in time, not even a refusal. So items that have been passed very often get a part of the turns, oldest first.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    hash::Hash,
    time::Duration,
};

/// An item is overdue once so many have been served since it came, which takes a core about a tenth of a second.
const PASSES_MAX: u64 = 4_096;
/// Overdue items get one part of the cost for so many that are shared equally.
const FAIR_PARTS: u32 = 2;

struct Waiting<Item> {
    item: Item,
    cost: Duration,
    /// How many had been served when it came.
    since: u64,
}

/// When an item would finish, and a number that breaks ties.
type Place = (Duration, u64);

#[derive(smart_default::SmartDefault)]
pub(crate) struct FairQueue<Flow, Item> {
    /// Each waiting flow's next item.
    heads: BTreeMap<Place, (Flow, Waiting<Item>)>,
    heads_by_age: BTreeSet<(u64, Place)>,
    /// What waits behind each of those.
    tails: HashMap<Flow, Tail<Item>>,
    /// When the item that was served last would have finished.
    clock: Duration,
    head_count: u64,
    served_count: u64,
    /// The cost that is to be shared equally before the next overdue item.
    owed: Duration,
    len: usize,
    /// Whether each flow is served from its two ends in turn.
    pub alternates: bool,
}

#[derive(smart_default::SmartDefault)]
struct Tail<Item> {
    items: VecDeque<Waiting<Item>>,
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
        let waiting = Waiting { item, cost, since: self.served_count };
        if let Some(tail) = self.tails.get_mut(&flow) {
            return tail.items.push_back(waiting);
        }
        self.tails.insert(flow, Tail::default());
        self.make_head(flow, self.clock, waiting);
    }

    /// As [`Self::push`], but before all that waits behind its flow's next item. No other flow loses by that.
    pub fn push_front(&mut self, flow: Flow, cost: Duration, item: Item) {
        self.push(flow, cost, item);
        let items = &mut self.tails.get_mut(&flow).expect("each head has a tail").items;
        if let Some(mut waiting) = items.pop_back() {
            // The flow stays as overdue as it was.
            waiting.since = items.front().map_or(waiting.since, |passed| passed.since);
            items.push_front(waiting);
        }
    }

    /// The next item, and its cost.
    pub fn pop(&mut self) -> Option<(Duration, Item)> {
        let (&(since, oldest), (&first, _)) = (self.heads_by_age.first()?, self.heads.first_key_value()?);
        let is_overdue = self.owed.is_zero() && self.served_count - since >= PASSES_MAX;
        let place @ (finish, _) = if is_overdue { oldest } else { first };
        let (flow, Waiting { item, cost, since }) = self.heads.remove(&place).expect("both know each head");
        self.heads_by_age.remove(&(since, place));
        (self.served_count, self.len) = (self.served_count + 1, self.len - 1);
        // A flow keeps its place in spite of an extra turn.
        let next_start = if is_overdue {
            self.owed = cost * FAIR_PARTS;
            finish - cost
        } else {
            (self.clock, self.owed) = (self.clock.max(finish), self.owed.saturating_sub(cost));
            self.clock
        };
        let tail = self.tails.get_mut(&flow).expect("each head has a tail");
        tail.took_newest = self.alternates && !tail.took_newest;
        match if tail.took_newest { tail.items.pop_back() } else { tail.items.pop_front() } {
            Some(next) => self.make_head(flow, next_start, next),
            None => drop(self.tails.remove(&flow)),
        }
        assert_eq!(self.heads.len(), self.tails.len(), "each waiting flow has one head");
        Some((cost, item))
    }

    fn make_head(&mut self, flow: Flow, start: Duration, waiting: Waiting<Item>) {
        self.head_count += 1;
        let place = (start + waiting.cost, self.head_count);
        self.heads_by_age.insert((waiting.since, place));
        self.heads.insert(place, (flow, waiting));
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
    fn an_item_at_the_front_passes_only_its_own_flow() {
        let mut queue = FairQueue::default();
        ask(&mut queue, 1, COST, 1_000);
        ask(&mut queue, 2, COST, 1_000);
        queue.push_front(1, COST, 0);
        assert_eq!(serve(&mut queue, 6), [1, 2, 0, 2, 1, 2]);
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

    #[test]
    fn a_large_pool_among_many_busy_flows_waits_a_bounded_time_and_leaves_them_two_thirds() {
        const POOL: u64 = 5_000;
        let mut queue = FairQueue::default();
        (0..POOL).for_each(|_| queue.push(0, COST, (0, 0)));
        (1..=200).for_each(|flow| queue.push(flow, COST, (flow, 0)));
        let mut others_served = 0;
        for now in 0..90_000 {
            let (flow, since) = queue.pop().unwrap().1;
            let most = if flow == 0 { PASSES_MAX + 3 * POOL } else { 310 };
            assert!(now - since <= most, "flow {flow} waited for {} turns", now - since);
            others_served += u32::from(flow > 0);
            queue.push(flow, COST, (flow, now));
        }
        assert!(others_served >= 60_000, "{others_served}");
    }
}
