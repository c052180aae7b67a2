//! One computation for many requests.

use std::{sync::Arc, time::Duration};

use tokio::{
    sync::{Mutex, oneshot},
    time::{Instant, sleep_until},
};

/// The least time from the start of one computation to that of the next.
const PERIOD_MIN: Duration = Duration::from_millis(20);

/// Shares a value among all who ask for it at about the same time, so that it is computed at most 50 times a second.
///
/// It is no cache: a caller gets only a value whose computation began after it asked.
pub struct Coalesced<T>(Arc<Mutex<Option<(Instant, T)>>>);

impl<T> Default for Coalesced<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Coalesced<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Clone + Send + 'static> Coalesced<T> {
    /// A fresh value, from `compute` or from that of another caller.
    pub async fn get(&self, compute: impl Future<Output = T> + Send + 'static) -> T {
        let asked = Instant::now();
        let mut latest = self.0.clone().lock_owned().await;
        match &*latest {
            Some((began, value)) if *began > asked => return value.clone(),
            Some((began, _)) => sleep_until(*began + PERIOD_MIN).await,
            None => {}
        }
        // A task of its own finishes even if the caller hangs up, who could otherwise have it begun again and again.
        let (done, computation) = oneshot::channel();
        tokio::spawn(async move {
            let began = Instant::now();
            _ = done.send(latest.insert((began, compute.await)).1.clone());
        });
        computation.await.expect("the computation does not panic")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test]
    async fn a_crowd_shares_its_computations_and_nobody_gets_one_from_before_asking() {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let coalesced = Coalesced::default();
        let ask = || {
            let coalesced = coalesced.clone();
            async move { coalesced.get(async { COUNT.fetch_add(1, Relaxed) }).await }
        };
        assert_eq!(ask().await, 0);
        let answers = (0..1000).map(|_| ask()).collect::<JoinSet<_>>().join_all().await;
        assert!(answers.iter().all(|&answer| answer > 0));
        assert!(COUNT.load(Relaxed) < 100);
    }
}
