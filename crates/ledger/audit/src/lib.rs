//! Checks the venue from the base ledger alone.
//!
//! A `Reader` turns final entries back into batches, and an `Auditor` executes those one transaction at a
//! time and compares every root and result with the headers. Neither does any I/O. An [`Audit`] drives them
//! from a ledger's address, and the [`Referee`] from inside the cluster. All that they share with the
//! venue's engine is the meaning of a transaction and the shape of the state.

mod audit;
mod auditor;
mod error;
mod reader;
mod referee;
mod source;
mod state_file;

pub use audit::{Audit, Summary};
pub use auditor::Executed;
pub use error::{Defect, Error, InvalidBatch};
pub use referee::Referee;
pub use source::{Anchored, LedgerSource, RemoteLedger, Withheld};
