//! What happened to an instruction, also once it is gone.

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, BrokerId, InstructionId, Ref, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Lookup,
    history::subjects::StepsQuery,
};

use super::{books::tenures, open_items::find_instruction, references};
use crate::{broker_quota::Work, caller::Caller};

pub async fn history(
    caller: &Caller,
    request: rpc::InstructionHistoryRequest,
) -> Result<rpc::InstructionHistory, Failure> {
    let (seller, buyer) = (AccountId(request.seller), AccountId(request.buyer));
    let (id, from) =
        (InstructionId { seller, buyer, reference: Ref(request.r#ref) }, request.from.unwrap_or(1).max(1));
    caller.ensure_kept(request.generation.as_deref(), from - 1).await?;
    // The history ends where the state was read, so that the two agree.
    let (to, open) = find_instruction(caller, id).await?;
    let service = &caller.with_permit(Work::Lookup).await?;
    let mut visible = Vec::new();
    for account in [seller, buyer] {
        match tenures(service, caller, account, to).await {
            // There is no such account.
            Err(Failure { code: Code::Forbidden | Code::NotFound, .. }) => {}
            found => visible.extend(found?),
        }
    }
    if caller.broker != BrokerId::VENUE && !visible.iter().any(|tenure| tenure.contains(&Seq(to.0 + 1))) {
        return Err(Code::Forbidden.because("this broker carries neither the seller nor the buyer"));
    }
    // One more shows where the next page begins.
    let limit = references::page_length(request.limit);
    let query = StepsQuery { id, visible, from: Seq(from), to, limit: limit as u32 + 1 };
    let steps = service.look_up(Lookup::Steps(query)).await?.unwrap_steps();
    let state = match steps.ends_with_cancel {
        _ if open.is_some() => "open",
        Some(true) => "cancelled",
        Some(false) => "settled",
        None if steps.is_any_visible => {
            return Err(
                Code::Forbidden.because("the instruction ended while this broker carried neither side")
            );
        }
        None if steps.known_from.is_some() => "unknown",
        None => return Err(Code::NotFound.because("this broker has no history of such an instruction")),
    };
    let (entries, next) = references::page(service, caller, &steps.seqs, limit, None).await?;
    let known_from = steps.known_from.map(|seq| seq.0);
    Ok(rpc::InstructionHistory { state: state.to_owned(), entries, next, known_from })
}
