//! `keelhaul iso20022`. Prowide's library writes the messages, and reads the answers.

mod day;
mod kills;
mod others;
mod recoveries;
mod refusals;
mod resends;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    path::PathBuf,
    process::{Child, ChildStdout, Command, Stdio},
    time::Instant,
};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{PROGRAM, TIMEOUT, Venue, open_day::issue, programs::find_or_skip};

const BOND: &str = "DE0001102580";
const FUND: &str = "LU0292096186";

/// `tests/iso20022/BackOffice.java`.
struct Prowide(Child, BufReader<ChildStdout>);

impl Prowide {
    fn start() -> Option<Self> {
        find_or_skip(&["mvn"], "ISO 20022")?;
        let (folder, scratch) =
            (concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/iso20022"), TempDir::new().unwrap());
        let line = r#"mvn --quiet --batch-mode dependency:build-classpath -Dmdep.outputFile="$0" >&2 &&
            exec java -XX:TieredStopAtLevel=1 --class-path "$(cat "$0")" BackOffice.java"#;
        let mut shell = Command::new("sh");
        shell.args(["-c", line]).arg(scratch.path().join("classpath")).current_dir(folder);
        let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        let mut prowide = Self(child, answers);
        prowide.write(&delivery("first"), json!({}));
        Some(prowide)
    }

    fn ask(&mut self, order: Value) -> Value {
        writeln!(self.0.stdin.as_mut().unwrap(), "{order}").unwrap();
        let mut line = String::new();
        self.1.read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap_or_else(|_| panic!("Prowide failed at {order}"))
    }

    /// A change to `null` leaves a field out.
    fn write(&mut self, message: &Value, changes: Value) -> String {
        let mut order = message.as_object().unwrap().clone();
        order.extend(changes.as_object().unwrap().clone());
        order.retain(|_, value| !value.is_null());
        self.ask(order.into()).as_str().unwrap().to_owned()
    }

    fn read(&mut self, xml: &str) -> Vec<String> {
        serde_json::from_value(self.ask(json!({"read": xml}))).unwrap()
    }
}

impl Drop for Prowide {
    fn drop(&mut self) {
        _ = (self.0.kill(), self.0.wait());
    }
}

/// Broker 1's half of a trade.
fn delivery(trade: &str) -> Value {
    json!({"write": "sese.023", "side": "DELI", "tx": format!("S-{trade}"), "common": trade, "account": "10", "other": "20",
           "isin": BOND, "face": "5000", "amount": "4956.25", "date": "2028-01-14"})
}

/// Broker 2's.
fn receipt(trade: &str) -> Value {
    json!({"write": "sese.023", "side": "RECE", "tx": format!("B-{trade}"), "common": trade, "account": "20", "other": "10",
           "isin": BOND, "face": "5000", "amount": "4956.25", "date": "2028-01-14"})
}

/// On 2028-01-14, account 10 has the bond and the fund, and account 20 has cash. The bond pays a coupon the next day.
async fn venue() -> Venue {
    list(Venue::empty()).await
}

async fn list(venue: Venue) -> Venue {
    let venue = venue.fund().await.at_level(4).await;
    let txs = [
        json!({"op": "set_decimals", "asset": 1, "decimals": 2}),
        json!({"op": "set_tolerance", "asset": 1, "amount": 25}),
        json!({"op": "list_asset", "asset": 2, "symbol": BOND, "kind": "bond", "cash": 1, "issuer": 19, "price": 1_000_000,
               "fee_bps": 2, "coupon_bps": 400, "frequency": 2, "maturity": "2030-01-15"}),
        json!({"op": "list_asset", "asset": 3, "symbol": FUND, "kind": "fund", "cash": 1, "issuer": 19, "price": 1, "decimals": 3}),
        issue(1, 20, 1 << 40),
        issue(2, 10, 1_000_000_000),
        issue(3, 10, 4_000),
    ];
    venue.apply(&txs).await;
    venue
}

/// One broker's folders.
struct Desk {
    broker: u16,
    cluster: PathBuf,
    dir: TempDir,
}

impl Desk {
    fn new(venue: &Venue, broker: u16) -> Self {
        let dir = TempDir::new().unwrap();
        ["in", "out"].iter().for_each(|it| fs::create_dir(dir.path().join(it)).unwrap());
        Self { broker, cluster: venue.dir.path().join("cluster.json"), dir }
    }

    fn command(&self) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(["iso20022", "--inbox", "in", "--outbox", "out", "--as", &self.broker.to_string()]);
        command.arg("--cluster").arg(&self.cluster).current_dir(&self.dir).stdout(Stdio::null());
        command
    }

    fn send(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.dir.path().join("in").join(name), bytes).unwrap();
    }

    /// Empties the outbox, and gives each file's name and text.
    fn collect(&self) -> Vec<(String, String)> {
        let take = |file: fs::DirEntry| {
            let xml = fs::read_to_string(file.path()).unwrap();
            fs::remove_file(file.path()).unwrap();
            (file.file_name().into_string().unwrap(), xml)
        };
        fs::read_dir(self.dir.path().join("out")).unwrap().map(|it| take(it.unwrap())).collect()
    }

    /// Runs the command until it has written so many answers, and at least once.
    fn answers(&self, count: usize) -> Vec<(String, String)> {
        let (mut answers, began) = (Vec::new(), Instant::now());
        loop {
            assert!(self.command().arg("--once").status().unwrap().success());
            answers.extend(self.collect());
            if answers.len() >= count || began.elapsed() > TIMEOUT {
                answers.sort();
                return answers;
            }
        }
    }

    /// Each of these describes one of the answers, by parts of its fields between bars, and there is no other.
    #[track_caller]
    fn expect(&self, prowide: &mut Prowide, wanted: &[&str]) {
        let read = |(_, xml): (_, String)| prowide.read(&xml).join("\n") + "\n";
        let mut answers = Vec::from_iter(self.answers(wanted.len()).into_iter().map(read));
        for parts in wanted {
            let place = answers.iter().position(|answer| parts.split('|').all(|part| answer.contains(part)));
            answers.remove(place.unwrap_or_else(|| panic!("no {parts} among\n{}", answers.join("\n"))));
        }
        assert!(answers.is_empty(), "there are also\n{}", answers.join("\n"));
    }
}
