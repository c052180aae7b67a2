//! Hostile brokers, rules and strangers, to see what the honest ones notice of them. crates/roles/gateway/README.md#admission is the guide.
//!
//! An [`Attack`] speaks only the public HTTP API, so it runs against any version of the cluster. Each has brokers,
//! accounts and assets of its own, so that attacks can follow each other on one cluster. The attackers do not give up:
//! they ignore `Retry-After`, and cut their requests down to what the gateway says would fit.

mod api;
mod back_office;
mod catalog;
mod run;
mod strangers;

pub use back_office::BackOfficeWaits;
pub use catalog::Attack;
pub use run::{Outcome, Prepared, Remedies, Settings, prepare};
