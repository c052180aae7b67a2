//! From a request in any of its three forms to a checked, packed submission; and from results back.

use keelhaul_clearing::{BrokerId, Malformed, Packer, Transaction, json};
use keelhaul_gateway::{Call, Reply, Results, Submission};
use keelhaul_protocol::api::{Code, Failure, REQUEST_BYTES_MAX, REQUEST_TRANSACTIONS_MAX};
use keelhaul_rpc::{PackedResults, SubmitReply, SubmitRequest, TransactionResult};

use super::{Service, mismatch, stream_id};

/// Checks a request as a whole. Whatever form the transactions came in, they are encoded afresh, so that
/// only canonical bytes reach the log.
pub fn check(
    broker: BrokerId,
    (stream, first): (Option<String>, Option<u64>),
    transactions: impl Iterator<Item = Result<Transaction, Malformed>>,
) -> Result<Submission, Failure> {
    let stream = match (stream, first) {
        (None, None) => None,
        (Some(name), Some(first @ 1..)) => Some((stream_id(broker, name)?, first)),
        (Some(_), _) => return Err(Code::Malformed.because("field `first` must be 1 or more")),
        (None, Some(_)) => return Err(Code::Malformed.because("field `first` needs a `stream`")),
    };
    let too_large = || Code::TooLarge.because("a request holds at most 8,000 transactions, and 6 MiB packed");
    if transactions.size_hint().0 > REQUEST_TRANSACTIONS_MAX {
        return Err(too_large());
    }
    let mut packer = Packer::default();
    for (index, transaction) in transactions.enumerate() {
        let transaction =
            transaction.map_err(|fault| Code::Malformed.because(format!("txs[{index}]: {fault}")))?;
        if transaction.by != broker && broker != BrokerId::VENUE {
            let message =
                format!("txs[{index}]: field `by` may name another broker only with the venue's key");
            return Err(Code::Forbidden.because(message));
        } else if index == REQUEST_TRANSACTIONS_MAX {
            return Err(too_large());
        }
        packer.push(&transaction);
    }
    let transactions = packer.take();
    if transactions.bytes().len() > REQUEST_BYTES_MAX {
        return Err(too_large());
    }
    Ok(Submission { broker, stream, transactions })
}

/// Checks a request that came by gRPC.
pub fn check_message(broker: BrokerId, request: SubmitRequest) -> Result<Submission, Failure> {
    let place = (request.stream, request.first);
    match (request.txs.is_empty(), request.packed.is_empty()) {
        (true, _) => check(broker, place, unpack(&request.packed)),
        // Typed transactions go by way of their JSON, so that there is one definition of "malformed".
        (false, true) => {
            let text = |typed| serde_json::to_vec(typed).expect("encoding into memory cannot fail");
            check(broker, place, request.txs.iter().map(|typed| json::parse(&text(typed), Some(broker))))
        }
        (false, false) => Err(Code::Malformed.because("give `txs` or `packed`, not both")),
    }
}

fn unpack(mut bytes: &[u8]) -> impl Iterator<Item = Result<Transaction, Malformed>> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let unreadable =
                |error| Malformed { field: None, problem: format!("cannot be decoded: {error}") };
            let (transaction, rest) = postcard::take_from_bytes::<Transaction>(bytes).map_err(unreadable)?;
            bytes = rest;
            transaction.check().map(|()| transaction)
        })
    })
}

/// The results of a submission, in the form that it came in.
pub fn acknowledge(results: &Results, packed: bool) -> SubmitReply {
    if packed {
        let runs = results.chunk_by(|before, after| before.0.0 + 1 == after.0.0).map(|run| {
            let mut outcomes = Packer::default();
            run.iter().for_each(|(_, outcome)| outcomes.push(outcome));
            PackedResults {
                first: run[0].0.0,
                count: run.len() as u32,
                outcomes: outcomes.take().bytes().clone(),
            }
        });
        return SubmitReply { packed: runs.collect(), ..SubmitReply::default() };
    }
    let results = results.iter().map(|(seq, outcome)| TransactionResult {
        seq: seq.0,
        status: outcome.status.name().to_owned(),
        amount: outcome.amount.0,
    });
    SubmitReply { results: results.collect(), ..SubmitReply::default() }
}

impl Service {
    pub async fn submit(&self, submission: Submission, packed: bool) -> Result<SubmitReply, Failure> {
        let Reply::Results(results) = self.call(Call::Submit(submission)).await? else { mismatch() };
        Ok(acknowledge(&results, packed))
    }
}
