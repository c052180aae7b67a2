//! The resolver's execution engine: it decides whether work that was done ahead of its turn still holds.

mod conflict;

pub use conflict::{Conflict, find_conflict};
