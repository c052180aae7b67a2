//! The commitment's cost a batch, beside that of the simplest leaf: all of an account's balances in a row.

use std::{collections::BTreeSet, hint::black_box, time::Duration};

use keelhaul_clearing::{AccountId, Shard, Transaction, Write, execute};
use keelhaul_rule_engine::Runner;
use keelhaul_state::{Commitment, Recording, State, WriteCoalescer};

use crate::{resident, timed};

/// Two seconds at the market close.
const BATCH_TRANSACTIONS: usize = 160_000;

/// Measures the batch that ends the traffic. All before it is hashed first, from scratch.
pub fn measure(transactions: impl Iterator<Item = Transaction>, total: usize) {
    let (mut state, mut runner, mut changes) =
        (State::genesis(Shard::WHOLE), Runner::new(), WriteCoalescer::default());
    let mut transactions = transactions.take(total);
    for transaction in transactions.by_ref().take(total.saturating_sub(BATCH_TRANSACTIONS)) {
        execute(&transaction, &mut state, &mut runner);
    }
    println!("without the commitment: {}", resident());
    let mut commitment = Commitment::new(Shard::WHOLE);
    let scratch = timed(|| commitment.update(&state));
    println!("from scratch: {scratch:.2?}, {}", resident());

    for transaction in transactions {
        execute(&transaction, &mut Recording::new(&mut state, |write| changes.push(write)), &mut runner);
    }
    let writes: Vec<Write> = changes.take().iter().collect();
    let touching = timed(|| writes.iter().for_each(|write| commitment.touch(write)));
    let updating = timed(|| commitment.update(&state));
    let account =
        |write: &Write| if let Write::Balance { account, .. } = *write { Some(account) } else { None };
    let changed: BTreeSet<AccountId> = writes.iter().filter_map(account).collect();
    let each = |time: Duration| time / changed.len() as u32;
    println!("a batch: {} writes to {} accounts", writes.len(), changed.len());
    println!("touch: {:.0?} an account", each(touching));
    println!("update: {:.2?} an account", each(updating));

    let flat = timed(|| changed.iter().for_each(|&account| hash_flat(&state, account)));
    println!("flat leaves alone, with no tree above them: {:.2?} an account", each(flat));
}

fn hash_flat(state: &State, account: AccountId) {
    let (_, balances) = state.holdings(account).expect("it was written to");
    let mut bytes = Vec::with_capacity(12 * balances.len());
    for (asset, amount) in balances {
        bytes.extend(asset.0.to_le_bytes());
        bytes.extend(amount.0.to_le_bytes());
    }
    black_box(blake3::hash(&bytes));
}
