//! Calls with one answer. Each goes to the gateway that answered last, and to the next if that is slow.

use std::{
    collections::BTreeMap,
    error::Error,
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use keelhaul_api_types as rpc;
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Note, Notes, Outcome, Packed, Reserved, Seq, Status, Table,
    Transaction, Write,
};
use keelhaul_public_types::{
    BatchNumber,
    api::{ALLOW_STALE_HEADER, PROXIED_HEADER, URL_HEADER},
};
use tokio::time::timeout;
use tonic::{ConnectError, Request, Response};

use crate::{
    Client, Code, Failure, OnRefusal,
    link::Rpc,
    transport::{CallError, attempt, unanswered},
};

/// A small read takes a few milliseconds. With this, a paused gateway costs it under 60.
pub(crate) const HEDGE_DELAY: Duration = Duration::from_millis(40);
/// A large page, or a change of keys, takes longer and costs more to do twice.
pub(crate) const SLOW_CALL_HEDGE_DELAY: Duration = Duration::from_millis(1_500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A transaction in the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Its place.
    pub seq: Seq,
    /// What was asked.
    pub transaction: Transaction,
    /// Its `reference` and `memo`, if the caller may see them.
    pub note: Note,
    /// What came of it.
    pub outcome: Outcome,
}

impl Entry {
    /// Reads one whose transaction came packed, unless it is from a later release.
    pub fn unpack(entry: &rpc::LogEntry) -> Option<Self> {
        let outcome = Outcome { status: entry.status.parse::<Status>().ok()?, amount: Amount(entry.amount) };
        Some(Self {
            seq: Seq(entry.seq),
            transaction: postcard::from_bytes(&entry.packed).ok()?,
            note: Notes::from_bytes(entry.packed_note.clone()).pop_front(),
            outcome,
        })
    }
}

/// A stretch of the log, as far as the caller may see it.
#[derive(Clone, Debug)]
pub struct LogPage {
    /// The entries.
    pub entries: Vec<Entry>,
    /// Where to go on from. At the end of the log, it is where this page was asked from.
    pub next: Seq,
}

/// Which balances of each account a query reads. The default is all.
#[derive(Clone, Debug, Default)]
pub struct Part {
    /// Only these assets, if there are any.
    pub assets: Vec<AssetId>,
    /// Only the assets with a higher id.
    pub after_asset: Option<AssetId>,
    /// The most balances, from the lowest asset on.
    pub limit: Option<u32>,
}

impl Part {
    /// One balance from the reply to a query for this part, or `None` if that did not read it. The reply's maps leave out
    /// both those and the balances of 0.
    pub fn balance_in(&self, reply: &rpc::QueryReply, account: AccountId, asset: AssetId) -> Option<Amount> {
        let held = reply.accounts.iter().find(|held| held.account == account.0)?;
        let is_read = (self.assets.is_empty() || self.assets.contains(&asset))
            && self.after_asset.is_none_or(|after| asset > after)
            && held.next.is_none_or(|last| asset.0 <= last);
        is_read.then(|| Amount(held.balances.get(&asset.0).copied().unwrap_or(0)))
    }
}

macro_rules! call {
    ($client:expr, $hedge:expr, $method:ident, $message:expr) => {
        $client
            .call($hedge, $message, |mut rpc: Rpc, request| async move { rpc.$method(request).await })
            .await
    };
}
pub(crate) use call;

/// An amount above 0 for some accounts and assets.
type Amounts = BTreeMap<(AccountId, AssetId), Amount>;

impl Client {
    /// Balances that include all that this client was acknowledged or has read. It needs no majority.
    pub async fn query(&self, accounts: &[AccountId]) -> Result<rpc::QueryReply, Failure> {
        self.query_at(accounts, Some(self.seen())).await
    }

    /// Balances as of `min_seq` or later, or with `None` including all that anybody was acknowledged.
    pub async fn query_at(
        &self,
        accounts: &[AccountId],
        min_seq: Option<Seq>,
    ) -> Result<rpc::QueryReply, Failure> {
        self.query_part(accounts, &Part::default(), min_seq).await
    }

    /// As [`Self::query_at`], but only a part of each account. A wide one is read by giving its `next` as `after_asset`.
    pub async fn query_part(
        &self,
        accounts: &[AccountId],
        part: &Part,
        min_seq: Option<Seq>,
    ) -> Result<rpc::QueryReply, Failure> {
        let request = rpc::QueryRequest {
            accounts: accounts.iter().map(|account| account.0).collect(),
            min_seq: min_seq.map(|seq| seq.0),
            assets: part.assets.iter().map(|asset| asset.0).collect(),
            after_asset: part.after_asset.map(|asset| asset.0),
            limit: part.limit,
            generation: None,
        };
        let reply = call!(self, HEDGE_DELAY, query, request)?;
        self.shared.seen.fetch_max(reply.seq, Ordering::Release);
        Ok(reply)
    }

    /// The results that transactions would have had just now, with any `reason`. Nothing is sequenced.
    pub async fn dry_run(&self, transactions: &Packed<Transaction>) -> Result<rpc::SubmitReply, Failure> {
        let packed = transactions.bytes().clone();
        call!(
            self,
            SLOW_CALL_HEDGE_DELAY,
            submit,
            rpc::SubmitRequest { packed, dry_run: Some(true), ..Default::default() }
        )
    }

    /// The number that a stream expects next.
    pub async fn stream_next(&self, name: &str) -> Result<u64, Failure> {
        Ok(self.stream_status(name).await?.next)
    }

    /// That number, and whether the stream is closed.
    pub async fn stream_status(&self, name: &str) -> Result<rpc::StreamReply, Failure> {
        call!(self, HEDGE_DELAY, get_stream, rpc::StreamRequest { name: name.to_owned(), owner: self.owner })
    }

    /// Up to `limit` entries of the log, perhaps fewer.
    pub async fn log(&self, from: Seq, limit: u64) -> Result<LogPage, Failure> {
        let request =
            rpc::LogRequest { from: from.0, limit: Some(limit), packed: true, brief: true, generation: None };
        let reply = call!(self, SLOW_CALL_HEDGE_DELAY, get_log, request)?;
        let entries = reply.entries.iter().map(Entry::unpack).collect::<Option<_>>();
        let entries =
            entries.ok_or_else(|| Code::Malformed.because("the cluster is newer than this client"))?;
        Ok(LogPage { entries, next: Seq(reply.next) })
    }

    /// The nodes, and the last sequence number at each stage. It covers all that was acknowledged before.
    pub async fn status(&self) -> Result<rpc::StatusReply, Failure> {
        call!(self, HEDGE_DELAY, get_status, rpc::StatusRequest {})
    }

    /// As [`Self::status`], but it needs no majority. A gateway that may be behind then sets `executed_at_least`.
    pub async fn status_or_stale(&self) -> Result<rpc::StatusReply, Failure> {
        let ask = |mut rpc: Rpc, mut request: Request<_>| async move {
            request.metadata_mut().insert(ALLOW_STALE_HEADER, "true".parse().expect("it is ASCII"));
            rpc.get_status(request).await
        };
        self.call(HEDGE_DELAY, rpc::StatusRequest {}, ask).await
    }

    /// One transaction, with its stage and batch.
    pub async fn transaction(&self, seq: Seq) -> Result<rpc::TransactionReply, Failure> {
        call!(self, HEDGE_DELAY, get_transaction, rpc::TransactionRequest { seq: seq.0 })
    }

    /// A batch's header and stage.
    pub async fn batch(&self, number: BatchNumber) -> Result<rpc::Batch, Failure> {
        call!(self, HEDGE_DELAY, get_batch, rpc::BatchRequest { number: number.0 })
    }

    /// A proof of a balance against a recent state root.
    pub async fn proof(&self, account: AccountId, asset: AssetId) -> Result<rpc::ProofReply, Failure> {
        call!(
            self,
            SLOW_CALL_HEDGE_DELAY,
            get_proof,
            rpc::ProofRequest { account: account.0, asset: asset.0 }
        )
    }

    /// For the venue: every balance above 0, after exactly the returned number of transactions, which is at
    /// least `min_seq`. They are the cluster's own: an archive's checkpoint and the changes since.
    pub async fn balances(&self, min_seq: Seq) -> Result<(Seq, Amounts), Failure> {
        let apply = |balances: &mut Amounts, write| match write {
            Write::Balance { account, asset, amount } => _ = balances.insert((account, asset), amount),
            Write::Credit { first, count, asset, amount } => {
                first
                    .range(count)
                    .for_each(|account| *balances.entry((account, asset)).or_default() += amount);
            }
            _ => {}
        };
        self.fold_state(min_seq, apply).await
    }

    /// The same for the part of each balance that is reserved.
    pub async fn reserved(&self, min_seq: Seq) -> Result<(Seq, Amounts), Failure> {
        let apply = |reserved: &mut Amounts, write| match write {
            Write::Row(row) if row.key.table == Table::Reserved => {
                let (account, asset, amount) = Reserved::in_row((row.key, &row.value));
                reserved.insert((account, asset), amount);
            }
            _ => {}
        };
        self.fold_state(min_seq, apply).await
    }

    async fn fold_state(
        &self,
        min_seq: Seq,
        apply: impl Fn(&mut Amounts, Write),
    ) -> Result<(Seq, Amounts), Failure> {
        let mut amounts = BTreeMap::new();
        let take = |is_restart, writes: Packed<Write>| {
            if is_restart {
                amounts.clear();
            }
            writes.iter().for_each(|write| apply(&mut amounts, write));
            Ok::<_, Failure>(())
        };
        let seq = self.read_state(min_seq, take).await?;
        amounts.retain(|_, amount| amount.0 > 0);
        Ok((seq, amounts))
    }

    /// For the venue: gives `take` the writes that rebuild the state, a page at a time, each with whether all earlier ones
    /// are void. In the end they stand after exactly the returned number of transactions, which is at least `min_seq`.
    pub async fn read_state<E: From<Failure>>(
        &self,
        min_seq: Seq,
        mut take: impl FnMut(bool, Packed<Write>) -> Result<(), E>,
    ) -> Result<Seq, E> {
        let mut cursor = Bytes::new();
        loop {
            let page = call!(self, SLOW_CALL_HEDGE_DELAY, get_state, rpc::StateRequest { cursor })?;
            take(page.restart, Packed::from_parts(page.count, page.writes))?;
            if let Some(seq) = page.seq.map(Seq).filter(|&seq| seq >= min_seq) {
                return Ok(seq);
            }
            cursor = page.cursor;
        }
    }

    /// For the venue: makes a key for a broker.
    pub async fn add_key(&self, broker: BrokerId) -> Result<rpc::Key, Failure> {
        self.add_key_with(rpc::AddKeyRequest { broker: broker.0.into(), ..Default::default() }).await
    }

    /// As [`Self::add_key`], for a key that may be read-only or expire.
    pub async fn add_key_with(&self, request: rpc::AddKeyRequest) -> Result<rpc::Key, Failure> {
        // The call may reach several gateways, and each would otherwise make a key of its own.
        let request = rpc::AddKeyRequest { seed: rand::random::<[u8; 32]>().to_vec().into(), ..request };
        self.change(request, |mut rpc, request| async move { rpc.add_key(request).await }).await
    }

    /// As [`Self::add_key_with`], but a repeat with the same id, request and caller's key gives the same key.
    pub async fn add_key_once(
        &self,
        id: crate::RequestId,
        request: rpc::AddKeyRequest,
    ) -> Result<rpc::Key, Failure> {
        let add = |mut rpc: Rpc, mut request: Request<_>| async move {
            request.metadata_mut().insert("idempotency-key", id.to_string().parse().expect("an id is ASCII"));
            rpc.add_key(request).await
        };
        self.change(request, add).await
    }

    /// For the venue: revokes the key with this id.
    pub async fn revoke_key(&self, id: &str) -> Result<rpc::Key, Failure> {
        let request = rpc::RevokeKeyRequest { id: id.to_owned() };
        self.change(request, |mut rpc, request| async move { rpc.revoke_key(request).await }).await
    }

    /// For the venue: every key in force.
    pub async fn keys(&self) -> Result<Vec<rpc::Key>, Failure> {
        Ok(self.key_list().await?.keys)
    }

    /// A call that changes something. It is refused only if every copy was, or reached no gateway.
    pub(crate) async fn change<
        Message: Clone,
        Reply,
        Call: Future<Output = Result<Response<Reply>, tonic::Status>>,
    >(
        &self,
        message: Message,
        method: impl Fn(Rpc, Request<Message>) -> Call,
    ) -> Result<Reply, Failure> {
        let unrefused = &AtomicUsize::new(0);
        let counted = |rpc, request| {
            unrefused.fetch_add(1, Ordering::Relaxed);
            method(rpc, request).inspect_err(|status| {
                let mut causes = std::iter::successors(status.source(), |&cause| cause.source());
                // A proxy may have sent an earlier copy, which only a fault of the call itself would have stopped too.
                let is_only_copy = !status.metadata().contains_key(PROXIED_HEADER);
                if rpc::failure_of(status).is_some_and(|it| {
                    it.code != Code::OutcomeUnknown && (is_only_copy || it.code.may_be_final())
                }) || causes.any(|cause| cause.is::<ConnectError>())
                {
                    unrefused.fetch_sub(1, Ordering::Relaxed);
                }
            })
        };
        self.call(SLOW_CALL_HEDGE_DELAY, message, counted).await.map_err(|failure| {
            match unrefused.load(Ordering::Relaxed) {
                0 => failure,
                _ => Code::OutcomeUnknown.because(format_args!(
                    "a copy whose answer was lost may have made this change (another got {failure})"
                )),
            }
        })
    }

    pub(crate) async fn call<
        Message: Clone,
        Reply,
        Call: Future<Output = Result<Response<Reply>, tonic::Status>>,
    >(
        &self,
        hedge: Duration,
        message: Message,
        method: impl Fn(Rpc, Request<Message>) -> Call,
    ) -> Result<Reply, Failure> {
        let options = &self.shared.options;
        let ask = |gateway: usize| {
            let mut request = self.request(message.clone());
            let url = options.gateways[gateway].parse().unwrap_or_else(|_| 0.into());
            request.metadata_mut().insert(URL_HEADER, url);
            let call = method(self.shared.gateways[gateway].clone(), request);
            async move { (gateway, attempt(&options.gateways[gateway], call).await) }
        };
        let deadline = Instant::now() + options.timeout;
        loop {
            let failure = match self.ask_each(hedge, ask).await {
                Ok(response) => return Ok(self.shared.open(response)),
                Err(failure) => failure,
            };
            let asked = failure.retry_after.unwrap_or_default();
            if !failure.code.is_retryable()
                || options.on_refusal == OnRefusal::Report
                || Instant::now() + asked >= deadline
            {
                return Err(failure);
            }
            tokio::time::sleep(asked.max(RETRY_PAUSE)).await;
        }
    }

    /// Asks gateways in turn until one gives a lasting answer.
    async fn ask_each<Reply, Call: Future<Output = (usize, Result<Reply, CallError>)>>(
        &self,
        hedge: Duration,
        ask: impl Fn(usize) -> Call,
    ) -> Result<Reply, Failure> {
        let urls = &self.shared.options.gateways;
        let preferred = self.shared.preferred.load(Ordering::Relaxed);
        let mut untried = (0..urls.len()).map(|step| (preferred + step) % urls.len());
        let (mut calls, mut refusal, mut causes) = (FuturesUnordered::new(), None, Vec::new());
        loop {
            calls.extend(untried.next().map(&ask));
            match timeout(hedge, calls.next()).await {
                Ok(Some((gateway, Ok(reply)))) => {
                    self.shared.preferred.store(gateway, Ordering::Relaxed);
                    return Ok(reply);
                }
                Ok(Some((_, Err(CallError::Gateway(failure))))) if !failure.code.is_retryable() => {
                    return Err(failure);
                }
                Ok(Some((_, Err(CallError::Gateway(failure))))) => refusal = Some(failure),
                Ok(Some((_, Err(CallError::Transport(cause))))) => causes.push(cause),
                Ok(None) => break,
                Err(_) => {}
            }
        }
        Err(refusal.unwrap_or_else(|| unanswered(&causes)))
    }
}
