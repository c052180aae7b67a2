//! The venue's time, as the gateway last knew it, for the tasks that serve calls.

use std::{
    sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use keelhaul_gateway::{Call, Reply};
use keelhaul_protocol::{Time, Timestamp};
use keelhaul_runtime::uptime;

use crate::service::Service;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const UNKNOWN: i64 = i64::MIN;

/// It runs on by itself, so it is right after a pause or a suspension too, before the gateway has had a turn.
pub struct VenueTime {
    /// What it was when the machine started.
    origin_ms: AtomicI64,
    key_time_ms: AtomicU64,
    unreplaced_until_ms: AtomicU64,
}

impl Default for VenueTime {
    fn default() -> Self {
        Self { origin_ms: UNKNOWN.into(), key_time_ms: 0.into(), unreplaced_until_ms: 0.into() }
    }
}

impl VenueTime {
    pub fn set(&self, time: Timestamp, uptime: Time) {
        self.origin_ms.store(time.0.cast_signed().wrapping_sub(uptime.as_millis() as i64), Relaxed);
    }

    /// It may go back, so it is set after the keys that go with it.
    pub fn set_key_time(&self, time: Timestamp) {
        self.key_time_ms.store(time.0, Relaxed);
    }

    pub fn key_time(&self) -> Timestamp {
        Timestamp(self.key_time_ms.load(Relaxed))
    }

    pub fn set_unreplaced_until(&self, uptime: Time) {
        self.unreplaced_until_ms.store(uptime.as_millis() as u64, Relaxed);
    }

    /// Whether the lease was last known to hold so long ago that a recovery may have ended.
    pub fn may_be_replaced(&self) -> bool {
        uptime().as_millis() as u64 >= self.unreplaced_until_ms.load(Relaxed)
    }

    pub fn now(&self) -> Option<Timestamp> {
        let origin_ms = Some(self.origin_ms.load(Relaxed)).filter(|&it| it != UNKNOWN)?;
        Some(Timestamp((uptime().as_millis() as u64).saturating_add_signed(origin_ms)))
    }
}

/// Puts one empty bundle in the log, as soon as it can. Until one has come, keys go by the last stamp from before a stop or
/// a recovery, which may lie in a false future.
pub async fn stamp_log(service: Service) {
    let is_connected =
        async || matches!(service.call(Call::Ping).await, Ok(Reply::Pong { is_connected: true, .. }));
    while !(is_connected().await && service.call(Call::Barrier).await.is_ok()) {
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
