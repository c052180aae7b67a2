//! The log, as far as a broker may see it: what it submitted, and what names its accounts.

use std::time::{Duration, Instant};

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, BrokerId, Operation, Outcome, Seq, Transaction, json};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::{Looked, Lookup},
    results::{Read, ReadResult},
};

use super::status::{executed, stage};
use crate::{
    broker_quota::Work,
    caller::Caller,
    service::{Service, wrong_reply_kind},
};

const LIMIT_DEFAULT: u64 = 1_000;
const PAGE_ENTRIES_MAX: u64 = 100_000;
const PAGE_BYTES_MAX: usize = 16 << 20;
/// An entry's number, result and punctuation take less than this, in JSON or in gRPC, and so does the page's own.
const ENVELOPE_BYTES: usize = 128;
/// An archive is asked for this many at a time.
const RUN_ENTRIES_MAX: u64 = 16_384;
/// A broker's entries may be far apart. After this long the search stops, and `next` says where.
const SEARCH_TIME_MAX: Duration = Duration::from_millis(2_500);
/// With ranges of up to 1,000, this keeps a resolver for a few milliseconds at worst.
const CARRIES_ACCOUNTS_MAX: u32 = 32_768;

pub async fn log(
    service: &Service,
    caller: &Caller,
    request: rpc::LogRequest,
) -> Result<rpc::LogReply, Failure> {
    let broker = caller.broker;
    let began = Instant::now();
    let end = executed(service, Seq(request.from.max(1))).await?;
    let service = &service.with_permit(broker, Work::Lookup).await?;
    let limit = request.limit.unwrap_or(LIMIT_DEFAULT).min(PAGE_ENTRIES_MAX) as usize;
    let mut reply = rpc::LogReply { entries: Vec::new(), next: request.from.max(1) };
    let mut bytes = ENVELOPE_BYTES;
    // A page that does not move says that the log ends here, so the first run is read however late it is.
    let start = reply.next;
    let has_time = |next| next == start || began.elapsed() < SEARCH_TIME_MAX;
    while reply.next <= end.0 && reply.entries.len() < limit && has_time(reply.next) {
        // Only the venue sees everything, and so knows how far to read. Others' strides double.
        let missing = (limit - reply.entries.len()) as u64;
        let stride = (reply.next - request.from).max(LIMIT_DEFAULT);
        let wanted = if broker == BrokerId::VENUE { missing } else { missing.max(stride) };
        let count = wanted.min(RUN_ENTRIES_MAX).min(end.0 - reply.next + 1);
        for (transaction, outcome, is_visible) in run(service, broker, Seq(reply.next), count).await? {
            if reply.entries.len() == limit {
                return Ok(reply);
            }
            if is_visible {
                let entry = entry(Seq(reply.next), &transaction, outcome, request.packed);
                bytes += entry.tx.len() + entry.packed.len() + ENVELOPE_BYTES;
                if bytes > PAGE_BYTES_MAX && !reply.entries.is_empty() {
                    return Ok(reply);
                }
                reply.entries.push(entry);
            }
            reply.next += 1;
        }
    }
    Ok(reply)
}

pub async fn transaction(
    service: &Service,
    caller: &Caller,
    request: rpc::TransactionRequest,
) -> Result<rpc::TransactionReply, Failure> {
    let broker = caller.broker;
    let seq = Seq(request.seq);
    let not_found = || Code::NotFound.because(format_args!("this broker has no transaction {seq}"));
    if seq == Seq(0) || seq > executed(service, seq).await? {
        return Err(not_found());
    }
    let service = &service.with_permit(broker, Work::Lookup).await?;
    let Some((transaction, outcome, true)) = run(service, broker, seq, 1).await?.pop() else {
        return Err(not_found());
    };
    let Looked::HeaderOf(header) = service.look_up(Lookup::HeaderOf(seq)).await? else { wrong_reply_kind() };
    Ok(rpc::TransactionReply {
        entry: Some(entry(seq, &transaction, outcome, false)),
        stage: stage(seq, &service.overview().await?.settled).to_owned(),
        batch: header.map(|header| header.number.0),
    })
}

/// Up to `count` executed transactions, each with its result and whether the broker may see it.
async fn run(
    service: &Service,
    broker: BrokerId,
    from: Seq,
    count: u64,
) -> Result<Vec<(Transaction, Outcome, bool)>, Failure> {
    let last = Seq(from.0 + count - 1);
    let lookup = Lookup::History { from, limit: count as u32, min_seq: last };
    let Looked::History(run) = service.look_up(lookup).await? else { wrong_reply_kind() };
    let mut entries = Vec::with_capacity(run.transactions.len());
    let mut named = Vec::new();
    for (transaction, outcome) in run.transactions.iter().zip(run.outcomes.iter()) {
        let is_visible = broker == BrokerId::VENUE || transaction.by == broker;
        if !is_visible {
            named.extend(named_ranges(&transaction).map(|range| (entries.len(), range)));
        }
        entries.push((transaction, outcome, is_visible));
    }
    let mut accounts = 0;
    let is_last_of_piece = |(_, (_, count)): &(usize, (AccountId, u32))| {
        accounts = if accounts >= CARRIES_ACCOUNTS_MAX { *count } else { accounts + count };
        accounts >= CARRIES_ACCOUNTS_MAX
    };
    let pieces: Vec<_> = named.split_inclusive(is_last_of_piece).collect();
    for piece in pieces {
        let read = Read::Carries(broker, piece.iter().map(|&(_, range)| range).collect());
        let (_, ReadResult::Carries(carried)) = service.read(read, Some(last)).await? else {
            wrong_reply_kind()
        };
        piece.iter().zip(carried).for_each(|(&(place, _), is_carried)| entries[place].2 |= is_carried);
    }
    Ok(entries)
}

/// The accounts that a transaction names, as ranges: the first, and how many.
fn named_ranges(transaction: &Transaction) -> impl Iterator<Item = (AccountId, u32)> {
    let named = match transaction.operation {
        Operation::OpenAccounts { first, count, .. } | Operation::Issue { first, count, .. } => {
            Some((first, count))
        }
        Operation::SetAuthority { account, .. }
        | Operation::Retire { account, .. }
        | Operation::SetFrozen { account, .. } => Some((account, 1)),
        Operation::ListAsset { ref listing, .. } => listing.security.map(|security| (security.issuer, 1)),
        _ => None,
    };
    transaction
        .movements()
        .iter()
        .flat_map(|movement| movement.accounts())
        .map(|account| (account, 1))
        .chain(named)
}

fn entry(seq: Seq, transaction: &Transaction, outcome: Outcome, packed: bool) -> rpc::LogEntry {
    let status = outcome.status.name().to_owned();
    let mut entry = rpc::LogEntry { seq: seq.0, status, amount: outcome.amount.0, ..Default::default() };
    if packed {
        entry.packed = postcard::to_stdvec(transaction).expect("encoding into memory cannot fail").into();
    } else {
        let mut text = Vec::new();
        json::write_quoted(transaction, &mut text);
        entry.tx = String::from_utf8(text).expect("JSON is text");
    }
    entry
}
