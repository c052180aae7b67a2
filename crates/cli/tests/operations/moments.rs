//! The commands that read the book as of one moment, against one-at-a-time execution.

use std::{
    fs::{self, File},
    process::Command,
};

use keelhaul_clearing::{BrokerId, Transaction, View, files};
use keelhaul_node::Options;
use keelhaul_state::Serial;
use parquet::{file::reader::SerializedFileReader, record::RowAccessor};
use tempfile::TempDir;

use crate::{
    PROGRAM,
    broker::{Broker, Connection},
    kept_venues::{recover_from_store, unpack},
    node,
    process::{failure, keelhaul},
    start,
};

fn log_of(dir: &TempDir) -> Vec<Transaction> {
    keelhaul(dir, "export log log --cluster cluster.json");
    files::read_lines(&fs::read(dir.path().join("log")).unwrap()[..])
        .map(|line| line.unwrap().transaction)
        .collect()
}

/// Runs a command that writes a file, and gives its moment and its rows as they would be in CSV.
fn read(dir: &TempDir, command: &str, name: &str) -> (usize, Vec<String>) {
    let arguments = command.split(' ').chain([name, "--cluster", "cluster.json"]);
    let output = Command::new(PROGRAM).args(arguments).current_dir(dir).output().unwrap();
    let (said, path) = (String::from_utf8(output.stderr).unwrap(), dir.path().join(name));
    let at =
        said.split_once("as of transaction ").expect(&said).1.split('.').next().unwrap().parse().unwrap();
    if name.ends_with(".parquet") {
        let rows = SerializedFileReader::new(File::open(path).unwrap()).unwrap().into_iter().map(|row| {
            let row = row.unwrap();
            let field = |place| row.get_long(place).map(|it| it.to_string()).unwrap_or_default();
            Vec::from_iter((0..row.len()).map(field)).join(",")
        });
        return (at, rows.collect());
    }
    let text = fs::read_to_string(path).unwrap();
    let rows = if name.ends_with(".csv") {
        text.strip_prefix("account,asset,amount,mark\n").unwrap()
    } else {
        &text
    };
    (at, rows.lines().map(|line| line.replace(' ', ",").replace('-', "")).collect())
}

fn due(log: &[Transaction], broker: u16, only: Option<u32>) -> Vec<String> {
    let mut serial = Serial::new();
    serial.execute_all(log);
    let state = serial.state();
    let carries = |account| broker == 0 || state.account(account).unwrap().broker == BrokerId(broker);
    let wanted = state
        .balances()
        .filter(|&(account, asset, _)| carries(account) && only.is_none_or(|it| it == asset.0));
    let rows = wanted.map(|(account, asset, amount)| {
        let mark = state.asset(asset).unwrap().listing.security.map(|it| it.price.to_string());
        format!("{account},{asset},{amount},{}", mark.unwrap_or_default())
    });
    rows.collect()
}

#[test]
fn positions_and_holders_are_exact_under_load_while_archives_are_killed() {
    let dir = TempDir::new().unwrap();
    let mut cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
    let (mut trader, watcher) = (Broker::new(&cluster.manifest()), Connection::new(&cluster.manifest()));
    let mut answers = Vec::new();
    trader.trade_during(|traffic| {
        crate::until("the book is set up", || watcher.status().executed > 6_000);
        for (archive, name) in [("archive-0", "out"), ("archive-1", "out.csv"), ("archive-2", "out.parquet")]
        {
            cluster.kill(node(archive)).unwrap();
            let past = watcher.status().executed * 3 / 4;
            answers.push((read(&dir, "positions --marks", name), 0, None));
            answers.push((read(&dir, "positions --marks --as 1", name), 1, None));
            cluster.restart(node(archive)).unwrap();
            answers.push((read(&dir, &format!("holders 1 --marks --at {past}"), name), 0, Some(1)));
            traffic.flows();
        }
    });
    let log = log_of(&dir);
    for ((at, rows), broker, asset) in answers {
        assert!(
            !rows.is_empty() && rows == due(&log[..at], broker, asset),
            "at {at}, for {broker}, of {asset:?}"
        );
    }
}

#[test]
fn a_history_from_0_4_is_read_at_any_moment_before_and_after_a_recovery() {
    let dir = unpack(&keelhaul_golden::folder().join("venue-0.4.0.tar.gz"));
    for is_recovered in [false, true] {
        if is_recovered {
            recover_from_store(&dir);
        } else {
            crate::kept_venues::migrate(&dir);
        }
        let _cluster = start(&dir, Options { slot_ms: Some(120), ..Options::default() });
        let log = log_of(&dir);
        read(&dir, "positions", "all");
        assert!(fs::read(dir.path().join("all")).unwrap() == fs::read(dir.path().join("balances")).unwrap());
        for at in [0, 150, 777] {
            let positions = read(&dir, &format!("positions --marks --as 2 --at {at}"), "out.parquet");
            assert_eq!(positions, (at, due(&log[..at], 2, None)));
            assert_eq!(
                read(&dir, &format!("holders 2 --marks --at {at}"), "out"),
                (at, due(&log[..at], 0, Some(2)))
            );
        }
        assert_eq!(read(&dir, "accounts --at 3", "out").1, ["0,0", "1,2", "2,3"]);
        let early = ["positions", "all", "--date", "2199-01-01", "--cluster", "cluster.json"];
        assert!(failure(Command::new(PROGRAM).args(early).current_dir(&dir)).contains("has not closed yet"));
    }
}
