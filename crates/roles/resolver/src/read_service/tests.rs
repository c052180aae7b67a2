mod growth;

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Packed, Shard, Write};
use keelhaul_protocol::{Message, Role, Timestamp, keys::KeyGrant};
use keelhaul_sequencing::Registry;
use keelhaul_state::State;

use super::*;
use crate::dry_run::tests as dry_runs;

impl Default for ReadService {
    fn default() -> Self {
        Self::of_keys(Keyring::default())
    }
}

impl ReadService {
    fn of_keys(keys: Keyring) -> Self {
        Self::new(keys, crate::Workers::simulated(1.try_into().unwrap(), 0).scheduler().clone())
    }

    /// When it last made a split book whole.
    pub(crate) fn drained_at(&self) -> Option<Time> {
        self.drain_at.checked_sub(DRAIN_PERIOD)
    }

    /// Takes turns until it would sleep.
    fn serve_due(&mut self, pipeline: &Pipeline, io: &mut Recorder) -> Time {
        let now = io.now;
        std::iter::repeat_with(|| self.serve(pipeline, io)).find(|&wake| wake > now).unwrap()
    }
}

pub(crate) fn parse(line: &str) -> keelhaul_clearing::Transaction {
    keelhaul_clearing::json::parse(line.as_bytes(), Some(BrokerId::VENUE)).unwrap()
}

#[derive(Default)]
struct Recorder {
    now: Time,
    answers: Vec<(u64, ReadResult)>,
    queued: Vec<QueuedReads>,
}

impl Io for Recorder {
    fn now(&self) -> Time {
        self.now
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp::default()
    }

    fn send(&mut self, _: NodeId, message: Message) {
        match message {
            Message::Results(ResultMessage::ReadResult { id, found, .. }) => self.answers.push((id, found)),
            Message::Results(ResultMessage::QueuedReads(queued)) => self.queued.push(queued),
            _ => panic!(),
        }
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
    let read =
        Read::Balances(keelhaul_protocol::results::balances::BalanceQuery::of(accounts.map(AccountId)));
    let pending = PendingRead::new(read, Seq(0), LogIndex(0), Time::ZERO);
    service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, id, pending);
}

#[test]
fn nothing_is_copied_for_a_broker_that_does_not_carry_it_nor_more_than_a_budget_for_one_that_does() {
    let (mut service, mut io) = (ReadService::default(), Recorder::default());
    for reader in 0..3 {
        ask(&mut service, reader, reader.into(), 1..1_001);
    }
    service.serve_due(&many_balances(), &mut io);
    let [(0, venue), (1, carrier), (2, other)] = &io.answers[..] else { panic!("{}", io.answers.len()) };
    assert!(matches!(venue, ReadResult::Balances(found, _) if found.len() == 1_000));
    assert!(matches!((carrier, other), (ReadResult::TooLarge, ReadResult::NotCarried(AccountId(1)))));
}

#[test]
fn a_gateway_hears_of_a_revocation_only_if_it_began_with_the_key() {
    let (first, added, mut registry) = ([1; 32], [2; 32], Registry::default());
    [first, added].into_iter().for_each(|id| registry.change_key(id, None));
    let mut service = ReadService::of_keys([(first, KeyGrant::full(BrokerId(1)))].into());
    let pending = PendingRead::new(Read::Keys, Seq(0), LogIndex(0), Time::ZERO);
    service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index: 0 }, 0, pending);
    let mut io = Recorder::default();
    service.serve_due(&Pipeline::new(State::genesis(Shard::WHOLE), registry), &mut io);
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
        let pending = PendingRead::new(Read::Keys, Seq(0), LogIndex(0), Time::ZERO);
        service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index: 0 }, id, pending);
    }
    service.serve_due(&Pipeline::new(State::genesis(Shard::WHOLE), registry), &mut io);
    assert!((1..10).contains(&io.answers.len()), "{} were served in one turn", io.answers.len());
}

#[test]
fn a_reader_that_is_short_of_time_is_served_at_each_gateway_in_turn() {
    let registry = many_revocations();
    let pipeline = Pipeline::new(State::genesis(Shard::WHOLE), registry);
    let (mut service, mut io) = (ReadService::default(), Recorder::default());
    for (index, id) in (0..20).map(|id| (0, id)).chain([(1, 100), (1, 101)]) {
        let pending = PendingRead::new(Read::Keys, Seq(0), LogIndex(0), Time::ZERO);
        service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index }, id, pending);
    }
    while io.answers.len() < 22 {
        io.now = service.serve_due(&pipeline, &mut io);
    }
    assert_eq!(Vec::from_iter(io.answers[..8].iter().map(|it| it.0)), [0, 100, 1, 101, 2, 3, 4, 5]);
}

/// Each gateway reads the keys after a change, and takes the answer in on the thread that passes payments on.
/// The delay itself depends on the machine, so this counts its cause.
#[test]
fn adding_a_key_costs_little_however_many_are_in_force() {
    let key = |number: u64| {
        let mut id = [0; 32];
        id[..8].copy_from_slice(&number.to_be_bytes());
        (id, Some(KeyGrant::full(BrokerId(1))))
    };
    let pipeline = Pipeline::new(State::genesis(Shard::WHOLE), Registry::default());
    let (mut service, mut io) = (ReadService::default(), Recorder::default());
    for (id, added) in [(0, 0..60_000), (1, 60_000..60_001)] {
        let read = Read::KeyChanges(added.start);
        added.map(key).for_each(|(id, grant)| pipeline.registry().change_key(id, grant));
        let pending = PendingRead::new(read, Seq(0), LogIndex(0), io.now);
        service.push(BrokerId::VENUE, NodeId { role: Role::Gateway, index: 0 }, id, pending);
        service.serve_due(&pipeline, &mut io);
        io.now += Duration::from_secs(1);
    }
    let [_, (1, ReadResult::KeyChanges(_, told))] = &io.answers[..] else { panic!("a read was not served") };
    assert!(told.contains(&key(60_000)));
    assert!(told.len() < 1_000, "{} keys were sent for one that was added", told.len());
}

#[test]
fn a_gateway_that_asks_in_every_brokers_name_gets_a_bounded_part_of_the_time_and_the_memory() {
    let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
    for reader in 0..=u16::MAX {
        let read = Read::Brokers(vec![(AccountId(1), 8_192)]);
        let pending = PendingRead::new(read, Seq(0), LogIndex(0), Time::ZERO);
        service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, 0, pending);
        assert!(service.readers.len() < 3_000);
        if reader % 1_000 == 0 {
            service.serve_due(&pipeline, &mut io);
        }
    }
    assert!((1_000..2_000).contains(&io.answers.len()), "{}", io.answers.len());
}

#[test]
fn dry_runs_that_fill_a_gateways_room_make_way_for_others_reads() {
    for hogs in [1, 4, 64] {
        let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
        let bytes = vec![0; 4 * (PENDING_SIZE_MAX / 64 - READ_SIZE)];
        let read = Read::DryRun(Packed::from_parts(1, bytes.into()), false);
        for id in 0..80 {
            let pending = PendingRead::new(read.clone(), Seq(1), LogIndex(0), Time::ZERO);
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
        service.serve_due(&pipeline, &mut io);
        assert!(io.answers.iter().map(|(id, _)| *id).eq([100, 102]), "beside {hogs}");
    }
}

#[test]
fn the_venue_is_answered_when_brokers_have_used_up_a_gateways_time() {
    let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
    for reader in 1..=3_000 {
        let read = Read::Brokers(vec![(AccountId(1), 8_192)]);
        let pending = PendingRead::new(read, Seq(0), LogIndex(0), Time::ZERO);
        service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, 0, pending);
        service.serve_due(&pipeline, &mut io);
    }
    ask(&mut service, 0, 100, 1..2);
    service.serve_due(&pipeline, &mut io);
    assert!(io.answers.len() < 3_000 && io.answers.last().unwrap().0 == 100);
}

#[test]
fn a_brokers_large_reads_wait_for_its_own_share_of_the_time_and_nobody_elses_do() {
    let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
    (0..20).for_each(|id| ask(&mut service, 1, id, 1..501));
    ask(&mut service, 2, 99, 2_000..2_001);
    let mut wake = service.serve_due(&pipeline, &mut io);
    assert!(io.answers.iter().map(|(id, _)| *id).eq([0, 99]));
    while wake < Time::MAX {
        io.now = wake;
        wake = service.serve_due(&pipeline, &mut io);
    }
    assert_eq!(io.answers.len(), 21);
    assert!(io.now > Duration::from_millis(700), "20 reads of 2.5 ms were served in {:?}", io.now);
}

#[test]
fn a_turn_serves_only_a_slice_of_the_reads_and_the_next_goes_on_with_other_brokers() {
    let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
    for id in 0..200 {
        let read = Read::Brokers(vec![(AccountId(1), 1); 8_192]);
        let pending = PendingRead::new(read, Seq(0), LogIndex(0), Time::ZERO);
        service.push(BrokerId(1 + id as u16 / 4), NodeId { role: Role::Gateway, index: 0 }, id, pending);
    }
    for turn in 0..25 {
        ask(&mut service, 0, 1_000 + turn, 1..2);
        assert_eq!(service.serve(&pipeline, &mut io), io.now);
        assert!(io.answers.drain(..).map(|(id, _)| id).eq([1_000 + turn, 4 * turn, 4 * turn + 1]));
    }
}

#[test]
fn a_read_that_is_under_way_makes_way_too_if_its_broker_has_most_of_a_full_room() {
    let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
    let push = |service: &mut ReadService, reader: u16, count| {
        let query =
            keelhaul_protocol::results::balances::BalanceQuery::of((5_000..).take(count).map(AccountId));
        let pending = PendingRead::new(Read::Balances(query), Seq(0), LogIndex(0), Time::ZERO);
        service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, reader.into(), pending);
    };
    push(&mut service, 0, 200_000);
    service.serve(&pipeline, &mut io);
    assert!(service.long_query().is_some());
    (1..=410).for_each(|reader| push(&mut service, reader, 10_000));
    service.serve_due(&pipeline, &mut io);
    assert!(io.answers.iter().map(|(id, _)| *id).eq(1..=410));
    assert!(service.gateways.values().all(|load| load.pending_size == 0));
}

fn push(service: &mut ReadService, reader: u16, id: u64, read: Read, asked_at: Time) {
    let pending = PendingRead::new(read, Seq(0), LogIndex(0), asked_at);
    service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, id, pending);
}

/// Each look at its clock takes a millisecond, and the duration that it is given.
#[derive(Default)]
struct Ticking(std::cell::Cell<Time>, Recorder, Duration);

impl Io for Ticking {
    fn now(&self) -> Time {
        self.0.replace(self.0.get() + Duration::from_millis(1) + self.2)
    }

    fn send(&mut self, to: NodeId, message: Message) {
        self.1.send(to, message);
    }

    fn random(&mut self) -> u64 {
        0
    }
}

fn dry_run(broker: u16, quantity: u32) -> Read {
    let call = keelhaul_clearing::Transaction { by: BrokerId(broker), ..dry_runs::call(quantity) };
    Read::DryRun([call].iter().collect(), false)
}

fn with_dear_rule(lines: &[&str]) -> Pipeline {
    let mut serial = dry_runs::venue();
    for line in lines {
        assert_eq!(serial.execute(&parse(line)).status, keelhaul_clearing::Status::Ok, "{line}");
    }
    Pipeline::new(serial.state().clone(), Registry::default())
}

#[test]
fn a_dry_run_that_waits_for_the_sideline_takes_nobodys_time_for_reads() {
    let (pipeline, mut io) = (with_dear_rule(&[]), Ticking::default());
    let mut service = ReadService::default().with_sideline(true);
    let obstacle = dry_runs::obstruct(service.means.sideline.as_ref().unwrap(), pipeline.book.whole());
    push(&mut service, 1, 0, dry_run(1, dry_runs::READS), io.now());
    while io.now() < Duration::from_secs(2) {
        service.serve(&pipeline, &mut io);
    }
    for reader in [1, 2] {
        push(&mut service, reader, reader.into(), Read::Account(AccountId(1)), io.now());
        (0..2).for_each(|_| _ = service.serve(&pipeline, &mut io));
    }
    assert_eq!(Vec::from_iter(io.1.answers.iter().map(|it| it.0)), [1, 2]);

    drop(obstacle);
    let mut io = Recorder { now: io.now(), ..Recorder::default() };
    while io.answers.is_empty() {
        service.serve(&pipeline, &mut io);
    }
    assert!(matches!(&io.answers[..], [(0, ReadResult::DryRun(found))] if found.len() == 1));
}

#[test]
fn however_many_brokers_make_dry_runs_they_leave_time_for_their_gateways_other_reads() {
    let (pipeline, mut service, mut io) = (with_dear_rule(&[]), ReadService::default(), Ticking::default());
    for reader in 2..102 {
        push(&mut service, reader, 0, dry_run(reader, 1), Time::ZERO);
        // So all of the time is spent on them.
        io.0.set(Time::ZERO);
        service.serve(&pipeline, &mut io);
    }
    let mut io = Recorder::default();
    ask(&mut service, 1, 1, 1..2);
    service.serve_due(&pipeline, &mut io);
    assert!(io.answers.iter().any(|it| it.0 == 1));
}

#[test]
fn a_large_dry_run_rests_after_a_long_turn_lets_small_ones_pass_and_is_made_once() {
    use crate::overlay::growth::{Order, transfers_join_ranges};
    let (serial, request) = transfers_join_ranges(1_000, Order::Ascending);
    let pipeline = Pipeline::new(serial.state().clone(), Registry::default());
    let (mut service, mut io) =
        (ReadService::default(), Ticking { 2: Duration::from_millis(39), ..Ticking::default() });
    push(&mut service, 0, 0, Read::DryRun(request.iter().collect(), false), Time::ZERO);
    (0..2).for_each(|_| _ = service.serve(&pipeline, &mut io));
    let rested_at = service.means.large_turns.due(BrokerId::VENUE, true);

    let mut io = Recorder { now: rested_at - Duration::from_millis(15), ..Recorder::default() };
    let small = [parse(r#"{"op":"transfer","from":2,"to":1,"asset":1,"amount":1}"#)];
    let small = small
        .iter()
        .cycle()
        .take(2)
        .map(|it| keelhaul_clearing::Transaction { by: BrokerId(1), ..it.clone() });
    push(&mut service, 1, 1, Read::DryRun(small.collect(), false), io.now);
    service.serve_due(&pipeline, &mut io);
    assert_eq!(Vec::from_iter(io.answers.iter().map(|it| it.0)), [1]);
    let mut io = Ticking(rested_at.into(), io, Duration::ZERO);
    while io.1.answers.len() < 2 {
        service.serve(&pipeline, &mut io);
    }
    assert!(matches!(&io.1.answers[1], (0, ReadResult::DryRun(found)) if found.len() == request.len()));

    let mut copy_is_taken = |after| {
        push(&mut service, 0, 0, Read::DryRun(request.iter().collect(), false), io.now() + after);
        !service.readers[&BrokerId::VENUE].pending.is_empty()
    };
    assert_eq!([1, 200].map(|ms| copy_is_taken(Duration::from_millis(ms))), [false, true]);
}

/// Its rule reads the buyer's balance, and denies it.
fn with_dear_instruction() -> Pipeline {
    with_dear_rule(&[
        r#"{"op":"set_feature_level","level":2}"#,
        r#"{"op":"set_date","date":"2030-01-02"}"#,
        r#"{"op":"instruct","by":1,"seller":1,"buyer":2,"ref":1,"asset":2,"quantity":5,"cash_amount":0,"settle_date":"2030-01-02"}"#,
    ])
}

#[test]
fn a_listing_waits_for_a_dear_call_between_turns_and_ends_though_what_that_reads_keeps_changing() {
    use keelhaul_clearing::{Status, Table};
    use keelhaul_protocol::results::open_items::{ItemScan, OpenItem};

    for change in [0, 1] {
        let (mut pipeline, mut io) = (with_dear_instruction(), Recorder::default());
        let mut service = ReadService::default().with_sideline(true);
        let obstacle =
            dry_runs::obstruct(service.means.listings_sideline.as_ref().unwrap(), pipeline.book.whole());
        let all = ItemScan { table: Table::Instruction, from: 0, through: u128::MAX, limit: 10 };
        push(&mut service, 1, 0, Read::OpenItems(all), io.now);
        ask(&mut service, 1, 1, 1..2);
        service.serve_due(&pipeline, &mut io);
        assert_eq!(Vec::from_iter(io.answers.drain(..).map(|it| it.0)), [1]);

        drop(obstacle);
        while io.answers.is_empty() {
            let credit =
                Write::Credit { first: AccountId(2), count: 1, asset: AssetId(2), amount: Amount(1) };
            (0..change).for_each(|_| pipeline.book.whole_mut().apply(&credit));
            service.serve(&pipeline, &mut io);
        }
        let page = io.answers.remove(0).1.unwrap_open_items();
        assert!(matches!(page.items[..], [(_, OpenItem::Instruction(.., Status::RuleDenied))]), "{page:?}");
    }
}

#[test]
fn a_gateway_is_told_which_reads_are_queued_until_the_last_is_answered() {
    let (mut service, mut io, pipeline) = (ReadService::default(), Recorder::default(), many_balances());
    (0..20).for_each(|id| ask(&mut service, 1, id, 1..201));
    ask(&mut service, 2, 20, 2_000..2_001);
    let (mut told_at, mut wake) = (Time::ZERO, Time::ZERO);
    while io.answers.len() < 21 {
        io.now = wake;
        wake = service.serve_due(&pipeline, &mut io);
        assert!(io.now <= told_at + QUEUED_READS_PERIOD);
        for queued in io.queued.drain(..) {
            assert_eq!(queued.ids, [(BrokerId(1), (io.answers.len() as u64 - 1, 19))].into());
            told_at = io.now;
        }
    }
    assert!(told_at > 10 * QUEUED_READS_PERIOD);
    assert_eq!(wake, Time::MAX);
}

#[test]
fn reads_that_wait_for_execution_wake_nobody_and_only_the_longest_queues_are_announced() {
    let (pipeline, mut service, mut io) = (many_balances(), ReadService::default(), Recorder::default());
    for (id, reader) in (0..).zip((1..=3_000).chain([7])) {
        let pending = PendingRead::new(Read::Keys, Seq(1), LogIndex(0), Time::ZERO);
        service.push(BrokerId(reader), NodeId { role: Role::Gateway, index: 0 }, id, pending);
    }
    assert!(service.awake.is_empty());
    while io.queued.is_empty() {
        io.now = service.serve_due(&pipeline, &mut io);
    }
    assert_eq!((io.queued[0].ids.len(), io.queued[0].ids[&BrokerId(7)]), (ANNOUNCED_READERS_MAX, (6, 3_000)));
}

#[test]
fn a_query_is_refused_only_once_it_has_had_its_full_room() {
    let pipeline = many_balances();
    let find = |end: u32, needed| {
        let query = keelhaul_protocol::results::balances::BalanceQuery::of((1..end).map(AccountId));
        let read = state_reads::StateRead::new(BrokerId(1), Read::Balances(query), needed, &pipeline);
        read.find(pipeline.book.whole()).0
    };
    assert!(matches!((find(501, 0), find(502, 0)), (Err(Cramped(_, 100_000)), Err(Cramped(_, 100_200)))));
    assert!(matches!(find(501, 100_000), Ok(ReadResult::Balances(pages, _)) if pages.len() == 500));
    assert!(matches!(find(502, 100_200), Ok(ReadResult::TooLarge)));
}

#[test]
fn a_page_from_the_middle_of_an_account_is_not_cut_short_for_want_of_room() {
    let mut pipeline = many_balances();
    for asset in (200..1_000).map(AssetId) {
        pipeline.book.whole_mut().apply(&Write::Balance { account: AccountId(1), asset, amount: Amount(1) });
    }
    let mut query = keelhaul_protocol::results::balances::BalanceQuery::of([AccountId(1)]);
    query.after = Some(AssetId(9));
    let read = state_reads::StateRead::new(BrokerId(1), Read::Balances(query), 0, &pipeline);
    assert!(matches!(read.find(pipeline.book.whole()).0, Err(Cramped(_, 1_000))));
}

#[test]
fn readers_that_wait_for_execution_sleep_until_it_comes_or_their_reads_expire() {
    let (mut service, mut io) = (ReadService::default(), Recorder::default());
    let at = |seq| Pipeline::after(Seq(seq));
    for reader in 1..=3 {
        let pending = PendingRead::new(Read::Assets(Vec::new()), Seq(10 * reader), LogIndex(0), Time::ZERO);
        service.push(BrokerId(reader as u16), NodeId { role: Role::Gateway, index: 0 }, reader, pending);
    }
    service.serve_due(&at(9), &mut io);
    assert!(service.awake.is_empty() && io.answers.is_empty());
    service.serve_due(&at(20), &mut io);
    assert!(io.answers.iter().map(|it| it.0).eq([1, 2]));
    io.now = keelhaul_protocol::timing::REQUEST_DEADLINE;
    service.serve_due(&at(20), &mut io);
    assert!(service.gateways.values().all(|load| load.pending_size == 0) && io.answers.len() == 2);
}

#[test]
fn pages_of_any_size_from_anywhere_in_a_wide_account_have_just_its_next_balances() {
    let mut pipeline = many_balances();
    for asset in (200..40_000).step_by(3).map(AssetId) {
        let amount = Amount(asset.0.into());
        pipeline.book.whole_mut().apply(&Write::Balance { account: AccountId(1), asset, amount });
    }
    let state = pipeline.book.whole();
    let all = state.holdings(AccountId(1)).unwrap().1;
    let mut query = keelhaul_protocol::results::balances::BalanceQuery::of([AccountId(1)]);
    for after in (0..41_000).step_by(997).chain([39_997, 39_998]).map(AssetId) {
        let later = &all[all.partition_point(|it| it.0 <= after)..];
        for limit in [0, 1, 32, 33, 1_500, later.len(), 100_000] {
            (query.after, query.limit) = (Some(after), limit as u32);
            let page = balances::page(BrokerId(1), &query, AccountId(1), 100_000, state).ok().unwrap();
            assert!(page.balances.iter().eq(later.iter().copied().take(limit)));
            assert_eq!(page.has_more, later.len() > limit);
        }
    }
}
