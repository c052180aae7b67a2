//! The caller of a request, once its key has been checked, and the end of its call when that key ends.
//!
//! A session or a feed whose key is revoked or has expired says so and ends. But a client that reads nothing never
//! takes that last message, and would hold its broker's memory for ever. It loses its connection.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use keelhaul_clearing::BrokerId;
use keelhaul_http_server::{Connection, lock};
use keelhaul_protocol::{
    api::{Code, Failure},
    keys::{KeyGrant, KeyProof},
    timing::API_RESPONSE_TIMEOUT,
};
use tokio::time::sleep;

use crate::{
    broker_quota::{BrokerQuota, Work},
    memory::{ITEM_BYTES, Reservation},
    service::Service,
};

/// How often the keys of open calls are checked.
pub const KEY_CHECK_PERIOD: Duration = Duration::from_secs(1);
/// An answer with so many items is encoded in under a millisecond.
const QUICK_ITEMS_MAX: usize = 1_000;
// A call that has had its effect must not be refused for want of a permit.
const _: () = assert!(crate::handlers::submit_each::REQUESTS_MAX <= QUICK_ITEMS_MAX);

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

/// Who is calling. The call counts against that broker until the last of its answer has left.
pub struct Caller {
    pub service: Service,
    pub connection: Connection,
    pub broker: BrokerId,
    pub key: KeyProof,
    pub grant: KeyGrant,
    /// How its transport carries a transaction.
    pub form: Form,
    pub quota: Arc<BrokerQuota>,
    /// The most that it has held of its request and its answer. Buffers do not shrink, so neither does this.
    pub memory: Reservation,
    /// How many items its answer may have.
    pub item_count: AtomicUsize,
    /// When it reached the socket.
    pub arrived_at: Instant,
    /// The generation that its header names.
    pub generation: Option<String>,
    /// Whether its read is refused by a venue that a recovery may have replaced.
    pub needs_lease: bool,
    /// Whether it takes a status that may not cover all that was acknowledged.
    pub allows_stale: bool,
}

/// A call that has begun to answer, and since when its key has been no good.
pub type Answering = (Weak<Caller>, Option<Instant>);

/// A broker whose key may change things, and the proof of that key.
#[derive(Clone, Copy)]
pub struct WriteAccess {
    pub broker: BrokerId,
    pub key: KeyProof,
}

impl WriteAccess {
    pub fn new(key: KeyProof, grant: KeyGrant) -> Result<Self, Failure> {
        if !grant.may_write() {
            return Err(Code::Forbidden.because("this key may only read"));
        }
        Ok(Self { broker: grant.broker, key })
    }
}

impl Caller {
    /// The service, once this broker has a permit for some work.
    pub async fn with_permit(&self, work: Work) -> Result<Service, Failure> {
        self.service.with_permit(self.broker, work).await
    }

    /// Fails once a stream must end.
    pub fn ensure_welcome(&self) -> Result<(), Failure> {
        self.service.ensure_running().and(self.service.authenticate(&self.key)).map(drop)
    }

    /// Fails if it has seen the transactions up to `last_seen` in some generation, and a recovery has lost any of them.
    pub async fn ensure_kept(&self, generation: Option<&str>, last_seen: u64) -> Result<(), Failure> {
        let Some(name) = generation.or(self.generation.as_deref()) else { return Ok(()) };
        self.service.generation().ensure_kept(name, last_seen, self.service.key_check()).await
    }

    pub fn write_access(&self) -> Result<WriteAccess, Failure> {
        WriteAccess::new(self.key, self.grant)
    }

    /// Reserves the memory for so many more items of the answer, before they are built.
    pub fn expect_items(&self, count: usize) -> Result<(), Failure> {
        self.count_items(count);
        self.memory.add(count * ITEM_BYTES)
    }

    /// Notes that its answer has so many more items.
    pub fn count_items(&self, count: usize) {
        self.item_count.fetch_add(count, Relaxed);
    }

    /// Encodes its answer. A large one is encoded and dropped away from the threads that serve everybody.
    pub async fn encode<Answer: Send + 'static, Encoded: Send + 'static>(
        &self,
        answer: Answer,
        encode: fn(&Answer) -> Encoded,
    ) -> Result<Encoded, Failure> {
        if self.item_count.load(Relaxed) <= QUICK_ITEMS_MAX {
            return Ok(encode(&answer));
        }
        self.quota.compute(move || Ok(encode(&answer))).await
    }

    pub fn require_venue(&self) -> Result<(), Failure> {
        if self.broker != BrokerId::VENUE {
            return Err(Code::Forbidden.because("only the venue may do this").for_good());
        }
        Ok(())
    }

    /// Has its key watched for as long as its answer lasts.
    pub fn begin_answer(self: &Arc<Self>) {
        let mut calls = lock(&self.quota.answering);
        if calls.is_empty() {
            tokio::spawn(watch_keys(self.quota.clone()));
        }
        // Most answers leave at once.
        while calls.pop_if(|(call, _)| call.strong_count() == 0).is_some() {}
        calls.push((Arc::downgrade(self), None));
    }
}

/// Runs for as long as the broker has calls that are answering.
async fn watch_keys(quota: Arc<BrokerQuota>) {
    loop {
        sleep(KEY_CHECK_PERIOD).await;
        let mut calls = lock(&quota.answering);
        calls.retain_mut(|(call, ended_at)| {
            let Some(call) = call.upgrade() else { return false };
            // An answer that is still being made has its usual time.
            if call.service.authenticate(&call.key).is_err()
                && ended_at.get_or_insert_with(Instant::now).elapsed() > API_RESPONSE_TIMEOUT
            {
                call.connection.close("it leaves answers unread whose key is revoked or has expired");
            }
            true
        });
        if calls.is_empty() {
            return;
        }
    }
}
