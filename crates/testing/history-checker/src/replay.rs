//! Promises 2 and 4: executes the log one transaction at a time, and stops wherever somebody read.

use keelhaul_clearing::{AccountId, Amount, AssetId, Seq};
use keelhaul_state::{Serial, State};

use crate::{Exchange, Log, Observation, Question, Record, Violation, violation::require};

pub(crate) fn check(record: &Record, log: &Log) -> Result<(), Violation> {
    let mut reads: Vec<_> = (record.reads.iter())
        .filter_map(|read| match read.answer {
            Ok(Observation::Accounts(seq, _) | Observation::Proof(seq, _)) => Some((seq, read)),
            _ => None,
        })
        .collect();
    reads.sort_by_key(|&(seq, _)| std::cmp::Reverse(seq));
    let mut serial = Serial::new();
    for seq in (0..=log.len() as u64).map(Seq) {
        if let Some((transaction, logged)) = log.get((seq.0 as usize).wrapping_sub(1)) {
            let outcome = serial.execute(transaction);
            require!(outcome == *logged, Serial, "{seq} has {logged:?}, not {outcome:?}: {transaction:?}");
        }
        while let Some((_, read)) = reads.pop_if(|(at, _)| *at == seq) {
            compare(read, serial.state())?;
        }
    }
    let beyond = reads.first().map(|&(seq, _)| seq);
    require!(beyond.is_none(), Consistent, "a read was at {beyond:?}, but the log ends at {}", log.len());
    Ok(())
}

fn compare(read: &Exchange<Question, Observation>, state: &State) -> Result<(), Violation> {
    let truth = match (&read.request, &read.answer) {
        (Question::Accounts(accounts, _), &Ok(Observation::Accounts(seq, _))) => {
            Some(Observation::Accounts(seq, accounts.iter().map(|&id| balances(state, id)).collect()))
        }
        (&Question::Proof(account, asset), &Ok(Observation::Proof(seq, _))) => {
            let held = balances(state, account).into_iter().find(|balance| balance.0 == asset);
            Some(Observation::Proof(seq, held.map_or(Amount(0), |balance| balance.1)))
        }
        _ => None,
    };
    require!(read.answer.as_ref().ok() == truth.as_ref(), Consistent, "{read:?} should be {truth:?}");
    Ok(())
}

fn balances(state: &State, account: AccountId) -> Vec<(AssetId, Amount)> {
    state.holdings(account).map(|(_, balances)| balances).unwrap_or_default()
}
