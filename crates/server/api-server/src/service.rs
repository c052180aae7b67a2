//! What every handler works with: the way to the gateway, the keys, and the brokers' quotas.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_gateway::{Call, Overview, Reply};
use keelhaul_http_server::Stopping;
use keelhaul_protocol::{
    Timestamp,
    api::{Code, Failure},
    archive::{Lookup, LookupResult},
    keys::{Epoch, KeyGrant, KeyProof, Keyring},
    log::{STREAM_NAME_BYTES_MAX, StreamId},
    recoveries::Recoveries,
    results::balances::BalanceQuery,
    results::{Read, ReadResult},
    timing::{READ_BARRIER_TIMEOUT, log_limited},
};
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

use crate::{
    broker_quota::{BrokerQuota, BrokerQuotas, Permit, Work},
    directory::Directory,
    gateway_node::KeyWatch,
    generation::Generation,
    inbox::{Inbox, Recipient},
    key_check::KeyCheck,
    level::KnownLevel,
    live_log::LiveLog,
    venue_time::VenueTime,
    vouching,
};

/// A gateway that has just started learns the keys within this time, if it can reach a resolver.
const KEYS_WAIT_MAX: Duration = Duration::from_millis(1_500);
/// Calls that wait for the keys count as strangers', whose connections are closed when they are too many.
const KEYS_WAITERS_MAX: usize = 256;

#[derive(Clone)]
pub struct Service {
    shared: Arc<Shared>,
    permit: Option<Permit>,
    /// Whom the resolvers charge for reads: the holder of the permit, or else the venue, on whose behalf a gateway runs.
    reader: BrokerId,
}

struct Shared {
    gateway: Arc<Inbox>,
    keys: KeyWatch,
    time: Arc<VenueTime>,
    key_check: Arc<KeyCheck>,
    generation: Generation,
    keys_waiters: Semaphore,
    stopping: Stopping,
    quotas: BrokerQuotas,

    directory: Directory,
    level: KnownLevel,
    live_log: LiveLog,
}

impl Service {
    pub fn new(
        gateway: Arc<Inbox>,
        keys: KeyWatch,
        time: Arc<VenueTime>,
        key_check: Arc<KeyCheck>,
        recoveries: Recoveries,
        stopping: Stopping,
    ) -> Self {
        let (quotas, directory, level, live_log) = Default::default();
        let keys_waiters = Semaphore::new(KEYS_WAITERS_MAX);
        let shared = Shared {
            gateway,
            keys,
            time,
            key_check,
            generation: recoveries.into(),
            keys_waiters,
            stopping,
            quotas,
            directory,
            level,
            live_log,
        };
        Self { shared: Arc::new(shared), permit: None, reader: BrokerId::VENUE }
    }

    /// Fails once this gateway has been told to stop.
    pub fn ensure_running(&self) -> Result<(), Failure> {
        if self.shared.stopping.is_cancelled() {
            return Err(Code::Unavailable.because("this gateway is stopping: use another"));
        }
        Ok(())
    }

    pub fn directory(&self) -> &Directory {
        &self.shared.directory
    }

    pub fn generation(&self) -> &Generation {
        &self.shared.generation
    }

    pub fn key_check(&self) -> &KeyCheck {
        &self.shared.key_check
    }

    pub fn level(&self) -> &KnownLevel {
        &self.shared.level
    }

    /// This service with its permit, but reading as the venue.
    pub fn for_venue(&self) -> Self {
        Self { reader: BrokerId::VENUE, ..self.clone() }
    }

    pub fn live_log(&self) -> &LiveLog {
        &self.shared.live_log
    }

    pub fn quota(&self, broker: BrokerId) -> Arc<BrokerQuota> {
        self.shared.quotas.of(broker)
    }

    pub fn quota_of_key(&self, grant: KeyGrant) -> Arc<BrokerQuota> {
        self.shared.quotas.of_key(grant)
    }

    /// This service, once the broker has a permit for some work. The permit covers all calls made through it.
    pub async fn with_permit(&self, broker: BrokerId, work: Work) -> Result<Self, Failure> {
        Ok(Self { permit: Some(self.quota(broker).permit(work).await?), reader: broker, ..self.clone() })
    }

    /// This service, with a permit that covers all calls made through it.
    pub fn holding(&self, permit: Permit) -> Self {
        Self { permit: Some(permit), ..self.clone() }
    }

    pub async fn await_keys(&self) {
        if self.shared.keys.borrow().is_none()
            && let Ok(_place) = self.shared.keys_waiters.try_acquire()
        {
            _ = timeout(KEYS_WAIT_MAX, self.shared.keys.clone().wait_for(Option::is_some)).await;
        }
    }

    /// What a key that was admitted allows by now.
    pub fn authenticate(&self, key: &KeyProof) -> Result<KeyGrant, Failure> {
        let keys = self.shared.keys.borrow();
        let keys =
            keys.as_ref().ok_or_else(|| Code::Unavailable.because("this gateway reaches no resolver"))?;
        let grant = keys.get(&key.key_id()).copied().ok_or_else(|| {
            log_limited!(warn, "refused a request whose API key is unknown or revoked");
            Code::Unauthenticated.because("this key is unknown or revoked")
        })?;
        self.unless_expired(grant)
    }

    /// As [`Self::authenticate`], for one who asks again and again. It looks the key up only if the keys have changed.
    pub fn key_holder(&self, key: KeyProof) -> impl FnMut() -> Result<KeyGrant, Failure> + use<> {
        let (service, mut keys, mut known) = (self.clone(), self.shared.keys.clone(), None);
        move || {
            if keys.has_changed().unwrap_or(true) {
                keys.mark_unchanged();
                known = None;
            }
            match known {
                Some(grant) => service.unless_expired(grant),
                None => service.authenticate(&key).inspect(|&grant| known = Some(grant)),
            }
        }
    }

    fn unless_expired(&self, grant: KeyGrant) -> Result<KeyGrant, Failure> {
        match grant.expires {
            Some(expires)
                if grant.has_expired(self.shared.time.key_time()) || grant.has_expired(self.time()?) =>
            {
                Err(Code::Unauthenticated.because(format_args!("this key expired at {expires}")))
            }
            _ => Ok(grant),
        }
    }

    /// The time by which keys are issued and expire.
    pub fn time(&self) -> Result<Timestamp, Failure> {
        self.shared
            .time
            .now()
            .ok_or_else(|| Code::Unavailable.because("this gateway has yet to learn the time"))
    }

    pub fn may_be_replaced(&self) -> bool {
        self.shared.time.may_be_replaced()
    }

    /// What a key that is shown anew allows. It is `None` if the key may have been added since this gateway last heard.
    /// One from before a recovery is admitted only `to_renew` it.
    pub fn admit_at_once(
        &self,
        key: &str,
        proof: &KeyProof,
        to_renew: bool,
    ) -> Option<Result<KeyGrant, Failure>> {
        let generation = self.generation();
        let is_known = self.shared.keys.borrow().as_ref().map(|keys| keys.contains_key(&proof.key_id()));
        let may_be_key = is_known == Some(true) || Epoch::of_key(key).is_some();
        if may_be_key && proof.epoch() < generation.key_epoch && !to_renew {
            return Some(Err(generation.void_key(proof.epoch())));
        }
        (is_known != Some(false) || !may_be_key).then(|| self.authenticate(proof))
    }

    /// The answer that [`Self::admit_at_once`] could not give.
    pub async fn admit_when_sure(&self, proof: &KeyProof) -> Result<KeyGrant, Failure> {
        self.shared.key_check.catch_up("key").await?;
        self.authenticate(proof)
    }

    /// The keys that are not revoked, as far as this gateway knows.
    pub fn keyring(&self) -> Arc<Keyring> {
        self.shared.keys.borrow().clone().unwrap_or_default()
    }

    pub fn inbox(&self) -> &Arc<Inbox> {
        &self.shared.gateway
    }

    pub async fn call(&self, call: Call) -> Result<Reply, Failure> {
        self.send(call, Instant::now()).reply().await
    }

    /// Hands the gateway a call that has been waiting since some time.
    pub fn send(&self, call: Call, since: Instant) -> SentCall {
        let (sender, reply) = oneshot::channel();
        self.inbox().push(Recipient::Call(sender, self.permit.clone()), call, since);
        SentCall(reply)
    }

    pub async fn read(&self, read: Read, min_seq: Option<Seq>) -> Result<(Seq, ReadResult), Failure> {
        let min_seq = min_seq.map(|seq| seq.max(vouching::floor()));
        Ok(self.call(Call::Read { reader: self.reader, read, min_seq }).await?.unwrap_found())
    }

    /// The last executed transaction, which covers all that were acknowledged before this call.
    pub async fn latest(&self) -> Result<Seq, Failure> {
        match timeout(READ_BARRIER_TIMEOUT, self.call(Call::Barrier)).await {
            Ok(Ok(Reply::Reached(seq, _))) => Ok(seq),
            _ => Err(Code::Unavailable.because("only a majority can say where the log ends")),
        }
    }

    /// Fails unless a resolver answers that has come this far. Only from one does a gateway hear that a key is revoked,
    /// so it must not show what it gets from an archive without this.
    pub async fn ensure_informed(&self, through: Seq) -> Result<(), Failure> {
        self.read(Read::Balances(BalanceQuery::of([])), Some(through)).await.map(drop)
    }

    pub async fn look_up(&self, lookup: Lookup) -> Result<LookupResult, Failure> {
        match self.call(Call::Lookup(lookup)).await?.unwrap_lookup() {
            LookupResult::Pruned(kept) => {
                let message = format!(
                    "the store has lost some of the history before {kept}; look on the base ledger, or in a mirror if it was not published"
                );
                Err(Code::Pruned.because(message).with_next(kept.0))
            }
            result => Ok(result),
        }
    }

    pub async fn overview(&self) -> Result<Overview, Failure> {
        Ok(*self.call(Call::Overview).await?.unwrap_overview())
    }
}

pub struct SentCall(oneshot::Receiver<Result<Reply, Failure>>);

impl SentCall {
    pub async fn reply(self) -> Result<Reply, Failure> {
        self.0.await.unwrap_or_else(|_| Err(Code::OutcomeUnknown.because("the gateway has stopped")))
    }
}

/// The stream that a name means to a broker, if it may be a name. The venue may ask for that of another `owner`.
pub fn stream_id(broker: BrokerId, owner: Option<u32>, name: String) -> Result<StreamId, Failure> {
    let owner = owner.map_or(Ok(broker), |owner| owner.try_into().map(BrokerId));
    let owner = owner.map_err(|_| Code::Malformed.because("field `owner` must be 0 to 65,535"))?;
    if owner != broker && broker != BrokerId::VENUE {
        return Err(
            Code::Forbidden.because("field `owner` may name another broker only with the venue's key")
        );
    }
    if name.is_empty() || name.len() > STREAM_NAME_BYTES_MAX || name.contains(char::is_control) {
        return Err(Code::Malformed.because("field `stream` must be 1 to 128 bytes of printable text"));
    }
    Ok(StreamId::named_by(owner, name))
}

#[tokio::test]
async fn only_a_few_calls_wait_for_the_keys_and_the_rest_are_refused_at_once() {
    use futures_util::FutureExt;
    let (_resolver, keys) = tokio::sync::watch::channel(None);
    let service = Service::new(
        Arc::default(),
        keys,
        Arc::default(),
        Arc::default(),
        Recoveries::default(),
        Stopping::new(),
    );
    let mut waiting: Vec<_> = (0..1_000).map(|_| Box::pin(service.await_keys())).collect();
    waiting.retain_mut(|call| call.now_or_never().is_none());
    assert_eq!(waiting.len(), KEYS_WAITERS_MAX);
}
