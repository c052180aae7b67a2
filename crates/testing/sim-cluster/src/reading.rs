//! A read, from the question to the observation, as the API would put it to a gateway.

use keelhaul_clearing::{Outcome, Seq, Shard, Transaction};
use keelhaul_gateway::{Call, Overview, Reply, StatePage};
use keelhaul_history_checker::{Observation, Question, Stages};
use keelhaul_protocol::{
    archive::{Lookup, LookupResult},
    history::ExecutedBundle,
    results::{Read, ReadResult, Standing, balances::BalanceQuery},
};
use keelhaul_state::{BalanceProof, State};

/// A read with this `min_seq` goes the way of `export balances`: a checkpoint, and the changes since.
pub(crate) const EXPORT: Seq = Seq(0);
/// An export is ended once so many of its pages have brought it to an exact number.
const EXPORT_STOPS: usize = 2;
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
        Question::Accounts(_, Some(EXPORT)) => Call::State(None),
        Question::Accounts(ref accounts, min_seq) => Call::Read {
            reader: keelhaul_clearing::BrokerId::VENUE,
            read: Read::Balances(BalanceQuery::of(accounts.iter().copied())),
            min_seq,
        },
        Question::Stream(ref stream) => Call::Read {
            reader: keelhaul_clearing::BrokerId::VENUE,
            read: Read::Stream(stream.clone(), None),
            min_seq: None,
        },
        Question::Log(from) => Call::Lookup(Lookup::Entries {
            from,
            limit: LOG_PAGE_TRANSACTIONS,
            min_seq: from,
            repeater: None,
        }),
        Question::Proof(account, asset) => Call::Prove(account, asset),
        Question::Status => Call::Overview,
    }
}

/// Goes on from all the replies so far.
///
/// # Panics
/// If a proof does not verify.
pub(crate) fn next(question: &Question, replies: &[Reply]) -> Next {
    Next::Observe(match replies {
        [.., Reply::State(page)] => return export(question, replies, page),
        [Reply::Found(seq, found)] if matches!(question, Question::Accounts(..)) => {
            let Question::Accounts(accounts, _) = question else { unreachable!("it was just matched") };
            let query = BalanceQuery::of(accounts.iter().copied());
            let (pages, _) = found.clone().unwrap_balances();
            let balances = accounts.iter().map(|account| {
                pages[query.accounts.partition_point(|it| it < account)].balances.iter().collect()
            });
            Observation::Accounts(*seq, balances.collect())
        }
        [.., Reply::Found(_, ReadResult::Stream(Standing::Known { next, .. }))] => {
            Observation::Stream(next.number())
        }
        [.., Reply::Found(_, ReadResult::Stream(Standing::Forgotten { through }))] => {
            let Question::Stream(stream) = question.clone() else { panic!("it was asked about a stream") };
            return Next::Ask(Call::Lookup(Lookup::Recall { stream, through: *through }));
        }
        [.., Reply::Found(seq, _), Reply::Lookup(LookupResult::Recall(recall @ Some(_)))] => {
            let Question::Stream(stream) = question.clone() else { panic!("it was asked about a stream") };
            let read = Read::Stream(stream, *recall);
            return Next::Ask(Call::Read {
                reader: keelhaul_clearing::BrokerId::VENUE,
                read,
                min_seq: Some(*seq),
            });
        }
        [Reply::Lookup(LookupResult::Entries(bundles))] => {
            let &Question::Log(from) = question else { panic!("entries answer a question about the log") };
            Observation::Log(log_from(from, bundles).collect())
        }
        [Reply::Overview(overview)] => Observation::Status(stages(overview)),
        [Reply::Path(batch, _)] if batch.0 > 0 => return Next::Ask(Call::Lookup(Lookup::Roots(*batch))),
        [Reply::Path(_, path), Reply::Lookup(LookupResult::Roots(roots, header))] => {
            let path = postcard::from_bytes(path).expect("executors encode whole paths");
            let proof = BalanceProof::new(path, &roots.partitions, roots.catalog);
            Observation::Proof(header.last, proof.verify(&header.root).expect("a proof verifies"))
        }
        _ => return Next::Nothing,
    })
}

/// The transactions of some bundles, with their results, less those that the first has before `from`.
pub(crate) fn log_from(
    from: Seq,
    bundles: &[ExecutedBundle],
) -> impl Iterator<Item = (Transaction, Outcome)> {
    let earlier =
        bundles.first().map_or(0, |first| from.0.checked_sub(first.first.0).expect("none is left out"));
    bundles
        .iter()
        .flat_map(|bundle| bundle.transactions.iter().zip(bundle.outcomes.iter()))
        .skip(earlier as usize)
}

fn export(question: &Question, replies: &[Reply], last: &StatePage) -> Next {
    let pages =
        replies.iter().filter_map(|reply| if let Reply::State(page) = reply { Some(page) } else { None });
    let is_done = pages.clone().filter(|page| page.seq.is_some()).count() >= EXPORT_STOPS;
    let (Question::Accounts(accounts, _), Some(seq), true) = (question, last.seq, is_done) else {
        return Next::Ask(Call::State(last.next));
    };
    let mut state = State::genesis(Shard::WHOLE);
    for page in pages {
        if page.restart {
            state = State::genesis(Shard::WHOLE);
        }
        page.writes.iter().for_each(|write| state.apply(&write));
    }
    let balances = |&account| state.holdings(account).map(|(_, balances)| balances).unwrap_or_default();
    Next::Observe(Observation::Accounts(seq, accounts.iter().map(balances).collect()))
}

/// The stages are heard of from different nodes, and a later one proves those before it.
fn stages(Overview { progress, settled, .. }: &Overview) -> Stages {
    let settled = settled.clone().unwrap_or_default();
    let executed = progress.executed.max(settled.anchored);
    Stages {
        sequenced: progress.sequenced.max(executed),
        executed,
        anchored: settled.anchored,
        published: settled.certified,
        finalized: settled.finalized,
    }
}
