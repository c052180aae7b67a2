//! The nodes' own loader, on a checkpoint of many pages that goes on being replaced.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Shard, Write};
use keelhaul_protocol::{Fatal, Io, Message, Node, NodeId, ReplicaClient, Report, Role, Time, Topology};
use keelhaul_sim_world::NetworkConditions;
use keelhaul_speculation::{CheckpointLoader, Loaded};

use crate::{
    rig::{Rig, archive, node},
    script::Script,
};

/// A gateway's pages are measured before compression, so a modest state has more of them than can be in flight.
const READER: NodeId = node(Role::Gateway, 0);

struct Reader(CheckpointLoader, Option<Loaded>);

impl Node for Reader {
    fn receive(&mut self, from: NodeId, message: Message, io: &mut dyn Io) -> Result<(), Fatal> {
        if let (Message::Archive(message), None) = (message, &self.1) {
            self.1 = self.0.receive(from, message, io.now())?;
        }
        Ok(())
    }

    fn advance(&mut self, io: &mut dyn Io) -> Result<Time, Fatal> {
        Ok(if self.1.is_some() { Time::MAX } else { self.0.poll(io) })
    }

    fn reconfigure(&mut self, _: &Topology) {}

    fn report(&self) -> Report {
        self.0.report(Report::healthy().gauge("is_loaded", "", u64::from(self.1.is_some())))
    }
}

fn venue() -> Rig {
    let (first, count) = (AccountId(10_000), 1000);
    let open = Write::Accounts { first, count, record: Account::default() };
    let credits =
        (1..800).map(|it| Write::Credit { first, count, asset: AssetId(it), amount: Amount(it.into()) });
    Rig::playing(1, Script::new(1, 6000, [open].into_iter().chain(credits).collect()), Settings::small())
}

#[test]
fn a_reader_gets_one_whole_state_though_pages_are_lost_or_overtaken_and_its_archive_fails() {
    let mut rig = venue();
    rig.play(900);
    let jitter = Duration::from_millis(20);
    rig.world.set_network_conditions(NetworkConditions {
        jitter,
        loss: 0.15,
        repeat: 0.2,
        delay: Duration::from_millis(5),
        straggle: 0.0,
    });
    let faults: [fn(&mut Rig); 3] = [|_| {}, |rig| rig.start(archive(0)), |rig| rig.world.kill(archive(0))];
    for (shard, fault) in [Shard::WHOLE, Shard { index: 1, count: 2 }]
        .into_iter()
        .flat_map(|it| faults.map(|fault| (it, fault)))
    {
        let archives = ReplicaClient::new(READER, Role::Archive, &rig.topology);
        rig.world.start(READER, Reader(CheckpointLoader::new(shard, archives, true, Time::ZERO), None));
        let play_until = |rig: &mut Rig, metric: &str| {
            let has_come = (0..4000).any(|_| {
                rig.play(1);
                let report = rig.world.report(READER).unwrap();
                report.metrics.iter().any(|it| it.name == metric) && report.metric(metric) > 0
            });
            assert!(has_come, "{metric}");
        };
        play_until(&mut rig, "loaded_percent");
        fault(&mut rig);
        play_until(&mut rig, "is_loaded");
        let Loaded { state, registry, position } =
            rig.world.node::<Reader>(READER).unwrap().1.as_ref().unwrap();
        assert!(state.writes().eq(rig.script.state(shard, position.index).writes()));
        assert!(shard != Shard::WHOLE || *registry == rig.script.registry(position.index));
        rig.world.kill(READER);
        rig.start(archive(0));
    }
}
