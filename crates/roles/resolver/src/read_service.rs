//! Serving reads.
//!
//! They are served between two transactions, from the one exact state, so they always show a prefix. But execution
//! stands still meanwhile. So no read is long, a broker's right to it is checked before anything is copied, and each
//! broker's reads get only a small part of this thread's time, whichever gateways they come through. A stolen
//! gateway could ask in the name of every broker, so what each gateway has waiting, and its time, are bounded too.

mod balances;
mod item_scan;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use keelhaul_clearing::{AccountId, Asset, AssetId, BrokerId, FeatureLevel, Lifecycle, RuleId, Seq, View};
use keelhaul_protocol::{
    Io, NodeId, Time,
    api::{BROKER_QUERY_BALANCES_MAX, QUERY_BALANCES_MAX},
    keys::Keyring,
    log::LogIndex,
    results::{AccountDetails, Holdings, Read, ReadResult, ResultMessage},
    timing,
};
use keelhaul_rule_engine::Runner;

use super::{
    dry_run::{MeteredRules, rehearse},
    pipeline::Pipeline,
};

/// A broker's reads take at most one part in so many of the time, and the venue's one in so many.
const BROKER_TIME_DIVISOR: u32 = 16;
const VENUE_TIME_DIVISOR: u32 = 2;
/// A reader that has been quiet may use up what it would have earned in this time at once.
const BURST: Duration = Duration::from_millis(30);
/// About how long it takes to answer a read, to look up an account, and to copy and send one balance. Estimates,
/// unlike a clock, charge nobody for a pause of the machine.
const READ_TIME: Duration = Duration::from_micros(1);
const ACCOUNT_TIME: Duration = Duration::from_nanos(100);
const BALANCE_TIME: Duration = Duration::from_nanos(50);
/// The most that one gateway may have waiting, in accounts and assets, and what a read counts for besides. That is
/// 80,000 small reads, in about 30 MB. Beyond it those of the broker who has most are dropped, and asked again.
const PENDING_SIZE_MAX: usize = 4 << 20;
const READ_SIZE: usize = 50;
/// Brokers' reads are dropped likewise while their gateway is this far ahead of two thirds of the time.
const GATEWAY_BURST: Duration = Duration::from_millis(250);

pub(crate) struct PendingRead {
    pub min_seq: Seq,
    pub min_index: LogIndex,
    pub read: Read,
    pub asked_at: Time,
}

impl PendingRead {
    fn size(&self) -> usize {
        READ_SIZE + self.read.size().unwrap_or(PENDING_SIZE_MAX)
    }
}

/// What one gateway has asked for, in whosever name.
#[derive(Default)]
struct GatewayLoad {
    pending_size: usize,
    /// Each reader's part of that, and the same in order of size.
    parts: BTreeMap<BrokerId, usize>,
    by_size: BTreeSet<(usize, BrokerId)>,
    paid_up_at: Time,
}

impl GatewayLoad {
    fn part(&self, reader: BrokerId) -> usize {
        self.parts.get(&reader).copied().unwrap_or(0)
    }

    fn set_part(&mut self, reader: BrokerId, size: usize) {
        let before = self.parts.remove(&reader).unwrap_or(0);
        self.by_size.remove(&(before, reader));
        self.pending_size = self.pending_size + size - before;
        if size > 0 {
            self.parts.insert(reader, size);
            self.by_size.insert((size, reader));
        }
    }
}

#[derive(Default)]
struct BrokerReads {
    /// By gateway and id, so that a read which is asked again while it waits is served only once.
    pending: BTreeMap<(NodeId, u64), PendingRead>,
    /// When it will have earned the time that its reads have taken so far.
    paid_up_at: Time,
    /// The gateway at whose read its time ran out. The others come next, or a flood at one would starve those after it.
    stopped_at: Option<NodeId>,
    /// The state in which none of its pending reads was ready, so that they need not be checked again until that changes.
    none_ready_at: Option<(Seq, LogIndex, LogIndex)>,
}

#[cfg_attr(test, derive(Default))]
pub(crate) struct ReadService {
    readers: BTreeMap<BrokerId, BrokerReads>,
    gateways: BTreeMap<NodeId, GatewayLoad>,
    means: Means,
}

/// What answers take besides the pipeline.
#[cfg_attr(test, derive(Default))]
struct Means {
    /// For dry runs.
    runner: Runner,
    initial_keys: Keyring,
}

impl ReadService {
    pub fn new(initial_keys: Keyring) -> Self {
        let means = Means { runner: Runner::default(), initial_keys };
        Self { readers: BTreeMap::new(), gateways: BTreeMap::new(), means }
    }

    pub fn push(&mut self, reader: BrokerId, gateway: NodeId, id: u64, pending: PendingRead) {
        if self.readers.get(&reader).is_some_and(|reads| reads.pending.contains_key(&(gateway, id))) {
            return;
        }
        let (load, size) = (self.gateways.entry(gateway).or_default(), pending.size());
        let part = load.part(reader) + size;
        while load.pending_size + size > PENDING_SIZE_MAX {
            let Some(&(most, holder)) = load.by_size.last().filter(|&&(most, _)| most > part) else { return };
            let held = &mut self.readers.get_mut(&holder).expect("it has reads waiting").pending;
            let mut of_gateway = held.extract_if((gateway, 0)..=(gateway, u64::MAX), |_, _| true);
            let (_, dropped) = of_gateway.next().expect("its part is made of them");
            load.set_part(holder, most - dropped.size());
        }
        load.set_part(reader, part);
        let reads = self.readers.entry(reader).or_default();
        reads.pending.insert((gateway, id), pending);
        reads.none_ready_at = None;
    }

    /// Serves what is ready and paid for, and says when more may be.
    pub fn serve(&mut self, pipeline: &Pipeline, io: &mut dyn Io) -> Time {
        let (now, mut wake) = (io.now(), Time::MAX);
        self.readers.retain(|&broker, reader| {
            wake = wake.min(reader.serve(broker, pipeline, &mut self.gateways, &mut self.means, now, io));
            !reader.pending.is_empty() || reader.paid_up_at > now
        });
        wake
    }
}

impl BrokerReads {
    fn serve(
        &mut self,
        broker: BrokerId,
        pipeline: &Pipeline,
        gateways: &mut BTreeMap<NodeId, GatewayLoad>,
        means: &mut Means,
        now: Time,
        io: &mut dyn Io,
    ) -> Time {
        let (seq, index, taken) = (pipeline.executed(), pipeline.finished(), pipeline.taken());
        if self.pending.is_empty() || self.none_ready_at == Some((seq, index, taken)) {
            return Time::MAX;
        }
        let divisor = if broker == BrokerId::VENUE { VENUE_TIME_DIVISOR } else { BROKER_TIME_DIVISOR };
        let is_ready = |pending: &PendingRead| {
            // The keys wait for no execution, so a gateway that starts during a stall can still hear the venue.
            let known = if matches!(pending.read, Read::Keys) { taken } else { index };
            pending.min_seq <= seq && pending.min_index <= known
        };
        let is_expired = |pending: &PendingRead| now >= pending.asked_at + timing::REQUEST_DEADLINE;
        let from = self.stopped_at.map_or(Unbounded, |gateway| Excluded((gateway, u64::MAX)));
        let mut due =
            self.pending.extract_if((from, Unbounded), |_, pending| is_ready(pending) || is_expired(pending));
        while self.paid_up_at <= now + BURST {
            let Some(((gateway, id), pending)) = due.next() else {
                drop(due);
                self.stopped_at = None;
                if from != Unbounded {
                    return self.serve(broker, pipeline, gateways, means, now, io);
                }
                self.none_ready_at = Some((seq, index, taken));
                return Time::MAX;
            };
            self.stopped_at = Some(gateway);
            let load = gateways.get_mut(&gateway).expect("it was noted when it asked");
            load.set_part(broker, load.part(broker) - pending.size());
            // The venue has its own limit, and must be able to revoke the keys that use up the gateway's.
            if !is_expired(&pending) && (broker == BrokerId::VENUE || load.paid_up_at <= now + GATEWAY_BURST)
            {
                // What rules take cannot be estimated.
                let began = matches!(pending.read, Read::DryRun(..) | Read::OpenItems(_)).then(|| io.now());
                let found = find(broker, &pending.read, pipeline, means, io);
                let estimate = || time_taken(&pending.read, &found, pipeline);
                let time = began.map_or_else(estimate, |began| io.now() - began);
                self.paid_up_at = self.paid_up_at.max(now) + time * divisor;
                load.paid_up_at = load.paid_up_at.max(now) + time * 3 / 2;
                io.send(gateway, ResultMessage::ReadResult { id, seq, found }.into());
            }
        }
        self.paid_up_at - BURST
    }
}

fn time_taken(read: &Read, found: &ReadResult, pipeline: &Pipeline) -> Duration {
    let asked = match read {
        Read::Accounts(accounts) => accounts.len(),
        Read::Balances(query) => query.accounts.len() * query.assets.len().max(1),
        Read::Assets(assets) => assets.len() / 8,
        _ => 0,
    };
    let (records, balances) = match found {
        ReadResult::Accounts(found) | ReadResult::AccountsWithReserved(found, _) => {
            (0, found.iter().flatten().map(|held| held.balances.len()).sum())
        }
        ReadResult::TooLarge => (0, BROKER_QUERY_BALANCES_MAX),
        ReadResult::Balances(pages, _) => (0, pages.iter().map(|page| page.balances.len()).sum()),
        ReadResult::Account(Some(found)) => (found.authorities.len(), found.holdings.balances.len()),
        // Neighbouring accounts share their cache lines.
        ReadResult::Brokers(found) => (found.len() / 8, 0),
        ReadResult::Assets(found) | ReadResult::AssetsWithLifecycles(found, ..) => (2 * found.len(), 0),
        // Those that have expired or were revoked are not sent, but they are looked at.
        ReadResult::Keys(..) => (pipeline.registry.key_count(), 0),
        _ => (0, 0),
    };
    READ_TIME + ACCOUNT_TIME * (asked + records) as u32 + BALANCE_TIME * balances as u32
}

fn find_accounts(reader: BrokerId, accounts: &[AccountId], pipeline: &Pipeline) -> ReadResult {
    let is_venue = reader == BrokerId::VENUE;
    let may_read =
        |account| is_venue || pipeline.state.account(account).is_some_and(|it| it.broker == reader);
    if let Some(&account) = accounts.iter().find(|&&account| !may_read(account)) {
        return ReadResult::NotCarried(account);
    }
    let balances_max = if is_venue { QUERY_BALANCES_MAX } else { BROKER_QUERY_BALANCES_MAX };
    let (mut found, mut balance_count) = (Vec::with_capacity(accounts.len()), 0);
    for &account in accounts {
        let holdings =
            pipeline.state.holdings(account).map(|(record, balances)| Holdings { record, balances });
        balance_count += holdings.as_ref().map_or(0, |holdings| holdings.balances.len());
        if balance_count > balances_max {
            return ReadResult::TooLarge;
        }
        found.push(holdings);
    }
    if pipeline.state.feature_level() == FeatureLevel::FIRST {
        return ReadResult::Accounts(found);
    }
    ReadResult::AccountsWithReserved(
        found,
        accounts.iter().flat_map(|&it| pipeline.state.reserved_of(it)).collect(),
    )
}

fn with_lifecycles(assets: Vec<(AssetId, Asset)>, Pipeline { state, .. }: &Pipeline) -> ReadResult {
    if state.feature_level() == FeatureLevel::FIRST {
        return ReadResult::Assets(assets);
    }
    let lifecycles = assets.iter().map(|&(asset, _)| Lifecycle::of(state, asset)).collect();
    ReadResult::AssetsWithLifecycles(assets, lifecycles, state.date())
}

fn find(reader: BrokerId, read: &Read, pipeline: &Pipeline, means: &mut Means, io: &dyn Io) -> ReadResult {
    let Means { runner, initial_keys } = means;
    match read {
        Read::DryRun(transactions, wants_legs) => {
            ReadResult::DryRun(rehearse(reader, transactions, *wants_legs, &pipeline.state, runner, io))
        }
        &Read::OpenItems(wanted) => {
            let rules = MeteredRules::new(&pipeline.state, runner, io);
            ReadResult::OpenItems(item_scan::scan(reader, wanted, &pipeline.state, rules))
        }
        Read::Accounts(accounts) => find_accounts(reader, accounts, pipeline),
        Read::Balances(query) => balances::find(reader, query, &pipeline.state),
        Read::Stream(stream, recall) => ReadResult::Stream(pipeline.registry.stream(stream, *recall)),
        Read::FileRuns(file) => ReadResult::FileRuns(pipeline.registry.earlier_runs(reader, file)),
        &Read::AppliedFiles(first_by, first, ref files) => ReadResult::AppliedFiles(
            pipeline.registry.applied_files(reader, first_by, files),
            pipeline.registry.stream_lengths(reader, first_by),
            pipeline.registry.doubtful_runs(reader, first_by, first),
            pipeline.state.date(),
        ),
        Read::Rules => {
            let catalog = pipeline.state.catalog();
            let with_rules = catalog.assets().filter(|(_, asset)| asset.rule != RuleId::NONE);
            let assets = with_rules.map(|(id, asset)| (id, asset.rule, asset.cost_max));
            ReadResult::Rules(catalog.rules_digest(), assets.collect())
        }
        Read::Precedent(reference) => {
            ReadResult::Precedent(pipeline.registry.precedent(reference), pipeline.sequenced())
        }
        Read::Keys => ReadResult::Keys(
            pipeline.registry.keys_version(),
            pipeline.registry.keys_for_gateways(initial_keys),
        ),
        Read::Brokers(ranges) => {
            let accounts = ranges.iter().flat_map(|&(first, count)| first.range(count));
            ReadResult::Brokers(accounts.map(|id| pipeline.state.account(id).map(|it| it.broker)).collect())
        }
        &Read::Account(account) => {
            ReadResult::Account(pipeline.state.holdings(account).map(|(record, balances)| {
                let (authorities, date) =
                    (pipeline.state.authorities(account).collect(), pipeline.state.date());
                Box::new(AccountDetails { holdings: Holdings { record, balances }, authorities, date })
            }))
        }
        Read::Assets(assets) => {
            let record = |&asset| Some((asset, pipeline.state.asset(asset)?.clone()));
            with_lifecycles(assets.iter().filter_map(record).collect(), pipeline)
        }
        &Read::AssetsFrom { first, limit } => {
            let later = pipeline.state.catalog().assets().skip_while(|&(asset, _)| asset < first);
            with_lifecycles(
                later.take(limit as usize).map(|(asset, record)| (asset, record.clone())).collect(),
                pipeline,
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::{Account, Amount, AssetId, Packed, Shard, Write};
    use keelhaul_protocol::{Message, Role, Timestamp, keys::KeyGrant};
    use keelhaul_sequencing::Registry;
    use keelhaul_state::State;

    use super::*;

    #[derive(Default)]
    struct Recorder {
        now: Time,
        answers: Vec<(u64, ReadResult)>,
    }

    impl Io for Recorder {
        fn now(&self) -> Time {
            self.now
        }

        fn wall_clock(&self) -> Timestamp {
            Timestamp::default()
        }

        fn send(&mut self, _: NodeId, message: Message) {
            let Message::Results(ResultMessage::ReadResult { id, found, .. }) = message else { panic!() };
            self.answers.push((id, found));
        }

        fn random(&mut self) -> u64 {
            0
        }
    }

    /// Broker 1 carries accounts 1 to 1,000, each of which holds 200 assets. Broker 2 carries account 2,000.
    fn many_balances() -> Pipeline {
        let mut state = State::genesis(Shard::WHOLE);
        for (first, count, broker) in [(1, 1_000, 1), (2_000, 1, 2)] {
            let record = Account { broker: BrokerId(broker), ..Account::default() };
            state.apply(&Write::Accounts { first: AccountId(first), count, record });
        }
        for asset in (0..200).map(AssetId) {
            state.apply(&Write::Credit { first: AccountId(1), count: 1_000, asset, amount: Amount(1) });
        }
        Pipeline::new(state, Registry::default())
    }

    fn ask(service: &mut ReadService, reader: u16, id: u64, accounts: std::ops::Range<u32>) {
        let read = Read::Accounts(accounts.map(AccountId).collect());
        let pending = PendingRead { min_seq: Seq(0), min_index: LogIndex(0), read, asked_at: Time::ZERO };
        service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, id, pending);
    }

    #[test]
    fn nothing_is_copied_for_a_broker_that_does_not_carry_it_nor_more_than_a_budget_for_one_that_does() {
        let (mut service, mut io) = (ReadService::default(), Recorder::default());
        for reader in 0..3 {
            ask(&mut service, reader, reader.into(), 1..1_001);
        }
        service.serve(&many_balances(), &mut io);
        let [(0, venue), (1, carrier), (2, other)] = &io.answers[..] else { panic!("{}", io.answers.len()) };
        assert!(matches!(venue, ReadResult::Accounts(found) if found.len() == 1_000));
        assert!(matches!((carrier, other), (ReadResult::TooLarge, ReadResult::NotCarried(AccountId(1)))));
    }

    #[test]
    fn a_gateway_hears_of_a_revocation_only_if_it_began_with_the_key() {
        let (first, added, mut registry) = ([1; 32], [2; 32], Registry::default());
        [first, added].into_iter().for_each(|id| registry.change_key(id, None));
        let mut service = ReadService::new([(first, KeyGrant::full(BrokerId(1)))].into());
        let pending =
            PendingRead { min_seq: Seq(0), min_index: LogIndex(0), read: Read::Keys, asked_at: Time::ZERO };
        service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index: 0 }, 0, pending);
        let mut io = Recorder::default();
        service.serve(&Pipeline::new(State::genesis(Shard::WHOLE), registry), &mut io);
        assert!(matches!(&io.answers[..], [(0, ReadResult::Keys(2, told))] if told[..] == [(first, None)]));
    }

    fn many_revocations() -> Registry {
        let mut registry = Registry::default();
        for number in 0..60_000 {
            registry.change_key(keelhaul_protocol::keys::KeyProof::of(&number.to_string()).key_id(), None);
        }
        registry
    }

    #[test]
    fn reads_of_the_keys_pay_for_those_that_they_pass_over_too() {
        let registry = many_revocations();
        let (mut service, mut io) = (ReadService::default(), Recorder::default());
        for id in 0..100 {
            let pending = PendingRead {
                min_seq: Seq(0),
                min_index: LogIndex(0),
                read: Read::Keys,
                asked_at: Time::ZERO,
            };
            service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index: 0 }, id, pending);
        }
        service.serve(&Pipeline::new(State::genesis(Shard::WHOLE), registry), &mut io);
        assert!((1..10).contains(&io.answers.len()), "{} were served in one turn", io.answers.len());
    }

    #[test]
    fn a_reader_that_is_short_of_time_is_served_at_each_gateway_in_turn() {
        let registry = many_revocations();
        let pipeline = Pipeline::new(State::genesis(Shard::WHOLE), registry);
        let (mut service, mut io) = (ReadService::default(), Recorder::default());
        for (index, id) in (0..20).map(|id| (0, id)).chain([(1, 100), (1, 101)]) {
            let pending = PendingRead {
                min_seq: Seq(0),
                min_index: LogIndex(0),
                read: Read::Keys,
                asked_at: Time::ZERO,
            };
            service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index }, id, pending);
        }
        while io.answers.len() < 22 {
            io.now = service.serve(&pipeline, &mut io);
        }
        assert_eq!(Vec::from_iter(io.answers[..8].iter().map(|it| it.0)), [0, 1, 2, 100, 3, 101, 4, 5]);
    }

    /// Each gateway reads the keys after a change, and takes the answer in on the thread that passes payments on.
    /// The delay itself depends on the machine, so this counts its cause.
    #[test]
    #[should_panic(expected = "keys were sent for one that was added")]
    fn known_issue_adding_a_key_costs_little_however_many_are_in_force() {
        let key = |number: u64| {
            let mut id = [0; 32];
            id[..8].copy_from_slice(&number.to_be_bytes());
            (id, Some(KeyGrant::full(BrokerId(1))))
        };
        let mut pipeline = Pipeline::new(State::genesis(Shard::WHOLE), Registry::default());
        let (mut service, mut io) = (ReadService::default(), Recorder::default());
        for (id, added) in [(0, 0..60_000), (1, 60_000..60_001)] {
            added.map(key).for_each(|(id, grant)| pipeline.registry.change_key(id, grant));
            let pending =
                PendingRead { min_seq: Seq(0), min_index: LogIndex(0), read: Read::Keys, asked_at: io.now };
            service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index: 0 }, id, pending);
            service.serve(&pipeline, &mut io);
            io.now += Duration::from_secs(1);
        }
        let [_, (1, ReadResult::Keys(_, told))] = &io.answers[..] else { panic!("a read was not served") };
        assert!(told.contains(&key(60_000)));
        assert!(told.len() < 1_000, "{} keys were sent for one that was added", told.len());
    }

    #[test]
    fn a_gateway_that_asks_in_every_brokers_name_gets_a_bounded_part_of_the_time_and_the_memory() {
        let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
        for reader in 0..=u16::MAX {
            let read = Read::Brokers(vec![(AccountId(1), 8_192)]);
            let pending = PendingRead { min_seq: Seq(0), min_index: LogIndex(0), read, asked_at: Time::ZERO };
            service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, 0, pending);
            assert!(service.readers.len() < 3_000);
            if reader % 1_000 == 0 {
                service.serve(&pipeline, &mut io);
            }
        }
        assert!((1_000..2_000).contains(&io.answers.len()), "{}", io.answers.len());
    }

    #[test]
    fn dry_runs_that_fill_a_gateways_room_make_way_for_others_reads() {
        for hogs in [1, 4, 64] {
            let (pipeline, mut service, mut io) =
                (many_balances(), ReadService::default(), Recorder::default());
            let bytes = vec![0; 4 * (PENDING_SIZE_MAX / 64 - READ_SIZE)];
            let read = Read::DryRun(Packed::from_parts(1, bytes.into()), false);
            for id in 0..80 {
                let pending = PendingRead {
                    min_seq: Seq(1),
                    min_index: LogIndex(0),
                    read: read.clone(),
                    asked_at: Time::ZERO,
                };
                service.push(
                    BrokerId(10 + id % hogs),
                    NodeId { role: Role::Gateway, index: 0 },
                    id.into(),
                    pending,
                );
            }
            ask(&mut service, 0, 100, 1..2);
            ask(&mut service, 2, 102, 2_000..2_001);
            assert!(service.gateways.values().all(|load| load.pending_size <= PENDING_SIZE_MAX));
            service.serve(&pipeline, &mut io);
            assert!(io.answers.iter().map(|(id, _)| *id).eq([100, 102]), "beside {hogs}");
        }
    }

    #[test]
    fn the_venue_is_answered_when_brokers_have_used_up_a_gateways_time() {
        let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
        for reader in 1..=3_000 {
            let read = Read::Brokers(vec![(AccountId(1), 8_192)]);
            let pending = PendingRead { min_seq: Seq(0), min_index: LogIndex(0), read, asked_at: Time::ZERO };
            service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, 0, pending);
            service.serve(&pipeline, &mut io);
        }
        ask(&mut service, 0, 100, 1..2);
        service.serve(&pipeline, &mut io);
        assert!(io.answers.len() < 3_000 && io.answers.last().unwrap().0 == 100);
    }

    #[test]
    fn a_brokers_large_reads_wait_for_its_own_share_of_the_time_and_nobody_elses_do() {
        let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
        (0..20).for_each(|id| ask(&mut service, 1, id, 1..401));
        ask(&mut service, 2, 99, 2_000..2_001);
        let mut wake = service.serve(&pipeline, &mut io);
        assert!(io.answers.iter().map(|(id, _)| *id).eq([0, 99]));
        while wake < Time::MAX {
            io.now = wake;
            wake = service.serve(&pipeline, &mut io);
        }
        assert_eq!(io.answers.len(), 21);
        assert!(io.now > Duration::from_secs(1), "20 reads of 4 ms were served in {:?}", io.now);
    }
}
