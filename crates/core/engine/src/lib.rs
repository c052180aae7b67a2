//! The resolver's execution engine: many cores, and exactly the results of executing one transaction at a time.
//!
//! A transaction moves assets in *legs*, each of which says "move this much, if it is there". It may first call its
//! asset's rule. An executor has usually run that call already, and has sent a *trace*: what it read, and its verdict.
//! A *record* is any part of the state but a balance, such as an asset's terms or an account's broker.
//!
//! Only the balances make a transaction depend on the one before, since records seldom change. So the engine is a
//! pipeline, in which one core owns the balances. It takes a few thousand transactions at a time, as a *wave*, and
//! in each step three waves are worked on at once:
//!
//! | wave | stage | on | does |
//! |---|---|---|---|
//! | the next | `plan` | the other cores | executes each transaction on a `snapshot` of the records: its checks, its prices, its rule or that rule's trace. Its *plan* lists its legs and all that it assumed. |
//! | this one | `serial_pass` | the caller's core | checks each plan's assumptions and takes its legs, in order. It executes a transaction itself if the plan is *void*, because an assumption was wrong. |
//! | the last | `journal` | the other cores | packs the outcomes and the writes into blocks |
//!
//! Whether a leg can be paid is decided only in the serial pass, so legs never void a plan, however hot or nearly empty
//! an account is. The other cores have less to do than the serial pass, so it seldom waits for one, and they sleep
//! when they are done.
//!
//! With one core, or only a few transactions waiting, there are no plans and the serial pass executes them all.
//! If it comes to a costly rule that has no valid trace, `lookahead` runs that and the next ones side by side.
//! Whichever way is taken, [`execute`](keelhaul_clearing::execute) alone says what a transaction does, and the
//! journal of what it did is the same.

mod conflict;
mod engine;
mod exact;
mod journal;
mod lookahead;
mod plan;
mod prices;
mod records;
mod serial_pass;
mod snapshot;
mod traces;
mod verdicts;
mod workers;

pub use conflict::{Conflict, find_conflict};
pub use engine::{Engine, Step, Totals, WAVE_MAX};
pub use journal::Executed;
pub use traces::Traces;
pub use verdicts::{RuleCall, Source};
pub use workers::{Job, Workers};
