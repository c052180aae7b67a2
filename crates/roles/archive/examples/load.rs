//! Measures one archive on a real disk: `load FOLDER ACCOUNTS TRANSACTIONS_PER_SECOND SECONDS`.
//!
//! It plays the resolver and 22 executors, on a clock that moves only while the archive works or sleeps.
//! Each transaction has four writes, one of them to a hot account.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use keelhaul_archive::{Archive, Settings};
use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, BrokerId, Movement, Operation, Outcome, Packed, Shard, Status,
    Transaction, Write,
};
use keelhaul_disk::FileDisk;
use keelhaul_protocol::{
    Io, Message, Node, NodeId, Role, Time, Topology,
    archive::{ArchiveMessage, Block, ShardRoots},
    log::{Bundle, Channel, Command, LogIndex, Reference, Request, StreamId},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TICK: Duration = Duration::from_millis(10);
const BLOCKS_PER_TICK: u32 = 20;
const TICKS_PER_BATCH: u32 = 200;
const TICKS_PER_DELTA: u32 = 3;
const EXECUTORS: u16 = 22;
const SHARDS: u16 = 8;
const ASSETS: u32 = 4;
const STREAMS: usize = 200;
const ARCHIVE: NodeId = NodeId { role: Role::Archive, index: 0 };

/// The archive's surroundings.
#[derive(Default)]
struct Outside {
    now: Time,
    executors: BTreeMap<u16, LogIndex>,
    delta_bytes: usize,
    slices: Vec<Duration>,
}

impl Io for Outside {
    fn now(&self) -> Time {
        self.now
    }

    fn send(&mut self, to: NodeId, message: Message) {
        if let Message::Archive(ArchiveMessage::Deltas { deltas, .. }) = message {
            self.executors.insert(to.index, deltas.last().expect("no executor falls behind").end.index);
            self.delta_bytes += deltas.iter().map(|delta| delta.writes.bytes().len()).sum::<usize>();
        }
    }

    fn random(&mut self) -> u64 {
        0
    }
}

impl Outside {
    fn timed<T>(&mut self, work: impl FnOnce(&mut Self) -> std::io::Result<T>) -> T {
        let began = Instant::now();
        let result = work(self).expect("the disk works");
        self.now += began.elapsed();
        self.slices.push(began.elapsed());
        result
    }

    fn broadcast(&mut self, archive: &mut Archive, role: Role, index: u16, message: ArchiveMessage) {
        self.timed(|io| archive.receive(NodeId { role, index }, Message::Archive(message), io));
    }
}

struct Log {
    rng: ChaCha8Rng,
    accounts: u32,
    length: u64,
    bundles: u64,
    streams: [u64; STREAMS],
}

impl Log {
    fn block(&mut self, command: Command, outcomes: Packed<Outcome>, writes: Packed<Write>) -> Block {
        self.length += 1;
        Block {
            index: LogIndex(self.length),
            link: Default::default(),
            command,
            outcomes,
            particulars: Default::default(),
            writes,
        }
    }

    fn set_up(&mut self) -> Block {
        let writes = (1..self.accounts).step_by(1000).map(AccountId).flat_map(|first| {
            let credit =
                move |asset| Write::Credit { first, count: 1000, asset, amount: Amount(100_000_000) };
            let open = Write::Accounts { first, count: 1000, record: Account::default() };
            [open].into_iter().chain((0..ASSETS).map(AssetId).map(credit))
        });
        self.block(Command::Nothing, Packed::default(), writes.collect())
    }

    fn bundle(&mut self, count: u32) -> Block {
        let (asset, amount) = (AssetId(self.rng.random_range(0..ASSETS)), Amount(123_456_789));
        let writes = (0..count * 4).map(|number| {
            let account = if number % 4 == 0 { 1 } else { self.rng.random_range(1..self.accounts) };
            Write::Balance { account: AccountId(account), asset, amount }
        });
        let writes = writes.collect();
        let transfer = Movement::Transfer { from: AccountId(1 << 21), to: AccountId(1 << 20), asset, amount };
        let transaction = Transaction { by: BrokerId(100), operation: Operation::Move(transfer) };
        let broker = self.bundles as usize % STREAMS;
        let stream = StreamId { broker: BrokerId(broker as u16), name: "desk".to_owned() };
        let reference = Some(Reference::Stream(stream, self.streams[broker] + 1));
        let transactions = std::iter::repeat_n(&transaction, count as usize).collect();
        let channel = Channel { gateway: ARCHIVE, nonce: 0, opened: LogIndex(0) };
        let requests = vec![Request::Submit { reference, transactions }];
        let command = Command::Bundle(Bundle {
            channel,
            number: self.bundles,
            requests,
            time: Default::default(),
            key_proofs: Vec::new(),
        });
        self.streams[broker] += u64::from(count);
        self.bundles += 1;
        let outcomes = std::iter::repeat_n(Outcome { status: Status::Ok, amount }, count as usize);
        self.block(command, outcomes.collect(), writes)
    }
}

fn play_tick(tick: u32, rate: u32, log: &mut Log, archive: &mut Archive, outside: &mut Outside) {
    let count = rate / (Duration::from_secs(1).div_duration_f64(TICK) as u32 * BLOCKS_PER_TICK);
    let mut blocks: Vec<_> = (tick == 0).then(|| log.set_up()).into_iter().collect();
    blocks.extend((0..BLOCKS_PER_TICK).map(|_| log.bundle(count)));
    let sealing = tick % TICKS_PER_BATCH == TICKS_PER_BATCH - 1;
    blocks.extend(sealing.then(|| log.block(Command::Seal, Packed::default(), Packed::default())));
    outside.broadcast(
        archive,
        Role::Resolver,
        0,
        ArchiveMessage::Blocks(blocks.into_iter().map(Into::into).collect()),
    );
    if sealing {
        let (batch, partitions) = (archive.status().stored.batch, vec![[0; 32]; 256]);
        let roots = ShardRoots {
            batch,
            log_hash: Default::default(),
            shard: Shard::WHOLE,
            partitions,
            catalog: [0; 32],
        };
        outside.broadcast(archive, Role::Executor, 0, ArchiveMessage::Roots(roots));
    }
    for index in (0..EXECUTORS).filter(|&index| u32::from(index) % TICKS_PER_DELTA == tick % TICKS_PER_DELTA)
    {
        let shard = Shard { index: index % SHARDS, count: SHARDS };
        let after = outside.executors.get(&index).copied().unwrap_or_default();
        outside.broadcast(archive, Role::Executor, index, ArchiveMessage::GetDeltas { shard, after });
    }
    loop {
        let wake = outside.timed(|io| archive.advance(io)).min(TICK * (tick + 1)).max(outside.now);
        // The archive's workers need real time.
        std::thread::sleep(wake - outside.now);
        outside.now = wake;
        if outside.now >= TICK * (tick + 1) {
            break;
        }
    }
}

fn main() -> std::io::Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let [accounts, rate, seconds] = [2, 3, 4].map(|place| arguments[place].parse::<u32>().expect("a number"));
    let topology = Topology {
        nodes: vec![ARCHIVE],
        shards: SHARDS,
        slot: Duration::from_secs(12),
        ..Topology::default()
    };
    let open = || {
        Archive::new(
            ARCHIVE,
            &topology,
            Settings::default(),
            Box::new(FileDisk::open(&arguments[1])?),
            destination(),
        )
    };
    let (mut archive, mut outside) = (open()?, Outside::default());
    let rng = ChaCha8Rng::seed_from_u64(0);
    let mut log = Log { rng, accounts, length: 0, bundles: 0, streams: [0; STREAMS] };
    for tick in (0..).take_while(|&tick| TICK * tick < Duration::from_secs(seconds.into())) {
        play_tick(tick, rate, &mut log, &mut archive, &mut outside);
    }
    outside.slices.sort();
    let busy: Duration = outside.slices.iter().sum();
    let slice = |thousandths: usize| outside.slices[(outside.slices.len() - 1) * thousandths / 1000];
    println!(
        "busy {busy:.1?} of {:.1?}; slices: p99 {:.1?}, max {:.1?}",
        outside.now,
        slice(990),
        slice(1000)
    );
    println!("deltas: {} bytes; {:?}", outside.delta_bytes, archive.report().metrics);
    drop(archive);
    let began = Instant::now();
    open().map(|_| println!("restart: {:.1?}", began.elapsed()))
}

/// A store that is away, as the made-up results here have no legs to store.
fn destination() -> keelhaul_archive::Destination {
    let store = keelhaul_store::MemoryStore::default();
    store.set_condition(keelhaul_store::Condition::Away);
    keelhaul_archive::Destination::small(&store)
}
