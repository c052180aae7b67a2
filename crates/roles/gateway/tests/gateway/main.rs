//! Gateways in the simulator, in front of a model of the cluster.

mod admission;
mod answers;
mod faults;
mod forgotten;
mod ids;
mod keys;
mod load;
mod log_end;
mod model;
mod moves;
mod overload;
mod queued_reads;
mod shares;
mod slow_spells;
mod stalls;
mod streams;
mod surges;

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use keelhaul_clearing::{AssetId, BrokerId, Notes, Operation, Price, Transaction};
use keelhaul_gateway::{Call, Gateway, Reply, Settings, Submission};
use keelhaul_protocol::keys::KeyProof;
use keelhaul_protocol::{
    Message, NodeId, Role, Topology,
    api::Failure,
    archive::{ArchiveMessage, Lookup},
    log::{Reference, StreamId},
};
use keelhaul_sim_world::{Delivery, World};

use crate::model::{Model, Part};

const GATEWAYS: u16 = 2;

fn marked(mark: u64) -> Transaction {
    Transaction { by: BrokerId(0), operation: Operation::SetPrice { asset: AssetId(1), price: Price(mark) } }
}

fn submission(broker: u16, first: Option<u64>, marks: impl IntoIterator<Item = u64>) -> Call {
    let broker = BrokerId(broker);
    let reference = first.map(|first| Reference::Stream(StreamId { broker, name: "desk".to_owned() }, first));
    Call::Submit(Submission {
        broker,
        key: KeyProof::of("first"),
        reference,
        transactions: marks.into_iter().map(marked).collect(),
        notes: Notes::NONE,
        wants_legs: false,
    })
}

fn gateway(index: u16) -> NodeId {
    NodeId { role: Role::Gateway, index }
}

fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

struct Scene {
    world: World,
    topology: Topology,
    settings: Settings,
    model: Rc<RefCell<Model>>,
}

impl Scene {
    /// Ready gateways, in front of a cluster that serves `rate` transactions a second.
    fn new(seed: u64, rate: u64, settings: Settings) -> Self {
        let counts = [
            (Role::Gateway, GATEWAYS),
            (Role::Sequencer, 3),
            (Role::Resolver, 1),
            (Role::Executor, 16),
            (Role::Archive, 3),
        ];
        let nodes =
            counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| NodeId { role, index }));
        let topology =
            Topology { nodes: nodes.collect(), shards: 1, slot: ms(12_000), ..Topology::default() };
        let (mut world, model) = (World::new(seed), Rc::new(RefCell::new(Model::new(rate))));
        for &id in topology.nodes.iter().filter(|id| ![Role::Gateway, Role::Executor].contains(&id.role)) {
            world.start(
                id,
                Part {
                    id,
                    topology: topology.clone(),
                    model: model.clone(),
                    speak_at: ms(0),
                    inbox: Default::default(),
                },
            );
        }
        let mut scene = Self { world, topology, settings, model };
        (0..GATEWAYS).for_each(|index| scene.start_gateway(index));
        scene.world.run_for(ms(200));
        scene
    }

    fn start_gateway(&mut self, index: u16) {
        let keys =
            [(KeyProof::of("first").key_id(), keelhaul_protocol::keys::KeyGrant::full(BrokerId(7)))].into();
        self.world.start(
            gateway(index),
            Gateway::<u64>::new(gateway(index), &self.topology, self.settings.clone(), keys),
        );
    }

    fn call(&mut self, index: u16, ticket: u64, call: Call) {
        self.world.call(gateway(index), |node: &mut Gateway, io| node.call(ticket, call, io));
    }

    /// Lets a millisecond pass, and gives the replies that came.
    fn step(&mut self) -> Vec<(u64, Result<Reply, Failure>)> {
        self.world.run_for(ms(1));
        let take = |index| self.world.call(gateway(index), |node: &mut Gateway, _| node.take_replies());
        (0..GATEWAYS).filter_map(take).flatten().collect()
    }

    /// Makes one call, which must be answered within 5 s.
    fn ask(&mut self, index: u16, call: Call) -> Result<Reply, Failure> {
        self.call(index, 0, call);
        (0..5_000).find_map(|_| self.step().pop()).expect("no answer within 5 s").1
    }

    /// Makes many calls, while for a second the archives leave every lookup of many entries open. Gives how many of
    /// those there were by then, and the replies.
    fn repeat_at_once(
        &mut self,
        count: u64,
        call: impl Fn() -> Call,
    ) -> (usize, Vec<Result<Reply, Failure>>) {
        let wide = Rc::new(RefCell::new(BTreeSet::new()));
        let noted = wide.clone();
        self.world.set_filter(move |_, _, message| match *message {
            Message::Archive(ArchiveMessage::Lookup { id, lookup: Lookup::Entries { limit: 100.., .. } }) => {
                noted.borrow_mut().insert(id);
                Delivery::Drop
            }
            _ => Delivery::Pass,
        });
        (0..count).for_each(|ticket| self.call(0, ticket, call()));
        self.world.run_for(ms(1_000));
        self.world.set_filter(|_, _, _| Delivery::Pass);
        let replies = Vec::from_iter((0..4_000).flat_map(|_| self.step()).map(|(_, reply)| reply));
        assert_eq!(replies.len() as u64, count);
        (wide.take().len(), replies)
    }
}
