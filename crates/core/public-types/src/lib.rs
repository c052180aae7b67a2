//! What the cluster and its clients both name: error codes, limits, roles and batch numbers.
//!
//! They are kept apart from the messages between nodes, so that a broker's client builds none of those.

pub mod api;
mod request_id;
mod role;

pub use request_id::RequestId;
pub use role::Role;
use serde::{Deserialize, Serialize};

/// A batch's place in the chain, from 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BatchNumber(pub u64);
