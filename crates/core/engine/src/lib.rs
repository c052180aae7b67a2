//! The resolver's execution engine: many cores, and exactly the results of executing one transaction at a time.
//!
//! A transaction moves assets in *legs*, each of which says "move this much, if it is there". It may first call its
//! asset's rule. An executor has usually run that call already, and has sent a *trace*: what it read, and its verdict.
//!
//! The engine takes the next few thousand transactions as a *wave*, in four phases:
//!
//! | phase | on | does |
//! |---|---|---|
//! | `plan` | every core, by transaction | executes each on a snapshot: its checks, its prices, its rule or that rule's trace. Its *plan* lists its legs and all that it read. |
//! | gather | every core, by account | loads the balances that the plans need into a small, dense `overlay` |
//! | `serial_pass` | one core, in order | validates what each plan read and adds up its legs, in the overlay. It executes a transaction again if its plan is *void*, because something that it read has changed. |
//! | commit | every core, by account | writes the overlay back to the state |
//!
//! Whether a leg can be paid is decided only in the serial pass, so legs never void a plan, however hot or nearly empty
//! an account is. A plan is void if it depends on a balance that has since left the range which it assumed, or on a
//! *record* that has changed: any other part of the state, such as an asset's terms.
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
