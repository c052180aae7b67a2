//! A node's HTTP port, with budgets for whoever connects to it.
//!
//! A connection is a *stranger's* until a request on it shows a valid key, and a route then names its owner with
//! [`Connection::identify`]. All strangers share one budget of connections and memory, and each owner has its own.
//! Whoever passes a budget loses a connection, so nobody can be pushed out by what another does, and a request is never
//! refused for want of room that a stranger holds.
//!
//! Processor time and bandwidth are divided fairly among [`Share`]s, of which each owner has its own. Requests wait for
//! their turn in one queue, which knows [since when](waiting_since) each has waited, and under overload marks those to be [shed](is_shed).
//!
//! A page that needs no key must cost little however often it is asked for. [`Coalesced`] makes it so.

mod coalesced;
mod connections;
mod fair_queue;
mod farewell;
mod listener;
mod metered;
mod read_ahead;
mod scheduler;

pub use coalesced::Coalesced;
pub use connections::{Budgets, Connection, Owner};
pub use fair_queue::Share;
pub use hyper::body::Incoming;
pub use listener::{Routes, Unsent, serve};
pub use read_ahead::BodyReader;
pub use scheduler::{hurry_next_step, is_shed, lock, spawn, spawn_in, waiting_since};
/// Once cancelled, it tells a listener and its routes to take nothing new.
pub use tokio_util::sync::CancellationToken as Stopping;
