//! The caller of a request, once its key has been checked.

use std::sync::Arc;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Hash,
    api::{Code, Failure},
};

use crate::broker_quota::Reservation;

/// Who is calling. While a copy of this lives, the call counts against that broker.
#[derive(Clone)]
pub struct Caller {
    pub broker: BrokerId,
    pub key: Hash,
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
