//! A world in which real posters carry a prepared history to a real chain.

mod history;
mod stand_ins;
mod usage;

use std::{
    cell::{RefCell, RefMut},
    rc::Rc,
    time::Duration,
};

pub use history::History;
use keelhaul_base_ledger::Chain;
use keelhaul_ledger_format::SigningKey;
use keelhaul_poster::{Compression, Poster, Signer, Signing};
use keelhaul_protocol::{NodeId, Role, Topology};
use keelhaul_sim_world::World;
pub use stand_ins::{Shared, StandIn};

pub const SLOT: Duration = Duration::from_secs(12);
/// How finely the stage keeps the ledger's time.
const STEP: Duration = Duration::from_millis(20);
/// No history of these tests takes this many slots.
const SLOTS_MAX: u32 = 400;

pub fn node(role: Role, index: u16) -> NodeId {
    NodeId { role, index }
}

pub fn archives_key() -> SigningKey {
    SigningKey::derive(&[1; 32])
}

pub struct Stage {
    pub world: World,
    pub topology: Topology,
    pub history: Rc<History>,
    pub shared: Rc<RefCell<Shared>>,
    /// Replaces the archives' own length of a segment.
    pub segment_bytes: Option<u64>,
    /// Whether the archives say that the venue began with 0.4.
    pub has_unsigned_past: bool,
    is_signing: bool,
}

impl Stage {
    /// Starts the archives and the ledger. A batch is sealed every batch period.
    pub fn new(seed: u64, history: Rc<History>) -> Self {
        let roles = [Role::Sequencer, Role::Archive, Role::Poster, Role::Ledger];
        let nodes = roles.into_iter().flat_map(|role| (0..3).map(move |index| node(role, index))).collect();
        let topology = Topology { nodes, shards: 1, slot: SLOT, ..Topology::default() };
        let shared = Rc::new(RefCell::new(Shared { slot_left: SLOT, ..Shared::default() }));
        let mut world = World::new(seed);
        for id in topology.of(Role::Archive).chain(topology.of(Role::Ledger)) {
            world.start(id, StandIn { shared: shared.clone(), history: history.clone() });
        }
        Self {
            world,
            topology,
            history,
            shared,
            segment_bytes: None,
            has_unsigned_past: false,
            is_signing: false,
        }
    }

    /// A new venue, whose archives sign from the start, with two posters.
    pub fn signed(seed: u64, history: Rc<History>, segment_bytes: Option<u64>) -> Self {
        let mut stage = Self { segment_bytes, ..Self::new(seed, history) };
        (0..2).for_each(|index| stage.start_poster(index));
        stage
    }

    /// Starts all the archives anew, and has them sign.
    pub fn start_archives(&mut self) {
        self.is_signing = true;
        (0..3).for_each(|index| self.start_archive(index));
    }

    /// Starts an archive that signs and remembers nothing, in place of any that had its number.
    pub fn start_archive(&mut self, index: u16) {
        self.start_archive_with(index, archives_key());
    }

    pub fn start_archive_with(&mut self, index: u16, key: SigningKey) {
        self.start_archive_as(index, key, self.history.clone());
    }

    /// Starts one that may have another history.
    pub fn start_archive_as(&mut self, index: u16, key: SigningKey, history: Rc<History>) {
        let (id, archive) = (node(Role::Archive, index), StandIn { shared: self.shared.clone(), history });
        let has_unsigned_past = self.has_unsigned_past;
        let signer = Signer { key, has_unsigned_past, compression: self.compression() };
        let signing = Signing::new(archive, id, &self.topology, signer);
        self.world.start(id, signing.with_settlement(|it| Some(it.shared.borrow().settled.clone())));
    }

    fn compression(&self) -> Compression {
        Compression { has_thread: false, segment_bytes: self.segment_bytes }
    }

    /// Starts a poster that remembers nothing, in place of any that had its number. With the first, the archives begin to sign.
    pub fn start_poster(&mut self, index: u16) {
        if !self.is_signing {
            self.start_archives();
        }
        let id = node(Role::Poster, index);
        self.world.start(id, Poster::new(id, &self.topology));
    }

    pub fn chain(&self) -> RefMut<'_, Chain> {
        RefMut::map(self.shared.borrow_mut(), |shared| &mut shared.chain)
    }

    /// Lets time pass until `done` says yes. False if `timeout` ran out first.
    pub fn run_until(&mut self, timeout: Duration, mut done: impl FnMut(&Self) -> bool) -> bool {
        let end = self.world.now() + timeout;
        while !done(self) {
            if self.world.now() >= end {
                return false;
            }
            self.step();
        }
        true
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Lets time pass until the posters say that the whole history is final.
    pub fn run_until_final(&mut self) -> bool {
        let last = self.history.transactions.len() as u64;
        self.run_until(SLOT * SLOTS_MAX, |stage| stage.shared.borrow().settled.finalized.0 == last)
    }

    fn step(&mut self) {
        self.world.run_for(STEP);
        let periods = self.world.now().as_millis() / self.topology.batch_period().as_millis();
        let mut shared = self.shared.borrow_mut();
        shared.sealed = self.history.headers.len().min(periods as usize);
        shared.slot_left -= STEP;
        if shared.slot_left.is_zero() {
            shared.slot_left = SLOT;
            shared.chain.tick();
        }
    }
}
