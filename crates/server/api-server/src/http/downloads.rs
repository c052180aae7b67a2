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

use crate::{caller::Caller, service::Service};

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
        let may_audit = caller.map(|caller| caller.grant.may_audit());
        let turns = if may_audit == Some(true) { self.auditors_turns } else { self.public_turns };
        Downloader { service: self.service, turns, may_audit }
    }
}

pub struct Downloader {
    service: Service,
    turns: Arc<Semaphore>,
    /// What its key allows, if it showed one.
    may_audit: Option<bool>,
}

impl Downloader {
    pub fn has_key(&self) -> bool {
        self.may_audit.is_some()
    }

    /// The service, which holds a turn until it is dropped.
    pub async fn turn(&self) -> Result<Service, Failure> {
        match timeout(QUEUE_TIMEOUT, self.turns.clone().acquire_owned()).await {
            Ok(Ok(permit)) => Ok(self.service.holding(permit.into())),
            _ => Err(Code::Overloaded.because("too many snapshots and bodies are being downloaded")),
        }
    }

    pub async fn settled(&self) -> Result<SettlementProgress, Failure> {
        self.service.overview().await?.settled.ok_or_else(|| {
            Code::Unavailable.because("this gateway has not yet heard which batches are on the base ledger")
        })
    }

    /// The last transaction of which it may learn.
    pub fn reach(&self, settled: &SettlementProgress) -> Seq {
        if self.may_audit == Some(true) { settled.anchored } else { settled.published() }
    }
}
