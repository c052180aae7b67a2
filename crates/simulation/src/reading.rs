//! A read, from the question to the observation, as the API would put it to a gateway.

use keelhaul_gateway::{Call, Overview, Reply};
use keelhaul_history::{Observation, Question, Stages};
use keelhaul_protocol::{
    archive::{Looked, Lookup, Run},
    resolve::{Found, Read},
};
use keelhaul_state::BalanceProof;

const LOG_PAGE_TRANSACTIONS: u32 = 50;

/// What follows a reply.
pub(crate) enum Next {
    Ask(Call),
    Observe(Observation),
    /// What was asked for is pruned, or not there yet.
    Nothing,
}

pub(crate) fn first_call(question: &Question) -> Call {
    match *question {
        Question::Accounts(ref accounts, min_seq) => {
            Call::Read { read: Read::Accounts(accounts.clone()), min_seq }
        }
        Question::Stream(ref stream) => Call::Read { read: Read::Stream(stream.clone()), min_seq: None },
        Question::Log(from) => {
            Call::Lookup(Lookup::History { from, limit: LOG_PAGE_TRANSACTIONS, min_seq: from })
        }
        Question::Proof(account, asset) => Call::Prove(account, asset),
        Question::Status => Call::Overview,
    }
}

/// Goes on from all the replies so far.
///
/// # Panics
/// If a proof does not verify.
pub(crate) fn next(replies: &[Reply]) -> Next {
    Next::Observe(match replies {
        [Reply::Found(seq, Found::Accounts(found))] => {
            let balances = found.iter().cloned().map(|held| held.map(|it| it.balances).unwrap_or_default());
            Observation::Accounts(*seq, balances.collect())
        }
        [Reply::Found(_, Found::Stream(next))] => Observation::Stream(*next),
        [Reply::Looked(Looked::History(Run { transactions, outcomes, .. }))] => {
            Observation::Log(transactions.iter().zip(outcomes.iter()).collect())
        }
        [Reply::Overview(overview)] => Observation::Status(stages(overview)),
        [Reply::Path(batch, _)] if batch.0 > 0 => return Next::Ask(Call::Lookup(Lookup::Roots(*batch))),
        [Reply::Path(from, _), _] => {
            return Next::Ask(Call::Lookup(Lookup::Headers { from: *from, limit: 1 }));
        }
        [
            Reply::Path(_, path),
            Reply::Looked(Looked::Roots(roots)),
            Reply::Looked(Looked::Headers(headers)),
        ] => {
            let Some(header) = headers.first() else { return Next::Nothing };
            let path = postcard::from_bytes(path).expect("executors encode whole paths");
            let proof = BalanceProof::new(path, &roots.partitions, roots.catalog);
            Observation::Proof(header.last, proof.verify(&header.root).expect("a proof verifies"))
        }
        _ => return Next::Nothing,
    })
}

/// The stages are heard of from different nodes, and a later one proves those before it.
fn stages(Overview { progress, settled, .. }: &Overview) -> Stages {
    let executed = progress.executed.max(settled.anchored);
    Stages {
        sequenced: progress.sequenced.max(executed),
        executed,
        anchored: settled.anchored,
        published: settled.published,
        finalized: settled.finalized,
    }
}
