//! Reading the state on a worker, while execution goes on.

use keelhaul_engine::{Book, Scheduler, Ticket};
use keelhaul_protocol::speculation::{Cell, Key};
use keelhaul_state::{PREFETCH_BATCH, State};

/// Has a short `job` done on the state after the last executed transaction. If the book is whole, it is done at once.
pub(crate) fn visit<R: Send + 'static>(
    book: &Book,
    scheduler: &Scheduler,
    job: impl FnOnce(&State) -> R + Send + 'static,
) -> Ticket<R> {
    let (promise, ticket) = scheduler.promise();
    book.visit(move |state| promise.keep(job(state)));
    ticket
}

/// What some keys hold.
pub(crate) fn cells<'a>(state: &'a State, keys: &'a [Key]) -> impl Iterator<Item = Cell> + 'a {
    let batches = keys.chunks(PREFETCH_BATCH).inspect(|batch| state.prefetch_balances(batch.iter().copied()));
    batches.flatten().map(|&key| keelhaul_speculation::read_cell(state, key))
}
