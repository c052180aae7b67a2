//! How a running venue shows in its store that it lives, and learns that it has been replaced.
//!
//! The lease guards against an operator's mistake, and nothing depends on it for safety: that comes from the
//! [`VenueStore`]. So a venue that cannot renew it goes on. It holds no time either, as clocks may be wrong. A recovery
//! reads it twice, a term apart, and takes it to have run out if it has not changed.

use std::{collections::BTreeMap, io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Fatal, Io, Message, Node, NodeId, Report, Role, Time, Topology,
    timing::{LEASE_RENEWAL_PERIOD, Periodic},
};
use keelhaul_store::{Standing, Store, VenueStore, if_intact};

const FOLDER: &str = "leases";
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// An archive or a sequencer, which also renews the lease and stops for good once its generation is superseded.
///
/// Without sequencers nothing is acknowledged. They need not be able to reach the store, since the others tell them.
pub struct Leaseholder<N> {
    node: N,
    id: NodeId,
    sequencers: Vec<NodeId>,
    store: VenueStore,
    worker: Worker<io::Result<Standing>>,
    timer: Periodic,
    /// What the store said when it was last in reach.
    standing: Option<Standing>,
    orders: Box<dyn FnMut() -> Option<u32> + Send>,
}

impl<N> Leaseholder<N> {
    /// Wraps the node that has this name.
    pub fn new(node: N, id: NodeId, topology: &Topology, store: VenueStore) -> Self {
        Self {
            node,
            id,
            sequencers: topology.of(Role::Sequencer).filter(|&other| other != id).collect(),
            worker: Worker::new("lease", store.is_simulated()),
            store,
            timer: Periodic::new(LEASE_RENEWAL_PERIOD),
            standing: None,
            orders: Box::new(|| None),
        }
    }

    /// The same, but before each step it asks `orders` whether it must give way to a generation.
    pub fn obeying(self, orders: impl FnMut() -> Option<u32> + Send + 'static) -> Self {
        Self { orders: Box::new(orders), ..self }
    }

    /// The node inside.
    pub fn node(&mut self) -> &mut N {
        &mut self.node
    }

    /// Stops it for good if it has been ordered to, as the store would if it were in reach.
    pub fn read_orders(&mut self) {
        if let Some(generation) = (self.orders)() {
            self.learn(Standing::Superseded(generation));
        }
    }

    /// The generation for which it has stopped, if it has.
    pub fn successor(&self) -> Option<u32> {
        match self.standing {
            Some(Standing::Superseded(generation)) => Some(generation),
            _ => None,
        }
    }

    fn learn(&mut self, standing: Standing) {
        if self.successor().is_some() || self.standing.as_ref() == Some(&standing) {
            return;
        }
        match standing {
            Standing::Ours => tracing::info!("{standing}"),
            Standing::Superseded(_) => {
                tracing::error!("{standing}, so this node has stopped for good");
                self.timer = Periodic::new(LEASE_RENEWAL_PERIOD);
            }
            _ => tracing::error!("{standing}; nothing is written to it"),
        }
        self.standing = Some(standing);
    }

    fn start_renewal(&mut self, nonce: u64) {
        let (store, id) = (self.store.clone(), self.id);
        self.worker.start(move || {
            let key = format!("{FOLDER}/{}/{id}", store.generation());
            match store.private().put(&key, nonce.to_le_bytes().to_vec().into()) {
                Ok(()) => Ok(Standing::Ours),
                // A store that is full still says whose it is.
                Err(_) => store.standing(),
            }
        });
    }
}

impl<N: Node> Node for Leaseholder<N> {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        self.read_orders();
        match message {
            Message::Superseded(generation) => self.learn(Standing::Superseded(generation)),
            _ if self.successor().is_some() => {}
            _ => self.node.receive(from, message, io)?,
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        self.read_orders();
        if let Some(Ok(standing)) = self.worker.poll() {
            self.learn(standing);
        }
        let is_due = self.timer.due(io.now());
        if let Some(generation) = self.successor() {
            io.send_each(self.sequencers.iter().copied().filter(|_| is_due), Message::Superseded(generation));
            return Ok(self.timer.next());
        }
        if is_due && !self.worker.is_busy() {
            self.start_renewal(io.random());
        }
        let due = if self.worker.is_busy() { io.now() + POLL_PERIOD } else { self.timer.next() };
        Ok(self.node.advance(io)?.min(due))
    }

    fn reconfigure(&mut self, topology: &Topology) {
        self.node.reconfigure(topology);
    }

    fn check_invariants(&self) {
        self.node.check_invariants();
    }

    fn report(&self) -> Report {
        let mut report = self.node.report();
        match &self.standing {
            Some(Standing::Ours) => report,
            // A sequencer can do its work without the store.
            None => report.not_ready_if(self.id.role == Role::Archive, "it has not reached the store yet"),
            Some(standing) => {
                report.not_ready = Some(standing.to_string());
                report.leader &= self.successor().is_none();
                report
            }
        }
    }
}

/// What each node that ever ran has last written to show that it lives.
pub struct Leases(BTreeMap<String, Vec<u8>>);

impl Leases {
    /// Reads the intact ones of every generation.
    pub fn read(store: &VenueStore) -> io::Result<Self> {
        let objects = store.private();
        let read = |key: String| if_intact(objects.get(&key).map(|nonce| (key, nonce.to_vec()))).transpose();
        objects.list(FOLDER)?.into_iter().filter_map(|it| read(it.key)).collect::<Result<_, _>>().map(Self)
    }

    /// A node that has renewed its lease since an earlier reading.
    pub fn renewed_since(&self, earlier: &Self) -> Option<&str> {
        let (key, _) = self.0.iter().find(|(key, nonce)| earlier.0.get(*key) != Some(nonce))?;
        key.rsplit('/').next()
    }

    /// The generations that have run.
    pub(crate) fn generations(&self) -> impl Iterator<Item = u32> {
        self.0.keys().filter_map(|key| key.split('/').nth(1)?.parse().ok())
    }
}
