//! A call from its arrival until the last of its answer has left, and its end when its key ends.
//!
//! A session or a feed whose key is revoked or has expired says so and ends. But a client that reads nothing never
//! takes that last message, and would hold its broker's memory for ever. It loses its connection.

use std::{
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use keelhaul_http_server::{Connection, spawn};
use keelhaul_protocol::{keys::KeyProof, timing::API_RESPONSE_TIMEOUT};
use tokio::time::{Instant, sleep};

use crate::{memory::Reservation, service::Service};

/// How often the keys of open calls are checked.
pub const KEY_CHECK_PERIOD: Duration = Duration::from_secs(1);

pub struct OpenCall {
    pub key: KeyProof,
    pub connection: Connection,
    /// The most that it has held of its request and its answer. Buffers do not shrink, so neither does this.
    pub memory: Reservation,
}

/// A call that may still be open, and since when its key has been no good.
type Watched = (Weak<OpenCall>, Option<Instant>);

/// One broker's calls that have begun to answer. While there are any, a task watches their keys.
#[derive(Clone, Default)]
pub struct OpenCalls(Arc<Mutex<Vec<Watched>>>);

impl OpenCalls {
    pub fn add(&self, call: &Arc<OpenCall>, service: &Service) {
        let mut calls = self.lock();
        if calls.is_empty() {
            spawn(self.clone().watch(service.clone()));
        }
        // Most answers leave at once.
        while calls.pop_if(|(call, _)| call.strong_count() == 0).is_some() {}
        calls.push((Arc::downgrade(call), None));
    }

    async fn watch(self, service: Service) {
        loop {
            sleep(KEY_CHECK_PERIOD).await;
            let mut calls = self.lock();
            calls.retain_mut(|(call, ended_at)| {
                let Some(call) = call.upgrade() else { return false };
                // An answer that is still being made has its usual time.
                if service.authenticate(&call.key).is_err()
                    && ended_at.get_or_insert_with(Instant::now).elapsed() > API_RESPONSE_TIMEOUT
                {
                    call.connection.close("it leaves answers unread whose key is revoked or has expired");
                }
                true
            });
            if calls.is_empty() {
                return;
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Vec<Watched>> {
        self.0.lock().expect("nothing panics under this lock")
    }
}
