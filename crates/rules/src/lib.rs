//! Issuers' rules: validated, metered and run as WebAssembly.

mod call;

pub use call::{Arguments, Host, Module, Question, Verdict};
