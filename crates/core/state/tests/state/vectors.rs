//! The files in tests/vectors, reproduced byte for byte, and the roots that docs/reference/state-root.md lists for them.

use keelhaul_clearing::{Seq, Transaction, files};
use keelhaul_state::{Hash, Serial, genesis_root};

fn read(path: &str) -> String {
    std::fs::read_to_string(format!("{}/../../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn assert_documented(state: &str, root: Hash) {
    let row = format!("| {state} | `{}` |", hex::encode(root));
    assert!(read("docs/reference/state-root.md").contains(&row), "the table lacks {row}");
}

#[test]
fn every_vector_gives_its_results_its_balances_and_its_root() {
    for name in ["basic", "limits", "stress-charge", "terms", "extremes", "level-2", "level-4"] {
        let [transactions, results, balances] = ["jsonl", "results", "balances"]
            .map(|extension| read(&format!("tests/vectors/{name}.{extension}")));
        let transactions: Vec<Transaction> =
            files::read_transactions(transactions.as_bytes()).map(Result::unwrap).collect();
        let mut serial = Serial::new();

        let outcomes: Vec<_> = (1..).map(Seq).zip(serial.execute_all(&transactions)).collect();
        let mut written = Vec::new();
        outcomes.iter().for_each(|&(seq, outcome)| files::write_result(&mut written, seq, outcome).unwrap());
        assert_eq!(String::from_utf8(written).unwrap(), results, "{name}");

        let mut written = Vec::new();
        for (account, asset, amount) in serial.state().balances() {
            files::write_balance(&mut written, account, asset, amount).unwrap();
        }
        assert_eq!(String::from_utf8(written).unwrap(), balances, "{name}");

        assert_documented(&format!("after `tests/vectors/{name}.jsonl`"), serial.root());
    }
}

#[test]
fn every_vector_gives_its_legs() {
    for name in ["basic", "limits", "stress-charge", "terms", "level-2", "level-4"] {
        let (mut serial, mut written) = (Serial::new(), Vec::new());
        let transactions = read(&format!("tests/vectors/{name}.jsonl"));
        for (seq, transaction) in (1..).map(Seq).zip(files::read_transactions(transactions.as_bytes())) {
            serial.execute_with_legs(&transaction.unwrap(), |leg| {
                files::write_leg(&mut written, seq, leg).unwrap()
            });
        }
        assert_eq!(
            String::from_utf8(written).unwrap(),
            read(&format!("tests/vectors/{name}.legs")),
            "{name}"
        );
    }
}

/// The state after a vector, and its results as a file.
fn run(name: &str) -> (Serial, String) {
    let (mut serial, mut results) = (Serial::new(), Vec::new());
    let transactions = read(&format!("tests/vectors/{name}.jsonl"));
    for (seq, transaction) in (1..).map(Seq).zip(files::read_transactions(transactions.as_bytes())) {
        files::write_result(&mut results, seq, serial.execute(&transaction.unwrap())).unwrap();
    }
    (serial, String::from_utf8(results).unwrap())
}

#[test]
fn the_vectors_of_the_later_levels_end_with_their_reserved_amounts() {
    for name in ["level-2", "level-4"] {
        let mut written = Vec::new();
        for (account, asset, amount) in run(name).0.state().reserved() {
            files::write_balance(&mut written, account, asset, amount).unwrap();
        }
        assert_eq!(String::from_utf8(written).unwrap(), read(&format!("tests/vectors/{name}.reserved")));
    }
}

#[test]
fn long_first_coupons_accrue_as_their_vector_says() {
    let (_, results) = run("level-2-long-coupon");
    assert_eq!(results, read("tests/vectors/level-2-long-coupon.results"));
}

#[test]
fn genesis_has_its_documented_root() {
    assert_documented("genesis", genesis_root());
}
