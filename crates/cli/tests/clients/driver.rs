//! Working a client in any language through the same commands, as broker 1 and with asset 1.
//!
//! A driver is a program that takes the path of a `cluster.json`, a timeout in seconds, and `wait` or `report` for what
//! to do about overload. Each line of its input is a tag and a command, and each line of its output is that tag and an
//! answer. Commands run side by side.
//!
//! | command | answers |
//! |---|---|
//! | `submit ID FROM TO AMOUNT...`, where `-` lets the client make the id; `resend` likewise | `ok SEQ...`, `replayed SEQ...`, `unknown ID`, `partly CODE COUNT` |
//! | `crowd CALLERS EACH FROM TO`: caller N, from 0, pays N at once with the others, and EACH times | how many payments got their own amount, and how many `malformed` |
//! | `try - FROM TO AMOUNT...`, a dry run | each status and its reason |
//! | `balance ACCOUNT` | the amount |
//! | `part ACCOUNT ASSET AFTER LIMIT ONLY`, with 0 for an option that is left out | the amount, or `unread` |
//! | `statement ACCOUNT` | the number of pages, the number of lines, and the closing balance |
//! | `lines ACCOUNT ORDER LIMIT` | the sequence number of each line of its statement; Go and Java only |
//! | `book SEQ SYMBOL` | as of that transaction: the number of accounts, the sum of all balances, and that of the asset's |
//! | `feed SEQ [GENERATION]` | each entry's sequence number, without end |
//! | `generation` | the name of the generation that last answered |
//! | `note REFERENCE COUNT`: COUNT transfers with that reference, each with its place as its memo | the memos of the entries that then have it |
//! | `agree ACCOUNT COUNT`: an order of 7 units, and COUNT instructions of 2 and reservations of 3 for account 0 | the sums of what is then instructed, pledged, ordered and reserved, and what the first instruction waits for |
//! | `unread` | the API's single calls that it does not offer as reads; Go and Java only |
//! | `renew GENERATION` | the key that replaces the client's |
//! | `why COMMAND...` | the message of that command's failure |
//!
//! In place of an amount, `date` is a `set_date`, and `range` a `fill_orders` of 1,000 accounts. `cut` is a payment whose memo
//! ends within a letter, which Rust cannot hold.
//!
//! Any command may also answer `refused CODE`, or `refused recovered GENERATION KEPT_THROUGH`.

use std::{
    collections::HashMap,
    env, fs,
    path::Path,
    process::Stdio,
    sync::{Mutex, OnceLock},
    thread,
    time::Duration,
};

use keelhaul_manifest::Manifest;
use tempfile::NamedTempFile;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::Command,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

use crate::{programs::find_or_skip, rust_driver, venue::TIMEOUT};

pub const CLIENTS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients");
const GO_DRIVER: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/go-driver");
const JAVA_COPY: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/java-driver");

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Language {
    Rust,
    Python,
    Java,
    Go,
}

impl Language {
    /// Those whose tools are installed. Their drivers are built when a run of the tests first calls this.
    pub fn all() -> &'static [Self] {
        static FOUND: OnceLock<Vec<Language>> = OnceLock::new();
        FOUND.get_or_init(|| {
            let tools = [(Self::Python, "python3"), (Self::Java, "mvn"), (Self::Go, "go")].into_iter();
            let found = tools.filter_map(|(language, tool)| {
                find_or_skip(&[tool], &format!("the {language:?} client")).map(|_| language)
            });
            let found = Vec::from_iter(found);
            once_in_a_run(|| {
                thread::scope(|scope| found.iter().for_each(|it| _ = scope.spawn(|| it.build())))
            });
            [Self::Rust].into_iter().chain(found).collect()
        })
    }

    fn build(self) {
        let line = match self {
            Self::Rust => return,
            Self::Python => "python3 -c 'import aiohttp'",
            // The guides' test builds in the client's own folder meanwhile, so this builds a copy.
            Self::Java => {
                r#"rm -rf "$0" && mkdir -p "$0/clients/java" && cp -R java/pom.xml java/src "$0/clients/java" &&
                ln -s "$PWD/../crates" "$0" && mvn --quiet --batch-mode --file "$0/clients/java" package"#
            }
            Self::Go => r#"go -C go build -o "$1" ./internal/driver"#,
        };
        let mut shell = std::process::Command::new("sh");
        let status = shell.args(["-c", line, JAVA_COPY, GO_DRIVER]).current_dir(CLIENTS).status().unwrap();
        assert!(status.success(), "the {self:?} client cannot be built; ./test installs what it needs");
    }

    fn command(self) -> Command {
        let classes =
            format!("{JAVA_COPY}/clients/java/target/*:{JAVA_COPY}/clients/java/target/test-classes");
        let words = match self {
            Self::Rust => unreachable!("the Rust client runs in this process"),
            Self::Python => ["python3", "-B", "python/tests/driver.py"].as_slice(),
            Self::Java => &["java", "--class-path", &classes, "Driver"],
            Self::Go => &[GO_DRIVER],
        };
        let mut command = Command::new(words[0]);
        command.args(&words[1..]).current_dir(CLIENTS).env("PYTHONPATH", "python/src");
        command
    }
}

/// Under nextest each test is a process, and the others wait while the first one builds.
fn once_in_a_run(build: impl FnOnce()) {
    let stamp = Path::new(env!("CARGO_TARGET_TMPDIR")).join("drivers-built-in");
    let lock = fs::File::create(stamp.with_extension("lock")).unwrap();
    lock.lock().unwrap();
    let run = env::var("NEXTEST_RUN_ID").unwrap_or_else(|_| rand::random::<u64>().to_string());
    if !fs::read_to_string(&stamp).is_ok_and(|last| last == run) {
        build();
        fs::write(stamp, run).unwrap();
    }
}

/// A command, and where its answers go.
pub type Order = (String, UnboundedSender<String>);

/// One client. It ends when the last clone is dropped.
#[derive(Clone)]
pub struct Driver {
    pub language: Language,
    orders: UnboundedSender<Order>,
}

/// The answers to one command.
pub struct Answers(UnboundedReceiver<String>, String);

impl Answers {
    pub async fn next(&mut self) -> String {
        let answer = tokio::time::timeout(2 * TIMEOUT, self.0.recv()).await.ok().flatten();
        answer.unwrap_or_else(|| panic!("no answer to {}", self.1))
    }
}

impl Driver {
    /// A client that waits out overload, and does not give up.
    pub fn patient(language: Language, manifest: &Manifest) -> Self {
        Self::start(language, manifest, TIMEOUT, true)
    }

    pub fn start(
        language: Language,
        manifest: &Manifest,
        timeout: Duration,
        waits_out_overload: bool,
    ) -> Self {
        let (orders, received) = unbounded_channel();
        if language == Language::Rust {
            tokio::spawn(rust_driver::serve(manifest.clone(), timeout, waits_out_overload, received));
        } else {
            let file = NamedTempFile::new().unwrap();
            serde_json::to_writer(&file, manifest).unwrap();
            let mut command = language.command();
            command.arg(file.path()).arg(timeout.as_secs().to_string());
            command.arg(if waits_out_overload { "wait" } else { "report" });
            tokio::spawn(converse(command, file, received));
        }
        Self { language, orders }
    }

    /// A patient client in a process of its own, with this cluster file and these variables.
    #[allow(dead_code, reason = "the benchmarks share this file")]
    pub fn in_process(language: Language, cluster_file: &[u8], variables: &[(&str, &str)]) -> Self {
        let ((orders, received), file) = (unbounded_channel(), NamedTempFile::new().unwrap());
        std::fs::write(&file, cluster_file).unwrap();
        let mut command = language.command();
        command
            .arg(file.path())
            .args([&TIMEOUT.as_secs().to_string(), "wait"])
            .envs(variables.iter().copied());
        tokio::spawn(converse(command, file, received));
        Self { language, orders }
    }

    pub fn send(&self, command: impl ToString) -> Answers {
        let (answers, received) = unbounded_channel();
        let about = format!("`{:.100}` from {:?}", command.to_string(), self.language);
        self.orders
            .send((command.to_string(), answers))
            .unwrap_or_else(|_| panic!("the driver has ended: {about}"));
        Answers(received, about)
    }

    pub async fn ask(&self, command: impl ToString) -> String {
        self.send(command).next().await
    }
}

async fn converse(mut command: Command, _cluster_file: NamedTempFile, mut orders: UnboundedReceiver<Order>) {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let (mut input, mut lines) =
        (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()).lines());
    let askers = Mutex::new(HashMap::<String, UnboundedSender<String>>::new());
    let tell = async {
        for tag in 0.. {
            let Some((command, answers)) = orders.recv().await else { break };
            askers.lock().unwrap().insert(tag.to_string(), answers);
            input.write_all(format!("{tag} {command}\n").as_bytes()).await.unwrap();
        }
    };
    let listen = async {
        while let Some(line) = lines.next_line().await.unwrap() {
            let (tag, answer) = line.split_once(' ').unwrap();
            _ = askers.lock().unwrap()[tag].send(answer.to_owned());
        }
    };
    tokio::select! { () = tell => {}, () = listen => {} }
}
