//! What every handler works with: the way to the gateway's thread, the keys, and the brokers' quotas.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_gateway::{Call, Overview, Reply};
use keelhaul_http_server::Stopping;
use keelhaul_http_server::waiting_since;
use keelhaul_protocol::{
    Timestamp,
    api::{Code, Failure},
    archive::{Lookup, LookupResult},
    keys::{KeyGrant, KeyProof, Keyring},
    log::{STREAM_NAME_BYTES_MAX, StreamId},
    results::{Read, ReadResult},
    timing::LogLimiter,
};
use keelhaul_runtime::Handle;
use tokio::{
    sync::{OwnedSemaphorePermit, oneshot},
    time::timeout,
};
use tracing::warn;

use crate::{
    broker_quota::{BrokerQuota, BrokerQuotas, Permit, Work},
    directory::Directory,
    gateway_node::{GatewayNode, KeyWatch, Ticket},
    live_log::LiveLog,
};

/// A gateway that has just started learns the keys within this time, if it can reach a resolver.
const KEYS_WAIT_MAX: Duration = Duration::from_millis(1_500);

#[derive(Clone)]
pub struct Service {
    shared: Arc<Shared>,
    permit: Option<Permit>,
    /// Whom the resolvers charge for reads: the holder of the permit, or else the venue, on whose behalf a gateway runs.
    reader: BrokerId,
}

/// The router clones the service many times for each request, so all this is behind one pointer.
struct Shared {
    gateway: Handle<GatewayNode>,
    keys: KeyWatch,
    stopping: Stopping,
    quotas: BrokerQuotas,
    bad_keys: Mutex<LogLimiter>,
    started: Instant,
    directory: Directory,
    live_log: LiveLog,
}

impl Service {
    pub fn new(gateway: Handle<GatewayNode>, keys: KeyWatch, stopping: Stopping) -> Self {
        let (quotas, bad_keys, directory, live_log) = Default::default();
        let shared = Shared {
            gateway,
            keys,
            stopping,
            quotas,
            bad_keys,
            started: Instant::now(),
            directory,
            live_log,
        };
        Self { shared: Arc::new(shared), permit: None, reader: BrokerId::VENUE }
    }

    /// Fails once this gateway has been told to stop.
    pub fn ensure_running(&self) -> Result<(), Failure> {
        if self.shared.stopping.has_begun() {
            return Err(Code::Unavailable.because("this gateway is stopping: use another"));
        }
        Ok(())
    }

    /// Waits for that.
    pub async fn run_until_stopped(&self) -> Result<(), Failure> {
        self.shared.stopping.begun().await;
        self.ensure_running()
    }

    pub fn directory(&self) -> &Directory {
        &self.shared.directory
    }

    pub fn live_log(&self) -> &LiveLog {
        &self.shared.live_log
    }

    pub fn quota(&self, broker: BrokerId) -> Arc<BrokerQuota> {
        self.shared.quotas.of(broker)
    }

    /// This service, once the broker has a permit for some work. The permit covers all calls made through it.
    pub async fn with_permit(&self, broker: BrokerId, work: Work) -> Result<Self, Failure> {
        Ok(Self { permit: Some(self.quota(broker).permit(work).await?), reader: broker, ..self.clone() })
    }

    pub async fn await_keys(&self) {
        if self.shared.keys.borrow().is_none() {
            _ = timeout(KEYS_WAIT_MAX, self.shared.keys.clone().wait_for(Option::is_some)).await;
        }
    }

    pub fn authenticate(&self, key: &KeyProof) -> Result<KeyGrant, Failure> {
        let keys = self.shared.keys.borrow();
        let keys =
            keys.as_ref().ok_or_else(|| Code::Unavailable.because("this gateway reaches no resolver"))?;
        let grant = keys.get(&key.key_id()).copied().ok_or_else(|| {
            let mut bad_keys = self.shared.bad_keys.lock().expect("nothing panics under this lock");
            if let Some(suppressed) = bad_keys.admit(self.shared.started.elapsed()) {
                warn!(suppressed, "refused a request whose API key is unknown or revoked");
            }
            Code::Unauthenticated.because("this key is unknown or revoked")
        })?;
        match grant.expires {
            Some(expires) if grant.has_expired(Timestamp::now()) => {
                Err(Code::Unauthenticated.because(format_args!("this key expired at {expires}")))
            }
            _ => Ok(grant),
        }
    }

    /// The keys in force, as far as this gateway knows.
    pub fn keyring(&self) -> Arc<Keyring> {
        self.shared.keys.borrow().clone().unwrap_or_default()
    }

    /// Hands calls to the gateway, in order: all of them, or none. What they have waited here counts towards their
    /// deadline there. `places` is held until it has taken them in.
    pub fn send_calls(
        &self,
        calls: impl IntoIterator<Item = (Ticket, Call)> + Send + 'static,
        places: Option<OwnedSemaphorePermit>,
    ) -> Result<(), Failure> {
        let since = waiting_since();
        self.shared
            .gateway
            .cast(move |gateway, io| {
                let waited = since.elapsed();
                calls.into_iter().for_each(|(ticket, call)| gateway.call(ticket, call, waited, io));
                drop(places);
            })
            .map_err(|_| Code::Overloaded.because("this gateway is too far behind"))
    }

    pub async fn call(&self, call: Call) -> Result<Reply, Failure> {
        let (sender, reply) = oneshot::channel();
        self.send_calls([(Ticket::Call(sender, self.permit.clone()), call)], None)?;
        reply.await.unwrap_or_else(|_| Err(Code::OutcomeUnknown.because("the gateway has stopped")))
    }

    pub async fn read(&self, read: Read, min_seq: Option<Seq>) -> Result<(Seq, ReadResult), Failure> {
        let Reply::Found(seq, found) = self.call(Call::Read { reader: self.reader, read, min_seq }).await?
        else {
            wrong_reply_kind()
        };
        Ok((seq, found))
    }

    pub async fn look_up(&self, lookup: Lookup) -> Result<LookupResult, Failure> {
        match self.call(Call::Lookup(lookup)).await? {
            Reply::Lookup(LookupResult::Pruned(kept)) => {
                let message = format!("the store has lost the history before {kept}; the base ledger has it");
                Err(Code::Pruned.because(message).with_next(kept.0))
            }
            Reply::Lookup(result) => Ok(result),
            _ => wrong_reply_kind(),
        }
    }

    pub async fn overview(&self) -> Result<Overview, Failure> {
        let Reply::Overview(overview) = self.call(Call::Overview).await? else { wrong_reply_kind() };
        Ok(*overview)
    }
}

#[track_caller]
pub fn wrong_reply_kind() -> ! {
    panic!("a call was answered with another's kind of reply")
}

/// A stream's name means nothing outside its broker, so nobody can name another's.
pub fn stream_id(broker: BrokerId, name: String) -> Result<StreamId, Failure> {
    if name.is_empty() || name.len() > STREAM_NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Code::Malformed.because("field `stream` must be 1 to 128 bytes of printable text"));
    }
    Ok(StreamId { broker, name })
}
