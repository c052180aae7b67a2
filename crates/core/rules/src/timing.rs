//! How long a call can take, given what it may cost. journal/slowest-rule.md has the measurements.

use std::time::Duration;

/// What any call may take, whatever it costs: entering the engine, a trap, and 256 host calls.
const CALL_TIME: Duration = Duration::from_micros(50);
/// What one unit of cost may take, in the interpreter or as native code. The slowest rule that a search found chases
/// pointers through its mebibyte of memory, and takes this long in both. An honest compiled rule takes 0.16 ns.
const UNIT_TIME: Duration = Duration::from_nanos(12);

/// The longest that one call may take on one core, if its asset has this `cost_max`.
///
/// It is for reserving time before a transaction is sequenced, and no result depends on it. Two things come on top,
/// each once for a rule on a thread: its first call prepares the module, which takes up to 2 ms, and a call whose
/// native code overruns this time is stopped within 8 ms more, and made again by the interpreter.
pub fn worst_case_time(cost_max: u32) -> Duration {
    CALL_TIME + UNIT_TIME * cost_max
}
