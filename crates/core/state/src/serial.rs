//! One transaction at a time on one thread: the definition of the right answer.

use keelhaul_clearing::{
    AccountId, AssetId, Detail, Outcome, RowKey, RuleId, Rules, SettledLeg, Shard, Transaction, View,
    execute_in_detail, for_each_leg,
};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict};

use crate::{BalanceProof, Commitment, Hash, NoRowsProof, Recording, RowProof, State, state_root};

/// Verdicts that were found ahead of their turn.
pub trait KnownVerdicts {
    /// What running a rule on this view would give, if that is known for certain.
    fn find(&mut self, rule: RuleId, arguments: &Arguments, view: &impl View) -> Option<Verdict>;
}

/// Runs only the rules whose verdicts are not known.
struct Knowing<'a, K>(&'a mut K, &'a mut Runner);

impl<V: View, K: KnownVerdicts> Rules<V> for Knowing<'_, K> {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        self.0.find(rule, arguments, view).unwrap_or_else(|| self.1.verdict(rule, arguments, view))
    }
}

/// The whole state, with what it takes to execute on it and to hash it. It hashes only when asked.
pub struct Serial {
    state: State,
    commitment: Commitment,
    runner: Runner,
}

impl Default for Serial {
    fn default() -> Self {
        Self::new()
    }
}

impl Serial {
    /// Starts at genesis.
    pub fn new() -> Self {
        Self::resume(State::genesis(Shard::WHOLE))
    }

    /// Starts at a state of all accounts.
    pub fn resume(state: State) -> Self {
        assert_eq!(state.shard(), Shard::WHOLE, "a transaction may name any account");
        Self { state, commitment: Commitment::new(Shard::WHOLE), runner: Runner::new() }
    }

    /// Runs the next transaction, which must have passed [`Transaction::check`].
    pub fn execute(&mut self, transaction: &Transaction) -> Outcome {
        self.execute_in_detail(transaction).0
    }

    /// As [`Self::execute`], and also gives the transaction's detail.
    pub fn execute_in_detail(&mut self, transaction: &Transaction) -> (Outcome, Option<Detail>) {
        execute_in_detail(
            transaction,
            &mut Recording::new(&mut self.state, |write| self.commitment.touch(write)),
            &mut self.runner,
        )
    }

    /// As [`Self::execute`], but spared some calls of rules.
    pub fn execute_knowing(&mut self, transaction: &Transaction, known: &mut impl KnownVerdicts) -> Outcome {
        let view = &mut Recording::new(&mut self.state, |write| self.commitment.touch(write));
        execute_in_detail(transaction, view, &mut Knowing(known, &mut self.runner)).0
    }

    /// See [`State::prepare`].
    pub fn prepare(&mut self, transactions: &[Transaction]) -> usize {
        self.state.prepare(transactions)
    }

    /// As [`Self::execute`], and also gives `visit` each of the transaction's legs.
    pub fn execute_with_legs(&mut self, transaction: &Transaction, visit: impl FnMut(SettledLeg)) -> Outcome {
        let (outcome, detail) = self.execute_in_detail(transaction);
        let terms = |asset| Some(self.state.asset(asset)?.listing.security.as_ref()?.terms());
        for_each_leg(transaction, outcome, detail.as_ref(), terms, visit);
        outcome
    }

    /// Runs the next transactions. This is quicker than one by one, as it fetches their accounts ahead.
    pub fn execute_all(&mut self, transactions: &[Transaction]) -> Vec<Outcome> {
        let mut outcomes = Vec::with_capacity(transactions.len());
        while outcomes.len() < transactions.len() {
            let rest = &transactions[outcomes.len()..];
            let batch = &rest[..self.state.prepare(rest)];
            outcomes.extend(batch.iter().map(|transaction| self.execute(transaction)));
        }
        outcomes
    }

    /// The state as it stands.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The state root, rehashing what changed since it was last asked for.
    pub fn root(&mut self) -> Hash {
        self.commitment.update(&self.state);
        state_root(&self.commitment.partition_roots(), &self.commitment.catalog_root())
    }

    /// A proof of one row under [`Serial::root`], or that there is none.
    pub fn prove_row(&mut self, key: RowKey) -> RowProof {
        self.commitment.update(&self.state);
        RowProof::new(&self.commitment, &self.state, key)
    }

    /// A proof that there is no keyed row at all under [`Serial::root`], if that is so.
    pub fn prove_no_rows(&mut self) -> Option<NoRowsProof> {
        let root = self.root();
        Some(NoRowsProof::new(&self.commitment)).filter(|proof| proof.verify(&root))
    }

    /// A proof of one balance under [`Serial::root`].
    pub fn prove(&mut self, account: AccountId, asset: AssetId) -> BalanceProof {
        self.commitment.update(&self.state);
        let path = self.commitment.prove(&self.state, account, asset);
        BalanceProof::new(path, &self.commitment.partition_roots(), self.commitment.catalog_root())
    }
}
