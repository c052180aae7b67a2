//! The news that a server is to stop in good order.

use tokio::sync::watch;

/// Tells a listener and its routes to take nothing new. The default one never does.
#[derive(Clone, Default)]
pub struct Stopping(watch::Sender<bool>);

impl Stopping {
    /// Tells every clone.
    pub fn begin(&self) {
        self.0.send_replace(true);
    }

    /// Whether [`Self::begin`] has been called.
    pub fn has_begun(&self) -> bool {
        *self.0.borrow()
    }

    /// Waits until it has.
    pub async fn begun(&self) {
        drop(self.0.subscribe().wait_for(|&has_begun| has_begun).await);
    }
}
