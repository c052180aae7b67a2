//! What a gateway knows of the venue's feature level. It never falls, so only a level that seems too low is checked.

use std::{
    sync::atomic::{AtomicU16, Ordering::Relaxed},
    time::{Duration, Instant},
};

use keelhaul_clearing::{BrokerId, FeatureLevel, Operation, Seq, Status, Transaction};
use keelhaul_protocol::{api::Failure, results::Read, timing::FAILOVER_MAX};
use parking_lot::Mutex;

use crate::service::Service;

const POLL_PERIOD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct KnownLevel {
    in_force: AtomicU16,
    /// When a request that raises it last passed through this gateway.
    raised_at: Mutex<Option<Instant>>,
}

impl KnownLevel {
    pub fn expect_a_rise(&self) {
        *self.raised_at.lock() = Some(Instant::now());
    }

    pub fn has_reached(&self, level: FeatureLevel) -> bool {
        level == FeatureLevel::FIRST || level.0 <= self.in_force.load(Relaxed)
    }
}

/// The transaction after which a level was still not in force, or `None` if it is. That covers `min_seq`, or without
/// one all that has been acknowledged.
pub async fn lacking_through(
    service: &Service,
    level: FeatureLevel,
    min_seq: Option<Seq>,
) -> Result<Option<Seq>, Failure> {
    if service.level().has_reached(level) {
        return Ok(None);
    }
    // A resolver's progress may be 50 ms old. A dry run is exact, and every release answers it.
    let raise = Transaction { by: BrokerId::VENUE, operation: Operation::SetFeatureLevel { level } };
    let (seq, found) =
        service.for_venue().read(Read::DryRun([raise].iter().collect(), false), min_seq).await?;
    if found.unwrap_dry_run()[0].outcome.status == Status::Ok {
        return Ok(Some(seq));
    }
    service.level().in_force.fetch_max(level.0, Relaxed);
    Ok(None)
}

/// Whether a level is in force. If a request that raises it is on its way, as at the head of a file, that is waited for.
pub async fn is_in_force(service: &Service, level: FeatureLevel) -> Result<bool, Failure> {
    while lacking_through(service, level, None).await?.is_some() {
        if service.level().raised_at.lock().is_none_or(|at| at.elapsed() > FAILOVER_MAX) {
            return Ok(false);
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
    Ok(true)
}
