//! One fault, and what clients and operators saw of it.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use keelhaul_clearing::{BrokerId, Notes, Seq, Transaction};
use keelhaul_gateway::{Call, Reply, Submission};
use keelhaul_protocol::{NodeId, Role, Site, Time, results::Read, timing::HEALTHY_LAG_MAX};
use keelhaul_sim_world::{NetworkConditions, World};

use crate::{cluster::Cluster, fork_detector::ForkDetector, gateway_host::CallId, scenario::Scenario};

/// Each gateway gets a submission, a read and a ping this often.
const STEP: Duration = Duration::from_millis(10);
/// Long enough for every node to notice, and for a batch to become final meanwhile.
const CUT_TIME: Duration = HEALTHY_LAG_MAX.saturating_add(Duration::from_millis(500));
/// How long the cluster may take to start, and to be healthy again.
const RECOVERY_MAX: Duration = Duration::from_secs(10);

/// What was seen at one gateway, from the cut until a while after it was healed.
#[derive(Clone, Debug, Default)]
pub struct Service {
    /// The longest that a submission waited for its result. One that got none waited for ever.
    pub longest_submit: Duration,
    /// The same for reads.
    pub longest_read: Duration,
    /// How long after the cut its pings began to send clients away for the rest of it, if they did.
    pub sent_clients_away_after: Option<Duration>,
    /// The last error that a submission got.
    pub last_error: Option<String>,
}

/// What came of one fault.
#[derive(Clone, Debug, Default)]
pub struct Effects {
    /// At each gateway.
    pub service: BTreeMap<NodeId, Service>,
    /// Whether transactions that were made during the cut became final during it.
    pub has_settled: bool,
    /// How long after the cut the first of them did, if it did by the end of the trial.
    pub settled_after: Option<Duration>,
    /// Whether they were at least published.
    pub has_published: bool,
    /// The nodes that were not ready at the end of the cut, and why.
    pub not_ready: BTreeMap<NodeId, String>,
    /// Whether every node was ready again afterwards.
    pub has_recovered: bool,
    /// The sequencers' leader before the cut, at its end, and at the end of the trial.
    pub leaders: [Option<NodeId>; 3],
    /// How many terms began during the cut.
    pub terms: u64,
}

/// A cluster, and clients that stay with their gateways whatever happens.
pub(super) struct Trial {
    fork_detector: Rc<RefCell<ForkDetector>>,
    cluster: Cluster,
    setup: Vec<Transaction>,
    traffic: Box<dyn Iterator<Item = Transaction>>,
    /// The gateway, the call and the time of each that is unanswered.
    pending: BTreeMap<CallId, (NodeId, Call, Time)>,
    last_call_id: CallId,
    /// Set while the cut lasts.
    cut_at: Option<Time>,
    acknowledged: Seq,
    published: Seq,
    /// When each end of the final chain was first seen.
    finalized: BTreeMap<Seq, Time>,
    service: BTreeMap<NodeId, Service>,
}

impl Trial {
    /// A cluster that is ready for the fault. Its sites are `round_trip` apart.
    pub fn start(scenario: Scenario, round_trip: impl Fn([Site; 2]) -> Duration) -> Self {
        let (mut world, topology) = (World::new(0), &scenario.topology);
        for &from in &topology.nodes {
            for &to in topology.nodes.iter().filter(|&&to| !topology.is_same_site(from, to)) {
                let one_way = round_trip([from, to].map(|node| topology.site_of(node))) / 2;
                world.set_distance(from, to, one_way.saturating_sub(NetworkConditions::RELIABLE.delay));
            }
        }
        let fork_detector = ForkDetector::install(&mut world);
        let mut cluster = Cluster::new(world, scenario);
        cluster.nodes().into_iter().for_each(|id| cluster.start(id));
        let traffic = cluster.scenario.traffic(0);
        let mut trial = Self {
            fork_detector,
            cluster,
            setup: traffic.setup,
            traffic: Box::new(traffic.endless),
            pending: BTreeMap::new(),
            last_call_id: 0,
            cut_at: None,
            acknowledged: Seq(0),
            published: Seq(0),
            finalized: BTreeMap::new(),
            service: BTreeMap::new(),
        };
        assert!(trial.run_until_healthy(), "the cluster did not start");
        trial.set_up();
        trial
    }

    /// Runs under load while the links that `cut` cuts are down, and for `return_time` after they are healed.
    pub fn run(mut self, cut: impl FnOnce(&mut Cluster), return_time: Duration) -> Effects {
        let leader_before = self.leader();
        let (acknowledged_before, term_before) = (self.acknowledged, self.term());
        cut(&mut self.cluster);
        let cut_at = *self.cut_at.insert(self.cluster.world.now());
        self.run_load(CUT_TIME);
        let leader_during = self.leader();
        let terms = self.term() - term_before;
        let has_published = self.published > acknowledged_before;
        let later = Seq(acknowledged_before.0 + 1)..;
        let has_settled = self.finalized.range(later.clone()).next().is_some();
        let reason = |id| (id, self.cluster.report(id).not_ready.unwrap_or_default());
        let not_ready = self.cluster.unhealthy().into_iter().map(reason).collect();

        self.cluster.world.heal();
        self.cut_at = None;
        self.run_load(return_time);
        let has_recovered = self.run_until_healthy();
        self.cluster.check_failures().expect("no node stops");
        assert_eq!(self.fork_detector.borrow().violation, None);
        let leaders = [leader_before, leader_during, self.leader()];
        Effects {
            service: self.service,
            has_settled,
            settled_after: self.finalized.range(later).map(|(_, &at)| at - cut_at).min(),
            has_published,
            not_ready,
            has_recovered,
            leaders,
            terms,
        }
    }

    fn term(&self) -> u64 {
        self.cluster
            .of(Role::Sequencer)
            .into_iter()
            .map(|id| self.cluster.report(id).metric("term"))
            .fold(0, u64::max)
    }

    fn leader(&self) -> Option<NodeId> {
        self.cluster.of(Role::Sequencer).into_iter().find(|&id| self.cluster.report(id).leader)
    }

    fn set_up(&mut self) {
        let setup = submission(std::mem::take(&mut self.setup));
        self.cluster.call_and_wait(setup).expect("the set-up is taken");
        self.warm_up(10 * STEP);
    }

    /// Runs under a load that does not count.
    pub fn warm_up(&mut self, duration: Duration) {
        self.run_load(duration);
        self.service.clear();
    }

    /// Runs without new load until every node is ready and every call is answered. False if that takes too long.
    fn run_until_healthy(&mut self) -> bool {
        let end = self.cluster.world.now() + RECOVERY_MAX;
        while !self.pending.is_empty() || !self.cluster.unhealthy().is_empty() {
            if self.cluster.world.now() > end {
                return false;
            }
            self.wait(STEP);
        }
        true
    }

    fn run_load(&mut self, duration: Duration) {
        for step in 0..duration.div_duration_f64(STEP) as u64 {
            for gateway in self.cluster.of(Role::Gateway) {
                let submit = submission(self.traffic.by_ref().take(2));
                let read = Call::Read {
                    reader: keelhaul_clearing::BrokerId::VENUE,
                    read: Read::Keys,
                    min_seq: Some(self.acknowledged),
                };
                let overview = step.is_multiple_of(20).then_some(Call::Overview);
                for call in [submit, read, Call::Ping].into_iter().chain(overview) {
                    self.last_call_id += 1;
                    self.pending.insert(self.last_call_id, (gateway, call.clone(), self.cluster.world.now()));
                    self.cluster.call(gateway, self.last_call_id, call);
                }
            }
            self.wait(STEP);
        }
    }

    fn wait(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 2 {
            self.cluster.world.run_for(Duration::from_millis(2));
            for (call_id, reply) in self.cluster.take_replies() {
                // Calls of the set-up may have been answered while it was awaited.
                let Some((gateway, call, sent_at)) = self.pending.remove(&call_id) else { continue };
                let now = self.cluster.world.now();
                let service = self.service.entry(gateway).or_default();
                match (call, reply) {
                    (_, Ok(Reply::Results(results, _))) => {
                        service.longest_submit = service.longest_submit.max(now - sent_at);
                        self.acknowledged =
                            results.iter().fold(self.acknowledged, |last, &(seq, _)| last.max(seq));
                    }
                    (_, Ok(Reply::Pong { is_connected, .. })) => match self.cut_at {
                        Some(_) if is_connected => service.sent_clients_away_after = None,
                        Some(cut_at) => drop(service.sent_clients_away_after.get_or_insert(now - cut_at)),
                        None => {}
                    },
                    (_, Ok(Reply::Overview(overview))) => {
                        self.published =
                            self.published.max(overview.settled.as_ref().map_or(Seq(0), |it| it.certified));
                        self.finalized.entry(overview.settled.unwrap_or_default().finalized).or_insert(now);
                    }
                    (_, Ok(_)) => service.longest_read = service.longest_read.max(now - sent_at),
                    (Call::Submit(_), Err(failure)) => {
                        service.longest_submit = Duration::MAX;
                        if self.cut_at.is_some() {
                            service.last_error = Some(failure.to_string());
                        }
                    }
                    (_, Err(_)) => service.longest_read = Duration::MAX,
                }
            }
        }
    }
}

fn submission(transactions: impl IntoIterator<Item = Transaction>) -> Call {
    Call::Submit(Submission {
        key: crate::cluster::venue_key(),
        broker: BrokerId::VENUE,
        reference: None,
        transactions: transactions.into_iter().collect(),
        notes: Notes::NONE,
        wants_legs: false,
    })
}
