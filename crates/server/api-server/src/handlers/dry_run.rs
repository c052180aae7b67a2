//! A submission that is only tried: a resolver says what it would have come to just now.

use keelhaul_api_types as rpc;
use keelhaul_gateway::Submission;
use keelhaul_protocol::{
    api::{Code, Failure},
    results::{Read, Rehearsed},
};

use crate::{
    broker_quota::Work,
    entries::shown_leg,
    memory::{ITEM_BYTES, Reservation},
    service::Service,
};

/// A dry run may keep a resolver for long, so a broker has only 16 under way.
const WORK: Work = Work::ReadingLatest(64);

pub async fn dry_run(
    service: &Service,
    submission: Submission,
    memory: &Reservation,
) -> Result<rpc::SubmitReply, Failure> {
    let Submission { broker, reference: None, transactions, wants_legs, .. } = submission else {
        return Err(Code::Malformed.because("field `dry_run` goes with neither an id nor a stream"));
    };
    let (count, service) = (transactions.len(), service.with_permit(broker, WORK).await?);
    let found = service.read(Read::DryRun(transactions, wants_legs), None).await?.1.unwrap_dry_run();
    if found.len() < count {
        let message = format!(
            "this is too much work for a dry run, in which {} of these transactions fit",
            found.len()
        );
        return Err(Code::TooLarge.because(message).with_fits(found.len() as u32));
    }
    memory.add(ITEM_BYTES * found.iter().map(|it| it.legs.len()).sum::<usize>())?;
    let show = |Rehearsed { outcome, reason, legs }| rpc::TransactionResult {
        seq: 0,
        status: outcome.status.name().to_owned(),
        amount: outcome.amount.0,
        legs: wants_legs.then(|| rpc::Legs { legs: legs.into_iter().map(shown_leg).collect() }),
        reason: reason.map(|reason| reason.to_string()),
    };
    Ok(rpc::SubmitReply { results: found.into_iter().map(show).collect(), ..Default::default() })
}
