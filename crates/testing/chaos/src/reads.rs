//! Puts the record's questions to a gateway, and its replies into the record's words.

use keelhaul_clearing::{Amount, AssetId, Seq};
use keelhaul_client::{Client, Failure, rpc};
use keelhaul_history_checker::{Observation, Question, Stages};
use keelhaul_state::BalanceProof;

const LOG_ENTRIES: u64 = 20;
/// Stands for a proof that does not verify. No balance is this large, so the check fails on it.
const UNPROVEN: (Seq, Amount) = (Seq(0), Amount(u64::MAX));

/// `keep_status` gets the whole of a status, of which the record has only the stages.
pub(crate) async fn ask(
    client: &Client,
    question: &Question,
    keep_status: impl FnOnce(rpc::StatusReply),
) -> Result<Observation, Failure> {
    Ok(match question {
        Question::Accounts(accounts, min_seq) => {
            let reply = client.query_at(accounts, *min_seq).await?;
            Observation::Accounts(Seq(reply.seq), reply.accounts.iter().map(balances).collect())
        }
        Question::Stream(stream) => Observation::Stream(client.stream_next(&stream.name).await?),
        &Question::Log(from) => {
            let entries = client.log(from, LOG_ENTRIES).await?.entries;
            Observation::Log(entries.into_iter().map(|entry| (entry.transaction, entry.outcome)).collect())
        }
        &Question::Proof(account, asset) => {
            let (seq, amount) = proven(client.proof(account, asset).await?).unwrap_or(UNPROVEN);
            Observation::Proof(seq, amount)
        }
        Question::Status => {
            let status = client.status().await?;
            let [sequenced, executed, anchored, published, finalized] = [
                status.sequenced,
                status.executed,
                status.anchored(),
                status.certified.unwrap_or(status.published()),
                status.r#final(),
            ]
            .map(Seq);
            keep_status(status);
            Observation::Status(Stages { sequenced, executed, anchored, published, finalized })
        }
    })
}

fn balances(account: &rpc::AccountBalances) -> Vec<(AssetId, Amount)> {
    let mut balances: Vec<_> =
        account.balances.iter().map(|(&asset, &amount)| (AssetId(asset), Amount(amount))).collect();
    balances.sort_unstable();
    balances
}

fn proven(reply: rpc::ProofReply) -> Option<(Seq, Amount)> {
    let proof: BalanceProof = postcard::from_bytes(&hex::decode(reply.proof).ok()?).ok()?;
    let header = reply.header?;
    let root = hex::decode(header.root).ok()?.try_into().ok()?;
    Some((Seq(header.last), proof.verify(&root)?))
}
