//! Checks the venue, and trusts only the base ledger.
//!
//! A `Reader` turns final entries back into batches, and an `Auditor` executes those one transaction at a
//! time and compares every root and result with the headers. Neither does any I/O. An [`Audit`] drives them
//! from a ledger's address, and the [`Referee`] from inside the cluster.
//!
//! Neither need wait for the ledger's backlog, since a body from any [`BodySource`] is believed by the hash in its header.
//! To keep up with the venue they may have rules run ahead on [other cores](speculator). Without that, all that they share
//! with the venue's engine is the meaning of a transaction and the shape of the state.
//!
//! An audit need not start at the first batch. With an [`Outline`] of the headers, `seek` places a reader after any batch.
//! A snapshot gives the state there, which is believed only if it has the root in that batch's header.
//! [`audit_ranges`] audits the ranges between snapshots side by side.

mod audit;
mod auditor;
mod bodies;
mod body_fetcher;
mod checkpointer;
mod corrections;
mod doubts;
mod error;
mod http_source;
mod outline;
mod preview;
mod publication;
mod ranges;
mod reader;
mod referee;
mod seek;
mod source;
mod start_up;
mod state_file;
mod verdicts;

pub use audit::{Audit, Summary};
pub use auditor::{Executed, speculator};
pub use bodies::{BODY_WAIT_MAX, BodySource, BodySources};
pub use corrections::{Inspection, Judgement, Review};
pub use error::{Defect, Error, InvalidBatch};
pub use http_source::HttpSource;
pub use keelhaul_engine::Speculator;
pub use outline::{Anchored, Outline};
pub use publication::{Published, confirm_published, confirm_published_between};
pub use ranges::audit_ranges;
pub use reader::DecodedFrame;
pub use referee::Referee;
pub use source::{LedgerSource, Withheld};
pub use verdicts::Verdicts;
