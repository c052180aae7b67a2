//! What an issuer's rule is: the vocabulary of a call, the contract's limits, and which modules are valid.
//!
//! A rule is a WebAssembly module that decides whether an asset may move, and at what charge. This crate runs
//! none, so that clients and sequencers can check and carry rules without building a compiler. The crate
//! `keelhaul-rule-engine` runs them.

mod call;
pub mod imports;
pub mod limits;
mod module;
mod timing;
pub mod validation;

pub use call::{Arguments, Failure, Host, HostCall, Returned, Run, Trap, Verdict};
pub use imports::import_names;
pub use module::{Module, ModuleHash};
pub use timing::worst_case_time;
pub use validation::{InvalidRule, validate};
