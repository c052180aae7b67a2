//! What an honest venue would have sealed.

use bytes::Bytes;
use keelhaul_clearing::{Outcome, Packed, Seq, Transaction};
use keelhaul_protocol::settlement::{BatchNumber, Header};
use keelhaul_state::Serial;

/// Transactions, and the headers of their batches.
#[derive(Clone)]
pub struct History {
    pub transactions: Vec<Transaction>,
    pub headers: Vec<Header>,
    pub annexes: Vec<Bytes>,
}

impl History {
    /// Executes the transactions in batches of the given sizes, until either runs out.
    pub fn new(mut transactions: Vec<Transaction>, sizes: impl IntoIterator<Item = usize>) -> Self {
        let mut serial = Serial::new();
        let (mut done, mut parent, mut previous_root) = (0, [0; 32], serial.root());
        let mut headers = Vec::new();
        for (number, size) in (1..).zip(sizes) {
            let batch = &transactions[done..transactions.len().min(done + size)];
            if batch.is_empty() {
                break;
            }
            let outcomes: Packed<Outcome> = batch.iter().map(|next| serial.execute(next)).collect();
            let header = Header {
                number: BatchNumber(number),
                first: Seq(done as u64 + 1),
                last: Seq((done + batch.len()) as u64),
                parent,
                previous_root,
                root: serial.root(),
                transactions_hash: blake3::hash(batch.iter().collect::<Packed<Transaction>>().bytes()).into(),
                results_hash: blake3::hash(outcomes.bytes()).into(),
            };
            (done, parent, previous_root) = (done + batch.len(), header.hash(), header.root);
            headers.push(header);
        }
        transactions.truncate(done);
        Self { transactions, annexes: vec![Bytes::new(); headers.len()], headers }
    }

    /// Gives this batch and each later one an annex.
    pub fn with_annexes_from(mut self, batch: usize) -> Self {
        for (annex, header) in self.annexes.iter_mut().zip(&self.headers).skip(batch - 1) {
            *annex = header.hash().repeat(2).into();
        }
        self
    }
}
