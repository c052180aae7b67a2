//! Runs issuers' rules.
//!
//! A rule's limits are exact, so no engine's own fuel or stack can enforce them. There are two ways to
//! run a rule here, and they give the same verdict, cost and host calls:
//!
//! - The *interpreter* counts one instruction at a time, just as the contract is worded. It starts at once,
//!   and needs time and memory only in proportion to the module.
//! - *Native code* comes from a copy of the module that has been rewritten to count for itself. It skips a loop
//!   whose outcome this process already knows.
//!
//! A [`Runner`] interprets a rule until it has been compiled in the background, which begins when it is
//! [prepared](prepare) or has proved busy. A module
//! that would cost the compiler too much, or that it fails on, is interpreted for ever. So is one whose native code
//! turns out to take longer than its cost allows.

mod cache;
mod cards;
mod compiler;
mod interpreter;
mod isolation;
mod leaves;
mod lower;
mod memo;
mod meter;
mod native;
mod program;
mod pure_loops;
mod runner;
mod sandbox;
mod space;
mod step;
mod timing;
mod unpaid;
mod watchdog;

pub use cache::forget_rules;
pub use compiler::{is_compiling, prepare};
pub use isolation::{COMPILER_ENVIRONMENT, compile_in_children, serve_compilation};
use keelhaul_rules::{Arguments, Failure, Host, InvalidRule, Returned};
pub use runner::Runner;
pub use timing::Timed;

/// Makes one call in the interpreter, which can say why a call failed.
pub fn explain(
    wasm: &[u8],
    arguments: &Arguments,
    host: &mut dyn Host,
) -> Result<Result<Returned, Failure>, InvalidRule> {
    keelhaul_rules::validate(wasm)?;
    Ok(interpreter::call(&lower::module(wasm), arguments, host, &mut 0))
}
