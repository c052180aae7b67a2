//! Sizes and speeds of the codec, and of zstd by rows and by columns. See journal/codec.md.
//!
//! zstd gets every advantage: level 19 and the whole stream at once, which a poster could not give it.

use std::{collections::BTreeMap, time::Instant};

use anyhow::ensure;
use clap::Parser;
use keelhaul_clearing::{Movement, Operation, Packed, Transaction};
use keelhaul_codec::{Decoder, Encoder};
use keelhaul_workload::{Params, Workload};
use rand::{SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

/// As the poster cuts them.
const BLOCK_TRANSACTIONS: usize = 1_024;
const ZSTD_LEVEL: i32 = 19;

#[derive(Parser)]
struct Args {
    #[arg(default_value = "close")]
    workload: String,
    #[arg(long, default_value_t = 2_000_000)]
    txs: usize,
    #[arg(long, default_value_t = 3_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Gathers each stretch of this many transactions into one run for each broker, as requests do.
    #[arg(long, default_value_t = 1)]
    gather: usize,
    /// Leaves out the set-up, which is what a model sees after a reset.
    #[arg(long)]
    cold: bool,
    /// Also measures zstd, which takes a while.
    #[arg(long)]
    zstd: bool,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let workload = Workload::new(Params::named(&args.workload, args.accounts, args.seed));
    let mut stream: Vec<_> = workload.setup().filter(|_| !args.cold).collect();
    let mut traffic: Vec<_> = workload.traffic().take(args.txs).collect();
    gather(&mut traffic, args.gather, args.seed);
    stream.append(&mut traffic);

    let show = |name: &str, bytes: usize| {
        println!("{name:<14}{:>7.3} bytes a transaction", bytes as f64 / args.txs as f64)
    };
    show("codec", codec(&stream)?);
    if args.zstd {
        let rows: Packed<Transaction> = stream.iter().collect();
        show("canonical", rows.bytes().len());
        show("zstd, rows", zstd(rows.bytes())?);
        show(
            "zstd, columns",
            columns(&stream)?.values().map(|column| zstd(column)).sum::<anyhow::Result<_>>()?,
        );
    }
    Ok(())
}

fn gather(traffic: &mut [Transaction], stretch: usize, seed: u64) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    for transactions in traffic.chunks_mut(stretch) {
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        transactions
            .iter()
            .for_each(|transaction| runs.entry(transaction.by).or_default().push(transaction.clone()));
        let mut runs: Vec<_> = runs.into_values().collect();
        runs.shuffle(&mut rng);
        transactions.clone_from_slice(&runs.concat());
    }
}

fn codec(stream: &[Transaction]) -> anyhow::Result<usize> {
    let (mut encoder, mut decoder) = (Encoder::new(), Decoder::new());
    let start = Instant::now();
    let blocks: Vec<_> = stream.chunks(BLOCK_TRANSACTIONS).map(|block| encoder.encode(block)).collect();
    let encoding = start.elapsed();
    for (block, original) in blocks.iter().zip(stream.chunks(BLOCK_TRANSACTIONS)) {
        ensure!(decoder.decode(block)? == original, "a block came back changed");
    }
    let [encoded, decoded] =
        [encoding, start.elapsed() - encoding].map(|time| stream.len() as f64 / time.as_secs_f64());
    println!("encodes {encoded:.0}/s, decodes {decoded:.0}/s");
    Ok(blocks.iter().map(Vec::len).sum())
}

fn zstd(bytes: &[u8]) -> anyhow::Result<usize> {
    Ok(zstd::bulk::compress(bytes, ZSTD_LEVEL)?.len())
}

/// One column of varints for each field of each movement. Other operations stay as rows.
fn columns(stream: &[Transaction]) -> anyhow::Result<BTreeMap<(&'static str, usize), Vec<u8>>> {
    let mut columns = BTreeMap::<_, Vec<u8>>::new();
    for transaction in stream {
        postcard::to_io(&transaction.by, columns.entry(("by", 0)).or_default())?;
        let shapes = columns.entry(("shape", 0)).or_default();
        shapes.push(transaction.movements().len() as u8);
        shapes.extend(transaction.movements().iter().map(|movement| fields(movement).0));
        if !matches!(transaction.operation, Operation::Move(_) | Operation::Atomic(_)) {
            postcard::to_io(&transaction.operation, columns.entry(("other", 0)).or_default())?;
        }
        for (shape, values) in transaction.movements().iter().map(fields) {
            for (name, value) in values {
                postcard::to_io(
                    &value,
                    columns.entry((name, if name == "amount" { shape.into() } else { 0 })).or_default(),
                )?;
            }
        }
    }
    Ok(columns)
}

fn fields(movement: &Movement) -> (u8, Vec<(&'static str, u64)>) {
    let (shape, amount, price) = match *movement {
        Movement::Transfer { amount, .. } => (0, amount, None),
        Movement::Sweep { keep, .. } => (1, keep, None),
        Movement::Trade { quantity, price, .. } => (2, quantity, Some(("price", price.0))),
        Movement::Subscribe { cash_amount, .. } => (3, cash_amount, None),
        Movement::Redeem { units, .. } => (4, units, None),
    };
    let accounts = movement.accounts().map(|account| ("account", account.0.into()));
    (
        shape,
        accounts.chain([("asset", movement.asset().0.into()), ("amount", amount.0)]).chain(price).collect(),
    )
}
