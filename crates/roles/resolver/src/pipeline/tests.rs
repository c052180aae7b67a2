//! Every reader makes the same blocks of a log, however far it runs ahead of the strikes.

use std::{collections::BTreeSet, num::NonZero};

use keelhaul_clearing::{FeatureLevel, Notes};
use keelhaul_protocol::{
    Message, Node, NodeId, Role, Time, Topology,
    archive::{ArchiveMessage, Block},
    keys::{KeyGrant, KeyProof, Keyring},
    log::{
        Bundle, Channel, KeyChange, LogEntry, LogMessage, Reference, Request, SequencerStatus, StreamId,
        rulings::Place,
    },
};
use keelhaul_sequencing::{Admission, Authorizer, Credentials, Examined};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;
use crate::{Resolver, Settings, Workers, turn::Readiness};

const RESOLVER: NodeId = NodeId { role: Role::Resolver, index: 0 };
const PEER: NodeId = NodeId { index: 1, ..RESOLVER };
const GATEWAY: NodeId = NodeId { role: Role::Gateway, index: 0 };
const SEQUENCER: NodeId = NodeId { role: Role::Sequencer, index: 0 };
const PAYMENT: &str = r#"{"op":"transfer","by":1,"from":1,"to":2,"asset":1,"amount":1}"#;
const RAISE: &str = r#"{"op":"set_feature_level","by":0,"level":2}"#;
const OF_LEVEL_2: &str = r#"{"op":"announce","by":1,"asset":1}"#;

fn keys() -> Keyring {
    [(KeyProof::of("venue").key_id(), KeyGrant::full(BrokerId::VENUE))].into()
}

/// Streams' numbers often collide, so that a strike decides which request gets them.
fn draw_request(random: &mut StdRng) -> (Request, KeyProof) {
    let [venue, broker] = ["venue", "broker"].map(KeyProof::of);
    if random.random_ratio(1, 8) {
        let grant = random.random_ratio(2, 3).then_some(KeyGrant::full(BrokerId(1)));
        let (key, author) = (broker.key_id(), venue.key_id());
        return (Request::SetKey(KeyChange { key, grant, author, initial_venue_keys: vec![author] }), venue);
    }
    let kinds: [(u16, &[&str]); 6] = [
        (0, &[PAYMENT]),
        (0, &[PAYMENT, PAYMENT]),
        (0, &[RAISE]),
        (0, &[RAISE, OF_LEVEL_2]),
        (1, &[PAYMENT]),
        (1, &[PAYMENT, OF_LEVEL_2]),
    ];
    let &(sender, lines) = kinds.choose(random).unwrap();
    let stream = StreamId { broker: BrokerId(sender), name: "desk".into() };
    let request = Request::Submit {
        reference: Some(Reference::Stream(stream, random.random_range(1..=2))),
        transactions: lines
            .iter()
            .map(|it| keelhaul_clearing::json::parse(it.as_bytes(), None).unwrap())
            .collect(),
        notes: Notes::NONE,
        recall: None,
    };
    (request, if sender == 0 || random.random() { venue } else { broker })
}

/// So many empty entries come before each bundle.
fn draw_log(random: &mut StdRng, padding: usize) -> Vec<Command> {
    let channel = Channel { gateway: GATEWAY, nonce: 1, opened: LogIndex(0) };
    let (mut log, mut open) = (vec![Command::SwitchBlocks], Vec::new());
    for number in 0..8 {
        log.extend(vec![Command::Nothing; padding]);
        let requests = Vec::from_iter((0..random.random_range(1..=3)).map(|_| draw_request(random)));
        let index = LogIndex(log.len() as u64 + 1);
        let strikable = (0..).zip(&requests).filter(|(_, (request, _))| request.can_be_struck());
        open.extend(strikable.map(|(request, _)| Place { index, request }));
        log.push(Command::Bundle(Bundle::new(channel, number, requests)));
        match random.random_range(0..8) {
            0..3 => {
                let places = open.extract_if(.., |_| random.random()).collect();
                log.push(Command::Ruling(Ruling::Strike(places, Vec::new())));
            }
            3 => {
                open.clear();
                log.push(Command::Ruling(Ruling::Stand(index)));
            }
            4 => log.push(Command::Seal),
            _ => {}
        }
    }
    log.push(Command::Ruling(Ruling::Roster(Vec::new())));
    log
}

fn struck_in(log: &[Command]) -> BTreeSet<Place> {
    BTreeSet::from_iter(log.iter().flat_map(|command| match command {
        Command::Ruling(Ruling::Strike(places, _)) => places.clone(),
        _ => Vec::new(),
    }))
}

/// Reads the rulings first, as a recovery does, and so admits each entry once.
fn with_hindsight(log: &[Command]) -> (Vec<Command>, Registry, FeatureLevel) {
    let struck = struck_in(log);
    let (keys, mut registry, mut level) = (Authorizer::new(keys()), Registry::default(), FeatureLevel::FIRST);
    let mut commands = log.to_vec();
    for (index, command) in (1..).map(LogIndex).zip(&mut commands) {
        let examined = command.requests().iter().map(|request| Examined::of(request, drop)).collect();
        let mut credentials = Credentials::take(command, examined);
        struck.iter().filter(|it| it.index == index).for_each(|it| _ = command.strike(it.request));
        let link = Link::unchanged(registry.position().hash);
        let mut admission = Admission { keys: &keys, registry: &mut registry, level: &mut level.clone() };
        let admitted = admission.admit(index, link, command, Some(&mut credentials)).unwrap();
        for transaction in admitted.sequenced(command).flat_map(|(_, it)| it.iter()) {
            assert!(transaction.operation.level() <= level);
            level = transaction.level_after(level);
        }
    }
    (commands, registry, level)
}

/// Keeps the blocks that a resolver sends.
#[derive(Default)]
struct Outside(Vec<Block>);

impl Io for Outside {
    fn now(&self) -> Time {
        Time::ZERO
    }

    fn processor_time(&self) -> Time {
        Time::ZERO
    }

    fn send(&mut self, _: NodeId, message: Message) {
        if let Message::Archive(ArchiveMessage::Blocks(blocks, _)) = message {
            self.0.extend(blocks.iter().map(|it| it.decode().unwrap()));
        }
    }

    fn random(&mut self) -> u64 {
        1
    }
}

/// A resolver reads the log in rounds of any size, and takes some rounds from the `blocks` instead, if there are any.
fn read(
    log: &[Command],
    blocks: &[Block],
    round_max: usize,
    cores: usize,
    random: &mut StdRng,
) -> (Vec<Block>, Resolver) {
    let workers = Workers::simulated(NonZero::new(cores).unwrap(), random.random());
    read_with(log, blocks, round_max, workers, random)
}

fn read_with(
    log: &[Command],
    blocks: &[Block],
    round_max: usize,
    workers: Workers,
    random: &mut StdRng,
) -> (Vec<Block>, Resolver) {
    let topology = Topology { nodes: vec![GATEWAY, SEQUENCER, RESOLVER, PEER], ..Topology::default() };
    let settings = Settings { parallel_transactions_min: 1, ..Settings::default() };
    let mut resolver = Resolver::new(RESOLVER, &topology, settings, keys(), workers);
    resolver.readiness = Readiness::Current;
    let mut outside = Outside::default();
    let mut tell = |from, message: Message| {
        resolver.receive(from, message, &mut outside).unwrap();
        resolver.advance(&mut outside).unwrap();
        resolver.check_invariants();
        resolver.pipeline.finished()
    };
    tell(SEQUENCER, LogMessage::Status(SequencerStatus::default()).into());
    let mut done = 0;
    while done < log.len() {
        let round = done..log.len().min(done + random.random_range(1..=round_max));
        let first = LogIndex(done as u64 + 1);
        done = round.end;
        if !blocks.is_empty() && random.random() {
            tell(
                PEER,
                ArchiveMessage::Blocks(blocks[round].iter().map(Into::into).collect(), Default::default())
                    .into(),
            );
        } else {
            let entries =
                log[round].iter().map(|it| LogEntry { link: None, command: it.clone() }.into()).collect();
            tell(SEQUENCER, LogMessage::Entries { epoch: Default::default(), first, entries }.into());
        }
    }
    // Each of these turns lets the workers get on.
    let began = std::time::Instant::now();
    while tell(SEQUENCER, LogMessage::Status(SequencerStatus::default()).into()).0 < log.len() as u64 {
        assert!(began.elapsed().as_secs() < 60, "it is stuck");
    }
    tell(PEER, ArchiveMessage::GetBlocks { after: LogIndex(0) }.into());
    (outside.0, resolver)
}

#[test]
fn what_is_admitted_depends_on_the_log_alone() {
    for seed in 0..500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let log = draw_log(random, 0);
        let (commands, registry, level) = with_hindsight(&log);
        let mut made = Vec::new();
        let readers = [(1, false), (4, false), (1000, false), (1, true), (4, true)];
        for (cores, (round_max, copies)) in [1, 4].into_iter().flat_map(|cores| readers.map(|it| (cores, it)))
        {
            let (blocks, resolver) = read(&log, if copies { &made } else { &[] }, round_max, cores, random);
            assert!(blocks.iter().map(|it| &it.command).eq(&commands), "seed {seed}, rounds of {round_max}");
            assert!(*resolver.pipeline.registry() == registry, "seed {seed}, rounds of {round_max}");
            assert_eq!(
                [resolver.pipeline.numbering.lock().level, resolver.pipeline.book.feature_level()],
                [level; 2],
                "seed {seed}"
            );
            made = blocks;
        }
    }
}

#[test]
fn real_threads_make_the_blocks_that_one_core_makes() {
    for seed in 0..100 {
        let random = &mut StdRng::seed_from_u64(seed);
        let log = draw_log(random, 0);
        let (expected, _) = read(&log, &[], 1, 1, random);
        for (round_max, copied) in [(1, &[][..]), (4, &[]), (1, &expected), (4, &expected)] {
            let workers = Workers::in_own_threads(NonZero::new(4).unwrap(), || ()).unwrap();
            let (blocks, _) = read_with(&log, copied, round_max, workers, random);
            assert!(blocks == expected, "seed {seed}, rounds of {round_max}");
        }
    }
}

#[test]
fn a_strike_renumbers_the_batches_that_are_under_way_behind_it() {
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let log = draw_log(random, 2_000);
        let (_, mut resolver) = read(&[], &[], 1, 4, random);
        let entries = log.iter().map(|it| LogEntry { link: None, command: it.clone() }.into());
        resolver.intake.push((1..).map(LogIndex).zip(entries).collect());
        let workers = &resolver.validator.engine.workers;
        resolver.intake.feed(&mut resolver.pipeline, workers, Time::ZERO);
        // All are admitted by the old numbers, and none is collected.
        workers.scheduler().run_here();
        resolver.strike(struck_in(&log));
        assert!(*resolver.pipeline.registry() == with_hindsight(&log).1, "seed {seed}");
    }
}

impl Pipeline {
    /// One that shows an empty state as that after a transaction.
    pub(crate) fn after(executed: Seq) -> Self {
        Self { executed, ..Self::new(State::genesis(keelhaul_clearing::Shard::WHOLE), Registry::default()) }
    }
}
