//! Merging and building give what a state makes of the same writes, and no bytes make a reader panic.

use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, Authority, BrokerId, Packed, Packer, Shard, Write, execute,
};
use keelhaul_image::{
    Builder, Piece, Section, Split, Spool, append_unreplaced, merge, pieces_of, sift_accounts, writes_in,
};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Recording, State};
use keelhaul_workload::conflict;

fn random_writes(seed: u64) -> Vec<Write> {
    let (mut state, mut runner, mut writes) = (State::genesis(Shard::WHOLE), Runner::new(), Vec::new());
    let make = [conflict::random, conflict::level_2, conflict::level_4][seed as usize % 3];
    for transaction in make(seed, 1500) {
        let mut recording = Recording::new(&mut state, |write: &Write| writes.push(write.clone()));
        execute(&transaction, &mut recording, &mut runner);
    }
    writes
}

/// One partition with many accounts, up to the highest id, and one whose balances fill several pieces.
fn bulky_writes() -> Vec<Write> {
    let (wide, record) =
        (AccountId(u32::MAX - 1), Account { broker: BrokerId(u16::MAX), class: 255, frozen: true });
    let mut writes = vec![Write::Accounts { first: wide, count: 1, record }];
    for round in 1..60_000_u32 {
        let (first, asset) = (AccountId(round << 12 | 0xff0), AssetId(round.wrapping_mul(0x9e37_79b9)));
        let (amount, earlier) =
            (Amount(u64::from(round) << (round % 40)), (round / 3).wrapping_mul(0x9e37_79b9));
        writes.extend([
            Write::Accounts { first, count: 2, record: Account::default() },
            Write::Credit { first, count: 2, asset, amount },
            Write::Balance { account: wide, asset, amount },
            Write::Balance { account: wide, asset: AssetId(earlier), amount: Amount((round % 2).into()) },
        ]);
        let record = (round % 7 > 0).then(|| Box::new(Authority::UNLIMITED));
        writes.push(Write::Authority { account: wide, broker: BrokerId(round as u16 % 9000), record });
    }
    writes
}

fn state_after(writes: &[Write], shard: Shard) -> State {
    let mut state = State::genesis(shard);
    state.apply_all(writes.iter().cloned());
    state
}

fn each_case() -> impl Iterator<Item = Vec<Write>> {
    (0..8).map(random_writes).chain([bulky_writes()])
}

/// The sections, after each of the first rounds of writes was merged in, and the others laid on top.
fn layered(writes: &[Write], merged_rounds: usize) -> Vec<(Section, Vec<Piece>)> {
    let mut sections = Vec::from_iter(Section::of(Shard::WHOLE).map(|section| (section, Vec::new())));
    for (round, writes) in writes.chunks(writes.len().div_ceil(5)).enumerate() {
        let split = Split::new([(&Packed::from_iter(writes), &Packed::default())], 256);
        for (section, pieces) in &mut sections {
            let mut kept = Packer::default();
            append_unreplaced(split.of(*section), &mut kept);
            pieces.push(Piece::Writes(if round % 2 == 0 { kept.take() } else { split.of(*section).clone() }));
            if round < merged_rounds {
                *pieces = merge(*section, pieces).unwrap();
            }
        }
    }
    sections
}

#[test]
fn only_writes_that_a_later_one_replaces_are_dropped() {
    let (account, asset, broker) = (AccountId(9), AssetId(7), BrokerId(7));
    let balance = |amount| Write::Balance { account, asset, amount: Amount(amount) };
    let authority = |record: Option<_>| Write::Authority { account, broker, record: record.map(Box::new) };
    let credit = Write::Credit { first: account, count: 1, asset, amount: Amount(1) };
    let writes = [
        balance(1),
        balance(2),
        credit,
        authority(Some(Authority::UNLIMITED)),
        balance(4),
        balance(5),
        authority(None),
    ];
    let mut kept = Packer::default();
    append_unreplaced(&Packed::from_iter(&writes), &mut kept);
    assert_eq!(kept.take(), Packed::from_iter([1, 2, 5, 6].map(|place| &writes[place])));

    for writes in each_case() {
        append_unreplaced(&Packed::from_iter(&writes), &mut kept);
        let fewer = Vec::from_iter(kept.take().iter());
        assert!(state_after(&fewer, Shard::WHOLE).writes().eq(state_after(&writes, Shard::WHOLE).writes()));
    }
}

#[test]
fn sifting_gives_just_the_accounts_that_are_wanted() {
    for (merged_rounds, writes) in each_case().enumerate() {
        let (whole, mut sifted) = (state_after(&writes, Shard::WHOLE), State::genesis(Shard::WHOLE));
        let is_wanted = |account: &AccountId| account.0 % 3 != 1;
        let opened = whole.writes().filter_map(|write| match write {
            Write::Accounts { first, .. } => Some(first),
            _ => None,
        });
        let mut wanted = Vec::from_iter(opened.chain([AccountId(777_777)]).filter(is_wanted));
        wanted.sort_unstable();
        for (section, pieces) in layered(&writes, merged_rounds % 5) {
            let own = wanted.iter().copied().filter(|it| section == Section::Partition(it.partition()));
            sift_accounts(&mut sifted, &pieces, &Vec::from_iter(own)).unwrap();
        }
        let kept = whole.writes().filter(|write| match write {
            Write::Accounts { first: account, .. }
            | Write::Balance { account, .. }
            | Write::Authority { account, .. } => is_wanted(account),
            _ => false,
        });
        assert!(sifted.writes().skip(sifted.catalog_writes().count()).eq(kept));
    }
}

#[test]
fn merging_gives_the_one_image_of_the_state() {
    for writes in each_case() {
        let (state, sections) = (state_after(&writes, Shard::WHOLE), layered(&writes, 5));
        assert!(sections.iter().all(|(section, pieces)| *pieces == pieces_of(&state, *section)));
        let listed = Vec::from_iter(sections.iter().flat_map(|(_, it)| it).map(|it| writes_in(it).unwrap()));
        assert!(listed.iter().flat_map(Packed::iter).eq(state.writes()));
    }
}

#[test]
fn an_image_and_its_layers_build_any_shard_on_any_number_of_threads() {
    for writes in each_case() {
        let sections = layered(&writes, 3);
        for (shard, threads) in [(Shard::WHOLE, 0), (Shard::WHOLE, 3), (Shard { index: 0, count: 3 }, 2)] {
            let mut builder = Builder::new(shard, threads);
            for (section, pieces) in sections.iter().filter(|(section, _)| section.is_of(shard)) {
                pieces.iter().for_each(|piece| builder.push(*section, piece.clone()).unwrap());
            }
            assert!(builder.finish().unwrap().writes().eq(state_after(&writes, shard).writes()));
        }
    }
}

#[test]
fn a_spool_lists_the_balances_in_order_however_little_memory_it_has() {
    for writes in each_case() {
        for memory_bytes in [writes.len() / 2, usize::MAX] {
            let mut spool = Spool::new(tempfile::tempfile().unwrap(), memory_bytes);
            writes.chunks(writes.len() / 50).for_each(|writes| spool.push(&writes.iter().collect()).unwrap());
            let (count, balances) = spool.balances().unwrap();
            let balances = Vec::from_iter(balances.map(Result::unwrap));
            assert_eq!(balances.len() as u64, count);
            assert!(balances.into_iter().eq(state_after(&writes, Shard::WHOLE).balances()));
        }
    }
}

#[test]
fn forged_accounts_are_refused_or_are_just_what_the_state_then_shows() {
    let state = state_after(&random_writes(2), Shard::WHOLE);
    let (catalog, section) = (pieces_of(&state, Section::Catalog), Section::Partition(0));
    let Piece::Accounts(census, bytes) = &pieces_of(&state, section)[0] else { panic!("account 0 is open") };
    let plain = zstd::bulk::decompress(bytes, 1 << 20).unwrap();
    let mut taken_count = 0;
    for bit in 0..plain.len().min(200) * 8 {
        let mut forged = plain.clone();
        forged[bit / 8] ^= 1 << (bit % 8);
        let forged = Piece::Accounts(*census, zstd::bulk::compress(&forged, 1).unwrap().into());
        let mut builder = Builder::distrustful(0);
        catalog.iter().for_each(|piece| builder.push(Section::Catalog, piece.clone()).unwrap());
        if let Ok(built) = builder.push(section, forged.clone()).and_then(|()| builder.finish()) {
            assert!(built.partition_writes(0).eq(writes_in(&forged).unwrap().iter()));
            taken_count += 1;
        }
    }
    assert!((1..plain.len().min(200) * 8).contains(&taken_count));
}
