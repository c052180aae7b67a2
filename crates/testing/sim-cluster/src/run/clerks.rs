//! What clerks owe: once all is healed, they leave nothing undone that one transaction could do, and then fall silent.

#[cfg(test)]
mod tests;

use std::time::Duration;

use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, InstructionId, Item, Lifecycle, Operation, Record, Ref, RowKey, Seq,
    Status, Table, Transaction,
};
use keelhaul_gateway::{Call, Reply};
use keelhaul_history_checker::{Check, Log, Violation};
use keelhaul_protocol::{NodeId, Role};
use keelhaul_state::{Serial, State};

use super::Run;
use crate::scenario::Scenario;

/// Longer than a clerk leaves work alone, unless its attempts keep failing.
const QUIET_TIME: Duration = Duration::from_secs(3);

impl Scenario {
    pub fn add_clerks(&mut self) {
        self.topology.nodes.extend([0, 1].map(|index| NodeId { role: Role::Clerk, index }));
    }

    pub fn has_clerks(&self) -> bool {
        self.topology.of(Role::Clerk).next().is_some()
    }
}

impl Run {
    /// Waits until the log has stopped growing, and says where it ends.
    pub(super) fn await_quiet(&mut self) -> Result<Seq, Violation> {
        let (mut end, mut since) = (Seq(0), self.cluster.world.now());
        self.wait(|run| {
            match run.cluster.call_and_wait(Call::Barrier) {
                Ok(Reply::Reached(reached, _)) if reached == end => {}
                Ok(Reply::Reached(reached, _)) => (end, since) = (reached, run.cluster.world.now()),
                _ => since = run.cluster.world.now(),
            }
            (run.cluster.world.now() < since + QUIET_TIME).then(|| format!("the clerks go on past {end}"))
        })?;
        Ok(end)
    }

    /// A full backlog stops clerks too, so their silence counts only once all is final.
    pub(super) fn await_clerks(&mut self) -> Result<(), Violation> {
        while self.cluster.scenario.has_clerks() && self.await_finality()? != self.await_quiet()? {}
        Ok(())
    }
}

fn replay(log: &Log) -> State {
    let mut serial = Serial::new();
    log.iter().for_each(|(transaction, _)| _ = serial.execute(transaction));
    serial.state().clone()
}

pub(super) fn check_nothing_is_left(log: &Log) -> Result<(), Violation> {
    let state = replay(log);
    let rows = |table| state.rows_between(RowKey::at(table, 0), RowKey::at(table, u128::MAX));
    let mut operations = Vec::from_iter(rows(Table::Instruction).map(|(key, _)| {
        let id = InstructionId { seller: key.home(), buyer: AccountId(key.minor), reference: Ref(key.major) };
        Operation::settle(vec![Item { id, quantity: None }])
    }));
    for (key, _) in rows(Table::Lifecycle) {
        let asset = AssetId(key.owner);
        let holders = state.balances().filter(|it| it.1 == asset).map(|it| it.0);
        let accounts = holders.chain(rows(Table::Entitlement).map(|(key, _)| key.home()));
        operations.extend(accounts.map(|first| Operation::PayHolders { asset, first, count: 1 }));
        operations.push(Operation::FillOrders { asset, first: AccountId(0), count: 1 });
    }
    let would_do_something = |operation: &&Operation| {
        let mut serial = Serial::resume(state.clone());
        let outcome = serial.execute(&Transaction { by: BrokerId::VENUE, operation: (*operation).clone() });
        match **operation {
            Operation::PayHolders { asset, .. } => {
                Lifecycle::read(serial.state(), asset) != Lifecycle::read(&state, asset)
            }
            _ => outcome.status == Status::Ok,
        }
    };
    let left = operations.iter().find(would_do_something);
    left.map_or(Ok(()), |operation| {
        Err(Check::Recovery.fails(format!("the clerks left {operation:?} undone")))
    })
}
