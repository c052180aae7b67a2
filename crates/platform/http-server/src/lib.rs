//! A node's HTTP port, with budgets for whoever connects to it.
//!
//! Each thread has a runtime of its own, and a connection stays on one. Connections take `turns` at being read, so a
//! backlog stays in the kernel and with its sender, and whatever is read is served. The port refuses no call for load.
//!
//! A connection is *anonymous* until a request on it shows a valid key, and a route then names its owner with
//! [`Connection::identify`]. All anonymous ones share one `account` of memory and bandwidth, and each owner has its own.
//! Whoever passes a budget loses a connection, so nobody can be pushed out by what another does.
//!
//! A page that needs no key must cost little however often it is asked for. [`Coalesced`] makes it so.

mod account;
mod backlog;
mod coalesced;
mod connection;
mod connections;
mod fair_queue;
mod farewell;
mod http2;
mod incoming;
mod listener;
mod metered;
mod pools;
mod socket;
mod threads;
mod turns;

use std::sync::{Mutex, MutexGuard};

pub use coalesced::Coalesced;
pub use connection::{Connection, Owner, Traffic};
pub use connections::Budgets;
pub use incoming::Incoming;
pub use listener::{Routes, Unsent, serve};
/// Once cancelled, it tells a listener and its routes to take nothing new.
pub use tokio_util::sync::CancellationToken as Stopping;

/// Locks a mutex under which nothing panics.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}
