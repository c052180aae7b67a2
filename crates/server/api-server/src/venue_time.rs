//! The venue's time, as the gateway last knew it, for the tasks that serve calls.

use std::{
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use keelhaul_gateway::{Call, Reply};
use keelhaul_protocol::Timestamp;

use crate::service::Service;

const RETRY_PAUSE: Duration = Duration::from_millis(50);
const UNKNOWN: i64 = i64::MIN;

/// It runs on by itself, so it is right after a pause too, before the gateway has had a turn.
pub struct VenueTime {
    origin: Instant,
    /// What it was at the origin.
    origin_ms: AtomicI64,
}

impl Default for VenueTime {
    fn default() -> Self {
        Self { origin: Instant::now(), origin_ms: UNKNOWN.into() }
    }
}

impl VenueTime {
    pub fn set(&self, time: Timestamp, at: Instant) {
        self.origin_ms.store(time.0.cast_signed() - (at - self.origin).as_millis() as i64, Relaxed);
    }

    pub fn now(&self) -> Option<Timestamp> {
        let origin_ms = Some(self.origin_ms.load(Relaxed)).filter(|&it| it != UNKNOWN)?;
        Some(Timestamp((self.origin.elapsed().as_millis() as u64).saturating_add_signed(origin_ms)))
    }
}

/// Puts one empty bundle in the log, as soon as it can. After a recovery, ids are in doubt up to the time of the first
/// bundle, and that should not be a broker's first request.
pub async fn stamp_log(service: Service) {
    let is_connected =
        async || matches!(service.call(Call::Ping).await, Ok(Reply::Pong { is_connected: true, .. }));
    while !(is_connected().await && service.call(Call::Barrier).await.is_ok()) {
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
