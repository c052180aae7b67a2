//! How long a call can take, given what it may cost.

use std::time::Duration;

/// What any call may take, whatever it costs: entering the engine, and host calls that miss the processor's caches.
const CALL_TIME: Duration = Duration::from_micros(50);
/// What one unit of cost may take, in the interpreter or as native code.
const UNIT_TIME: Duration = Duration::from_nanos(6);

/// The longest that one call may take on one core, if its asset has this `cost_max`.
///
/// It is for reserving time before a transaction is sequenced, and no result depends on it.
pub fn worst_case_time(cost_max: u32) -> Duration {
    CALL_TIME + UNIT_TIME * cost_max
}
