//! A node's HTTP port, with budgets for whoever connects to it.
//!
//! A connection is a *stranger's* until a request on it shows a valid key, and a route then names its owner with
//! [`Connection::identify`]. All strangers share one budget of connections and memory, and each owner has its own.
//! Whoever passes a budget loses a connection, so nobody can be pushed out by what another does, and a request is never
//! refused for want of room that a stranger holds.
//!
//! Processor time and bandwidth are shared by a [`Pace`]. Each stranger's connection has its own, and an owner's has
//! whichever the route gives it.
//!
//! A page that needs no key must cost little however often it is asked for. [`Coalesced`] makes it so.

mod coalesced;
mod connections;
mod groups;
mod listener;
mod metered;
mod pace;

pub use coalesced::Coalesced;
pub use connections::{Budgets, Connection, Owner};
pub use listener::serve;
pub use metered::PromptAnswer;
pub use pace::{Pace, Paces};
