//! The caller of a request, once its key has been checked.

use std::sync::Arc;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Hash,
    api::{Code, Failure},
};

use crate::broker_quota::Reservation;

/// How a transaction is written in an entry.
#[derive(Clone, Copy, PartialEq)]
pub enum Form {
    /// In JSON.
    Json,
    /// In JSON, and as a typed message too.
    Typed,
    /// In its canonical encoding.
    Packed,
}

/// Who is calling. While a copy of this lives, the call counts against that broker.
#[derive(Clone)]
pub struct Caller {
    pub broker: BrokerId,
    pub key: Hash,
    /// How its transport carries a transaction.
    pub form: Form,
    pub reservation: Arc<Reservation>,
}

impl Caller {
    pub fn require_venue(&self) -> Result<(), Failure> {
        if self.broker != BrokerId::VENUE {
            return Err(Code::Forbidden.because("only the venue may do this"));
        }
        Ok(())
    }
}
