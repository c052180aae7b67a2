//! Posters, the ledger, the audit and the referee together, in simulated time with real 12 s slots.

mod bodies;
mod corrections;
mod faults;
mod forgeries;
mod mirrors;
mod reading;
mod referee;
mod restarts;
mod second_pass;
mod signed;
mod snapshots;
mod stage;
mod thieves;
mod watermarks;

use keelhaul_audit::{Audit, Error, LedgerSource, Summary};
use keelhaul_clearing::Transaction;

/// Audits all that is final, and gives the transactions that it found.
fn audit(ledger: &mut dyn LedgerSource) -> Result<(Summary, Vec<Transaction>), Error> {
    let mut audit = Audit::start(ledger)?;
    let mut transactions = Vec::new();
    while let Some(executed) = audit.step()? {
        transactions.push(executed.transaction);
    }
    Ok((audit.summary(), transactions))
}

/// Random transactions of every kind.
fn traffic(seed: u64, count: usize) -> Vec<Transaction> {
    keelhaul_workload::conflict::random(seed, count).into_iter().take(count).collect()
}

/// Runs until everything is final, and checks that the ledger holds exactly the venue's history.
fn assert_settles(stage: &mut stage::Stage, case: &str) {
    assert!(stage.run_until_final(), "{case}: not everything became final");
    let history = stage.history.clone();
    let (summary, transactions) =
        audit(&mut *stage.chain()).unwrap_or_else(|error| panic!("{case}: {error}"));
    assert!(transactions == history.transactions, "{case}: the ledger holds other transactions");
    assert_eq!(summary.batches, history.headers.len() as u64, "{case}");
    assert_eq!(summary.root, hex::encode(history.headers.last().unwrap().root), "{case}");
}
