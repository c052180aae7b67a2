//! Long streams: how small they get, and that the bytes never change.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Operation, Price, Transaction, files,
};
use keelhaul_codec::{Decoder, Encoder, VERSION};
use keelhaul_workload::{Params, Workload};

/// Encodes a stream, checks that it decodes, and gives the blocks back to back.
fn round_trip(stream: impl Iterator<Item = Transaction>) -> Vec<u8> {
    let (mut encoder, mut decoder, mut bytes) = (Encoder::new(), Decoder::new(), Vec::new());
    for transactions in stream.collect::<Vec<_>>().chunks(1_024) {
        let block = encoder.encode(transactions);
        assert!(decoder.decode(&block).unwrap() == transactions, "a block came back changed");
        bytes.extend(block);
    }
    bytes
}

/// Trades and transfers whose ids are below `ids`. They depend on no generator that might change.
fn scattered(ids: u32) -> impl Iterator<Item = Transaction> {
    (0_u32..).map(move |number| {
        let hash = blake3::hash(&number.to_le_bytes());
        let word = |index: usize| u32::from_le_bytes(hash.as_bytes().as_chunks().0[index]);
        let (from, to, asset) = (AccountId(word(0) % ids), AccountId(word(1) % ids), AssetId(word(2) % ids));
        let (amount, price) =
            (Amount((word(3) >> (word(4) % 32)).into()), Price(u64::from(word(5) % 50) * 100));
        let movement = match word(6) % 2 {
            0 => Movement::Transfer { from, to, asset, amount },
            _ => Movement::Trade { buyer: to, seller: from, asset, quantity: amount, price },
        };
        Transaction { by: BrokerId((from.0 / 100) as u16), operation: Operation::Move(movement) }
    })
}

#[test]
fn close_traffic_fits_the_ledgers_budget_even_while_the_model_is_young() {
    const TRANSACTIONS: usize = 300_000;
    let workload = Workload::new(Params::named("close", 3_000_000, 99));
    let bytes = round_trip(workload.setup().chain(workload.traffic().take(TRANSACTIONS)));
    assert!(bytes.len() <= TRANSACTIONS * 63 / 10, "{} bytes", bytes.len());
}

#[test]
fn the_depository_costs_no_more_than_its_trades_would_at_once() {
    let [national, depository] = ["national", "depository"]
        .map(|name| round_trip(Workload::new(Params::named(name, 100_000, 99)).traffic().take(50_000)).len());
    assert!(depository < national, "{depository} bytes against {national}");
}

#[test]
fn operations_of_the_later_levels_come_back_whatever_their_fields_hold() {
    let sound =
        [keelhaul_workload::conflict::level_2(1, 20_000), keelhaul_workload::conflict::level_4(1, 10_000)]
            .concat();
    let altered = sound.iter().enumerate().filter_map(|(number, transaction)| {
        let mut bytes = postcard::to_stdvec(transaction).unwrap();
        let place = number % bytes.len();
        bytes.splice(place..place, std::iter::repeat_n(0xff, number % 10));
        postcard::from_bytes(&bytes).ok()
    });
    round_trip(sound.iter().cloned().chain(altered));
}

#[test]
fn ids_that_overflow_the_tables_still_come_back() {
    round_trip(scattered(u32::MAX).take(300_000));
}

/// Blocks on a ledger must decode for ever. If this fails, undo the change, or raise `VERSION` and keep
/// the old model for reading.
#[test]
fn this_version_makes_these_bytes_on_every_machine() {
    let vector = files::read_transactions(&include_bytes!("../../../../tests/vectors/basic.jsonl")[..]);
    let bytes = round_trip(vector.map(Result::unwrap).chain(scattered(2_000).take(20_000)));
    assert_eq!((VERSION, &blake3::hash(&bytes).to_hex()[..16]), (2, "d4e1997ba19e1a8e"));
}

#[test]
fn this_version_makes_these_bytes_of_level_2() {
    let vector = files::read_transactions(&include_bytes!("../../../../tests/vectors/level-2.jsonl")[..]);
    assert_eq!(&blake3::hash(&round_trip(vector.map(Result::unwrap))).to_hex()[..16], "62f8bdd612883011");
}

#[test]
fn this_version_makes_these_bytes_of_level_4() {
    let vector = files::read_transactions(&include_bytes!("../../../../tests/vectors/level-4.jsonl")[..]);
    assert_eq!(&blake3::hash(&round_trip(vector.map(Result::unwrap))).to_hex()[..16], "7287ef6eecd93b7a");
}
