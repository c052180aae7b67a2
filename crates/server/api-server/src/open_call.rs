//! A call from its arrival until the last of its answer has left, and its end when its key ends.
//!
//! A session or a feed whose key is revoked or has expired says so and ends. But a client that reads nothing never
//! takes that last message, and would hold its broker's memory for ever. It loses its connection.

use std::{
    sync::{
        Arc, Mutex, MutexGuard, Weak,
        atomic::{AtomicBool, AtomicUsize},
    },
    time::Duration,
};

use keelhaul_http_server::Connection;
use keelhaul_protocol::{keys::KeyProof, timing::API_RESPONSE_TIMEOUT};
use tokio::time::{Instant, sleep};

use crate::{memory::Reservation, service::Service};

/// How often the keys of open calls are checked.
pub const KEY_CHECK_PERIOD: Duration = Duration::from_secs(1);

pub struct OpenCall {
    pub key: KeyProof,
    pub connection: Option<Connection>,
    /// The most that it has held of its request, and of its answer. Buffers do not shrink, so neither do these.
    pub request: Reservation,
    pub answer: Reservation,
    /// What has arrived of its body. A session starts again from 0 with each message.
    pub arrived_bytes: AtomicUsize,
    /// Whether its body was cut off for want of memory.
    pub was_cut: AtomicBool,
}

/// A call that may still be open, and since when its key has been no good.
type Watched = (Weak<OpenCall>, Option<Instant>);

/// One broker's calls. While there are any, a task watches their keys.
#[derive(Clone, Default)]
pub struct OpenCalls(Arc<Mutex<Vec<Watched>>>);

impl OpenCalls {
    pub fn add(&self, call: OpenCall, service: &Service) -> Arc<OpenCall> {
        let (call, mut calls) = (Arc::new(call), self.lock());
        if calls.is_empty() {
            tokio::spawn(self.clone().watch(service.clone()));
        }
        calls.push((Arc::downgrade(&call), None));
        call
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
                    && let Some(connection) = &call.connection
                {
                    connection.close("it leaves answers unread whose key is revoked or has expired");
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
