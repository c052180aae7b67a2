//! Making sure, before a key is called unknown or a revocation confirmed.
//!
//! A gateway hears of a new key a moment after it is confirmed, or much later if it is paused or its resolver lags. No
//! timeout bounds that. So it calls a key unknown only once it knows every change up to an empty bundle that it sent through
//! the log after the call arrived. All the calls that wait share that bundle, so strangers cannot fill the log with them.

use std::time::{Duration, Instant};

use keelhaul_gateway::{Call, KeyProgress};
use keelhaul_protocol::{
    api::{Code, Failure},
    log::LogIndex,
};
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::{sleep, timeout},
};

use crate::service::Service;

/// A client does better to try another gateway than to wait for longer.
const CHECK_TIME_MAX: Duration = Duration::from_secs(1);
const REST: Duration = Duration::from_millis(10);
/// Calls that wait count as unauthenticated, and such connections are closed when they are too many.
const WAITERS_MAX: usize = 256;

pub struct KeyCheck {
    progress: watch::Sender<KeyProgress>,
    /// The gateway knows every change that was confirmed before this moment.
    sure_as_of: watch::Sender<Option<Instant>>,
    wanted: Notify,
    waiters: Semaphore,
}

impl Default for KeyCheck {
    fn default() -> Self {
        let (progress, sure_as_of, wanted) = Default::default();
        Self { progress, sure_as_of, wanted, waiters: Semaphore::new(WAITERS_MAX) }
    }
}

impl KeyCheck {
    /// The keys that this progress speaks of must have been published already.
    pub fn publish(&self, progress: KeyProgress) {
        self.progress.send_if_modified(|known| std::mem::replace(known, progress) != progress);
    }

    /// Returns once the gateway knows every key that was confirmed before now. A failure says what is `unknown`.
    pub async fn catch_up(&self, unknown: &str) -> Result<(), Failure> {
        let unsure = |why| {
            Code::Unavailable.because(format_args!("this gateway does not know this {unknown}, but {why}"))
        };
        let _place = self.waiters.try_acquire().map_err(|_| unsure("has too many to check"))?;
        let (now, mut sure_as_of) = (Some(Instant::now()), self.sure_as_of.subscribe());
        self.wanted.notify_one();
        timeout(CHECK_TIME_MAX, sure_as_of.wait_for(|&time| time >= now))
            .await
            .map(drop)
            .map_err(|_| unsure("is out of touch with the cluster"))
    }

    /// Whether the gateway knows, within some time, every change that it has by now heard to exist, and would hear of more.
    pub async fn learns_what_it_heard_of(&self, within: Duration) -> bool {
        let first = *self.progress.borrow();
        let has_learnt = |it: &KeyProgress| it.version >= first.heard_version && !it.is_cut_off;
        has_learnt(&first) || self.reaches(within, has_learnt).await
    }

    /// Whether the backup in the store reaches an entry of the log within some time.
    pub async fn is_backed_up(&self, index: LogIndex, within: Duration) -> bool {
        self.reaches(within, |progress| progress.backed_up_through >= index).await
    }

    /// Whether the keys' progress comes so far within some time.
    pub async fn reaches(&self, within: Duration, is_reached: impl FnMut(&KeyProgress) -> bool) -> bool {
        timeout(within, self.progress.subscribe().wait_for(is_reached)).await.is_ok()
    }
}

/// Makes the checks that [`KeyCheck::catch_up`] waits for, one at a time.
pub async fn run(service: Service) {
    let check = service.key_check();
    loop {
        check.wanted.notified().await;
        let began = Instant::now();
        if let Ok(Ok(reply)) = timeout(CHECK_TIME_MAX, service.call(Call::Barrier)).await {
            let (_, index) = reply.unwrap_reached();
            if check.reaches(CHECK_TIME_MAX, |progress| progress.known_through >= index).await {
                check.sure_as_of.send_replace(Some(began));
            }
        }
        sleep(REST).await;
    }
}
