//! Loading the whole state from an archive's checkpoint.
//!
//! The new state is built beside the old one, which is dropped only when the new one is whole and of use. An archive
//! may die half way, or the next one may offer a checkpoint from which the log no longer continues.

use std::time::Duration;

use keelhaul_protocol::{Io, NodeId, ReplicaClient, Shard, Time, archive::CheckpointPage};
use keelhaul_sequencing::Registry;
use keelhaul_speculation::CheckpointLoader;
use keelhaul_state::State;

/// Long enough for every archive to have been asked.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) struct StateLoader {
    pages: CheckpointLoader,
    state: State,
    registry: Registry,
    /// When the last page came, or loading began.
    progressed_at: Time,
}

impl StateLoader {
    pub fn new(archives: ReplicaClient, now: Time) -> Self {
        Self {
            pages: CheckpointLoader::new(Shard::WHOLE, archives),
            state: State::genesis(Shard::WHOLE),
            registry: Registry::default(),
            progressed_at: now,
        }
    }

    /// Asks for the next page if that is due, and says when it will be due again.
    pub fn poll(&mut self, io: &mut dyn Io) -> Time {
        self.pages.poll(io)
    }

    pub fn has_stalled(&self, now: Time) -> bool {
        now > self.progressed_at + STALL_TIMEOUT
    }

    /// Takes in a page if it is the next one. After the last it hands over what was loaded.
    pub fn on_page(
        &mut self,
        from: NodeId,
        shard: Shard,
        page: &CheckpointPage,
        now: Time,
    ) -> Option<(State, Registry)> {
        if !self.pages.accepts(from, shard, page) {
            return None;
        }
        self.progressed_at = now;
        if page.page == 0 {
            self.take();
        }
        self.state.apply_all(page.writes.iter());
        for bytes in &page.registry {
            self.registry.load_page(bytes).expect("an archive checks what it reads");
        }
        page.last.then(|| {
            assert_eq!(self.registry.position(), page.position, "a checkpoint's parts are of one moment");
            self.take()
        })
    }

    fn take(&mut self) -> (State, Registry) {
        (std::mem::replace(&mut self.state, State::genesis(Shard::WHOLE)), std::mem::take(&mut self.registry))
    }
}
