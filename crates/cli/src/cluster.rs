//! How the commands that talk to a cluster find it, and as whom they act.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Note, Operation, Outcome, Seq, Status, Transaction,
};
use keelhaul_client::{
    Client, Code, Failure, OnRefusal, Options, Part, RequestId, Results, new_id,
    rpc::{QueryReply, StatusReply},
};
use keelhaul_manifest::{DEFAULT_PATH, Manifest};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    amounts::{AssetArg, Lookup, Measure},
    unsettled::explain_mismatch,
};

/// A cluster that does not answer the first call in this time is taken to be down.
const FIRST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct ClusterArgs {
    /// The cluster's file
    #[arg(long, global = true, value_name = "FILE", default_value = DEFAULT_PATH)]
    cluster: PathBuf,
    /// Act with this API key, not as the venue
    #[arg(long, global = true, env = "KEELHAUL_KEY", hide_env_values = true)]
    key: Option<String>,
    /// Act as this broker, with its key from the cluster's file
    #[arg(long = "as", global = true, value_name = "BROKER")]
    acting_as: Option<u16>,
    /// Ride out faults and refusals for this long
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = 120)]
    timeout: u32,
}

/// How recent a command's view of the state must be.
#[derive(clap::Args)]
pub struct Freshness {
    /// Accept any state from this transaction on, which needs no majority [default: all that was acknowledged]
    #[arg(long, value_name = "SEQ")]
    min_seq: Option<Seq>,
    /// The generation in which --min-seq was learnt. Fail if a recovery has lost that transaction
    #[arg(long, value_name = "NAME", requires = "min_seq")]
    generation: Option<String>,
}

impl Freshness {
    pub fn needs_majority(&self) -> bool {
        self.min_seq.is_none()
    }

    pub async fn query(&self, client: &Client, accounts: &[AccountId]) -> anyhow::Result<QueryReply> {
        Ok(self.query_part(client, accounts, &Part::default()).await?)
    }

    pub async fn query_part(
        &self,
        client: &Client,
        accounts: &[AccountId],
        part: &Part,
    ) -> Result<QueryReply, Failure> {
        client.saved_in(self.generation.clone()).query_part(accounts, part, self.min_seq).await
    }
}

impl ClusterArgs {
    pub fn path(&self) -> &Path {
        &self.cluster
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout.into())
    }

    pub fn manifest(&self) -> anyhow::Result<Manifest> {
        Ok(Manifest::read(&self.cluster)?)
    }

    /// Runs `work` with a client, and the status that showed the cluster to be there.
    pub fn run(
        &self,
        work: impl AsyncFnOnce(Client, StatusReply) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_within(FIRST_TIMEOUT, work)
    }

    /// As [`Self::run`], for a job that often runs unattended. It rides out a fault in which it begins, like any later one.
    pub fn run_patiently(
        &self,
        work: impl AsyncFnOnce(Client, StatusReply) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.run_within(self.timeout(), work)
    }

    fn run_within(
        &self,
        first_timeout: Duration,
        work: impl AsyncFnOnce(Client, StatusReply) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (options, rest) = (self.options()?, first_timeout.saturating_sub(FIRST_TIMEOUT));
        block_on(async {
            let client = |timeout| Client::new(Options { timeout, ..options.clone() });
            let status = match client(FIRST_TIMEOUT)?.status_or_stale().await {
                Err(failure)
                    if !rest.is_zero() && matches!(failure.code, Code::Unavailable | Code::Overloaded) =>
                {
                    remark!("keelhaul: trying again for {} s, after {failure}", rest.as_secs());
                    client(rest)?.status_or_stale().await?
                }
                status => status?,
            };
            ensure!(
                self.acting_as.is_none_or(|broker| status.broker == u32::from(broker)),
                "the key is broker {}'s, and --as names another: give only one of --key and --as",
                status.broker
            );
            work(Client::new(options)?, status).await
        })
    }

    /// Runs `work` with a client whose key may be unable to read the status.
    pub fn run_at_once(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<()>) -> anyhow::Result<()> {
        if self.acting_as.is_some() && self.given_key().is_some() {
            return self.run(async |client, _| work(client).await);
        }
        block_on(async { work(Client::new(self.options()?)?).await })
    }

    /// `--as` goes before a key from the environment, but not before `--key`.
    fn given_key(&self) -> Option<&String> {
        let is_inherited = |key: &str| std::env::var("KEELHAUL_KEY").is_ok_and(|it| it == key);
        self.key.as_ref().filter(|key| self.acting_as.is_none() || !is_inherited(key))
    }

    fn options(&self) -> anyhow::Result<Options> {
        let manifest = self.manifest()?;
        let broker = self.acting_as.unwrap_or(BrokerId::VENUE.0);
        let key = self.given_key().or(manifest.keys.get(&broker));
        let key = key.with_context(|| {
            format!("{} has no key of broker {broker}: give --key", self.cluster.display())
        })?;
        let timeout = self.timeout();
        Ok(Options { key: key.clone(), timeout, on_refusal: OnRefusal::Retry, ..Options::of(&manifest) })
    }
}

/// The options of a command that submits one transaction.
#[derive(clap::Args, derive_more::Deref)]
pub struct PaymentArgs {
    /// The request's id, from `keelhaul id` or from an earlier failure. Repeating the command with it pays only once
    #[arg(long = "id", global = true, value_name = "ID")]
    request_id: Option<RequestId>,
    /// Your own name for the transaction, of up to 35 characters, by which `show reference` finds it
    #[arg(long = "reference", global = true, value_name = "TEXT")]
    own_reference: Option<String>,
    /// A text of up to 140 characters that is kept with the transaction
    #[arg(long, global = true, value_name = "TEXT")]
    memo: Option<String>,
    #[deref]
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(derive_more::Display)]
#[display("{words}")]
pub struct ResultAmount {
    pub number: u64,
    words: String,
}

impl PaymentArgs {
    /// Submits one operation, and prints what `describe` makes of its result's amount.
    pub fn submit_and_say<T: std::fmt::Display>(
        &self,
        operation: Operation,
        describe: impl FnOnce(ResultAmount) -> T,
    ) -> anyhow::Result<()> {
        self.submit_named(async |_| Ok(operation), describe)
    }

    /// The same for an operation that has an asset and no amount.
    pub fn submit_about<T: std::fmt::Display>(
        &self,
        asset: &AssetArg,
        make: impl FnOnce(AssetId) -> Operation,
        describe: impl FnOnce(ResultAmount) -> T,
    ) -> anyhow::Result<()> {
        self.submit_named(async |lookup| lookup.asset(asset).await.map(make), describe)
    }

    /// The same for an operation that may name its asset and amounts in words. Its result's amount is then in words too.
    pub fn submit_named<T: std::fmt::Display>(
        &self,
        make: impl AsyncFnOnce(&mut Lookup<'_>) -> anyhow::Result<Operation>,
        describe: impl FnOnce(ResultAmount) -> T,
    ) -> anyhow::Result<()> {
        let mut was_asked = false;
        let paid = self.cluster.run(async |client, status| {
            let mut lookup = Lookup::new(&client);
            let operation = make(&mut lookup).await?;
            was_asked = true;
            let (by, measure) = (BrokerId(status.broker.try_into()?), Measure::of_result(&operation));
            let transaction = Transaction { by, operation };
            transaction.check().and(self.note().check())?;
            let mut results = self.send(&client, transaction.clone()).await?;
            if let (
                Operation::Instruct { id, deal, .. },
                Some(&(seq, Outcome { status: Status::Mismatch, .. })),
            ) = (&transaction.operation, results.first())
            {
                results.reasons.extend(explain_mismatch(&client, *id, **deal).await.map(|why| (seq, why)));
            }
            let (seq, Amount(number)) = sole_result(&results)?;
            let words = match measure {
                Some((measure, Some(asset))) => lookup.catalog.words(asset.0, measure, number),
                _ => number.to_string(),
            };
            say!("Transaction {seq}: ok, {}", describe(ResultAmount { number, words }));
            Ok(())
        });
        paid.map_err(|error| match (self.request_id, error.downcast_ref::<Failure>()) {
            (Some(id), Some(cause)) if !was_asked => {
                with_advice(id, cause.in_doubt("it may have been sent before"))
            }
            _ => error,
        })
    }

    /// What an earlier run with this `--id` applied.
    pub async fn earlier_run(&self, client: &Client) -> anyhow::Result<Option<Transaction>> {
        let Some(id) = self.request_id else { return Ok(None) };
        let entry = if_seen(client.request_entries(id).await)?.and_then(|mut entries| entries.pop());
        let parsed = entry.map(|it| keelhaul_clearing::json::parse_noted(it.tx.as_bytes(), None));
        Ok(parsed.transpose()?.map(|it| it.0))
    }

    fn note(&self) -> Note<&str> {
        Note::new(self.own_reference.as_deref(), self.memo.as_deref())
    }

    async fn send(&self, client: &Client, transaction: Transaction) -> anyhow::Result<Results> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let deadline = Instant::now() + self.timeout();
        loop {
            let (id, sent_at) = (self.request_id.unwrap_or_else(new_id), Instant::now());
            let request = [(transaction.clone(), self.note())].into_iter().collect();
            let sent = async {
                match self.request_id {
                    Some(_) => client.resend_noted(id, request).await,
                    None => client.submit_noted_with_id(id, request).await,
                }
            };
            let results = tokio::select! {
                results = sent => results,
                _ = interrupt.recv() => Err(Code::OutcomeUnknown.because("the command was interrupted")),
                _ = terminate.recv() => Err(Code::OutcomeUnknown.because("the command was ended")),
            };
            // An id of the command's own that has grown old in an outage can never be applied, so another may take its place.
            let may_renew = self.request_id.is_none()
                && (sent_at + RequestId::AGE_MAX / 2..deadline).contains(&Instant::now());
            if !(may_renew && results.as_ref().is_err_and(|it| it.code == Code::Expired)) {
                return results.map_err(|failure| with_advice(id, failure));
            }
        }
    }
}

/// What a lookup found. Another broker's account is `forbidden` once it holds nothing that is this key's business.
pub fn if_seen<T>(answer: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match answer {
        Err(failure) if matches!(failure.code, Code::NotFound | Code::Forbidden) => Ok(None),
        answer => answer.map(Some),
    }
}

fn with_advice(id: RequestId, failure: Failure) -> anyhow::Error {
    if failure.code == Code::OutcomeUnknown {
        remark!("keelhaul: to learn the outcome and pay only once, repeat this with --id {id}");
    }
    failure.into()
}

fn block_on(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?.block_on(work)
}

/// Submits one transaction, and gives its number and its amount. Any status but `ok` is a failure.
pub async fn submit_alone(
    client: &Client,
    by: BrokerId,
    operation: Operation,
) -> anyhow::Result<(Seq, Amount)> {
    let transaction = Transaction { by, operation };
    transaction.check()?;
    sole_result(&client.submit([transaction].into_iter().collect()).await?)
}

fn sole_result(results: &Results) -> anyhow::Result<(Seq, Amount)> {
    let &(seq, Outcome { status, amount }) = results.iter().next().context("the answer has no result")?;
    let reason = results.reasons.get(&seq).map(|reason| format!(" ({reason})")).unwrap_or_default();
    ensure!(status == Status::Ok, "transaction {seq} failed: {}{reason}", status.name());
    Ok((seq, amount))
}
