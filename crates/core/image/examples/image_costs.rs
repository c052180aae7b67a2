//! What a book's image costs: its size, sorting writes into layers, merging those, and loading.
//!
//!     cargo run --release -p keelhaul-image --example image_costs -- --workload national --accounts 30000000 --ruled-percent 0

use std::time::{Duration, Instant};

use clap::Parser;
use itertools::Itertools;
use keelhaul_clearing::{Amount, PARTITIONS, Packed, Packer, Shard, Write, execute};
use keelhaul_image::{Builder, Piece, Section, Split, core_count, in_pieces, merge, side_by_side, writes_in};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Recording, State};
use keelhaul_workload::{Name, Params, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// About as many as an archive sorts at a time.
const SPLIT_TRANSACTIONS: usize = 4000;

#[derive(Parser)]
struct Flags {
    #[arg(long)]
    workload: Name,
    #[command(flatten)]
    params: Params,
    /// How many transactions follow the set-up, in layers
    #[arg(long, default_value_t = 4_000_000)]
    txs: usize,
    /// Give each balance of the image 32 random bits, since a workload's are all alike
    #[arg(long)]
    varied: bool,
}

type Sections = Vec<(Section, Vec<Piece>)>;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    println!("{what}: {:.2} s", began.elapsed().as_secs_f64());
    result
}

fn show_size(what: &str, sections: &Sections) {
    let pieces = || sections.iter().flat_map(|(_, pieces)| pieces);
    let size = |piece: &Piece| {
        if let Piece::Accounts(_, bytes) = piece { bytes.len() as u64 } else { piece.weight() }
    };
    let [stored, plain] =
        [pieces().map(size).sum::<u64>(), pieces().map(Piece::weight).sum()].map(|it| it / 1_000_000);
    println!("{what}: {stored} MB, or about {plain} as writes");
}

fn image_of(state: &State, section: Section, is_varied: bool) -> Vec<Piece> {
    let (Section::Partition(number), true) = (section, is_varied) else {
        return keelhaul_image::pieces_of(state, section);
    };
    let vary = |write| match write {
        Write::Balance { account, asset, .. } => {
            let key = (u64::from(account.0) << 32 | u64::from(asset.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            Write::Balance {
                account,
                asset,
                amount: Amount(1 + ((key ^ key >> 29).wrapping_mul(key | 1) >> 32)),
            }
        }
        other => other,
    };
    merge(section, &in_pieces(state.partition_writes(number).map(vary))).expect("these are plain writes")
}

fn merge_through_state(section: Section, lists: &[Packed<Write>]) -> Vec<Piece> {
    let index = if let Section::Partition(number) = section { number } else { 0 };
    let mut state = State::genesis(Shard { index, count: PARTITIONS });
    lists.iter().for_each(|writes| state.apply_all(writes.iter()));
    in_pieces(state.writes())
}

fn main() -> std::io::Result<()> {
    let Flags { workload: name, params, txs, varied } = Flags::parse();
    let (workload, mut state, mut runner) =
        (Workload::new(Params { name, ..params }), State::genesis(Shard::WHOLE), Runner::new());
    timed("the set-up", || workload.setup().for_each(|it| _ = execute(&it, &mut state, &mut runner)));
    let (names, threads) = (Vec::from_iter(Section::of(Shard::WHOLE)), core_count());
    let mut sections: Sections = timed(&format!("the image of a state, on {threads} threads"), || {
        side_by_side(&names, threads, |&section| (section, image_of(&state, section, varied))).collect()
    });
    show_size("the image", &sections);

    let blocks =
        Vec::from_iter(workload.traffic().take(txs).chunks(SPLIT_TRANSACTIONS).into_iter().map(|block| {
            let mut writes = Packer::default();
            let mut recording = Recording::new(&mut state, |write: &Write| writes.push_write(write));
            block.for_each(|transaction| _ = execute(&transaction, &mut recording, &mut runner));
            writes.take()
        }));
    drop(state);
    let mut layers = Vec::from_iter(names.iter().map(|_| Packer::default()));
    timed("sorting the writes by section", || {
        for split in blocks.into_iter().map(|writes| Split::new([(&writes, &Default::default())], PARTITIONS))
        {
            names.iter().zip(&mut layers).for_each(|(&section, layer)| layer.append(split.of(section)));
        }
    });
    sections
        .iter_mut()
        .zip(layers)
        .for_each(|((_, pieces), mut layer)| pieces.push(Piece::Writes(layer.take())));
    show_size("with its layers", &sections);

    for _ in 0..3 {
        timed("merging, on one thread", || {
            sections.iter().try_for_each(|(it, pieces)| merge(*it, pieces).map(drop))
        })?;
    }
    for _ in 0..3 {
        let mut total = Duration::ZERO;
        for (section, pieces) in &sections {
            let lists = pieces.iter().map(writes_in).collect::<Result<Vec<_>, _>>()?;
            let began = Instant::now();
            merge_through_state(*section, &lists);
            total += began.elapsed();
        }
        println!("merging as 0.4 does: {:.2} s", total.as_secs_f64());
    }
    for threads in [threads, threads, threads, 1] {
        timed(&format!("loading, on {threads}"), || {
            let mut builder = Builder::new(Shard::WHOLE, threads);
            for (section, pieces) in &sections {
                pieces.iter().try_for_each(|piece| builder.push(*section, piece.clone()))?;
            }
            builder.finish()
        })?;
    }
    Ok(())
}
