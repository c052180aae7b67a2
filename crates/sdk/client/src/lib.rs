//! What a broker links: pipelined, exactly-once submission and consistent reads.
//!
//! A [`Client`] keeps one connection to each gateway, shared by all its clones, keys and [`Stream`]s. It
//! sends a request that is late through another gateway too, and takes the first answer.
//! A request's id, or its numbers in a stream, make that safe.
//!
//! ```no_run
//! # use keelhaul_client::{Client, Failure, Options};
//! # async fn example(transactions: Vec<keelhaul_clearing::Transaction>) -> Result<(), Failure> {
//! let client = Client::new(Options::new(vec!["http://127.0.0.1:7400".into()], "KEY"))?;
//! let results = client.submit(transactions.iter().collect()).await?;
//! let balances = client.query(&[keelhaul_clearing::AccountId(7)]).await?;
//! # Ok(()) }
//! ```

mod back_office;
mod channel;
mod dialer;
mod driver;
mod driver_task;
mod feed;
mod generation;
mod hedging;
mod link;
mod mailbox;
mod moments;
mod open_items;
mod pipeline;
mod queue;
mod reads;
mod results;
mod session;
mod socket;
mod split_request;
mod submission;
mod transport;
mod unordered;

use std::{
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    },
    time::{Duration, SystemTime},
};

pub use feed::Feed;
pub use keelhaul_api_types as rpc;
use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_manifest::Manifest;
pub use keelhaul_public_types::{
    RequestId,
    api::{Code, Failure, Progress, Recovered},
};
pub use reads::{Entry, LogPage, Part};
pub use results::Results;
pub use submission::Stream;

use crate::{driver::StreamStart, link::Rpc, submission::QueueHandle};

/// A new id for a request. The venue takes it for about a minute.
pub fn new_id() -> RequestId {
    RequestId::new(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64, rand::random())
}

/// A key or a URL without what comes along from a file or the clipboard.
fn trimmed(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim()
}

/// What to do when the cluster refuses for a reason that will pass, such as overload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum OnRefusal {
    /// Fail that request. Later ones on its stream go ahead without it, but an overload fails those that wait too.
    #[default]
    Report,
    /// Try again until the timeout. On a stream no request overtakes another: if one fails, so do all after it.
    Retry,
}

/// How to reach a cluster. It has no `Debug`, so that its key cannot slip into a log.
#[derive(Clone)]
pub struct Options {
    /// The gateways' URLs.
    pub gateways: Vec<String>,
    /// The certificate, in PEM, of the authority to trust for `https` URLs. Without it, the system's are trusted.
    pub ca: Option<String>,
    /// The API key.
    pub key: String,
    /// How long a request may take in all, or each piece of one with an id.
    pub timeout: Duration,
    /// What to do about refusals.
    pub on_refusal: OnRefusal,
    /// Submissions leave at once on a quiet client, and at most this often on a busy one.
    pub linger: Duration,
}

impl Options {
    /// The usual options: refusals are reported, and the timeout is 10 s.
    pub fn new(gateways: Vec<String>, key: &str) -> Self {
        Self {
            gateways,
            ca: None,
            key: key.to_owned(),
            timeout: Duration::from_secs(10),
            on_refusal: OnRefusal::Report,
            linger: Duration::from_millis(1),
        }
    }

    /// The usual options for a cluster, acting as the venue if the manifest has its key.
    pub fn of(manifest: &Manifest) -> Self {
        let key = manifest.keys.get(&BrokerId::VENUE.0).map_or("", String::as_str);
        Self {
            ca: manifest.gateway_authority().map(str::to_owned),
            ..Self::new(manifest.gateways.clone(), key)
        }
    }
}

/// A broker's way into a cluster. Clones are cheap.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    key: Arc<str>,
    /// This key's requests with ids.
    requests: Arc<QueueHandle>,
    /// The generation in which the caller learnt the positions that it gives, if not the one that answered last.
    saved_in: Option<String>,
    /// The broker whose streams it uses, if not its key's.
    owner: Option<u32>,
}

struct Shared {
    options: Options,
    gateways: Vec<Rpc>,
    /// The gateway that answered the last read.
    preferred: AtomicUsize,
    /// The highest sequence number that was acknowledged or read.
    seen: AtomicU64,
    /// The generation that answered last.
    generation: Mutex<Option<String>>,
    generation_changes: AtomicU64,
    /// What stands for the key of the options.
    key: Mutex<Arc<str>>,
    /// Whether that was replaced since the generation last changed.
    has_new_key: AtomicBool,
    /// Transactions without an answer. Its limit is what bounds the queue of commands.
    outstanding: AtomicUsize,
    /// How many queues were opened for ids, and how many for streams. Each kind is spread over the gateways.
    queues_opened: [AtomicUsize; 2],
}

impl Client {
    /// Starts connecting, in the background of the current tokio runtime.
    pub fn new(mut options: Options) -> Result<Self, Failure> {
        options
            .gateways
            .iter_mut()
            .chain([&mut options.key])
            .for_each(|text| *text = trimmed(text).to_owned());
        if options.key.contains(|it| !matches!(it, ' '..='~')) {
            return Err(Code::Unauthenticated.because("the key is not printable ASCII"));
        }
        if options.gateways.is_empty() {
            return Err(Code::Malformed.because("no gateway is named"));
        }
        let dial = |url: &String| transport::dial(url, options.ca.as_deref());
        let channels = options.gateways.iter().map(dial).collect::<Result<Vec<_>, _>>()?;
        let start = rand::random_range(0..channels.len());
        let key: Arc<str> = options.key.as_str().into();
        let shared = Arc::new(Shared {
            options,
            gateways: channels.iter().map(transport::rpc).collect(),
            preferred: start.into(),
            seen: 0.into(),
            generation: None.into(),
            generation_changes: 0.into(),
            key: key.clone().into(),
            has_new_key: false.into(),
            outstanding: 0.into(),
            queues_opened: [start.into(), start.into()],
        });
        let requests =
            QueueHandle::open(shared.clone(), driver_task::spawn(&shared, channels), key.clone(), None);
        Ok(Self { shared, key, requests: requests.into(), saved_in: None, owner: None })
    }

    /// Acts with another key, over the same connections.
    #[must_use]
    pub fn with_key(&self, key: &str) -> Self {
        let key: Arc<str> = trimmed(key).into();
        Self { requests: self.requests.sibling(key.clone(), None).into(), key, ..self.clone() }
    }

    /// For the venue: uses this broker's streams, which take only what that broker may submit.
    #[must_use]
    pub fn with_streams_of(&self, owner: BrokerId) -> Self {
        Self { owner: Some(owner.0.into()), ..self.clone() }
    }

    /// The highest sequence number that this client, with all its clones, was acknowledged or has read.
    pub fn seen(&self) -> Seq {
        Seq(self.shared.seen.load(Ordering::Acquire))
    }

    /// Opens a stream that expects number `next`. Nobody else may write to it meanwhile.
    ///
    /// To survive a crash, save `next` with the transactions, and afterwards submit them again from there. They may have
    /// been applied, or may yet be, so this stream waits out refusals, and if it fails it is in doubt. Once all that was
    /// saved has its results, [`Self::fresh_stream`] can go on from there.
    pub fn stream(&self, name: &str, next: u64) -> Stream {
        self.open(StreamStart {
            name: name.to_owned(),
            owner: self.owner,
            next,
            may_repeat: true,
            is_serial: false,
        })
    }

    /// As [`Self::stream`], where nothing has been sent from `next` on. So a refusal means that nothing was applied.
    pub fn fresh_stream(&self, name: &str, next: u64) -> Stream {
        self.open(StreamStart {
            name: name.to_owned(),
            owner: self.owner,
            next,
            may_repeat: false,
            is_serial: false,
        })
    }

    /// As [`Self::fresh_stream`], on a stream that another sender may be using. Nothing is sent until all before it has its
    /// results, since the venue would take a request behind one that conflicts, if its numbers happened to be next.
    pub fn serial_stream(&self, name: &str, next: u64) -> Stream {
        self.open(StreamStart {
            name: name.to_owned(),
            owner: self.owner,
            next,
            may_repeat: false,
            is_serial: true,
        })
    }

    fn open(&self, start: StreamStart) -> Stream {
        Stream(self.requests.sibling(self.key.clone(), Some(start)))
    }

    /// Opens a stream with a new, random name. It is for a sender that needs its requests in order.
    pub fn new_stream(&self) -> Stream {
        self.fresh_stream(&format!("{:032x}", rand::random::<u128>()), 1)
    }

    /// Opens a stream where it left off.
    pub async fn resume_stream(&self, name: &str) -> Result<Stream, Failure> {
        Ok(self.fresh_stream(name, self.stream_next(name).await?))
    }
}
