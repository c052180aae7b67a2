//! Reads of the state: balances, streams, proofs, and for the venue all of it.

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, AssetId, Seq};
use keelhaul_gateway::Call;
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    log::StreamId,
    results::{Read, Standing},
    streams::NextNumber,
};
use keelhaul_state::BalanceProof;

use super::books::check_carrier;
use crate::{
    broker_quota::Work,
    caller::Caller,
    service::{Service, stream_id},
};

const STANDING_READS_MAX: usize = 4;

/// The same words for another's account as for none, so that a broker cannot learn which exist.
pub fn not_carried(account: u32) -> Failure {
    Code::Forbidden.because(format_args!("this broker does not carry account {account}"))
}

/// A stream's next number, and whether it may have used more in a stretch that was recovered without its streams.
pub(super) async fn standing(
    service: &Service,
    stream: &StreamId,
    mut min_seq: Option<Seq>,
) -> Result<(NextNumber, bool), Failure> {
    let mut recall = None;
    // An answer from the history is out of date if more streams were forgotten meanwhile.
    for _ in 0..STANDING_READS_MAX {
        let (seq, found) = service.read(Read::Stream(stream.clone(), recall), min_seq).await?;
        let through = match found.unwrap_stream() {
            Standing::Known { next, is_in_doubt } => return Ok((next, is_in_doubt)),
            Standing::Forgotten { through } => through,
        };
        recall = service.look_up(Lookup::Recall { stream: stream.clone(), through }).await?.unwrap_recall();
        if recall.is_none() {
            return Err(super::log::lost());
        }
        min_seq = Some(seq);
    }
    Err(Code::Unavailable.because("this broker opens streams too quickly for this one to be found"))
}

pub async fn stream(caller: &Caller, request: rpc::StreamRequest) -> Result<rpc::StreamReply, Failure> {
    let broker = caller.broker;
    let stream = stream_id(broker, request.owner, request.name)?;
    let service = caller.with_permit(Work::ReadingLatest(1)).await?;
    let (next, is_in_doubt) = standing(&service, &stream, None).await?;
    let (next, closed) = (next.number(), next.is_closed().then_some(true));
    // A name that the venue does not know can be opened, or the broker would have no stream left.
    if is_in_doubt && next > 1 {
        return Err(Code::Unavailable.because(format_args!(
            "this stream's numbers from {next} on may have been applied, in a stretch that was recovered without its streams, and to \
             wait will not help: look for its transactions in /v1/log, and go on with a new stream"
        )));
    }
    Ok(rpc::StreamReply { next, closed })
}

pub async fn proof(caller: &Caller, request: rpc::ProofRequest) -> Result<rpc::ProofReply, Failure> {
    let rpc::ProofRequest { account, asset } = request;
    let executed = caller.service.overview().await?.progress.executed;
    check_carrier(&caller.with_permit(Work::Reading(1)).await?, caller, account, Some(executed)).await?;
    let service = &caller.with_permit(Work::Proving).await?;
    let (batch, path) = service.call(Call::Prove(AccountId(account), AssetId(asset))).await?.unwrap_path();
    if batch.0 == 0 {
        return Err(Code::Unavailable.because("no batch has been sealed yet"));
    }
    let (roots, header) = service.look_up(Lookup::Roots(batch)).await?.unwrap_roots();
    let path = postcard::from_bytes(&path).expect("the gateway passes on only a whole path of this balance");
    let proof = BalanceProof::new(path, &roots.partitions, roots.catalog);
    let tenures =
        super::books::tenures(service, caller, AccountId(account), header.last.max(executed)).await?;
    if !tenures.iter().any(|tenure| tenure.contains(&header.last)) {
        return Err(
            Code::Unavailable.because("another broker carried the account when the latest batch ended")
        );
    }
    let amount = proof
        .verify(&header.root)
        .ok_or_else(|| Code::Unavailable.because("an executor gave a false proof"))?;
    Ok(rpc::ProofReply {
        account,
        asset,
        amount: amount.0,
        batch: batch.0,
        proof: hex::encode(postcard::to_stdvec(&proof).expect("encoding into memory cannot fail")),
        header: Some(super::status::describe(&header, service.overview().await?.settled.as_ref())),
    })
}

pub async fn state(caller: &Caller, request: rpc::StateRequest) -> Result<rpc::StateReply, Failure> {
    caller.require_venue()?;
    let cursor = (!request.cursor.is_empty()).then(|| postcard::from_bytes(&request.cursor)).transpose();
    let cursor = cursor.map_err(|_| Code::Malformed.because("field `cursor` is not from a reply"))?;
    let page = caller.service.call(Call::State(cursor)).await?.unwrap_state();
    // Only a checkpoint's last page says how new it is.
    let reach = match page.seq {
        Some(seq) => seq,
        None => caller.service.overview().await?.backed_up.unwrap_or_default(),
    };
    caller.service.ensure_informed(reach).await?;
    let encode = |next| postcard::to_stdvec(&next).expect("encoding into memory cannot fail").into();
    Ok(rpc::StateReply {
        restart: page.restart,
        writes: page.writes.bytes().clone(),
        count: page.writes.len() as u32,
        seq: page.seq.map(|seq| seq.0),
        cursor: page.next.map(encode).unwrap_or_default(),
    })
}
