//! The gateway's logic: what stands between a broker's request and the log.
//!
//! A gateway keeps nothing that matters. Its one duty is to tell the truth about each request, and it does
//! so by one rule: **it refuses only what it has never sent**. What it has sent ends in the log's own
//! answer, or in `outcome_unknown`.
//!
//! Callers hand in a [`Call`] with a ticket of their choosing, and collect the ticket again from
//! [`Gateway::take_replies`] within 4.5 s. Calls arrive authenticated and checked for form.
//!
//! | for | see |
//! |---|---|
//! | how the parts fit together | `gateway` |
//! | a submission | It is a `job`, which passes `admission` and goes to the `proposer`. `duplicates` deals with resends. |
//! | where its time went | `stages` |
//! | a read | `hedged_requests` asks the other nodes, and `state_export` pages through the whole state. |
//! | what the gateway knows | the `keys`, its `cluster_view`, of which callers get an `overview`, and which `sequencers` it reaches |

mod admission;
mod answers;
mod call;
mod cluster_view;
mod disk_brake;
mod duplicates;
mod fork_guard;
mod gateway;
mod hedged_requests;
mod job;
mod keys;
mod log_end;
mod overview;
mod proposer;
mod reached;
mod sequencers;
mod settings;
mod stages;
mod state_export;

pub use admission::{is_urgent, stops_abuse};
pub use call::{Call, Provenance, Reply, Results, Submission};
pub use gateway::Gateway;
pub use keys::KeyProgress;
pub use overview::{NodeView, Overview};
pub use settings::Settings;
pub use stages::{RequestName, Timing};
pub use state_export::{StateCursor, StatePage};
