//! One resolver, with a log and a peer that are played by hand.

mod on_runners;

use std::{cell::Cell, num::NonZero};

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Notes, Seq};
use keelhaul_protocol::{
    Message, Node, Role, Topology,
    archive::ArchiveMessage,
    keys::{KeyGrant, KeyProof},
    log::{Bundle, Channel, Command, LogEntry, Reference, SequencerStatus, StreamId},
    results::{Disposition, Read, ReadResult, Standing},
    speculation::{CallTime, ChunkHeader, Heartbeat, PackedTraces, SpeculationMessage, Trace, Traces},
};

use super::*;
use crate::{Settings, Workers, turn::Readiness};

const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };
const SEQUENCER: NodeId = NodeId { role: Role::Sequencer, index: 0 };
const PEER: Life = Life { resolver: NodeId { index: 1, ..RESOLVER }, nonce: 7 };
const PAYMENT: &str = r#"{"op":"transfer","by":1,"from":1,"to":2,"asset":1,"amount":1}"#;
/// Its rule counts to 1,350,000, which is taken to last 113 ms.
const SLOW_CALL: &str = r#"{"op":"transfer","by":1,"from":1,"to":2,"asset":2,"amount":1}"#;

#[derive(Default)]
struct Outside {
    now: Cell<Time>,
    /// If it is set, each look at the clock takes this long.
    starvation: Option<Duration>,
    sent: Vec<Message>,
    draws: u64,
}

impl Io for Outside {
    fn now(&self) -> Time {
        self.now.replace(self.now.get() + self.starvation.unwrap_or_default())
    }

    fn send(&mut self, _: NodeId, message: Message) {
        self.sent.push(message);
    }

    fn random(&mut self) -> u64 {
        self.draws += 1;
        self.draws
    }
}

struct Venue {
    resolver: Resolver,
    outside: Outside,
    bundle_count: u64,
}

fn stream(broker: u16) -> StreamId {
    StreamId { broker: BrokerId(broker), name: "desk".into() }
}

impl Venue {
    /// Both resolvers are on the roster, and seven transactions are done.
    fn new() -> Self {
        Self::with(Settings::default())
    }

    fn with(settings: Settings) -> Self {
        Self::on(Workers::simulated(NonZero::<usize>::MIN, 1), settings)
    }

    fn on(workers: Workers, settings: Settings) -> Self {
        keelhaul_engine::simulate_slow_calls(true);
        let keys = [(KeyProof::of("venue").key_id(), KeyGrant::full(BrokerId::VENUE))].into();
        let topology =
            Topology { nodes: vec![GATEWAY, SEQUENCER, RESOLVER, PEER.resolver], ..Topology::default() };
        let mut resolver = Resolver::new(RESOLVER, &topology, settings, keys, workers);
        resolver.readiness = Readiness::Current;
        let mut venue = Self { resolver, outside: Outside::default(), bundle_count: 0 };
        venue.tell(SEQUENCER, LogMessage::Status(SequencerStatus::default()));
        venue.commit(Command::SwitchBlocks);
        venue.seat_both();
        let dear = "AGFzbQEAAAABDAFgB35+fn5+fn4BfgMCAQAHCQEFY2hlY2sAAAoaARgBAX8DQCAHQQFqIgdB8LLSAEkNAAtCAAs=";
        venue.submit(0, &[
            r#"{"op":"open_accounts","by":0,"first":1,"count":2,"broker":1}"#,
            r#"{"op":"list_asset","by":0,"asset":1,"symbol":"C","kind":"cash"}"#,
            r#"{"op":"list_asset","by":0,"asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":2,"price":1}"#,
            r#"{"op":"issue","by":0,"asset":1,"first":1,"amount":100}"#,
            r#"{"op":"issue","by":0,"asset":2,"first":1,"amount":100}"#,
            &format!(r#"{{"op":"install_rule","by":0,"rule":1,"wasm":"{dear}"}}"#),
            r#"{"op":"set_rule","by":0,"asset":2,"rule":1}"#,
        ]);
        venue.outside.sent.clear();
        venue
    }

    /// Broker 1's request is under way, and the resolver has objected to it.
    fn objecting() -> (Self, Place) {
        let mut venue = Self::new();
        let place = venue.submit_slow();
        assert_eq!((venue.resolver.strikes.roster.promise, venue.cash()), (Some(place), 99));
        (venue, place)
    }

    fn seat_both(&mut self) {
        self.commit(Command::Ruling(Ruling::Roster(vec![self.resolver.strikes.roster.own, PEER])));
    }

    /// Gives it a message, and as many turns as any test's requests need.
    fn tell(&mut self, from: NodeId, message: impl Into<Message>) {
        self.resolver.receive(from, message.into(), &mut self.outside).unwrap();
        for _ in 0..10 {
            *self.outside.now.get_mut() += RESOLVER_HEARTBEAT_PERIOD;
            let level = Heartbeat { finished: self.resolver.pipeline.finished(), ..Heartbeat::default() };
            let level = SpeculationMessage::Heartbeat(level).into();
            self.resolver.receive(PEER.resolver, level, &mut self.outside).unwrap();
            self.resolver.advance(&mut self.outside).unwrap();
            self.resolver.check_invariants();
        }
    }

    fn commit(&mut self, command: Command) -> Place {
        let first = self.resolver.received().next();
        self.tell(
            SEQUENCER,
            LogMessage::Entries {
                epoch: Default::default(),
                first,
                entries: vec![LogEntry { link: None, command }.into()],
            },
        );
        Place::first_in(first)
    }

    fn submit(&mut self, broker: u16, lines: &[&str]) -> Place {
        self.submit_from(broker, 1, lines)
    }

    fn submit_from(&mut self, broker: u16, first: u64, lines: &[&str]) -> Place {
        let bundle = self.bundle(broker, first, lines);
        self.commit(bundle)
    }

    fn bundle(&mut self, broker: u16, first: u64, lines: &[&str]) -> Command {
        let parse = |line: &&str| keelhaul_clearing::json::parse(line.as_bytes(), None).unwrap();
        let reference = Some(Reference::Stream(stream(broker), first));
        let request = Request::Submit {
            reference,
            transactions: lines.iter().map(parse).collect(),
            notes: Notes::NONE,
            recall: None,
        };
        let channel = Channel { gateway: GATEWAY, nonce: 1, opened: LogIndex(0) };
        self.bundle_count += 1;
        Command::Bundle(Bundle::new(channel, self.bundle_count - 1, [(request, KeyProof::of("venue"))]))
    }

    fn submit_slow(&mut self) -> Place {
        self.submit(1, &[&[PAYMENT][..], &[SLOW_CALL; 5]].concat())
    }

    fn hear_objection(&mut self, life: Life, from: Place, seen: LogIndex) {
        self.tell(life.resolver, LogMessage::Objection(Objection { life, from, seen, suspects: Vec::new() }));
    }

    fn read(&mut self, id: u64, read: Read) {
        let (reader, min_seq, min_index) = (BrokerId::VENUE, Seq(0), LogIndex(0));
        self.tell(GATEWAY, ResultMessage::Read { id, reader, min_seq, min_index, read });
    }

    fn cash(&self) -> u64 {
        self.resolver.pipeline.book.balance(AccountId(1), AssetId(1)).0
    }

    fn proposed_strike(&self) -> Option<(LogIndex, Vec<Place>)> {
        self.outside.sent.iter().rev().find_map(|message| match message {
            Message::Log(LogMessage::ProposeRuling(seen, Ruling::Strike(places, _))) => {
                Some((*seen, places.clone()))
            }
            _ => None,
        })
    }

    fn dispositions(&self) -> Vec<Disposition> {
        let results = self.outside.sent.iter().flat_map(|message| match message {
            Message::Results(ResultMessage::Results(results)) => &results[..],
            _ => &[],
        });
        results.flat_map(|result| result.dispositions.clone()).collect()
    }

    fn answers(&self) -> Vec<(Seq, &ReadResult)> {
        Vec::from_iter(self.outside.sent.iter().filter_map(|message| match message {
            Message::Results(ResultMessage::ReadResult { seq, found, .. }) => Some((*seq, found)),
            _ => None,
        }))
    }
}

fn strike(place: Place) -> Command {
    Command::Ruling(Ruling::Strike(vec![place], Vec::new()))
}

#[test]
fn a_struck_request_is_undone_and_the_next_takes_its_numbers() {
    let (mut venue, slow) = Venue::objecting();
    let honest = venue.submit(0, &[PAYMENT]);
    venue.commit(Command::Seal);
    assert_eq!((venue.proposed_strike(), venue.dispositions()), (None, vec![]));
    venue.hear_objection(PEER, slow, honest.index);
    assert_eq!(venue.proposed_strike(), Some((honest.index, vec![slow])));
    venue.commit(strike(slow));
    assert_eq!((venue.cash(), venue.dispositions()[0]), (100, Disposition::Struck));
    venue.submit(1, &[PAYMENT; 2]);
    assert_eq!(
        (venue.cash(), venue.dispositions()[2]),
        (98, Disposition::Sequenced { first: Seq(8), count: 2 })
    );
}

#[test]
fn only_what_every_life_on_the_roster_has_promised_is_struck() {
    let (mut venue, first) = Venue::objecting();
    let second = venue.submit_slow();
    venue.hear_objection(Life { nonce: 8, ..PEER }, first, second.index);
    assert_eq!(venue.proposed_strike(), None);
    venue.hear_objection(PEER, second, second.index);
    assert_eq!(venue.proposed_strike(), Some((second.index, vec![second])));
}

#[test]
fn a_request_that_stands_is_executed_whoever_objects() {
    let (mut venue, _) = Venue::objecting();
    venue.commit(Command::Ruling(Ruling::Roster(vec![venue.resolver.strikes.roster.own])));
    assert_eq!(venue.proposed_strike(), None);
    assert_eq!(venue.dispositions(), [Disposition::Sequenced { first: Seq(8), count: 6 }]);
}

#[test]
fn an_objection_that_nobody_joins_is_withdrawn_only_through_the_log() {
    let (mut venue, slow) = Venue::objecting();
    *venue.outside.now.get_mut() += PATIENCE;
    venue.commit(Command::Seal);
    let stand = Ruling::Stand(LogIndex(slow.index.0 - 1));
    let is_stand =
        |it: &Message| matches!(it, Message::Log(LogMessage::ProposeRuling(_, ruling)) if *ruling == stand);
    assert!(venue.outside.sent.iter().any(is_stand) && venue.dispositions().is_empty());
    venue.commit(Command::Ruling(stand));
    assert_eq!(venue.dispositions(), [Disposition::Sequenced { first: Seq(8), count: 6 }]);
}

#[test]
fn a_resolver_that_has_withdrawn_objects_again_while_the_calls_stay_slow() {
    let (mut venue, _) = Venue::objecting();
    (2..7).for_each(|broker| _ = venue.submit(broker, &[SLOW_CALL; 5]));
    *venue.outside.now.get_mut() += PATIENCE;
    venue.commit(Command::Ruling(Ruling::Stand(LogIndex(0))));
    assert_eq!(venue.resolver.strikes.roster.promise, None);
    *venue.outside.now.get_mut() += PATIENCE;
    venue.commit(Command::Seal);
    assert!(venue.resolver.strikes.roster.promise.is_some());
}

#[test]
fn a_ruling_that_crosses_an_objection_lets_no_more_slow_calls_run() {
    let (mut venue, slow) = Venue::objecting();
    let executed = venue.resolver.pipeline.executed();
    venue.commit(Command::Ruling(Ruling::Stand(LogIndex(slow.index.0 - 1))));
    assert_eq!(
        (venue.resolver.pipeline.executed(), venue.resolver.strikes.roster.promise),
        (executed, Some(slow))
    );
}

#[test]
fn a_resolver_seldom_stands_still_for_one_that_stays_silent_but_joins_it_at_once() {
    let (mut venue, from) = Venue::objecting();
    let (strikes, began) = (&mut venue.resolver.strikes, venue.outside.now());
    let after = |seconds| began + Duration::from_secs(seconds);
    let idle_seconds = (0..300).filter(|&it| strikes.is_worth_objecting(after(it), &venue.outside)).count();
    assert!((6..30).contains(&idle_seconds), "{idle_seconds}");
    assert!(!strikes.is_worth_objecting(after(300), &venue.outside));
    strikes.on_objection(Objection { life: PEER, from, seen: from.index, suspects: Vec::new() }, after(300));
    assert!(strikes.is_worth_objecting(after(300), &venue.outside));
}

#[test]
fn a_resolver_does_not_take_its_own_pause_for_the_others_silence() {
    let mut venue = Venue::new();
    let mut is_peer_dropped_after = |time| {
        *venue.outside.now.get_mut() += time;
        venue.resolver.advance(&mut venue.outside).unwrap();
        let is_roster =
            |it: &Message| matches!(it, Message::Log(LogMessage::ProposeRuling(_, Ruling::Roster(_))));
        venue.outside.sent.iter().any(is_roster)
    };
    assert!(!is_peer_dropped_after(2 * SILENCE_MAX));
    assert!((0..10).any(|_| is_peer_dropped_after(SILENCE_MAX / 10)));
}

#[test]
fn a_new_life_answers_nothing_until_it_has_a_seat() {
    let mut venue = Venue::new();
    venue.resolver.strikes.begin_life(venue.resolver.pipeline.finished(), Duration::MAX);
    venue.submit(1, &[PAYMENT]);
    assert_eq!((venue.dispositions(), venue.cash()), (vec![], 100));
    venue.seat_both();
    assert_eq!((venue.dispositions().len(), venue.cash()), (1, 99));
}

#[test]
fn a_resolver_rejoins_only_once_the_other_has_had_time_to_strike_what_waits() {
    for is_earlier_life_seated in [false, true] {
        let mut venue = Venue::new();
        let earlier = Life { nonce: 99, resolver: RESOLVER };
        let roster =
            Ruling::Roster([PEER].into_iter().chain(is_earlier_life_seated.then_some(earlier)).collect());
        let commands = [Command::Ruling(roster), venue.bundle(1, 1, &[SLOW_CALL; 5])];
        let entries = commands.map(|command| LogEntry { link: None, command }.into()).into();
        venue.tell(
            SEQUENCER,
            LogMessage::Entries {
                epoch: Default::default(),
                first: venue.resolver.received().next(),
                entries,
            },
        );
        let has_asked = |venue: &Venue| {
            let mut sent = venue.outside.sent.iter();
            sent.any(|it| matches!(it, Message::Log(LogMessage::ProposeRuling(_, Ruling::Roster(_)))))
        };
        assert_eq!(has_asked(&venue), is_earlier_life_seated, "it waits unless nothing can be struck");
        *venue.outside.now.get_mut() += SILENCE_MAX;
        venue.commit(Command::Seal);
        assert!(has_asked(&venue));
    }
}

#[test]
fn no_read_shows_a_request_that_is_then_struck() {
    let (mut venue, slow) = Venue::objecting();
    venue.read(1, Read::Account(AccountId(1)));
    venue.read(2, Read::Stream(stream(1), None));
    venue.read(3, Read::Precedent(Reference::Stream(stream(1), 1)));
    assert!(venue.answers().is_empty());
    venue.commit(strike(slow));
    venue.read(2, Read::Stream(stream(1), None));
    let answers = venue.answers();
    assert!(
        matches!(
            answers[..],
            [
                (Seq(7), _),
                (
                    Seq(7),
                    ReadResult::Stream(Standing::Known {
                        next: keelhaul_protocol::streams::NextNumber::FIRST,
                        ..
                    })
                )
            ]
        ),
        "{answers:?}"
    );
    let is_ahead =
        |it: &Message| matches!(it, Message::Results(ResultMessage::Progress(it)) if it.sequenced > Seq(7));
    assert!(!venue.outside.sent.iter().any(is_ahead));
}

#[test]
fn a_block_can_bring_the_news_of_a_strike() {
    let [(mut ahead, slow), (mut behind, _)] = [(); 2].map(|()| Venue::objecting());
    ahead.commit(strike(slow));
    ahead.tell(PEER.resolver, ArchiveMessage::GetBlocks { after: behind.resolver.pipeline.finished() });
    let blocks = ahead.outside.sent.into_iter().find_map(|message| match message {
        Message::Archive(ArchiveMessage::Blocks(blocks, _)) => Some(blocks),
        _ => None,
    });
    behind.tell(PEER.resolver, ArchiveMessage::Blocks(blocks.unwrap()[..1].to_vec(), Default::default()));
    assert_eq!((behind.cash(), behind.dispositions()), (100, vec![Disposition::Struck]));
}

#[test]
fn a_group_is_objected_to_before_its_calls_are_all_made() {
    let mut venue = Venue::new();
    // Calls that are alike would share one trace.
    let member = |amount| format!(r#"{{"op":"transfer","from":1,"to":2,"asset":2,"amount":{amount}}}"#);
    let members = Vec::from_iter((1..=12).map(member)).join(",");
    let group = venue.submit(1, &[&format!(r#"{{"op":"atomic","by":1,"txs":[{members}]}}"#)]);
    assert_eq!(venue.resolver.strikes.roster.promise, Some(group));
}

#[test]
fn dear_calls_are_objected_to_after_the_first_few_only_if_many_more_wait() {
    for (count, is_objected_to) in [(400, true), (8, false)] {
        let mut venue = Venue::new();
        // Time passes, but none is charged to any call.
        keelhaul_engine::simulate_slow_calls(false);
        venue.outside.starvation = Some(Duration::from_millis(1));
        let place = venue.submit(1, &vec![SLOW_CALL; count]);
        assert_eq!(venue.resolver.strikes.roster.promise, is_objected_to.then_some(place));
    }
}

#[test]
fn time_in_which_no_call_ran_is_nobodys_debt() {
    let mut venue = Venue::new();
    keelhaul_engine::simulate_slow_calls(false);
    venue.outside.starvation = Some(Duration::from_millis(5));
    venue.submit_slow();
    assert_eq!((venue.resolver.pipeline.executed(), venue.resolver.strikes.objection_count), (Seq(13), 0));
    venue.commit(Command::Seal);
    assert_eq!(venue.dispositions(), [Disposition::Sequenced { first: Seq(8), count: 6 }]);
    assert_eq!(venue.restraints(), [false; 2]);
}

#[test]
fn a_long_stall_is_objected_to_however_much_its_brokers_calls_usually_cost() {
    for (count, is_objected_to) in [(200, true), (100, false)] {
        let mut venue = Venue::with(Settings { speculation_cost_min: u64::MAX, ..Settings::default() });
        // A quantity of 1 traps at once. Any other is counted to, and 60,000 is taken to last 5 ms.
        let rule = r#"(module (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64)
            (if (i64.eq (local.get 4) (i64.const 1)) (then (unreachable)))
            (loop (br_if 0 (i64.ne (local.tee 4 (i64.sub (local.get 4) (i64.const 1))) (i64.const 0))))
            (i64.const 0)))"#;
        let wasm = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, wat::parse_str(rule).unwrap());
        let call =
            |amount| format!(r#"{{"op":"transfer","by":1,"from":1,"to":2,"asset":2,"amount":{amount}}}"#);
        venue.submit_from(
            0,
            8,
            &[
                r#"{"op":"issue","by":0,"asset":2,"first":1,"amount":100000000}"#,
                &format!(r#"{{"op":"install_rule","by":0,"rule":2,"wasm":"{wasm}"}}"#),
                r#"{"op":"set_rule","by":0,"asset":2,"rule":2}"#,
            ],
        );
        keelhaul_engine::simulate_slow_calls(false);
        for first in (1..2_000).step_by(50) {
            venue.submit_from(1, first, &[call(1).as_str(); 50]);
        }
        assert_eq!(venue.resolver.pipeline.executed(), Seq(2_010));
        keelhaul_engine::simulate_slow_calls(true);
        venue.outside.starvation = Some(Duration::from_millis(60));
        venue.submit_from(1, 2_001, &vec![call(60_000).as_str(); count]);
        (0..3).for_each(|_| _ = venue.commit(Command::Seal));
        assert_eq!(venue.resolver.strikes.objection_count > 0, is_objected_to);
    }
}

#[test]
fn calls_that_stall_the_executors_are_objected_to_unless_their_number_is_now_another_brokers() {
    for (by, us, is_objected_to) in [(1, 10_000, true), (1, 5_000, false), (2, 10_000, false)] {
        let mut venue = Venue::new();
        // This keeps the request waiting, as its chunks would.
        venue.resolver.strikes.roster.promise = Some(Place::first_in(venue.resolver.received().next()));
        venue.submit(1, &[SLOW_CALL; 100]);
        for seq in (8..108).map(Seq) {
            let header = ChunkHeader {
                resolver: RESOLVER,
                number: seq.0,
                first: seq,
                last: seq,
                count: 1,
                cost: 1,
                is_leading: true,
            };
            let traces = PackedTraces::default().with_times(&[CallTime {
                seq,
                by: BrokerId(by),
                us,
                diagnosing_us: 0,
            }]);
            let traces = Traces { header, traces, busy_us: 100_000, repeated: 0 };
            venue.tell(NodeId { role: Role::Executor, index: 0 }, SpeculationMessage::Traces(traces));
        }
        let suspects = &venue.resolver.strikes.debts.suspects;
        assert_eq!(suspects, is_objected_to.then_some(Suspect::Broker(BrokerId(1))).as_slice());
    }
}

impl Venue {
    /// Whether the gateways have been told to suspend a rule, and to throttle a broker.
    fn restraints(&self) -> [bool; 2] {
        let sent = || self.outside.sent.iter();
        [
            sent().any(|it| matches!(it, Message::Results(ResultMessage::SuspendedRules(_)))),
            sent().any(
                |it| matches!(it, Message::Results(ResultMessage::Progress(it)) if !it.holdups.is_empty()),
            ),
        ]
    }
}

#[test]
fn slow_calls_that_come_one_at_a_time_are_restrained_unless_they_are_rare() {
    for (gap_ms, is_restrained) in [(0, true), (1_000, true), (20_000, false)] {
        let mut venue = Venue::new();
        for first in 1..=4 {
            venue.submit_from(1, first, &[SLOW_CALL]);
            *venue.outside.now.get_mut() += Duration::from_millis(gap_ms);
        }
        assert_eq!(
            (venue.dispositions().len(), venue.restraints()),
            (4, [is_restrained; 2]),
            "{gap_ms} ms apart"
        );
    }
}

#[test]
fn a_slow_rule_is_suspended_though_its_calls_stand() {
    let mut venue = Venue::new();
    for first in [1, 6] {
        venue.submit_from(1, first, &[SLOW_CALL; 5]);
        venue.seat_both();
    }
    assert_eq!((venue.proposed_strike(), venue.restraints()), (None, [true; 2]));
}

impl Venue {
    /// The brokers take turns to send a request, one in each period, and an executor reports its calls. Gives those that are throttled.
    fn throttled_for(brokers: &[u16], period_ms: u64, [us, diagnosing_us]: [u32; 2], cost: u64) -> Vec<u16> {
        let mut venue = Self::new();
        for (turn, &broker) in (0..60).zip(brokers.iter().cycle()) {
            let (seq, by) = (Seq(venue.resolver.pipeline.sequenced().0 + 1), BrokerId(broker));
            let Standing::Known { next, .. } =
                venue.resolver.pipeline.registry().stream(&stream(broker), None)
            else {
                panic!("no stream is forgotten")
            };
            let end = venue.outside.now() + Duration::from_millis(period_ms);
            // This keeps the request waiting, as its chunk would.
            venue.resolver.strikes.roster.promise = Some(Place::first_in(venue.resolver.received().next()));
            let payment = PAYMENT.replace(r#""by":1"#, &format!(r#""by":{broker}"#));
            venue.submit_from(broker, next.number(), &[payment.as_str(); CALLS as usize]);
            *venue.outside.now.get_mut() += Duration::from_millis(150);
            let seqs = (seq.0..seq.0 + CALLS).map(Seq);
            let times = Vec::from_iter(seqs.clone().map(|seq| CallTime { seq, by, us, diagnosing_us }));
            let traces = PackedTraces::from_iter(seqs.map(|seq| trace(seq, cost))).with_times(&times);
            let (last, count) = (Seq(seq.0 + CALLS - 1), CALLS as u32);
            let header = ChunkHeader {
                resolver: RESOLVER,
                number: turn,
                first: seq,
                last,
                count,
                cost,
                is_leading: true,
            };
            let traces = Traces { header, traces, busy_us: us * count, repeated: 0 };
            venue.tell(NodeId { role: Role::Executor, index: 0 }, SpeculationMessage::Traces(traces));
            venue.commit(Command::Ruling(Ruling::Stand(LogIndex(0))));
            venue.outside.now.set(end.max(venue.outside.now()));
        }
        Vec::from_iter(venue.resolver.holdups.current(venue.outside.now()).iter().map(|it| it.broker.0))
    }
}

/// How many calls each of those requests makes.
const CALLS: u64 = 24;

fn trace(seq: Seq, cost: u64) -> Trace {
    Trace {
        seq,
        rule: RuleId(1),
        module: keelhaul_rules::ModuleHash([0; 32]),
        arguments: crate::dry_run::tests::DEAR_ARGUMENTS,
        read_set: Default::default(),
        verdict: keelhaul_rules::Verdict::Charge(0),
        cost,
    }
}

#[test]
fn a_quick_rules_short_traps_throttle_nobody_though_the_log_is_late() {
    assert_eq!(Venue::throttled_for(&[1], 150, [10_000, 9_500], 3_000_000), [0; 0]);
}

#[test]
#[should_panic = "known issue"]
fn mildly_slow_calls_throttle_their_broker_unless_they_are_rare_or_their_cost_explains_them() {
    let throttled = |period_ms, cost| Venue::throttled_for(&[1], period_ms, [12_000, 0], cost);
    assert_eq!(throttled(2_000, 1_000_000), [0; 0]);
    assert_eq!(throttled(600, 10_000_000), [0; 0]);
    assert_eq!(throttled(600, 1_000_000), [1], "known issue");
}

#[test]
#[should_panic = "known issue"]
fn brokers_are_throttled_whose_traps_hold_up_the_log_only_together() {
    let throttled =
        |brokers, period_ms| Venue::throttled_for(brokers, period_ms, [21_000, 20_000], 10_000_000);
    assert_eq!(throttled(&[1], 2_500), [0; 0]);
    assert_eq!(throttled(&[1, 2, 3, 4], 600), [1, 2, 3, 4], "known issue");
}
