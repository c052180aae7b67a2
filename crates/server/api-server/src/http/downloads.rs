//! Who may download bodies and snapshots, and how many at once.
//!
//! Anybody may have what is published, and an auditor all that is anchored. So that strangers can crowd out neither
//! brokers nor auditors, all of them together get a few turns at a time.

use std::{sync::Arc, time::Duration};

use axum::Extension;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    api::{Code, Failure},
    settlement::SettlementProgress,
};
use tokio::{sync::Semaphore, time::timeout};

use crate::{caller::Caller, service::Service, vouching::vouched};

/// Each turn is one read of the store or of an archive. An answer that waits to be sent holds none, or a stranger could
/// keep them all by not reading. The port's budget for strangers bounds those answers.
const TURNS_MAX: usize = 4;
/// A request that finds all of those taken waits this long.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(1);

/// Whether a path is of those that this is about.
pub fn is_download(path: &str) -> bool {
    path.starts_with("/v1/snapshots") || path.starts_with("/v1/bodies/")
}

#[derive(Clone)]
pub struct Downloads {
    service: Service,
    public_turns: Arc<Semaphore>,
    auditors_turns: Arc<Semaphore>,
}

impl Downloads {
    pub fn new(service: Service) -> Self {
        let turns = || Arc::new(Semaphore::new(TURNS_MAX));
        Self { service, public_turns: turns(), auditors_turns: turns() }
    }

    /// A request has a caller only if it showed a key.
    pub fn by(self, caller: Option<Extension<Arc<Caller>>>) -> Downloader {
        let caller = caller.map(|Extension(caller)| caller);
        let may_audit = caller.as_ref().is_some_and(|caller| caller.grant.may_audit());
        let turns = if may_audit { self.auditors_turns } else { self.public_turns };
        Downloader { service: self.service, turns, caller, may_audit }
    }
}

pub struct Downloader {
    service: Service,
    turns: Arc<Semaphore>,
    caller: Option<Arc<Caller>>,
    may_audit: bool,
}

impl Downloader {
    pub fn has_key(&self) -> bool {
        self.caller.is_some()
    }

    /// Runs a handler as every read with a key is run. The public is told what this gateway has seen on the base ledger.
    pub async fn vouched<T, Answer: Future<Output = Result<T, Failure>>>(
        &self,
        handler: impl Fn() -> Answer,
    ) -> Result<T, Failure> {
        match &self.caller {
            Some(caller) => vouched(caller, handler).await,
            None => handler().await,
        }
    }

    /// Fails if it asks by a number of an earlier generation for a batch that ends at `last`, and that was not kept.
    pub async fn ensure_kept(&self, last: Seq) -> Result<(), Failure> {
        let Some(caller) = &self.caller else { return Ok(()) };
        caller.ensure_kept(None, last.0).await
    }

    /// Fails if only its key lets it see so far, and this gateway could have missed that key's revocation.
    pub async fn ensure_may_have(&self, last: Seq, settled: &SettlementProgress) -> Result<(), Failure> {
        if last > settled.published() { self.service.ensure_informed(last).await } else { Ok(()) }
    }

    /// The service, which holds a turn until it is dropped.
    pub async fn turn(&self) -> Result<Service, Failure> {
        match timeout(QUEUE_TIMEOUT, self.turns.clone().acquire_owned()).await {
            Ok(Ok(permit)) => Ok(self.service.holding(permit.into())),
            _ => Err(Code::Overloaded.because("too many snapshots and bodies are being downloaded")),
        }
    }

    pub async fn settled(&self) -> Result<SettlementProgress, Failure> {
        let settled = self.service.overview().await?.settled;
        settled.filter(|it| self.may_audit || !it.is_behind()).ok_or_else(|| {
            Code::Unavailable.because("this gateway has not yet heard which batches are on the base ledger")
        })
    }

    /// The last transaction of which it may learn.
    pub fn reach(&self, settled: &SettlementProgress) -> Seq {
        if self.may_audit { settled.anchored } else { settled.published() }
    }
}
