//! Transactions as JSON.
//!
//! `op` may come last, so reading has two steps: `fields` collects an object's values without knowing
//! what they are for, and `read` takes out those that the operation has. Any left over are an error.

mod fields;
mod read;
mod write;

pub(crate) use fields::digits;
pub use read::{Draft, parse};
pub use write::{write, write_quoted};
