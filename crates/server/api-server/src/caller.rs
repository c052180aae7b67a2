//! The caller of a request, once its key has been checked.

use std::sync::Arc;

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    api::{Code, Failure},
    keys::{KeyGrant, KeyProof},
};

use crate::{broker_quota::BrokerQuota, memory::ITEM_BYTES, open_call::OpenCall};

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
    pub key: KeyProof,
    pub grant: KeyGrant,
    /// How its transport carries a transaction.
    pub form: Form,
    pub quota: Arc<BrokerQuota>,
    pub call: Arc<OpenCall>,
}

/// A broker whose key may change things, and the proof of that key.
#[derive(Clone, Copy)]
pub struct Writer {
    pub broker: BrokerId,
    pub key: KeyProof,
}

impl Writer {
    pub fn new(key: KeyProof, grant: KeyGrant) -> Result<Self, Failure> {
        if grant.is_read_only {
            return Err(Code::Forbidden.because("this key may only read"));
        }
        Ok(Self { broker: grant.broker, key })
    }
}

impl Caller {
    pub fn writer(&self) -> Result<Writer, Failure> {
        Writer::new(self.key, self.grant)
    }

    /// Reserves the memory for so many more items of the answer, before they are built.
    pub fn expect_items(&self, count: usize) -> Result<(), Failure> {
        self.call.memory.add(count * ITEM_BYTES)
    }

    pub fn require_venue(&self) -> Result<(), Failure> {
        if self.broker != BrokerId::VENUE {
            return Err(Code::Forbidden.because("only the venue may do this"));
        }
        Ok(())
    }
}
