//! The resolver's execution engine: many cores, and exactly the results of executing one transaction at a time.
//!
//! The engine takes the next few thousand transactions as a *wave*, in four phases:
//!
//! | phase | on | does |
//! |---|---|---|
//! | `plan` | every core, by transaction | executes each on a snapshot: its checks, its prices, its rule or that rule's trace. It leaves a list of legs. |
//! | gather | every core, by account | loads the balances that the plans need into a small, dense `overlay` |
//! | `serial_pass` | one core, in order | validates what each plan read and adds up its legs, in the overlay. It executes a transaction again if its plan is void. |
//! | commit | every core, by account | writes the overlay back to the state |
//!
//! Legs are guarded deltas, so they never void a plan, however hot or nearly empty an account is. Only an exact
//! read of a balance that has changed does, or a read of a record that has.
//!
//! With one core, or only a few transactions waiting, there are no plans and the serial pass executes them all.
//! If it comes to a costly rule that has no valid trace, `lookahead` runs that and the next ones side by side.
//! Whichever way is taken, [`execute`](keelhaul_clearing::execute) alone says what a transaction does, and the
//! `journal` of what it did is the same.

mod conflict;
mod engine;
mod exact;
mod journal;
mod lookahead;
mod overlay;
mod plan;
mod prices;
mod records;
mod serial_pass;
mod traces;
mod verdicts;
mod workers;

pub use conflict::{Conflict, find_conflict};
pub use engine::{Engine, Totals, WAVE_MAX};
pub use journal::{Executed, Journal};
pub use traces::Traces;
pub use verdicts::{RuleCall, Source};
pub use workers::Workers;
