//! A broker's ISO 20022 messages, between two folders and the venue. docs/brokers/iso20022.md is the guide.
//!
//! Every message goes into one stream of the broker's, and every answer to one that got there is written from the log.
//! A request is planned from the log as far as it has been answered, and takes the stream's next number there. So if a
//! killed run or another copy has added anything, the venue refuses the request or takes it for a repeat.

mod answers;
mod document;
mod follow;
mod inbox;
mod intake;
mod mark;
mod request;
mod state;
mod statements;

use std::{
    collections::HashSet,
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use keelhaul_amounts::Catalog;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Date, Operation, Seq};
use keelhaul_client::{Client, Code, Entry, Failure};

use crate::{
    answers::Names,
    follow::{Follower, date_of},
    inbox::{Inbox, Taken},
    intake::{Intake, Plan},
    state::{Cursor, State},
};

/// The name of the stream.
pub const STREAM: &str = "iso20022";
const IDLE_PAUSE: Duration = Duration::from_millis(200);
/// For a gateway whose log is behind its balances.
const BEHIND_PAUSE: Duration = Duration::from_millis(5);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const PAGE_ENTRIES: u64 = 2_000;

/// How messages name accounts.
pub trait AccountNames {
    /// The account with this name. The error's words follow the name.
    fn find(&self, name: &str) -> anyhow::Result<AccountId>;
    /// What an answer calls it.
    fn name(&self, account: AccountId) -> String;
}

/// What an operator may want to know.
#[expect(missing_docs, reason = "the fields' names say it all")]
pub enum Event<'a> {
    /// Another copy is using this folder, and this one takes over when that ends.
    Waiting { folder: &'a Path },
    /// A file stays in the inbox for now.
    Left { file: &'a Path, why: &'a io::Error },
    /// A message was not submitted, and gets a rejection.
    Rejected { file: &'a Path, why: &'a str },
    /// A message has been answered before.
    Resent { file: &'a Path },
    /// So many answers were put into the outbox.
    Answered { count: usize },
    /// The venue could not be reached, and will be tried again.
    Retrying { why: &'a anyhow::Error },
}

/// Where the messages are, and for whom.
pub struct Options<'a> {
    /// The broker of the client's key.
    pub broker: BrokerId,
    /// Where messages arrive.
    pub inbox: &'a Path,
    /// Where answers go.
    pub outbox: &'a Path,
    /// The command's own folder, on the outbox's file system. By default it is beside that, with `.state` after its name.
    pub state: Option<&'a Path>,
    /// Whether to return once the inbox is empty and the log has been answered up to its end.
    pub once: bool,
    /// The names of accounts.
    pub accounts: &'a dyn AccountNames,
    /// It is told of each event.
    pub report: &'a dyn Fn(Event),
}

/// Takes messages and writes answers, until it is killed or cannot go on.
pub async fn run(client: Client, options: Options<'_>) -> anyhow::Result<()> {
    let (inbox, outbox) = (folder(options.inbox)?, folder(options.outbox)?);
    let own = folder(&options.state.map_or_else(|| outbox.with_added_extension("state"), Path::to_owned))?;
    ensure!(
        inbox != outbox && inbox != own && outbox != own,
        "the inbox, the outbox and the state must differ"
    );
    ensure!(
        own.metadata()?.dev() == outbox.metadata()?.dev(),
        "{} is not on the outbox's file system: give --state a folder that is",
        own.display()
    );
    let _locks = [lock(&own, options.report)?, lock(&inbox, options.report)?];
    let on_wait = || (options.report)(Event::Waiting { folder: &own });
    let state =
        State::open(&own, &outbox, on_wait).with_context(|| format!("cannot open {}", own.display()))?;
    let cursor = begin(&client, &state, options.broker).await.with_context(|| own.display().to_string())?;
    let mut desk = Desk { client, options, state, cursor, assets: None };
    let mut inbox = Inbox::new(&inbox);
    loop {
        match desk.turn(&mut inbox).await {
            Ok(0) if desk.options.once => return Ok(()),
            Ok(0) => tokio::time::sleep(IDLE_PAUSE).await,
            Ok(_) => {}
            Err(why) if !desk.options.once && why.downcast_ref().is_some_and(will_pass) => {
                (desk.options.report)(Event::Retrying { why: &why });
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Err(why) => return Err(why),
        }
    }
}

fn will_pass(failure: &Failure) -> bool {
    failure.code.is_retryable() || matches!(failure.code, Code::OutcomeUnknown | Code::AlreadyApplied)
}

fn folder(path: &Path) -> anyhow::Result<PathBuf> {
    let made = fs::create_dir_all(path).and_then(|()| path.canonicalize());
    made.with_context(|| format!("cannot create {}", path.display()))
}

fn lock(folder: &Path, report: &dyn Fn(Event)) -> anyhow::Result<File> {
    let file = File::open(folder)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            report(Event::Waiting { folder });
            file.lock()
        }
        locked => locked.map_err(io::Error::from),
    }
    .with_context(|| format!("cannot lock {}", folder.display()))?;
    Ok(file)
}

/// Where the last run stopped. A new folder begins at the stream's first entry, or without one now.
async fn begin(client: &Client, state: &State, broker: BrokerId) -> anyhow::Result<Cursor> {
    let step = state.step()?;
    let (now, number) = (client.assets_from(AssetId(u32::MAX)).await?, client.stream_next(STREAM).await?);
    if let Some(cursor) = step.cursor()? {
        ensure!(cursor.broker == broker.0, "it is broker {}'s, and the key is not", cursor.broker);
        match client.saved_in(cursor.generation.clone()).packed_entries(Seq(cursor.position), 1).await {
            Err(failure) if failure.code == Code::Recovered => Err(failure)
                .context("it has answered what a recovery undid, so remove it, and resend your messages")?,
            page => page?,
        };
        ensure!(
            cursor.position <= client.query_at(&[], None).await?.seq + 1 && cursor.number <= number,
            "it is another venue's"
        );
        return Ok(cursor);
    }
    let (position, date) = if number > 1 {
        let first = client.stream_entry(STREAM, 1).await?;
        (first.seq, date_of(&first)?)
    } else {
        (now.seq + 1, now.date.parse().ok().context("the venue has no date")?)
    };
    let open_day = (date != Date::default()).then_some(date);
    let cursor = Cursor {
        broker: broker.0,
        position,
        generation: client.generation(),
        number: 1,
        open_day,
        date,
        mark: None,
    };
    step.commit(&cursor)?;
    Ok(cursor)
}

struct Desk<'a> {
    client: Client,
    options: Options<'a>,
    state: State,
    /// As the state has it, or further on if nothing in between was the broker's business.
    cursor: Cursor,
    /// They are read again when the log shows that they have changed.
    assets: Option<Catalog>,
}

impl Desk<'_> {
    /// Answers the log, and then some files. Gives the number of those.
    async fn turn(&mut self, inbox: &mut Inbox) -> anyhow::Result<usize> {
        let Options { broker, accounts, report, .. } = self.options;
        let files = inbox.take(report)?;
        self.catch_up().await?;
        self.recall(&files).await?;
        let files = intake::put_in_order(&self.state.step()?, files)?;
        let in_doubt = intake::accounts_in_doubt(&self.state.step()?, accounts, &files)?;
        let (carried, mut rest) = (intake::carried(&self.client, broker, in_doubt).await?, &files[..]);
        while !rest.is_empty() {
            let names = Names { assets: self.assets.as_ref().expect("catching up read them"), accounts };
            let intake = Intake { broker, names, carried: &carried, position: self.cursor.position, report };
            let mut step = self.state.step()?;
            let Plan { count, request, refusals } = intake.plan(&mut step, rest)?;
            self.tell(step.commit(&self.cursor)?);
            if !request.is_empty() {
                let number = self.cursor.number;
                let sent = self
                    .client
                    .serial_stream(STREAM, number)
                    .submit_noted(request.into_iter().collect())
                    .await;
                self.catch_up().await?;
                match sent {
                    Err(_) if self.cursor.number > number => continue,
                    sent => sent?,
                };
            }
            if !refusals.is_empty() {
                let mut step = self.state.step()?;
                for (file, refusal) in refusals {
                    refusal.write(&mut step, self.cursor.position - 1, file, report)?;
                }
                self.tell(step.commit(&self.cursor)?);
            }
            rest.split_off(..count).into_iter().flatten().try_for_each(Taken::put_away)?;
        }
        Ok(files.len())
    }

    /// Answers those files whose entries have lost their notes, so that they count as resends.
    async fn recall(&mut self, files: &[Taken]) -> anyhow::Result<()> {
        let Options { broker, accounts, report, .. } = self.options;
        let names = Names { assets: self.assets.as_ref().expect("catching up read them"), accounts };
        let intake =
            Intake { broker, names, carried: &HashSet::new(), position: self.cursor.position, report };
        let (client, mut step) = (&self.client, self.state.step()?);
        let mut follower =
            Follower { client, names, step: &mut step, cursor: &mut self.cursor, seq: 0, recalled: None };
        for Taken { message, .. } in files {
            if let Some((id, seq, note)) = intake.claim(follower.step, message)? {
                follower.recall(id, seq, note).await?;
            }
        }
        if follower.recalled.is_some() {
            self.tell(step.commit(&self.cursor)?);
        }
        Ok(())
    }

    /// Answers all that was acknowledged before this call.
    async fn catch_up(&mut self) -> anyhow::Result<()> {
        let end = self.client.query_at(&[], None).await?.seq;
        while self.assets.is_none() || self.cursor.position <= end {
            let client = self.client.saved_in(self.cursor.generation.clone());
            let page = client.packed_entries(Seq(self.cursor.position), PAGE_ENTRIES).await?;
            let entries = page.entries.iter().map(Entry::unpack).collect::<Option<Vec<_>>>();
            let entries = entries.context("the cluster is newer than this program")?;
            let changes_assets = |entry: &Entry| {
                matches!(
                    entry.transaction.operation,
                    Operation::ListAsset { .. } | Operation::SetDecimals { .. }
                )
            };
            let assets = match self.assets.take().filter(|_| !entries.iter().any(changes_assets)) {
                Some(assets) => assets,
                None => Catalog::of_all(&self.client).await?,
            };
            let names = Names { assets: self.assets.insert(assets), accounts: self.options.accounts };
            let mut cursor =
                Cursor { position: page.next, generation: client.generation(), ..self.cursor.clone() };
            if !entries.is_empty() {
                let mut step = self.state.step()?;
                let mut follower = Follower {
                    client: &self.client,
                    names,
                    step: &mut step,
                    cursor: &mut cursor,
                    seq: 0,
                    recalled: None,
                };
                for (logged, entry) in page.entries.iter().zip(entries) {
                    follower.follow(logged, entry).await?;
                }
                self.tell(step.commit(&cursor)?);
            }
            if std::mem::replace(&mut self.cursor, cursor).position == page.next {
                tokio::time::sleep(BEHIND_PAUSE).await;
            }
        }
        Ok(())
    }

    fn tell(&self, count: usize) {
        if count > 0 {
            (self.options.report)(Event::Answered { count });
        }
    }
}
