//! What a seed makes of the cluster and its traffic.
//!
//! Every size is far below its default, so that seconds of simulation see what hours of service would:
//! checkpoints, pruning, reads from old files, the brake on the backlog.

use std::{fmt, time::Duration};

use keelhaul_clearing::{AccountId, FeatureLevel, Operation, Transaction};
use keelhaul_protocol::{NodeId, Role, Topology, mirror::Publish};
use keelhaul_resolver::{Reads, Workers};
use keelhaul_workload::{Params, Workload, conflict};
use rand::{Rng, SeedableRng, seq::IndexedRandom};

use crate::SeededRng;

/// The high-conflict traffic repeats after this many transactions.
const CONFLICT_TRANSACTIONS: usize = 6_000;
/// Its set-up is no longer than this.
const CONFLICT_SETUP_TRANSACTIONS: usize = 200;
const ACCOUNTS_FEW: u32 = 200;
/// So many make a checkpoint of several pages.
const ACCOUNTS_MANY: u32 = 40_000;

/// The roles that keep a replicated log.
pub(crate) const LOG_ROLES: [Role; 2] = [Role::Sequencer, Role::Ledger];

pub(crate) struct Scenario {
    pub topology: Topology,
    pub gateway: keelhaul_gateway::Settings,
    pub sequencer: keelhaul_sequencer::Settings,
    pub resolver: keelhaul_resolver::Settings,
    pub archive: keelhaul_archive::Settings,
    pub ledger: keelhaul_base_ledger::Settings,
    pub poster_segment_bytes: Option<u64>,
    /// A workload's name, `conflict`, `level-2` or `level-4`.
    pub traffic: &'static str,
    /// How many accounts a workload has.
    accounts: u32,
    /// The mean time between two requests.
    pub request_gap: Duration,
    /// Whether the largest requests come too, so that batches outgrow the ledger's entries.
    pub has_floods: bool,
    /// Whether requests are often struck.
    pub has_strikes: bool,
    /// Whether the logs are also resized, and their ends damaged.
    pub is_mixed: bool,
    /// Whether a mixed seed has the settings and slots of service.
    pub has_defaults: bool,
}

/// Transactions to send, and accounts to read.
pub(crate) struct Traffic {
    pub setup: Vec<Transaction>,
    pub endless: Endless,
    pub accounts: Vec<AccountId>,
}

pub(crate) type Endless = std::iter::Peekable<Box<dyn Iterator<Item = Transaction>>>;

pub(crate) fn endless(transactions: impl Iterator<Item = Transaction> + 'static) -> Endless {
    (Box::new(transactions) as Box<dyn Iterator<Item = _>>).peekable()
}

pub(crate) fn is_set_date(transaction: &Transaction) -> bool {
    matches!(transaction.operation, Operation::SetDate { .. })
}

pub(crate) fn pick<T: Copy>(rng: &mut SeededRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is something to choose from")
}

impl Scenario {
    /// A resolver's cores. How many it has and the order of their work both follow from the seed, and differ from
    /// the other resolver's.
    pub fn workers(&self, resolver: NodeId) -> Workers {
        let seed = self.ledger.rewrite_seed ^ u64::from(resolver.index);
        let cores = [1, 2, 3, 8][seed as usize % 4];
        Workers::simulated(cores.try_into().expect("none of them is 0"), seed)
    }

    pub fn draw(rng: &mut SeededRng) -> Self {
        let has_floods = rng.random_ratio(1, 40);
        let workloads = ["conflict", "conflict", "conflict", "conflict", "close", "storm", "chain"];
        Self {
            topology: topology(rng),
            gateway: keelhaul_gateway::Settings {
                backlog_budget_bytes: pick(rng, &[20 << 10, 1 << 30, 1 << 30]),
                window_ms: pick(rng, &[1, 100]),
                ..Default::default()
            },
            sequencer: keelhaul_sequencer::Settings {
                segment_bytes: pick(rng, &[2 << 10, 16 << 10, 4 << 20]),
                tail_cache_bytes_max: pick(rng, &[1 << 10, 64 << 10]),
                uncommitted_bytes_max: pick(rng, &[2 << 10, 16 << 20, 16 << 20]),
                scrub_ms: 100,
                ..Default::default()
            },
            resolver: keelhaul_resolver::Settings {
                speculation_cost_min: pick(rng, &[0, 0, 0, 2_000]),
                chunk_cost_min: pick(rng, &[1_000, 100_000, 10_000_000]),
                block_buffer_bytes: pick(rng, &[0, 16 << 10, 32 << 20]),
                reads: pick(rng, &[Reads::Inlined, Reads::Inlined, Reads::Fetched]),
                cross_check: rng.random_ratio(1, 4),
                parallel_transactions_min: 2,
                sharded_bytes_min: 0,
                ..Default::default()
            },
            archive: archive(rng),
            ledger: keelhaul_base_ledger::Settings {
                rewrite_one_in: pick(rng, &[0, 6, 15]),
                rewrite_seed: rng.random(),
            },
            poster_segment_bytes: Some(pick(rng, &[4 << 10, 16 << 10, 1 << 30])),
            traffic: if has_floods { "plain" } else { pick(rng, &workloads) },
            accounts: if rng.random_ratio(1, 30) { ACCOUNTS_MANY } else { ACCOUNTS_FEW },
            request_gap: Duration::from_millis(pick(rng, &[5, 10, 10, 20, 100])),
            has_floods,
            has_strikes: false,
            is_mixed: false,
            has_defaults: false,
        }
    }

    /// The same, but at feature level 2 or 4 for the seeds that are kept for those.
    pub fn at_level_of(mut self, seed: u64) -> Self {
        if (crate::FIRST_CLERK_SEED..crate::FIRST_STRIKE_SEED).contains(&seed)
            || seed >= crate::FIRST_STRUCK_CLERK_SEED
        {
            self.add_clerks();
        }
        if seed < crate::FIRST_LEVEL_2_SEED || (seed >= crate::FIRST_STRIKE_SEED && seed.is_multiple_of(2)) {
            self
        } else {
            let is_level_4 =
                seed < crate::FIRST_MIXED_SEED && seed % (2 * crate::LEVEL_4_OFFSET) >= crate::LEVEL_4_OFFSET;
            Self { traffic: if is_level_4 { "level-4" } else { "level-2" }, has_floods: false, ..self }
        }
    }

    /// The same, but with mirrors for the seeds that are kept for them. The backlog's budget is so small that it overflows.
    pub fn with_mirrors_of(mut self, seed: u64) -> Self {
        if (crate::FIRST_MIRROR_SEED..crate::FIRST_LEVEL_2_SEED).contains(&seed) {
            let publish = if seed % 4 == 3 { Publish::Never } else { Publish::Overflow };
            self.add_mirrors([3, 2, 3, 4][seed as usize / 4 % 4], publish);
            self.gateway.backlog_budget_bytes = 20 << 10;
        }
        self
    }

    pub fn add_mirrors(&mut self, count: u16, publish: Publish) {
        self.topology.nodes.extend((0..count).map(|index| NodeId { role: Role::Mirror, index }));
        self.topology.nodes.sort_unstable();
        self.topology.publish = publish;
    }

    /// The same, but with strikes for the seeds that are kept for them.
    pub fn with_strikes_of(mut self, seed: u64) -> Self {
        if seed >= crate::FIRST_STRIKE_SEED {
            self.has_strikes = true;
            self.resolver.strike_after_us = [60, 150, 700][(seed / 2 % 3) as usize];
            // Only a call that runs on a resolver takes any time.
            self.resolver.speculation_cost_min = [0, 2_000, u64::MAX, u64::MAX][(seed / 6 % 4) as usize];
        }
        self
    }

    /// A cluster whose timing is as it is in service, on the main workload.
    pub fn with_default_settings(topology: Topology) -> Self {
        Self {
            topology,
            gateway: keelhaul_gateway::Settings::default(),
            sequencer: keelhaul_sequencer::Settings::default(),
            // The workload's rules are cheap here, and would otherwise never reach an executor.
            resolver: keelhaul_resolver::Settings { speculation_cost_min: 0, ..Default::default() },
            archive: keelhaul_archive::Settings::default(),
            traffic: "close",
            accounts: ACCOUNTS_FEW,
            ..Self::draw(&mut SeededRng::seed_from_u64(0))
        }
    }

    /// How long the archives must keep results.
    pub fn results_kept(&self) -> Duration {
        Duration::from_millis(self.archive.history_ms)
    }

    pub fn traffic(&self, seed: u64) -> Traffic {
        if matches!(self.traffic, "conflict" | "level-2" | "level-4") {
            let generate = match self.traffic {
                "conflict" => conflict::random,
                "level-2" => conflict::level_2,
                _ => conflict::level_4,
            };
            let mut setup = generate(seed, CONFLICT_TRANSACTIONS);
            let mut rest = setup.split_off(CONFLICT_SETUP_TRANSACTIONS);
            if self.traffic == "level-4" {
                // The set-up is one request, which can have no later `set_date`, and cannot use the level that it raises.
                setup
                    .extract_if(1.., |it| is_set_date(it) || it.operation.level() > FeatureLevel::SECOND)
                    .for_each(drop);
            }
            if self.has_strikes {
                // A request with any of the venue's own operations is never struck.
                rest.chunks_mut(100).for_each(|some| some.sort_by_key(|it| !it.operation.is_venue_only()));
            }
            let endless = endless(rest.into_iter().cycle());
            return Traffic { setup, endless, accounts: conflict::accounts().collect() };
        }
        let params = Params {
            param: Some(5),
            bonds: Some(40),
            funds: Some(4),
            ..Params::named(self.traffic, self.accounts, seed)
        };
        let workload = Workload::new(params);
        let accounts = AccountId(0).range(ACCOUNTS_FEW).collect();
        Traffic { setup: workload.setup().collect(), endless: endless(workload.traffic()), accounts }
    }
}

fn topology(rng: &mut SeededRng) -> Topology {
    let executors = if rng.random_ratio(1, 40) { pick(rng, &[16, 64]) } else { rng.random_range(1..=6u16) };
    let shards = (executors / rng.random_range(1..=3)).max(1);
    let (gateways, sequencers) = (rng.random_range(2..=3), pick(rng, &[3, 5]));
    let counts = [gateways, sequencers, 2, executors, 3, 2, 3, 1];
    let nodes = Role::ALL.into_iter().zip(counts);
    Topology {
        nodes: nodes.flat_map(|(role, count)| (0..count).map(move |index| NodeId { role, index })).collect(),
        shards: 1 << shards.ilog2(),
        slot: Duration::from_millis(pick(rng, &[300, 600, 1_200])),
        generation_name: Default::default(),
        had_mirrors: false,
        ..Topology::default()
    }
}

fn archive(rng: &mut SeededRng) -> keelhaul_archive::Settings {
    let keeping = keelhaul_archive::Settings {
        checkpoint_grace_ms: pick(rng, &[100, 500]),
        compaction_bytes: pick(rng, &[4 << 10, 512 << 20]),
        ..keelhaul_archive::Settings::small()
    };
    let pruning =
        keelhaul_archive::Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..keeping };
    pick(rng, &[keeping, pruning])
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [gateways, sequencers, executors] =
            [Role::Gateway, Role::Sequencer, Role::Executor].map(|role| self.topology.of(role).count());
        let Self { traffic, request_gap, topology: Topology { shards, slot, .. }, .. } = self;
        write!(
            formatter,
            "{gateways} gateways, {sequencers} sequencers, {executors} executors on {shards} shards, \
             slots of {slot:?}, `{traffic}` traffic every {request_gap:?}"
        )
    }
}
