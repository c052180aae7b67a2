//! What a gateway knows of the venue's feature level. It never falls, so only a level that seems too low is checked.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use keelhaul_clearing::{FeatureLevel, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    results::Read,
    timing::{API_RESPONSE_TIMEOUT, FAILOVER_MAX, READ_BARRIER_TIMEOUT},
};
use parking_lot::Mutex;

use crate::service::Service;

const POLL_PERIOD: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct KnownLevel {
    in_force: AtomicU16,
    /// When a request that raises it last passed through this gateway.
    raised_at: Mutex<Option<Instant>>,
    /// Each such request that is still being checked holds a clone.
    being_checked: Arc<()>,
}

impl KnownLevel {
    pub fn expect_a_rise(&self) {
        *self.raised_at.lock() = Some(Instant::now());
    }

    /// A rise counts as on its way for as long as the result is kept.
    pub fn while_a_rise_is_checked(&self) -> Arc<()> {
        self.being_checked.clone()
    }

    /// How long ago the latest rise came by, if it may still be unanswered.
    fn age_of_rise(&self) -> Option<Duration> {
        if Arc::strong_count(&self.being_checked) > 1 {
            return Some(Duration::ZERO);
        }
        self.raised_at.lock().map(|at| at.elapsed()).filter(|&age| age < API_RESPONSE_TIMEOUT)
    }

    pub fn has_reached(&self, level: FeatureLevel) -> bool {
        level == FeatureLevel::FIRST || level.0 <= self.in_force.load(Relaxed)
    }
}

/// Whether a resolver has told this gateway that a level is in force. That needs no majority.
pub async fn is_heard_of(service: &Service, level: FeatureLevel) -> Result<bool, Failure> {
    service.level().in_force.fetch_max(service.overview().await?.progress.feature_level.0, Relaxed);
    Ok(service.level().has_reached(level))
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
    let (seq, in_force) = read(service, min_seq).await?;
    Ok((in_force < level).then_some(seq))
}

/// The level after some transaction, exactly. A resolver's progress may be 50 ms old, but every page of assets has it.
async fn read(service: &Service, min_seq: Option<Seq>) -> Result<(Seq, FeatureLevel), Failure> {
    let (seq, found) = service.for_venue().read(Read::Assets(Vec::new()), min_seq).await?;
    let (.., level) = found.unwrap_assets();
    service.level().in_force.fetch_max(level.0, Relaxed);
    Ok((seq, level))
}

/// The level in force after an executed transaction, or later.
pub async fn in_force_after(service: &Service, seq: Seq) -> Result<FeatureLevel, Failure> {
    let asking = async {
        if !is_heard_of(service, FeatureLevel::SUPPORTED).await? {
            read(service, Some(seq)).await?;
        }
        Ok(FeatureLevel(service.level().in_force.load(Relaxed)).max(FeatureLevel::FIRST))
    };
    let answer = tokio::time::timeout(READ_BARRIER_TIMEOUT, asking).await;
    answer.unwrap_or_else(|_| Err(Code::Unavailable.because("no resolver says which level is in force")))
}

/// Whether a level is in force. If a request that raises it is on its way, as at the head of a file, that is waited for.
pub async fn is_in_force(service: &Service, level: FeatureLevel) -> Result<bool, Failure> {
    let began = Instant::now();
    loop {
        // It is looked at first too, as the rise may be answered while an older read is on its way back.
        let before = service.level().age_of_rise();
        if lacking_through(service, level, None).await?.is_none() {
            return Ok(true);
        }
        let Some(age) = service.level().age_of_rise().or(before) else { return Ok(false) };
        if age.max(began.elapsed()) > FAILOVER_MAX {
            return Err(Code::Unavailable.because(format_args!(
                "a request that raises the feature level to {level} may still be on its way"
            )));
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
