//! A random log, and all that an archive should make of it. An archive executes nothing, so the writes need
//! not follow from the transactions.

use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, BrokerId, Date, Notes, Operation, Outcome, Packed, Seq, Shard,
    Status, Transaction, Write,
};
use keelhaul_protocol::{
    Role,
    archive::{Block, Position, ShardRoots},
    chain::ChainKey,
    log::{Bundle, Channel, Command, LogIndex, Reference, Request, StreamId},
    settlement::Header,
};
use keelhaul_sequencing::{Admitted, Registry};
use keelhaul_state::{Commitment, State, genesis_root, state_root};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::rig::node;

const ACCOUNTS: u32 = 1000;
pub const STREAMS: usize = 5;

#[derive(Default)]
pub struct Script {
    pub blocks: Vec<Block>,
    /// After each count of blocks, from none.
    pub positions: Vec<Position>,
    pub history: Vec<(Transaction, Outcome)>,
    /// For each stream, what each number was used for.
    pub streams: [Vec<Seq>; STREAMS],
    pub headers: Vec<Header>,
    pub roots: Vec<ShardRoots>,
    /// How many streams each bundle opens besides, with the longest names that are allowed.
    new_streams_per_bundle: u64,
    /// What the transactions do, if they do not set the date.
    pub operation: Option<fn(u32) -> Operation>,
    /// Whether the entry before the last ends a range, so that all can be stored.
    pub ends_range: bool,
}

pub fn stream(number: usize) -> StreamId {
    StreamId { broker: BrokerId(1), name: format!("desk-{number}") }
}

impl Script {
    /// It ends with a seal. Its first transaction makes the `extra` writes too.
    pub fn new(seed: u64, length: u64, extra: Packed<Write>) -> Self {
        Self::opening_streams(seed, length, extra, 0)
    }

    pub fn opening_streams(
        seed: u64,
        length: u64,
        extra: Packed<Write>,
        new_streams_per_bundle: u64,
    ) -> Self {
        Self { new_streams_per_bundle, ..Self::default() }.written(seed, length, extra)
    }

    pub fn written(self, seed: u64, length: u64, extra: Packed<Write>) -> Self {
        let (mut rng, mut registry) = (ChaCha8Rng::seed_from_u64(seed), Registry::default());
        let (mut state, mut commitment) = (State::genesis(Shard::WHOLE), Commitment::new(Shard::WHOLE));
        let mut script = Self { positions: vec![Position::default()], ..self };
        let mut bundles = 0;
        for index in (1..=length).map(LogIndex) {
            let command = match rng.random_range(0..20) {
                _ if index.0 == length => Command::Seal,
                _ if index.0 + 1 == length && script.ends_range => Command::EndRange,
                _ if index.0 == crate::SWITCH_AT => Command::SwitchBlocks,
                0 | 1 => Command::Seal,
                2 => Command::Nothing,
                // A bundle that its gateway sent twice.
                3 if bundles > 0 => script.bundle(bundles - 1, &mut rng),
                _ => script.bundle(bundles, &mut rng),
            };
            let link = ChainKey::of("venue").link(registry.position().hash, index, &seed.to_le_bytes());
            let admitted = registry.admit(index, link, &command).unwrap();
            bundles += u64::from(matches!(admitted, Admitted::Bundle(..)));
            let opening = script.history.is_empty().then_some(&extra);
            let outcomes = script.record(&command, &admitted);
            let writes = if outcomes.is_empty() { Packed::default() } else { writes(opening, &mut rng) };
            for write in writes.iter() {
                state.apply(&write);
                commitment.touch(&write);
            }
            if let Admitted::Sealed(_) = admitted {
                commitment.update(&state);
                let (partitions, catalog) = (commitment.partition_roots(), commitment.catalog_root());
                script.seal(ShardRoots {
                    batch: registry.position().batch,
                    log_hash: link.hash,
                    shard: Shard::WHOLE,
                    partitions,
                    catalog,
                });
            }
            script.positions.push(registry.position());
            let named_count = if index.0 > crate::SWITCH_AT { outcomes.len() } else { 0 };
            script.blocks.push(Block {
                index,
                link,
                command,
                outcomes,
                particulars: Default::default(),
                writes,
                runs: Default::default(),
                brokers: std::iter::repeat_n(keelhaul_protocol::brokers::Brokers::default(), named_count)
                    .collect(),
            });
        }
        script
    }

    /// Some requests are repeats, some leave gaps, and some have no stream.
    fn bundle(&self, number: u64, rng: &mut ChaCha8Rng) -> Command {
        let requests = (0..rng.random_range(0..4)).map(|_| {
            let chosen = rng.random_range(0..=STREAMS);
            let slip = [0, 1, 1, 1, 1, 2][rng.random_range(0..6)];
            let reference = self
                .streams
                .get(chosen)
                .map(|used| Reference::Stream(stream(chosen), used.len() as u64 + slip));
            let transactions = (0..rng.random_range(1..8)).map(|_| {
                let by = BrokerId(rng.random::<u16>().max(1));
                let operation =
                    self.operation.unwrap_or(|it| Operation::SetDate { date: Date(it % Date::MAX.0) })(
                        rng.random(),
                    );
                // The venue's `set_date` would end a batch, which only seals do here.
                let by = if matches!(operation, Operation::CloseDay { .. }) { BrokerId::VENUE } else { by };
                Transaction { by, operation }
            });
            Request::Submit {
                reference,
                transactions: transactions.collect(),
                notes: Notes::NONE,
                recall: None,
            }
        });
        let openings = (0..self.new_streams_per_bundle).map(|place| {
            let name = format!("{number:064}{place:064}");
            let reference =
                Some(Reference::Stream(StreamId { broker: BrokerId(2 + (place % 200) as u16), name }, 1));
            let transaction =
                Transaction { by: BrokerId(2), operation: Operation::SetDate { date: Date(0) } };
            Request::Submit {
                reference,
                transactions: [transaction].iter().collect(),
                notes: Notes::NONE,
                recall: None,
            }
        });
        let requests = requests.chain(openings);
        let channel = Channel { gateway: node(Role::Gateway, 0), nonce: 1, opened: LogIndex(0) };
        Command::Bundle(Bundle {
            channel,
            number,
            requests: requests.collect(),
            time: Default::default(),
            skew: Default::default(),
            key_proofs: Vec::new(),
        })
    }

    fn record(&mut self, command: &Command, admitted: &Admitted) -> Packed<Outcome> {
        let before = self.history.len();
        for (first, transactions) in admitted.sequenced(command) {
            let Command::Bundle(bundle) = command else { unreachable!() };
            let named = bundle.requests.iter().find_map(|request| match request {
                Request::Submit { reference, transactions: own, .. } if own == transactions => {
                    reference.as_ref()?.stream()
                }
                _ => None,
            });
            let number = (0..STREAMS).find(|&number| named.is_some_and(|(id, _)| *id == stream(number)));
            for (seq, transaction) in (first.0..).zip(transactions.iter()) {
                self.history.push((transaction, Outcome { status: Status::Ok, amount: Amount(seq) }));
                number.inspect(|&number| self.streams[number].push(Seq(seq)));
            }
        }
        self.history[before..].iter().map(|&(_, outcome)| outcome).collect()
    }

    fn seal(&mut self, roots: ShardRoots) {
        let before = self.headers.last();
        let sealed = before.map_or(0, |header| header.last.0);
        let batch = &self.history[sealed as usize..];
        let transactions: Packed<Transaction> = batch.iter().map(|(transaction, _)| transaction).collect();
        let outcomes: Packed<Outcome> = batch.iter().map(|(_, outcome)| outcome).collect();
        self.headers.push(Header {
            number: roots.batch,
            first: Seq(sealed + 1),
            last: Seq(self.history.len() as u64),
            parent: before.map_or([0; 32], Header::hash),
            previous_root: before.map_or_else(genesis_root, |header| header.root),
            root: state_root(&roots.partitions, &roots.catalog),
            transactions_hash: blake3::hash(transactions.bytes()).into(),
            results_hash: blake3::hash(outcomes.bytes()).into(),
        });
        self.roots.push(roots);
    }

    /// A shard after some entries.
    pub fn state(&self, shard: Shard, index: LogIndex) -> State {
        let mut state = State::genesis(shard);
        let blocks = &self.blocks[..index.0 as usize];
        blocks.iter().flat_map(|block| block.writes.iter()).for_each(|write| state.apply(&write));
        state
    }

    /// The registry after some entries.
    pub fn registry(&self, index: LogIndex) -> Registry {
        let mut registry = Registry::default();
        for block in &self.blocks[..index.0 as usize] {
            registry.admit(block.index, block.link, &block.command).unwrap();
        }
        registry
    }
}

fn writes(opening: Option<&Packed<Write>>, rng: &mut ChaCha8Rng) -> Packed<Write> {
    let open = Write::Accounts { first: AccountId(1), count: ACCOUNTS, record: Account::default() };
    let changes = (0..rng.random_range(0..20)).map(|_| {
        let reach = if rng.random() { 3 } else { ACCOUNTS - 100 };
        let (account, asset) = (AccountId(rng.random_range(0..reach)), AssetId(rng.random_range(0..2)));
        let amount = Amount(rng.random_range(0..50));
        match rng.random_range(0..40) {
            0 => Write::Credit { first: account, count: rng.random_range(1..100), asset, amount },
            1 => Write::Authority {
                account,
                broker: BrokerId(3),
                record: rng.random::<bool>().then(|| Box::new(keelhaul_clearing::Authority::UNLIMITED)),
            },
            2 => Write::Date(Date(rng.random_range(0..50_000))),
            _ => Write::Balance { account, asset, amount },
        }
    });
    opening.map(|extra| extra.iter().chain([open])).into_iter().flatten().chain(changes).collect()
}
