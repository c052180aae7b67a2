//! Looking things up in the shards that hold them, while execution goes on.

use std::sync::{Mutex, OnceLock};

use keelhaul_clearing::{AccountId, Shard};
use keelhaul_engine::{Book, Scheduler, Ticket};
use keelhaul_protocol::speculation::{Cell, Key};

use keelhaul_state::{PREFETCH_BATCH, State};

/// Finds something for each item, in the state after the last executed transaction.
///
/// Each shard is given the items whose `home` it holds, and `find`s one value for each. The last to finish calls `then`
/// with all items and their values, in the items' order. If the book is whole, all that is done before this returns.
pub(crate) fn look_up<Item, Value, R>(
    book: &Book,
    scheduler: &Scheduler,
    items: Vec<Item>,
    home: impl Fn(&Item) -> AccountId + Send + Sync + 'static,
    find: impl Fn(&State, &[Item]) -> Vec<Value> + Send + Sync + 'static,
    then: impl FnOnce(&[Item], Vec<Value>) -> R + Send + 'static,
) -> Ticket<R>
where
    Item: Copy + Send + Sync + 'static,
    Value: Send + 'static,
    R: Send + 'static,
{
    let (promise, ticket) = scheduler.promise();
    let (dealt, parts) = (OnceLock::new(), Mutex::new((Vec::new(), Some((then, promise)))));
    book.visit(move |state| {
        let Shard { index, count } = state.shard();
        let shard_of = |item: &Item| usize::from(Shard::of(home(item), count).index);
        let deal = || {
            let mut hands = vec![Vec::new(); count.into()];
            items.iter().for_each(|item| hands[shard_of(item)].push(*item));
            hands
        };
        let own: &[Item] = if count == 1 { &items } else { &dealt.get_or_init(deal)[usize::from(index)] };
        let values = find(state, own);
        assert_eq!(values.len(), own.len(), "each item has a value");

        let (parts, finish) = &mut *parts.lock().expect("no shard panics");
        parts.push((index, values.into_iter()));
        if let Some((then, promise)) = finish.take_if(|_| parts.len() == usize::from(count)) {
            parts.sort_unstable_by_key(|&(index, _)| index);
            let values = match &parts[..] {
                [_] => parts.remove(0).1.collect(),
                _ => items.iter().filter_map(|item| parts[shard_of(item)].1.next()).collect(),
            };
            promise.keep(then(&items, values));
        }
    });
    ticket
}

/// The same for what some keys hold.
pub(crate) fn look_up_cells<R: Send + 'static>(
    book: &Book,
    scheduler: &Scheduler,
    keys: Vec<Key>,
    then: impl FnOnce(&[Key], Vec<Cell>) -> R + Send + 'static,
) -> Ticket<R> {
    let find = |state: &State, keys: &[Key]| {
        let mut cells = Vec::with_capacity(keys.len());
        for batch in keys.chunks(PREFETCH_BATCH) {
            state.prefetch_balances(batch.iter().copied());
            cells.extend(batch.iter().map(|&key| keelhaul_speculation::read_cell(state, key)));
        }
        cells
    };
    look_up(book, scheduler, keys, |&(account, _)| account, find, then)
}
