//! How one broker reaches the cluster.

use std::{sync::Arc, time::Duration};

use keelhaul_clearing::{AccountId, Noted};
use keelhaul_client::{Client, Failure, Options, Part, Results, Stream};
use keelhaul_manifest::Manifest;
use tokio::runtime::Runtime;

use crate::{Trial, plain_calls::PlainCalls, report::MISS_LATENCY};

/// The most that a broker may read at once. Of a wider account, a session reads that first page.
const READ_BALANCES: u32 = 100_000;

/// How requests travel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Protocol {
    /// The Rust client's long-lived sessions, with an id for each request
    #[default]
    Session,
    /// The same with a stream for each broker
    Streams,
    /// One plain gRPC call for each request
    Grpc,
    /// One plain HTTP call for each request, from a pool of connections that grows as needed
    Http,
}

/// A key, and the connections that it uses. Clones share them.
#[derive(Clone)]
pub(crate) enum Connections {
    Session(Client),
    Plain(Arc<PlainCalls>),
}

impl Connections {
    fn open(manifest: &Manifest, protocol: Protocol, key: &str) -> anyhow::Result<Self> {
        let options = Options { key: key.to_owned(), ..Options::of(manifest) };
        Ok(match protocol {
            // The load does its own lingering, for a tick.
            Protocol::Session | Protocol::Streams => Self::Session(Client::new(Options {
                timeout: MISS_LATENCY,
                linger: Duration::ZERO,
                ..options
            })?),
            Protocol::Grpc => Self::Plain(PlainCalls::grpc(&options)?.into()),
            Protocol::Http => Self::Plain(PlainCalls::http(&options)?.into()),
        })
    }

    fn with_key(&self, key: &str) -> anyhow::Result<Self> {
        Ok(match self {
            Self::Session(client) => Self::Session(client.with_key(key)),
            Self::Plain(calls) => Self::Plain(calls.with_key(key)?.into()),
        })
    }

    /// For each lane, the connections of each of the manifest's keys. A broker has its own, which all lanes use. If
    /// they are shared, each lane has one set for all brokers. If not, the brokers are dealt out to any `homes`.
    pub fn of_lanes(trial: &Trial<'_>, homes: &[Runtime]) -> anyhow::Result<Vec<Vec<Self>>> {
        let keys = trial.manifest.keys.range(..=trial.source.last_broker()).map(|(_, key)| key.as_str());
        let open = |key: &str| Self::open(trial.manifest, trial.protocol, key);
        if !trial.shares_connections {
            let mut homes = homes.iter().cycle();
            let open_at_home = |key| {
                let _context = homes.next().map(Runtime::enter);
                open(key)
            };
            return Ok(vec![keys.map(open_at_home).collect::<Result<_, _>>()?; trial.lanes as usize]);
        }
        let of_lane = |_| {
            let shared = open(&Options::of(trial.manifest).key)?;
            keys.clone().map(|key| shared.with_key(key)).collect()
        };
        (0..trial.lanes).map(of_lane).collect()
    }
}

/// One lane's way to act as one broker.
pub(crate) enum Broker {
    Session(Client, Option<Stream>),
    Plain(Arc<PlainCalls>),
}

impl Broker {
    pub fn new(connections: Connections, protocol: Protocol) -> Self {
        match connections {
            Connections::Session(client) => {
                let stream = (protocol == Protocol::Streams).then(|| client.new_stream());
                Self::Session(client, stream)
            }
            Connections::Plain(calls) => Self::Plain(calls),
        }
    }

    pub fn submit(&self, transactions: Noted, done: impl FnOnce(Result<Results, Failure>) + Send + 'static) {
        match self {
            Self::Session(client, None) => client.submit_noted_then(transactions, done),
            Self::Session(_, Some(stream)) => stream.submit_noted_then(transactions, done),
            Self::Plain(calls) => {
                let calls = calls.clone();
                tokio::spawn(async move { done(calls.submit(&transactions).await) });
            }
        }
    }

    /// Reads an account. The answer includes the broker's own writes, or if `is_latest` everybody's.
    pub async fn read(&self, account: AccountId, is_latest: bool) -> Result<(), Failure> {
        match self {
            Self::Session(client, _) => {
                let part = Part { limit: Some(READ_BALANCES), ..Part::default() };
                client.query_part(&[account], &part, (!is_latest).then(|| client.seen())).await.map(drop)
            }
            Self::Plain(calls) => calls.read(account, is_latest).await,
        }
    }
}
