//! Swarm testing: each seed has its own mix of transactions, ids, rules, traces, workers and interruptions.
//!
//! `SWARM_SEEDS=100000 cargo test --release -p keelhaul-engine swarm` is a long run. `SWARM_FROM` gives its first seed.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Coupon, Date, Listing, Movement, Operation, Price, RuleId,
    Security, Seq, Shard, Symbol, Transaction, execute_in_detail,
};
use keelhaul_engine::{Book, Engine, Executed, Totals, Workers};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{
    Module,
    imports::{IMPORTS, Import},
};
use keelhaul_state::State;
use keelhaul_workload::conflict;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    differential::{genesis, pack, traces},
    disturbances::Disturbances,
};

const TRAFFIC: usize = 4000;
const FIRST_DAY: u32 = 20_000;
const LARGEST: u64 = i64::MAX as u64;

pub fn pick<T: Copy>(random: &mut SmallRng, choices: &[T]) -> T {
    choices[random.random_range(0..choices.len())]
}

fn carrier(account: AccountId) -> BrokerId {
    BrokerId(if account.0 == 0 { 0 } else { (account.0 % 3 + 1) as u16 })
}

fn by_venue(operation: Operation) -> Transaction {
    Transaction { by: BrokerId::VENUE, operation }
}

fn open(account: AccountId) -> Operation {
    Operation::OpenAccounts {
        first: account,
        count: 1,
        broker: carrier(account),
        class: (account.0 % 5) as u8,
    }
}

/// Draws the transactions of one seed.
struct Market {
    random: SmallRng,
    accounts: Vec<AccountId>,
    assets: Vec<AssetId>,
    /// About what an account holds of an asset.
    scale: u64,
    today: u32,
    /// The kinds of movement that it makes. With few, a group's members all succeed more often.
    movement_kinds: Vec<u32>,
    /// The share of assets that have a rule. A group may then move some before it has to wait for one.
    ruled: f64,
}

impl Market {
    fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let count: u32 = pick(&mut random, &[3, 6, 40, 300]);
        let accounts = (0..count).map(|it| AccountId(if it % 2 == 0 { it / 2 } else { u32::MAX - it / 2 }));
        let assets =
            (0..pick(&mut random, &[3, 6, 24])).map(|it| AssetId(if it == 2 { u32::MAX } else { it }));
        let scale = pick(&mut random, &[10, 1000, 1 << 40, LARGEST / (4 * u64::from(count))]);
        let (accounts, assets) = (accounts.collect(), assets.collect());
        let movement_kinds =
            (0..pick(&mut random, &[2, 4, 30])).map(|_| random.random_range(0..11)).collect();
        let ruled = pick(&mut random, &[0.4, 0.9]);
        Self { accounts, assets, random, scale, today: FIRST_DAY, movement_kinds, ruled }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        pick(&mut self.random, choices)
    }

    /// The first three accounts are hot.
    fn account(&mut self) -> AccountId {
        let among = if self.random.random_ratio(1, 4) { 3 } else { self.accounts.len() };
        pick(&mut self.random, &self.accounts[..among])
    }

    fn asset(&mut self) -> AssetId {
        pick(&mut self.random, &self.assets)
    }

    fn amount(&mut self) -> Amount {
        Amount(match self.random.random_range(0..60) {
            0 => LARGEST,
            1 => 1,
            _ => self.random.random_range(1..=self.scale / 2),
        })
    }

    fn price(&mut self) -> Price {
        Price(match self.random.random_range(0..80) {
            0 => 1,
            1 => LARGEST,
            _ => self.random.random_range(950_000..1_050_000),
        })
    }

    /// A question about the state, whose ids are the call's own, fixed, or out of range.
    fn question(&mut self) -> String {
        let fixed = [self.account().0, self.asset().0].map(|id| format!("(i64.const {id})"));
        let account =
            self.pick(&["(local.get 1)", "(local.get 1)", "(local.get 2)", "(i64.const -1)", &fixed[0]]);
        let asset =
            self.pick(&["(local.get 3)", "(local.get 3)", "(i64.const 4294967296)", &fixed[1], &fixed[1]]);
        let amount = match self.random.random_range(0..6) {
            0 => "(local.get 4)".into(),
            1 => "(i64.add (local.get $sum) (local.get 4))".into(),
            _ => format!("(i64.const {})", self.pick(&[0, -5, 1, 900])),
        };
        match self.random.random_range(0..11) {
            0..2 => format!("(call $balance {account} {asset})"),
            2..5 => format!("(call $holds {account} {asset} {amount})"),
            5 => format!("(call $class {account})"),
            6 => format!("(call $price {asset})"),
            7 => format!("(call $coupons_left {asset})"),
            8 => format!("(call $coupon_bps {asset})"),
            9 => format!("(call $frequency {asset})"),
            _ => "(call $date)".into(),
        }
    }

    /// A rule whose verdict depends on every answer. Some ask too much, and some are costly.
    fn install_rule(&mut self, rule: u32) -> Operation {
        let import = |&Import { name, operands, .. }| {
            let operands = " i64".repeat(operands);
            format!(r#"(import "keelhaul" "{name}" (func ${name} (param{operands}) (result i64)))"#)
        };
        let imports: String = IMPORTS.iter().map(import).collect();
        let add =
            |answer| format!("(local.set $sum (i64.add (i64.mul (local.get $sum) (i64.const 3)) {answer}))");
        let questions: String = (0..self.random.random_range(0..5)).map(|_| add(self.question())).collect();
        let (repeats, spins) = (self.pick(&[1, 1, 1, 2, 7, 33, 64, 130]), self.pick(&[1, 1, 1, 20_000]));
        let again = "(br_if 0 (local.tee $left (i32.sub (local.get $left) (i32.const 1))))";
        let text = format!(
            r#"(module {imports}
                (func (export "check") (param i64 i64 i64 i64 i64 i64 i64) (result i64) (local $sum i64) (local $left i32)
                    (local.set $left (i32.const {repeats})) (loop {questions} {again})
                    (local.set $left (i32.const {spins})) (loop {again})
                    (local.set $sum (i64.add (local.get $sum) (i64.add (local.get 5) (local.get 6))))
                    (i64.sub (i64.rem_u (local.get $sum) (i64.const 23)) (i64.const 1))))"#
        );
        Operation::InstallRule {
            rule: RuleId(rule),
            module: Box::new(Module::new(wat::parse_str(text).unwrap().into())),
        }
    }

    fn list(&mut self, asset: AssetId) -> Operation {
        let coupon = Coupon::new(700, 12, Date(FIRST_DAY + self.random.random_range(2..3000)));
        let security = Security {
            cash: AssetId(0),
            issuer: self.account(),
            price: Price(1_000_000),
            band_bps: self.pick(&[700, 10_000]),
            fee_bps: self.pick(&[0, 100, 10_000]),
            coupon: self.pick(&[None, Some(coupon)]),
        };
        let listing = Listing { symbol: Symbol("X".into()), security: (asset.0 != 0).then_some(security) };
        Operation::list_asset(asset, listing)
    }

    fn set_rule(&mut self, asset: AssetId) -> Operation {
        Operation::SetRule {
            asset,
            rule: RuleId(if self.random.random_bool(self.ruled) {
                self.random.random_range(1..7)
            } else {
                0
            }),
            param: Amount(self.random.random_range(0..3)),
            cost_max: self.pick(&[10_000_000, 10_000_000, 600]),
            charge_max: self.pick(&[Amount::MAX, Amount::MAX, Amount(0), Amount(12)]),
        }
    }

    fn set_authority(&mut self) -> Operation {
        let limit = Amount(self.scale.min(LARGEST / 4) * self.random.random_range(0..4));
        Operation::SetAuthority {
            account: self.account(),
            broker: BrokerId(self.random.random_range(1..4)),
            allowed: self.random.random_ratio(9, 10),
            band_bps: self.pick(&[300, 10_000]),
            limit: self.pick(&[None, None, Some(limit)]),
        }
    }

    /// It leaves some accounts and assets out, for the traffic to add.
    fn setup(&mut self) -> Vec<Transaction> {
        let mut setup = vec![Operation::SetDate { date: Date(self.today) }];
        setup.extend(self.accounts.iter().copied().filter(|_| self.random.random_ratio(9, 10)).map(open));
        setup.extend((1..5).map(|rule| self.install_rule(rule)));
        for asset in self.assets.clone() {
            if asset.0 == 0 || self.random.random_ratio(3, 4) {
                setup.extend([self.list(asset), self.set_rule(asset)]);
                let amount = Amount(2 * self.scale);
                setup.extend(self.accounts.iter().map(|&first| Operation::Issue {
                    asset,
                    first,
                    count: 1,
                    amount,
                }));
            }
        }
        setup.extend((0..2 * self.accounts.len()).map(|_| self.set_authority()));
        setup.into_iter().map(by_venue).collect()
    }

    /// One of the ten kinds of change to the records.
    fn administer(&mut self, kind: usize) -> Transaction {
        let (asset, account, amount) = (self.asset(), self.account(), self.amount());
        let operation = match kind {
            0 => Operation::SetPrice { asset, price: self.price() },
            1 => Operation::SetFrozen { account, frozen: self.random.random_ratio(1, 4) },
            2 => self.set_rule(asset),
            3 => Operation::Issue {
                asset,
                first: AccountId(self.pick(&[0, 1])),
                count: self.pick(&[1, 2, 3]),
                amount,
            },
            4 => Operation::Retire { asset, account, amount },
            5 => {
                self.today += self.random.random_range(0..3);
                Operation::SetDate { date: Date(self.today) }
            }
            6 => open(account),
            7 => self.list(asset),
            8 => self.set_authority(),
            _ => {
                let rule = self.random.random_range(1..7);
                self.install_rule(rule)
            }
        };
        Transaction { by: BrokerId(self.random.random_ratio(1, 20).into()), operation }
    }

    fn movement(&mut self, client: AccountId) -> Movement {
        let other = std::iter::repeat_with(|| self.account()).find(|&other| other != client).unwrap();
        let (asset, amount, price) = (self.asset(), self.amount(), self.price());
        let keep = Amount(self.random.random_range(0..3) * self.scale);
        match pick(&mut self.random, &self.movement_kinds) {
            0..3 => Movement::Transfer { from: client, to: other, asset, amount },
            3 | 10 => Movement::Sweep { from: client, to: other, asset, keep },
            4..6 => Movement::Trade { buyer: client, seller: other, asset, quantity: amount, price },
            6..8 => Movement::Trade { buyer: other, seller: client, asset, quantity: amount, price },
            8 => Movement::Subscribe { account: client, asset, cash_amount: amount },
            _ => Movement::Redeem { account: client, asset, units: amount },
        }
    }

    fn log(mut self) -> Vec<Transaction> {
        let mut log = self.setup();
        let (changes, groups) = (self.pick(&[0.001, 0.006, 0.04, 0.4]), self.pick(&[0.0, 0.05, 0.5]));
        let weights = [(); 10].map(|()| self.pick(&[0, 1, 1, 10]));
        for _ in 0..TRAFFIC {
            let (kind, client) = (self.random.random_range(0..weights.len()), self.account());
            if self.random.random_bool(changes) && self.random.random_ratio(weights[kind], 10) {
                log.push(self.administer(kind));
            }
            let operation = if self.random.random_bool(groups) {
                Operation::Atomic((0..self.pick(&[2, 2, 3, 16])).map(|_| self.movement(client)).collect())
            } else {
                Operation::Move(self.movement(client))
            };
            log.push(Transaction {
                by: self.pick(&[BrokerId::VENUE, carrier(client), carrier(client)]),
                operation,
            });
        }
        log.iter().for_each(|transaction| transaction.check().unwrap());
        log
    }
}

/// The blocks that one worker makes of entries which end at `ends`, and the state, both held to serial execution.
fn reference(log: &[Transaction], ends: &[usize], blocks_switched_at: Option<Seq>) -> (Vec<Executed>, State) {
    let (mut book, mut done) = (genesis(), 0);
    let mut engine = Engine::new(Workers::simulated(1.try_into().unwrap(), 0));
    engine.blocks_switched_at = blocks_switched_at;
    while done < log.len() {
        done += engine.step(&mut book, Seq(done as u64 + 1), &log[done..]).executed;
    }
    let blocks = pack(&mut engine, &Vec::from_iter(ends.windows(2).map(|it| it[1] - it[0])));
    let (mut serial, mut runner) = (State::genesis(Shard::WHOLE), Runner::new());
    for (block, bounds) in blocks.iter().zip(ends.windows(2)) {
        let results =
            log[bounds[0]..bounds[1]].iter().map(|it| execute_in_detail(it, &mut serial, &mut runner));
        let (outcomes, details): (Vec<_>, Vec<_>) = results.unzip();
        assert!(block.outcomes.iter().eq(outcomes));
        assert!(block.details.iter().eq((0..).zip(details).filter_map(|(place, it)| Some((place, it?)))));
    }
    (blocks, serial)
}

/// With a `field` below 3, changes one that is set for good, about which no executor could be wrong by being late.
fn falsify(operation: &mut Operation, field: u32) {
    match operation {
        Operation::OpenAccounts { class, .. } if field == 0 => *class = class.wrapping_add(1),
        Operation::ListAsset { listing, .. } => {
            for coupon in listing.security.iter_mut().flat_map(|security| &mut security.coupon) {
                coupon.rate_bps += u16::from(field == 1);
                coupon.frequency = if field == 2 { 4 } else { coupon.frequency };
            }
        }
        _ => {}
    }
}

/// A run that is not disturbed keeps its book whole, as a small venue's resolver does.
fn run(seed: u64, log: Vec<Transaction>, is_disturbed: bool) -> Totals {
    let random = &mut SmallRng::seed_from_u64(!seed);
    let next_end = |&end: &usize| {
        (end < log.len()).then(|| log.len().min(end + pick(random, &[0, 1, 7, 100, 512, 1500])))
    };
    let ends = Vec::from_iter(std::iter::successors(Some(0), next_end));
    let blocks_switched_at = (!seed.is_multiple_of(5)).then_some(Seq(0));
    let (blocks, serial) = reference(&log, &ends, blocks_switched_at);

    let cores = random.random_range(2..8).try_into().unwrap();
    let mut workers = if seed.is_multiple_of(4) {
        Workers::threads(cores).unwrap()
    } else {
        Workers::simulated(cores, seed)
    };
    workers.size_min = pick(random, &[1, 2, 50]);
    let (mut engine, mut book) = (Engine::new(workers), genesis());
    engine.blocks_switched_at = blocks_switched_at;
    let mut disturbances = is_disturbed.then(|| Disturbances::new(&log, seed));
    let (stale, lost) = (pick(random, &[0.0, 0.002, 0.1]), pick(random, &[0.0, 0.05, 0.05, 1.0]));
    // Many rules without a valid trace make the book whole.
    let is_traced_well = is_disturbed && seed % 3 == 1;
    let (stale, lost) = if is_traced_well { (0.002, 0.0) } else { (stale, lost) };
    // The executors miss changes to the records too: these are refused, as they come from a broker.
    let mut seen = log.clone();
    for change in seen.iter_mut().rev().take(TRAFFIC).filter(|it| it.movements().is_empty()) {
        if !matches!(change.operation, Operation::InstallRule { .. }) && random.random_bool(stale) {
            change.by = BrokerId(1);
        }
    }
    let field = if is_traced_well { 3 } else { random.random_range(0..6) };
    seen.iter_mut().for_each(|it| falsify(&mut it.operation, field));
    for chunk in traces(&seen, stale, seed).chunk_by(|a, b| a.seq.0 / 37 == b.seq.0 / 37) {
        if !random.random_bool(lost) {
            engine.traces.admit(&chunk.iter().collect());
        }
    }
    let complete = |done: usize, packed: usize| {
        Vec::from_iter(ends.windows(2).skip(packed).take_while(|it| it[1] <= done).map(|it| it[1] - it[0]))
    };
    let (mut done, mut packed, interruptions) = (0, 0, pick(random, &[0.0, 0.02, 0.2]));
    while packed < blocks.len() {
        let offered = &log[done..log.len().min(done + pick(random, &[5, 60, 600, 6000, 6000]))];
        let runs = if random.random() { complete(done, packed) } else { Vec::new() };
        let most =
            disturbances.as_mut().map_or(usize::MAX, |it| it.before_step(&mut engine, &mut book, done));
        let offered = &offered[..offered.len().min(most)];
        let runs = engine.take_runs(runs);
        let executed = engine.step(&mut book, Seq(done as u64 + 1), offered).executed;
        let mut made = runs.pack();
        // Steps on leased values are short, and blocks would otherwise finish nearly all of their entries.
        let is_interrupted = random.random_bool(interruptions * if book.is_split() { 0.1 } else { 1.0 });
        done = match &mut disturbances {
            Some(it) => it.after_step(&mut engine, &mut book, done, done + executed),
            None => done + executed,
        };
        if is_interrupted || done == log.len() {
            made.extend(pack(&mut engine, &complete(done, packed + made.len())));
        }
        assert!(blocks[packed..].starts_with(&made), "the blocks from transaction {} differ", ends[packed]);
        packed += made.len();
        // Another node's block finishes the entry, or a checkpoint from its end does.
        if is_interrupted && packed < blocks.len() {
            if random.random_ratio(3, 4) {
                engine.apply(&mut book, &blocks[packed].writes);
            } else {
                book.whole();
                let mut state = State::genesis(Shard::WHOLE);
                blocks[..=packed].iter().for_each(|block| state.apply_all(block.writes.iter()));
                book = Book::new(state);
                engine.restart();
            }
            packed += 1;
            done = ends[packed];
        }
    }
    assert!(book.whole_mut().writes().eq(serial.writes()), "the state is not the serial one");
    disturbances.into_iter().for_each(Disturbances::finish);
    engine.totals()
}

/// Runs so many seeds, unless the environment says how many, each calm and disturbed, and gives each run's totals.
fn swarm(seeds: u64, log: fn(u64) -> Vec<Transaction>) -> Vec<Totals> {
    let setting = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds) = (setting("SWARM_FROM", 0), setting("SWARM_SEEDS", seeds));
    let totals = Vec::from_iter((first..first + seeds).flat_map(|seed| [(seed, false), (seed, true)]).map(
        |(seed, is_disturbed)| {
            // A pool of workers takes over the thread that makes it, and a panic gives the thread's name.
            let thread = std::thread::Builder::new().name(format!("seed {seed}, disturbed: {is_disturbed}"));
            thread.spawn(move || run(seed, log(seed), is_disturbed)).unwrap().join().unwrap()
        },
    ));
    let [leased, far] = [sum(&totals, |it| it.leased), sum(&totals, |it| it.far_reads)];
    assert!(leased > 1000 * seeds && far > 100 * seeds, "a path was hardly taken: {leased} {far}");
    let planned = sum(&totals, |it| it.planned);
    assert!(planned.min(leased - planned) > 200 * seeds, "{planned} of {leased} followed their plans");
    totals
}

fn sum(totals: &[Totals], field: fn(&Totals) -> u64) -> u64 {
    totals.iter().map(field).sum()
}

#[test]
fn every_swarm_gives_the_serial_results() {
    let totals = swarm(200, |seed| Market::new(seed).log());
    let [overlapped, ahead] = [sum(&totals, |it| it.overlapped), sum(&totals, |it| it.lookahead_runs)];
    assert!(overlapped > 1000 && ahead > 100, "a path was hardly taken: {overlapped} {ahead}");
}

#[test]
fn every_swarm_of_level_2_gives_the_serial_results() {
    swarm(40, |seed| conflict::level_2(seed, TRAFFIC + 250));
}

#[test]
fn every_swarm_of_level_4_gives_the_serial_results() {
    let overlapped = sum(&swarm(40, |seed| conflict::level_4(seed, TRAFFIC + 250)), |it| it.overlapped);
    assert!(overlapped > 100, "workers hardly overlapped: {overlapped}");
}

#[test]
fn any_number_of_blocks_that_are_applied_at_once_give_the_serial_state_and_dates() {
    let logs: [fn(u64) -> Vec<Transaction>; 3] = [
        |seed| Market::new(seed).log(),
        |seed| conflict::level_2(seed, TRAFFIC),
        |seed| conflict::level_4(seed, TRAFFIC),
    ];
    for (seed, log) in (0..24).zip(logs.into_iter().cycle()) {
        let (log, random) = (log(seed), &mut SmallRng::seed_from_u64(seed));
        let next_end =
            |&end: &usize| (end < log.len()).then(|| log.len().min(end + pick(random, &[0, 1, 7, 100, 600])));
        let ends = Vec::from_iter(std::iter::successors(Some(0), next_end));
        let (blocks, _) = reference(&log, &ends, Some(Seq(0)));
        let (mut engine, mut book) =
            (Engine::new(Workers::simulated(4.try_into().unwrap(), seed)), genesis());
        (engine.blocks_switched_at, engine.workers.size_min) = (Some(Seq(0)), pick(random, &[1, 200]));
        let (mut serial, mut runner, mut first) = (State::genesis(Shard::WHOLE), Runner::new(), 0);
        while first < blocks.len() {
            let end = blocks.len().min(first + pick(random, &[1, 2, 20]));
            let begun = &log[ends[first]..random.random_range(ends[first]..=ends[first + 1])];
            engine.step(&mut book, Seq(ends[first] as u64 + 1), begun);
            let writes = Vec::from_iter(blocks[first..end].iter().map(|block| &block.writes));
            let dates = engine.apply_all(&mut book, &writes, ends[end] - ends[first]);
            let execute = |bounds: &[usize]| {
                log[bounds[0]..bounds[1]]
                    .iter()
                    .for_each(|it| _ = execute_in_detail(it, &mut serial, &mut runner));
                serial.catalog().date()
            };
            assert!(ends[first..=end].windows(2).map(execute).eq(dates), "seed {seed}");
            assert!(book.whole().writes().eq(serial.writes()), "seed {seed}, after block {end}");
            first = end;
        }
    }
}
