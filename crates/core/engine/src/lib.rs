//! The resolver's execution engine, which gives exactly the results of executing one transaction at a time.
//!
//! A transaction moves assets in *legs*, each of which says "move this much, if it is there". It may first call its
//! asset's rule. An executor has usually run that call already, and has sent a *trace*: what it read, and its verdict.
//!
//! With the rules taken care of, a transaction takes a fraction of a microsecond, and most of that is waiting for its
//! balances to come from memory. So one core can execute every transaction, in the `serial_pass`. Under load the `book` is
//! split: the other cores, the `workers`, execute batches ahead of their turn, and that core only commits them in order.
//! Either way it writes a `journal`, which any thread packs into blocks.
//!
//! The pass runs any rule that has no valid trace. While that is most of its work, `lookahead` runs them side by side
//! instead, on a `forecast` of the balances. That only makes more traces, so
//! [`execute`](keelhaul_clearing::execute) alone says what a transaction does.

mod book;
mod conflict;
mod engine;
mod forecast;
mod journal;
mod lookahead;
mod packing;
mod serial_pass;
mod speculator;
mod timed_runner;
mod traces;
mod undo;
mod verdicts;
mod waiting;
mod workers;

pub use book::Book;
pub use conflict::{Conflict, find_conflict};
pub use engine::{Engine, STEP_MAX, Step, Totals};
pub use forecast::{Expected, FORECAST_COST, Forecast, Moment};
pub use keelhaul_scheduler::{Guard, Lane, Promise, Scheduler, Ticket};
pub use packing::{Executed, Runs};
pub use speculator::{Speculator, WINDOW};
pub use timed_runner::{RuleRun, simulate_slow_calls};
pub use traces::Traces;
pub use verdicts::{RuleCall, Source};
pub use waiting::{Slice, Waiting};
pub use workers::Workers;
