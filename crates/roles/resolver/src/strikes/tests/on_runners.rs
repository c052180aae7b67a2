//! Strikes, reads and copied blocks on a book that is split, all held to serial execution of what was not struck.

use std::collections::BTreeSet;

use keelhaul_clearing::Transaction;
use keelhaul_protocol::{
    archive::{Block, EncodedBlock},
    results::balances::BalanceQuery,
};
use keelhaul_state::Serial;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

const ACCOUNTS: u32 = 6;
const ROUNDS: usize = 5;
const SWEEP: &str = r#"{"op":"sweep","by":0,"from":1,"to":2,"asset":1,"keep":0}"#;

struct Play {
    venue: Venue,
    random: StdRng,
    read_count: u64,
    /// The entries since the venue was set up.
    log: Vec<Command>,
}

impl Play {
    fn new(seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let cores = NonZero::new(random.random_range(3..7)).unwrap();
        let mut venue = Venue::on(Workers::simulated(cores, seed), Settings::default());
        venue.resolver.splitter = crate::Splitter::eager(*[1, 3, 8].choose(&mut random).unwrap());
        venue.resolver.validator.engine.workers.size_min = *[1, 1, 40].choose(&mut random).unwrap();
        // With a clock that moves, a turn ends while runners have plans at hand and writes are under way.
        venue.outside.starvation = [None, Some(Duration::from_micros(700))][random.random_range(0..2)];
        Self { venue, random, read_count: 0, log: Vec::new() }
    }

    /// One turn, which may bring a read.
    fn turn(&mut self) {
        let Venue { resolver, outside, .. } = &mut self.venue;
        if self.random.random() {
            self.read_count += 1;
            // A worker serves a query, and a dry run has the book drained.
            let read = if self.random.random_ratio(1, 8) {
                let sweep = keelhaul_clearing::json::parse(SWEEP.as_bytes(), None).unwrap();
                Read::DryRun([sweep].iter().collect(), false)
            } else {
                Read::Balances(BalanceQuery::of((1..=ACCOUNTS).map(AccountId)))
            };
            let (id, reader, min_seq, min_index) = (self.read_count, BrokerId::VENUE, Seq(0), LogIndex(0));
            let read = ResultMessage::Read { id, reader, min_seq, min_index, read };
            resolver.receive(GATEWAY, read.into(), outside).unwrap();
        }
        *outside.now.get_mut() += Duration::from_millis(5);
        // Other work keeps the simulated workers from the book, whose state then falls several steps behind.
        let workers = &resolver.validator.engine.workers;
        if self.random.random_ratio(1, 12) {
            (0..30).for_each(|_| workers.scheduler().push(|| ()));
        }
        let level = Heartbeat { finished: resolver.pipeline.finished(), ..Heartbeat::default() };
        resolver.receive(PEER.resolver, SpeculationMessage::Heartbeat(level).into(), outside).unwrap();
        resolver.advance(outside).unwrap();
        resolver.check_invariants();
    }

    fn turn_until(&mut self, is_done: impl Fn(&Resolver) -> bool) {
        let is_done = (0..100_000).any(|_| {
            self.turn();
            is_done(&self.venue.resolver)
        });
        assert!(is_done, "it is stuck");
    }

    fn hear(&mut self, from: NodeId, message: impl Into<Message>) {
        self.venue.resolver.receive(from, message.into(), &mut self.venue.outside).unwrap();
    }

    fn commit(&mut self, commands: &[Command]) -> LogIndex {
        let first = self.venue.resolver.received().next();
        let entries = commands.iter().map(|it| LogEntry { link: None, command: it.clone() }.into()).collect();
        self.hear(SEQUENCER, LogMessage::Entries { epoch: Default::default(), first, entries });
        self.log.extend_from_slice(commands);
        first
    }

    /// Amounts are near the balances, so that most outcomes depend on what was struck.
    fn payments(&mut self) -> Vec<String> {
        let random = &mut self.random;
        Vec::from_iter((0..random.random_range(1..30)).map(|_| {
            let (from, amount) = (random.random_range(1..=ACCOUNTS), random.random_range(1..40));
            let to = (from + random.random_range(0..ACCOUNTS - 1)) % ACCOUNTS + 1;
            format!(r#"{{"op":"transfer","by":1,"from":{from},"to":{to},"asset":1,"amount":{amount}}}"#)
        }))
    }

    fn bundle(&mut self, requests: Vec<Vec<String>>) -> Command {
        let parse = |line: &String| keelhaul_clearing::json::parse(line.as_bytes(), None).unwrap();
        let requests = requests.iter().map(|lines| {
            let transactions = lines.iter().map(parse).collect();
            let request = Request::Submit { reference: None, transactions, notes: Notes::NONE, recall: None };
            (request, KeyProof::of("venue"))
        });
        let channel = Channel { gateway: GATEWAY, nonce: 1, opened: LogIndex(0) };
        self.venue.bundle_count += 1;
        Command::Bundle(Bundle::new(channel, self.venue.bundle_count - 1, requests))
    }

    fn draw_bundle(&mut self) -> Command {
        let requests = Vec::from_iter((0..self.random.random_range(1..4)).map(|_| {
            let (account, frozen) = (self.random.random_range(3..=ACCOUNTS), self.random.random_ratio(1, 3));
            match self.random.random_range(0..12) {
                0 => [self.payments(), vec![SLOW_CALL.to_owned(); 5], self.payments()].concat(),
                1 => vec![format!(r#"{{"op":"set_frozen","by":0,"account":{account},"frozen":{frozen}}}"#)],
                _ => self.payments(),
            }
        }));
        self.bundle(requests)
    }

    fn blocks_after(&mut self, mut after: LogIndex) -> Vec<EncodedBlock> {
        let mut all = Vec::new();
        while after < self.venue.resolver.pipeline.finished() {
            let sent = self.venue.outside.sent.len();
            self.hear(PEER.resolver, ArchiveMessage::GetBlocks { after });
            self.turn();
            let new = self.venue.outside.sent[sent..].iter().find_map(|message| match message {
                Message::Archive(ArchiveMessage::Blocks(blocks, _)) => Some(blocks.clone()),
                _ => None,
            });
            all.extend(new.unwrap());
            after = all.last().unwrap().index;
        }
        all
    }

    /// Holds its blocks, its answers and its state to serial execution, and returns the blocks.
    fn check(&mut self, struck: &BTreeSet<Place>) -> Vec<Block> {
        self.turn_until(|it| it.pipeline.finished() == it.received());
        let blocks = Vec::from_iter(self.blocks_after(LogIndex(0)).iter().map(|it| it.decode().unwrap()));
        let mut log = Vec::<Transaction>::new();
        for block in &blocks {
            for (request, it) in (0..).zip(block.command.requests()) {
                let place = Place { index: block.index, request };
                assert_eq!(matches!(it, Request::Struck), struck.contains(&place));
                log.extend(it.submission().into_iter().flat_map(|(_, packed)| packed.iter()));
            }
        }
        let (mut serial, mut outcomes, mut answers) = (Serial::new(), Vec::new(), self.venue.answers());
        answers.sort_by_key(|answer| answer.0);
        for (seq, found) in answers {
            outcomes.extend(serial.execute_all(&log[outcomes.len()..seq.0 as usize]));
            if let ReadResult::DryRun(tried) = found {
                let all = serial.state().balance(AccountId(1), AssetId(1));
                assert_eq!(tried[0].outcome.amount, all, "a dry run does not show the state after {seq:?}");
                continue;
            }
            let (pages, _) = found.clone().unwrap_balances();
            let found = pages.iter().map(|page| page.record.zip(Some(page.balances.iter().collect())));
            let exact = (1..=ACCOUNTS).map(|account| serial.state().holdings(AccountId(account)));
            assert!(found.eq(exact), "a read does not show the state after {seq:?}");
        }
        outcomes.extend(serial.execute_all(&log[outcomes.len()..]));
        assert!(blocks.iter().flat_map(|it| it.outcomes.iter()).eq(outcomes), "an outcome is not serial");
        assert!(self.venue.resolver.pipeline.book.whole().writes().eq(serial.state().writes()));
        blocks
    }
}

/// Returns how many strikes met a split book, and how many of those took executed transactions back.
fn play(seed: u64) -> [usize; 2] {
    let (mut leader, mut struck, mut counts) = (Play::new(seed), BTreeSet::new(), [0; 2]);
    let (start, mut strikable) = (leader.venue.resolver.received(), Vec::new());
    let open = format!(r#"{{"op":"open_accounts","by":0,"first":3,"count":{},"broker":1}}"#, ACCOUNTS - 2);
    let open = leader.bundle(vec![vec![open]]);
    leader.commit(&[open]);
    for _ in 0..ROUNDS {
        let bundles = Vec::from_iter((0..8).map(|_| leader.draw_bundle()));
        for (index, bundle) in (leader.commit(&bundles).0..).map(LogIndex).zip(&bundles) {
            let requests = (0..).zip(bundle.requests()).filter(|(_, it)| it.can_be_struck());
            strikable.extend(requests.map(|(request, _)| Place { index, request }));
        }
        loop {
            leader.turn_until(|it| {
                let is_taken = it.pipeline.taken() == it.received();
                is_taken && (it.strikes.roster.promise.is_some() || it.pipeline.finished() == it.received())
            });
            let pipeline = &leader.venue.resolver.pipeline;
            let Some(from) = leader.venue.resolver.strikes.roster.promise else { break };
            // A ruling may spare the request that is under way.
            let odds = |place| if place == from { 0.8 } else { 0.3 };
            let is_struck = |place: &mut Place| *place >= from && leader.random.random_bool(odds(*place));
            let places = Vec::from_iter(strikable.extract_if(.., is_struck));
            let is_split = pipeline.book.is_split() && !places.is_empty();
            counts[0] += usize::from(is_split);
            counts[1] += usize::from(is_split && pipeline.hidden > 0 && places[0] == from);
            struck.extend(places.iter().copied());
            leader.commit(&[Command::Ruling(Ruling::Strike(places, Vec::new()))]);
        }
    }
    leader.commit(&[Command::Ruling(Ruling::Stand(leader.venue.resolver.received()))]);
    let blocks = leader.check(&struck);

    // Another life gets some of the entries, and some of the blocks, in the middle of whatever it is doing.
    let mut follower = Play::new(!seed);
    follower.venue.resolver.strikes.begin_life(start, Duration::MAX);
    let (mut given, end) = (0, leader.log.len());
    while given < end {
        let through = end.min(given + follower.random.random_range(1..12));
        if follower.random.random() {
            let held = (follower.venue.resolver.received().0 - start.0) as usize;
            follower.commit(&leader.log[held.min(through)..through]);
            given = through;
        }
        (0..follower.random.random_range(0..3)).for_each(|_| follower.turn());
        if follower.random.random_ratio(1, 3) {
            let next = follower.venue.resolver.pipeline.released().0 as usize;
            let some = blocks[next..].iter().take(follower.random.random_range(1..6));
            let some = ArchiveMessage::Blocks(some.map(Into::into).collect(), Default::default());
            follower.hear(PEER.resolver, some);
        }
    }
    assert!(follower.check(&struck) == blocks, "the two have made different blocks");
    counts
}

#[test]
fn no_block_or_read_of_a_split_book_shows_what_was_struck() {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds) = (setting("SWARM_FROM", 0), setting("SWARM_SEEDS", 30));
    let counts = Vec::from_iter((first..first + seeds).map(|seed| {
        let thread = std::thread::Builder::new().name(format!("seed {seed}"));
        thread.spawn(move || play(seed)).unwrap().join().unwrap()
    }));
    let [met, undone] = [0, 1].map(|kind| counts.iter().map(|it| it[kind] as u64).sum::<u64>());
    println!("{met} strikes met a split book, and {undone} of them undid a part of a request");
    assert!(undone > seeds && met > undone, "a path was hardly taken: {met} {undone}");
}
