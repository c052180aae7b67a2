//! Finding the few transactions that have anything to do with rules, so that the node's thread need not look at the rest.
//!
//! The worker that decodes a batch sifts it, by a filter of the assets that have ever had a rule. Only the node's thread
//! adds to that filter, in the order of the log. It sifts a batch again if the filter has grown since.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{
        Arc,
        atomic::{
            AtomicU64,
            Ordering::{Acquire, Relaxed, Release},
        },
    },
};

use keelhaul_clearing::{AssetId, BrokerId, Operation, RuleId, Seq, Transaction};
use keelhaul_state::Catalog;

/// A filter of 512 KiB is wrong about one asset in twenty, where 200,000 have a rule.
const FILTER_BITS: u32 = 22;

pub(crate) struct Sieve {
    /// A bit for the hash of each asset.
    filter: Vec<AtomicU64>,
    /// How many bits are set.
    version: AtomicU64,
}

/// The places in a batch of the transactions that a sieve has kept.
pub(crate) struct Sifted {
    places: Vec<u32>,
    /// Those that are a `set_rule`, with its asset.
    rule_changes: Vec<(u32, AssetId)>,
    version: u64,
}

impl Sieve {
    #[inline]
    fn bit_of(&self, asset: AssetId) -> (&AtomicU64, u64) {
        let hash = asset.0.wrapping_mul(0x9e37_79b9) >> (u32::BITS - FILTER_BITS);
        (&self.filter[(hash / u64::BITS) as usize], 1 << (hash % u64::BITS))
    }

    fn add(&self, asset: AssetId) {
        let (word, bit) = self.bit_of(asset);
        if word.fetch_or(bit, Relaxed) & bit == 0 {
            self.version.fetch_add(1, Release);
        }
    }

    #[inline]
    fn may_have_rule(&self, asset: AssetId) -> bool {
        let (word, bit) = self.bit_of(asset);
        word.load(Relaxed) & bit != 0
    }

    /// Whether a transaction may call a rule, make a row for a later call, or change what rules read of the catalog.
    #[inline]
    fn keeps(&self, transaction: &Transaction) -> bool {
        match transaction.movements() {
            [] if transaction.by == BrokerId::VENUE || transaction.operation.calls_unnamed_rules() => true,
            [] => {
                let mut calls = false;
                transaction.for_each_call(|_| None, |movement| calls |= self.may_have_rule(movement.asset()));
                calls || transaction.expected_row(|asset| self.may_have_rule(asset)).is_some()
            }
            movements => movements.iter().any(|movement| self.may_have_rule(movement.asset())),
        }
    }

    pub fn sift(&self, transactions: &[Transaction]) -> Sifted {
        let mut sifted =
            Sifted { places: Vec::new(), rule_changes: Vec::new(), version: self.version.load(Acquire) };
        for (place, transaction) in (0..).zip(transactions).filter(|(_, it)| self.keeps(it)) {
            sifted.places.push(place);
            if let Transaction { by: BrokerId::VENUE, operation: Operation::SetRule { asset, .. } } =
                *transaction
            {
                sifted.rule_changes.push((place, asset));
            }
        }
        sifted
    }
}

/// The waiting transactions that the sieve has kept.
pub(crate) struct Kept {
    pub sieve: Arc<Sieve>,
    seqs: VecDeque<Seq>,
    /// Those of them that are a `set_rule`, with its asset.
    rule_changes: VecDeque<(Seq, AssetId)>,
}

impl Kept {
    pub fn new(catalog: &Catalog) -> Self {
        let filter = (0..(1 << FILTER_BITS) / u64::BITS).map(|_| AtomicU64::new(0)).collect();
        let sieve = Sieve { filter, version: AtomicU64::new(0) };
        catalog.assets().filter(|(_, it)| it.rule != RuleId::NONE).for_each(|(asset, _)| sieve.add(asset));
        Self { sieve: sieve.into(), seqs: VecDeque::new(), rule_changes: VecDeque::new() }
    }

    /// Takes in the next transactions, of which the first is numbered `first`.
    pub fn push(&mut self, first: Seq, transactions: &[Transaction], sifted: Option<Sifted>) {
        let mut sifted = sifted.unwrap_or_else(|| self.sieve.sift(transactions));
        let seq_at = |place: u32| Seq(first.0 + u64::from(place));
        for &(place, asset) in &sifted.rule_changes {
            self.sieve.add(asset);
            self.rule_changes.push_back((seq_at(place), asset));
        }
        if sifted.version != self.sieve.version.load(Relaxed) {
            sifted = self.sieve.sift(transactions);
        }
        self.seqs.extend(sifted.places.into_iter().map(seq_at));
    }

    /// Those with these numbers.
    pub fn within(&self, seqs: Range<Seq>) -> impl Iterator<Item = Seq> {
        let start = self.seqs.partition_point(|&seq| seq < seqs.start);
        self.seqs.range(start..).copied().take_while(move |&seq| seq < seqs.end)
    }

    /// Forgets those that are now executed, and gives each `set_rule` among them.
    pub fn pass(&mut self, executed: Seq) -> impl Iterator<Item = (Seq, AssetId)> {
        self.seqs.drain(..self.seqs.partition_point(|&seq| seq <= executed));
        self.rule_changes.drain(..self.rule_changes.partition_point(|&(seq, _)| seq <= executed))
    }

    /// Forgets all, as they are being numbered anew.
    pub fn clear(&mut self) {
        self.seqs.clear();
        self.rule_changes.clear();
    }
}

#[test]
fn a_batch_that_was_sifted_before_an_asset_got_its_rule_keeps_that_assets_movements() {
    use crate::read_service::tests::parse;

    let transfer =
        |asset| parse(&format!(r#"{{"op":"transfer","from":1,"to":2,"asset":{asset},"amount":1}}"#));
    let set_rule = parse(r#"{"op":"set_rule","asset":7,"rule":1}"#);
    let batches =
        [vec![transfer(7)], vec![transfer(8), set_rule, transfer(7)], vec![transfer(7), transfer(8)]];
    let (mut kept, mut first) = (Kept::new(&Catalog::default()), Seq(1));
    for (batch, sifted) in Vec::from_iter(batches.iter().map(|batch| (batch, kept.sieve.sift(batch)))) {
        kept.push(first, batch, Some(sifted));
        first.0 += batch.len() as u64;
    }
    assert!(kept.within(Seq(0)..Seq(9)).eq([3, 4, 5].map(Seq)));
    assert!(kept.pass(Seq(4)).eq([(Seq(3), AssetId(7))]));
    assert!(kept.within(Seq(0)..Seq(9)).eq([Seq(5)]));
}
