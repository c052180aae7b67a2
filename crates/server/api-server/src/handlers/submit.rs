//! From a request in any of its three forms to a checked, packed submission; and from results back.

use std::{
    cell::Cell,
    fmt::Write,
    time::{Duration, Instant},
};

use axum::http::HeaderMap;
use keelhaul_api_types::{
    self as rpc, PackedResults, RequestTiming, SubmitReply, SubmitRequest, TransactionResult,
};
use keelhaul_clearing::{
    BrokerId, Demands, FeatureLevel, Malformed, Note, Notes, NotesPacker, Operation, Outcome, Packer, Seq,
    Transaction,
};
use keelhaul_gateway::{Call, Provenance, Results, Submission, Timing, is_urgent};
use keelhaul_protocol::{
    RequestId,
    api::{Code, Failure, REQUEST_BYTES_MAX, REQUEST_LEGS_MAX, REQUEST_TRANSACTIONS_MAX, legs_max},
    log::{Reference, fingerprint},
    results::reasons_of,
};

use super::{dry_run::dry_run, legs::LegsWanted, log, reads::standing, status::executed};
use crate::{
    broker_quota::Work,
    caller::{Caller, WriteAccess},
    deadline::Deadline,
    level,
    memory::{ITEM_BYTES, Reservation},
    service::{SentCall, Service, stream_id},
};

/// In this header a submission may name the highest feature level that it may use. No activation lets such a copy in later.
const LEVEL_HEADER: &str = "keelhaul-level";
/// A gRPC request up to these sizes is checked in about a millisecond, and so on the spot.
const QUICK_TYPED_PARTS_MAX: usize = 1_024;
const QUICK_PACKED_BYTES_MAX: usize = 256 << 10;
/// No more than this is decoded as one transaction, since a list takes ten times as much in memory.
const TRANSACTION_BYTES_MAX: usize = 4 * keelhaul_rules::limits::MODULE_BYTES_MAX;
/// Most outcomes are a status and an amount in fewer bytes.
const OUTCOME_BYTES_USUAL: usize = 6;
/// A longer request takes the buffer with it, so that what a thread keeps needs no budget.
const KEPT_PACKER_BYTES_MAX: usize = 16 << 10;

thread_local! {
    /// It is empty between two requests. A new one would grow several times for each, into memory that is in no cache.
    static PACKER: Cell<Packer<Transaction>> = Cell::default();
}

/// A request whose form and permissions are in order.
pub struct CheckedRequest {
    pub submission: Submission,
    /// The highest feature level that it would set.
    level: FeatureLevel,
    /// The highest that its sender lets it use.
    level_allowed: Option<FeatureLevel>,
    demands: Demands,
    /// The most legs that its answer can have.
    legs: usize,
    warning: Option<String>,
    is_dry_run: bool,
    /// Why it cannot be taken. It may still be a repeat, or its id may have expired, which the gateway finds out.
    refusal: Option<Box<Failure>>,
    /// Whether its results are to be packed.
    pub packed: bool,
}

impl CheckedRequest {
    /// Holds it to the feature level that its header names, if any.
    pub fn within_level(mut self, headers: &HeaderMap) -> Result<Self, Failure> {
        if let Some(header) = headers.get(LEVEL_HEADER) {
            let level = header.to_str().ok().and_then(|text| text.parse().ok());
            let fault = || Code::Malformed.because("the header `Keelhaul-Level` must be a number");
            self.level_allowed = Some(FeatureLevel(level.ok_or_else(fault)?));
        }
        Ok(self)
    }

    /// Checks that every node is ready for it, and that its operations' feature level is in force.
    pub async fn ensure_ready(mut self, service: &Service) -> Result<Self, Failure> {
        let raises = self.demands.raised > FeatureLevel::FIRST && !self.is_dry_run;
        let rise = raises.then(|| service.level().while_a_rise_is_checked());
        if self.level > FeatureLevel::FIRST {
            match Box::pin(service.overview()).await?.ensure_ready_for(self.level) {
                Err(refusal) if !refusal.code.is_retryable() => return self.unless_expired(refusal),
                readiness => readiness?,
            }
        }
        let needed = self.demands.level_needed(false);
        let is_barred = self.level_allowed.is_some_and(|allowed| allowed < needed);
        if !service.level().has_reached(needed) {
            // It must not wait for itself.
            drop(rise);
            if let Some(refusal) = Box::pin(self.refusal_for_level(service, needed)).await? {
                return if is_barred { Err(refusal.for_good()) } else { self.unless_expired(refusal) };
            }
        }
        if is_barred {
            let message =
                format!("it needs feature level {needed}, which is in force: name that in `Keelhaul-Level`");
            return Err(Code::Malformed.because(message).with_next(needed.0.into()));
        }
        if self.demands.misplace_date(FeatureLevel::SUPPORTED)
            && let Some(refusal) = Box::pin(self.refusal_for_date(service)).await?
        {
            self.refusal = Some(refusal.into());
            return if self.is_dry_run { Err(Failure::misplaced_date()) } else { Ok(self) };
        }
        if raises {
            service.level().expect_a_rise();
        }
        Ok(self)
    }

    /// A refusal that a later level would end says nothing of other copies, so a request in doubt needs its id to expire.
    fn unless_expired(self, refusal: Failure) -> Result<Self, Failure> {
        if self.is_dry_run || self.submission.reference.as_ref().and_then(Reference::id).is_none() {
            return Err(refusal);
        }
        Ok(Self { refusal: Some(refusal.into()), ..self })
    }

    /// For a request with a `set_date` that is not first. The log would refuse it too, but would see only a piece of one
    /// that is too large.
    async fn refusal_for_date(&self, service: &Service) -> Result<Option<Failure>, Failure> {
        let service = service.with_permit(self.submission.broker, Work::ReadingLatest(1)).await?;
        if !self.demands.misplace_date(FeatureLevel::FIRST)
            && level::lacking_through(&service, FeatureLevel::FOURTH, None).await?.is_some()
        {
            return Ok(None);
        }
        // An id ends its doubt by expiring. Numbers do not, and this read lets the gateway's lookup cover the activation.
        let is_final = match self.submission.stream() {
            Some((stream, _)) => {
                standing(&service, stream, None).await.is_ok_and(|(_, is_in_doubt)| !is_in_doubt)
            }
            None => false,
        };
        Ok(Some(Failure { is_final, ..Failure::misplaced_date() }))
    }

    async fn refusal_for_level(
        &self,
        service: &Service,
        needed: FeatureLevel,
    ) -> Result<Option<Failure>, Failure> {
        let service = service.with_permit(self.submission.broker, Work::ReadingLatest(1)).await?;
        if level::is_heard_of(&service, needed).await? {
            return Ok(None);
        }
        // An earlier number of its stream may raise the level, through any gateway. So the stream is read before the level.
        let mut missing = None;
        if let Some((stream, first)) = self.submission.stream() {
            missing = Some(standing(&service, stream, None).await?.0.number()).filter(|&next| next < first);
        }
        if level::is_in_force(&service, needed).await? {
            return Ok(None);
        } else if let Some(next) = missing {
            return Err(Code::OutOfOrder
                .because(format_args!("the stream expects number {next}"))
                .with_next(next));
        }
        let mut transactions = self.submission.transactions.iter().enumerate();
        Ok(transactions.find_map(|(index, it)| {
            Some(malformed(index, &it.check_level(FeatureLevel(needed.0 - 1)).err()?))
        }))
    }

    /// Whether the gateway's reply is all that its answer needs.
    pub fn is_plain(&self) -> bool {
        let Submission { wants_legs, transactions, reference, .. } = &self.submission;
        let needs_lookup =
            transactions.is_empty() && matches!(reference, Some(Reference::Id(..) | Reference::Piece(..)));
        !self.is_dry_run && !wants_legs && self.warning.is_none() && self.refusal.is_none() && !needs_lookup
    }

    /// By when it must be answered.
    pub fn deadline(&self, arrived_at: Instant) -> Deadline {
        if self.is_dry_run { Deadline::of_read(arrived_at) } else { Deadline::of_write(arrived_at) }
    }

    /// Reserves what it takes while it waits, and then its results.
    pub fn reserve(&self, memory: &Reservation) -> Result<(), Failure> {
        let result_bytes = if self.packed { 2 * size_of::<(Seq, Outcome)>() } else { ITEM_BYTES };
        let transactions = &self.submission.transactions;
        memory.add_for(self.submission.size_bytes() + transactions.len() * result_bytes, || {
            is_urgent(&self.submission)
        })
    }
}

fn malformed(index: usize, fault: &Malformed) -> Failure {
    Code::Malformed.because(format_args!("txs[{index}]: {fault}"))
}

/// A request's id, which its body or its header `Idempotency-Key` may carry. All that are given must agree.
pub fn id_of(mut id: Option<String>, headers: &HeaderMap) -> Result<Option<String>, Failure> {
    for header in headers.get_all("idempotency-key") {
        // The header's specification puts its value in quotes, and most senders do not.
        let text = String::from_utf8_lossy(header.as_bytes());
        let text = text.strip_prefix('"').and_then(|text| text.strip_suffix('"')).unwrap_or(&text);
        if !id.get_or_insert_with(|| text.to_owned()).eq_ignore_ascii_case(text) {
            return Err(Code::Malformed.because("the header `Idempotency-Key` and the field `id` differ"));
        }
    }
    Ok(id)
}

/// A call of several requests cannot honour one key, and to ignore it would apply a repeat again.
pub fn ensure_no_idempotency_key(headers: &HeaderMap) -> Result<(), Failure> {
    if headers.contains_key("idempotency-key") {
        return Err(
            Code::Malformed.because("this call takes no `Idempotency-Key`: give each request an `id`")
        );
    }
    Ok(())
}

/// Checks a request by its contents and its broker alone, so a refusal holds for every copy.
pub fn pack(
    access: WriteAccess,
    request: SubmitRequest,
    transactions: impl Iterator<Item = Result<(Transaction, Note<impl AsRef<str>>), Malformed>>,
) -> Result<CheckedRequest, Failure> {
    check_and_pack(access, request, transactions).map_err(Failure::for_good)
}

/// Whatever form the transactions came in, they are encoded afresh, so that only canonical bytes reach the log.
fn check_and_pack(
    WriteAccess { broker, key }: WriteAccess,
    SubmitRequest { id, take, piece_of, stream, owner, first, legs, dry_run, packed, .. }: SubmitRequest,
    transactions: impl Iterator<Item = Result<(Transaction, Note<impl AsRef<str>>), Malformed>>,
) -> Result<CheckedRequest, Failure> {
    let reference = match (id, stream, first) {
        (_, None, _) if owner.is_some() => {
            return Err(Code::Malformed.because("field `owner` needs a `stream`"));
        }
        (None, None, None) => None,
        (Some(id), None, None) => Some(Reference::Id(broker, id.parse::<RequestId>()?)),
        (Some(_), ..) => {
            return Err(Code::Malformed.because("give an `id`, or `stream` and `first`, but not both"));
        }
        (None, Some(name), Some(first @ 1..)) => {
            Some(Reference::Stream(stream_id(broker, owner, name)?, first))
        }
        (None, Some(_), _) => return Err(Code::Malformed.because("field `first` must be 1 or more")),
        (None, None, Some(_)) => return Err(Code::Malformed.because("field `first` needs a `stream`")),
    };
    // On a broker's stream, the venue may submit only what that broker may.
    let owner = reference.as_ref().map_or(broker, Reference::broker);
    let whose = if owner == broker { "" } else { ", and on a stream of its own" };
    let too_large = || Code::TooLarge.because("a request holds at most 8,000 transactions, and 6 MiB packed");
    if transactions.size_hint().0 > REQUEST_TRANSACTIONS_MAX {
        return Err(too_large());
    }
    let (mut packer, mut level, mut warning) = (PACKER.take(), FeatureLevel::FIRST, None);
    let (mut demands, mut notes) = (Demands::default(), NotesPacker::default());
    for (index, transaction) in transactions.enumerate() {
        let (transaction, note) = transaction.map_err(|fault| malformed(index, &fault))?;
        match transaction.operation {
            // Checking a module takes long, and a broker's is refused below.
            Operation::InstallRule { .. } if broker != BrokerId::VENUE => {}
            Operation::SetFeatureLevel { level: wanted } => level = level.max(wanted),
            _ => transaction.check().map_err(|fault| malformed(index, &fault))?,
        }
        if transaction.by != owner && owner != BrokerId::VENUE {
            let message =
                format!("txs[{index}]: field `by` may name another broker only with the venue's key{whose}");
            return Err(Code::Forbidden.because(message));
        } else if transaction.operation.is_venue_only() && owner != BrokerId::VENUE {
            let message = format!("txs[{index}]: only the venue's key may submit this operation{whose}");
            return Err(Code::Forbidden.because(message));
        } else if index == REQUEST_TRANSACTIONS_MAX {
            return Err(too_large());
        }
        warning = warning.or_else(|| transaction.operation.warning());
        demands.add(&transaction);
        packer.push(&transaction);
        notes.push(note.borrowed());
    }
    let is_small = packer.size_bytes() <= KEPT_PACKER_BYTES_MAX;
    let (mut transactions, mut notes) =
        (if is_small { packer.take_copy() } else { packer.take() }, notes.take());
    PACKER.set(packer);
    if transactions.bytes().len() + notes.bytes().len() > REQUEST_BYTES_MAX {
        return Err(too_large());
    }
    let count = transactions.len();
    let reference = match (reference, take, piece_of) {
        (reference, None, None) => reference,
        (Some(Reference::Id(broker, id)), Some(take), None) if (1..count).contains(&(take as usize)) => {
            let whole = fingerprint(&transactions, &notes);
            notes = notes.split_to(take as usize);
            transactions = transactions.iter().take(take as usize).collect();
            Some(Reference::Piece(broker, id, whole))
        }
        (Some(Reference::Id(broker, id)), None, Some(whole))
            if (count + 1..=REQUEST_TRANSACTIONS_MAX).contains(&(whole as usize)) =>
        {
            Some(Reference::Piece(broker, id, whole.into()))
        }
        (_, Some(_), _) => {
            let message = "field `take` needs an `id` and no `piece_of`, and must be from 1 to below the length of `txs`";
            return Err(Code::Malformed.because(message));
        }
        _ => {
            let message =
                "field `piece_of` needs an `id`, and must be over the length of `txs` and at most 8,000";
            return Err(Code::Malformed.because(message));
        }
    };
    let (wants_legs, is_dry_run) = (legs == Some(true), dry_run == Some(true));
    let legs = if wants_legs { transactions.iter().map(|it| legs_max(&it.operation)).sum() } else { 0 };
    let (submission, packed) = (
        Submission { broker, key, reference, transactions, notes, wants_legs },
        !packed.is_empty() && !wants_legs && !is_dry_run,
    );
    Ok(CheckedRequest {
        submission,
        level,
        level_allowed: None,
        demands,
        legs,
        warning,
        is_dry_run,
        refusal: None,
        packed,
    })
}

/// The `by` of a transaction that has none. An owner that may not be named is refused when the request is packed.
pub fn default_by(access: WriteAccess, request: &SubmitRequest) -> BrokerId {
    request.owner.and_then(|owner| owner.try_into().ok()).map_or(access.broker, BrokerId)
}

pub fn pack_message(access: WriteAccess, mut request: SubmitRequest) -> Result<CheckedRequest, Failure> {
    let (txs, packed) = (std::mem::take(&mut request.txs), request.packed.clone());
    let by = default_by(access, &request);
    let notes = Notes::from_bytes(std::mem::take(&mut request.packed_notes));
    match (txs.is_empty(), packed.is_empty()) {
        (_, true) if !notes.is_empty() => Err(Code::Malformed.because("field `packed_notes` needs `packed`")),
        (true, _) => pack(access, request, with_notes(unpack(&packed), &notes)),
        (false, true) => pack(access, request, txs.iter().map(|typed| typed.unchecked_noted(by))),
        (false, false) => Err(Code::Malformed.because("give `txs` or `packed`, not both")),
    }
}

fn unreadable(error: impl std::fmt::Display) -> Malformed {
    Malformed { field: None, problem: format!("cannot be decoded: {error}") }
}

/// Gives each transaction its note. Bytes that are not notes of these transactions are a fault, since to drop them would lose text.
fn with_notes(
    transactions: impl Iterator<Item = Result<Transaction, Malformed>>,
    notes: &Notes,
) -> impl Iterator<Item = Result<(Transaction, Note<&str>), Malformed>> {
    let (mut pairs, mut taken) = (transactions.zip(notes.iter()), NotesPacker::default());
    std::iter::from_fn(move || match pairs.next() {
        Some((transaction, note)) => {
            taken.push(note);
            Some(transaction.and_then(|transaction| note.check().map(|()| (transaction, note))))
        }
        None => (taken.take() != *notes).then(|| Err(unreadable("`packed_notes` are not those of `packed`"))),
    })
}

fn unpack(mut bytes: &[u8]) -> impl Iterator<Item = Result<Transaction, Malformed>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let window = &bytes[..bytes.len().min(TRANSACTION_BYTES_MAX)];
            let (transaction, rest) = postcard::take_from_bytes::<Transaction>(window).map_err(|error| {
                let is_cut = window.len() < bytes.len() && error == postcard::Error::DeserializeUnexpectedEnd;
                if is_cut {
                    unreadable("it is longer than any transaction may be")
                } else {
                    unreadable(error)
                }
            })?;
            bytes = &bytes[window.len() - rest.len()..];
            Ok(transaction)
        })
    })
}

/// The results of a submission, in the form that it came in.
pub fn acknowledge(results: &Results, provenance: &Provenance, packed: bool) -> SubmitReply {
    let reasons = |first, count| {
        reasons_of(&provenance.reasons, first, count).iter().map(|(seq, reason)| (seq.0, reason.to_string()))
    };
    let (timing, replayed) = (provenance.timing.map(timing_message), provenance.is_replayed);
    if packed {
        let runs = results.chunk_by(|before, after| before.0.0 + 1 == after.0.0).map(|run| {
            let mut outcomes = Vec::with_capacity(run.len() * OUTCOME_BYTES_USUAL);
            run.iter().for_each(|(_, outcome)| Packer::encode_onto(&mut outcomes, outcome));
            PackedResults {
                first: run[0].0.0,
                count: run.len() as u32,
                reasons: reasons(run[0].0, run.len()).collect(),
                outcomes: outcomes.into(),
            }
        });
        return SubmitReply { packed: runs.collect(), timing, replayed, ..SubmitReply::default() };
    }
    let results = results.iter().map(|(seq, outcome)| TransactionResult {
        seq: seq.0,
        status: outcome.status.name().to_owned(),
        amount: outcome.amount.0,
        legs: None,
        reason: reasons(*seq, 1).next().map(|(_, reason)| reason),
    });
    SubmitReply { results: results.collect(), timing, replayed, ..SubmitReply::default() }
}

/// How many results and legs an answer has.
pub fn item_count(reply: &SubmitReply) -> usize {
    reply.results.iter().map(|result| 1 + result.legs.as_ref().map_or(0, |legs| legs.legs.len())).sum()
}

/// Encodes an answer of so many results and legs, a large one away from the threads that serve everybody. It takes no
/// permit, since a call that has had its effect must not be refused. Its broker's memory bounds how many there are.
pub async fn encode_results<T: Send + 'static>(
    item_count: usize,
    encode: impl FnOnce() -> T + Send + 'static,
) -> T {
    if item_count <= REQUEST_TRANSACTIONS_MAX {
        return encode();
    }
    tokio::task::spawn_blocking(encode).await.expect("encoding into memory cannot fail")
}

fn timing_message(timing: Timing) -> RequestTiming {
    let micros = |time: Duration| time.as_micros() as u32;
    RequestTiming {
        gateway: timing.id.gateway.index.into(),
        entry: timing.id.entry.0,
        place: timing.id.place,
        queue_us: micros(timing.queue),
        commit_us: micros(timing.commit),
        executors_us: micros(timing.executors),
        resolver_us: micros(timing.resolver),
        delivery_us: micros(timing.delivery),
    }
}

/// The same for HTTP, as the headers `X-Request-Id` and `Server-Timing`.
pub fn timing_headers(timing: Timing) -> [(&'static str, String); 2] {
    let mut stages = String::with_capacity(128);
    for (stage, time) in timing.stages() {
        let (separator, micros) = (if stages.is_empty() { "" } else { ", " }, time.as_micros() as u64);
        _ = write!(stages, "{separator}{stage};dur={}.{:03}", micros / 1000, micros % 1000);
    }
    [("x-request-id", timing.id.to_string()), ("server-timing", stages)]
}

/// Checks a request that came by gRPC.
pub async fn check_message(
    service: &Service,
    access: WriteAccess,
    request: SubmitRequest,
) -> Result<CheckedRequest, Failure> {
    let checked = if are_quick_to_check(std::slice::from_ref(&request)) {
        pack_message(access, request)
    } else {
        Box::pin(service.quota(access.broker).compute(move || pack_message(access, request))).await
    };
    checked?.ensure_ready(service).await
}

pub fn are_quick_to_check(requests: &[SubmitRequest]) -> bool {
    requests.iter().map(typed_parts).sum::<usize>() <= QUICK_TYPED_PARTS_MAX
        && requests.iter().map(|request| request.packed.len() + request.packed_notes.len()).sum::<usize>()
            <= QUICK_PACKED_BYTES_MAX
}

/// How many typed transactions and members of groups a request holds.
fn typed_parts(request: &SubmitRequest) -> usize {
    let members = |transaction: &rpc::Transaction| match &transaction.operation {
        Some(rpc::transaction::Operation::Atomic(group)) => group.txs.len(),
        Some(rpc::transaction::Operation::Settle(settle)) => settle.items.len(),
        _ => 0,
    };
    request.txs.len() + request.txs.iter().map(members).sum::<usize>()
}

/// A request's answer, and where its time went.
pub type Acknowledgement = (SubmitReply, Option<Timing>);

/// A request that has nothing more to wait for than the gateway, which keeps its deadline. Thousands wait so, and this is
/// far smaller than the futures that led to it.
pub enum Submitted {
    Sent { call: SentCall, packed: bool },
    Answered(Box<Acknowledgement>),
}

impl Submitted {
    pub async fn answer(self) -> Result<Acknowledgement, Failure> {
        match self {
            Self::Sent { call, packed } => {
                let (results, provenance) = call.reply().await?.unwrap_results();
                Ok((acknowledge(&results, &provenance, packed), provenance.timing))
            }
            Self::Answered(answer) => Ok(*answer),
        }
    }
}

/// Has a request sequenced, or only tried.
pub async fn submit(
    service: &Service,
    memory: &Reservation,
    request: CheckedRequest,
    arrived_at: Instant,
) -> Result<Submitted, Failure> {
    request.reserve(memory)?;
    let (is_plain, CheckedRequest { submission, legs, mut warning, is_dry_run, refusal, packed, .. }) =
        (request.is_plain(), request);
    let send = |call| Submitted::Sent { call: service.send(call, arrived_at), packed };
    if is_plain {
        return Ok(send(Call::Submit(submission)));
    }
    // The gateway refuses such a request, unless it is a repeat. That must get its results.
    let has_room_for_legs = legs <= REQUEST_LEGS_MAX;
    if !has_room_for_legs {
        warning = Some(
            "these results have no `legs`, which would not fit in one answer: read them in the log".into(),
        );
    }
    let with_more = async {
        if is_dry_run {
            return Ok((dry_run(service, submission, memory).await?, None));
        }
        if let Some(Reference::Id(broker, id) | Reference::Piece(broker, id, _)) = submission.reference
            && submission.transactions.is_empty()
        {
            ensure_unused(service, broker, id).await?;
        }
        let legs = (submission.wants_legs && has_room_for_legs)
            .then(|| LegsWanted::new(service, submission.broker, legs, memory))
            .transpose()?;
        let call = match refusal {
            Some(refusal) => Call::Refuse(submission, refusal),
            None => Call::Submit(submission),
        };
        match (send(call).answer().await?, legs) {
            ((reply, timing), Some(legs)) => legs.add_to(reply, memory).await.map(|reply| (reply, timing)),
            (answer, None) => Ok(answer),
        }
    };
    memory.add(size_of_val(&with_more))?;
    let (reply, timing) = Box::pin(with_more).await?;
    Ok(Submitted::Answered(Box::new((SubmitReply { warning, ..reply }, timing))))
}

/// An empty request never reaches the log, where any other is compared with what its id has applied.
async fn ensure_unused(service: &Service, broker: BrokerId, id: RequestId) -> Result<(), Failure> {
    let service = service.with_permit(broker, Work::Lookup).await?;
    match log::find(&service, &Reference::Id(broker, id), executed(&service, Seq(0)).await?).await? {
        Some(_) => {
            Err(Code::IdConflict.because("this id was applied with transactions, and this request has none"))
        }
        None => Ok(()),
    }
}

/// A submission that came as one gRPC call.
pub async fn submit_message(caller: &Caller, request: SubmitRequest) -> Result<Submitted, Failure> {
    let request = check_message(&caller.service, caller.write_access()?, request).await?;
    submit(&caller.service, &caller.memory, request, caller.arrived_at).await
}

#[test]
fn a_packed_group_of_a_million_members_is_refused_before_it_is_built() {
    let transfer = unpack(&[1, 0, 0, 10, 11, 1, 1]).next().unwrap().unwrap();
    let members = transfer.movements().iter().cycle().take(1 << 20).copied().collect();
    let group =
        postcard::to_stdvec(&Transaction { operation: Operation::Atomic(members), ..transfer }).unwrap();
    assert!(unpack(&group).next().unwrap().is_err_and(|fault| fault.problem.contains("longer than any")));
}
