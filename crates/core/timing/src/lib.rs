//! Every timeout that depends on another, and the small timers that all roles share.
//!
//! A timeout that concerns one module alone stays in that module. One that must stay in step with a period or a
//! timeout elsewhere is defined here, where it is derived from the other or checked against it at compile time.

mod backoff;
mod catch_up;
mod idle_backoff;
mod log_limiter;
mod moving_average;
mod patience;
mod periodic;
mod stall;
mod timeouts;

pub use backoff::Backoff;
pub use catch_up::CatchUp;
pub use idle_backoff::IdleBackoff;
pub use log_limiter::LogLimiter;
pub use moving_average::MovingAverage;
pub use patience::Patience;
pub use periodic::Periodic;
pub use stall::Stall;
pub use timeouts::*;

/// The time since a node started. It decides when to try again, and never what is true.
pub type Time = std::time::Duration;
