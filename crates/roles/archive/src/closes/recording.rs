//! Working out one close's record.

use keelhaul_clearing::{
    AccountId, Instruction, InstructionId, Ranges, Record, Ref, RowKey, Seq, Status, Table, View, Write,
    execute, try_settlement,
};
use keelhaul_history::CloseRecord;
use keelhaul_protocol::history::{ExecutedBundle, moment::Unsettled};
use keelhaul_rule_engine::Runner;
use keelhaul_state::State;

use super::{job::Failure, sparse::SparseState};

/// Executes the close's own block up to the close, and tries each instruction that is then open.
pub(super) fn record(
    mut state: SparseState<'_>,
    block: &ExecutedBundle,
    at: Seq,
    generation: u32,
) -> Result<CloseRecord, Failure> {
    let entries = block.entries().take_while(|entry| entry.seq <= at);
    let entries = Vec::from_iter(entries.filter(|entry| entry.outcome.status == Status::Ok));
    let mut wanted = Vec::from_iter(open_ids(&state).flat_map(|id| [id.seller, id.buyer]));
    if wanted.is_empty() && entries.iter().all(|entry| entry.transaction.operation.name() != "instruct") {
        return Ok(CloseRecord::new(generation, at, &[]));
    }
    let issuers = state.catalog.catalog_writes().filter_map(|write| match write {
        Write::Asset { record, .. } => Some(record.listing.security?.issuer),
        _ => None,
    });
    wanted.extend(issuers.chain([AccountId::FEES]));
    for entry in &entries {
        entry.transaction.for_each_touch(
            Ranges::Whole,
            |key| state.row(key),
            |it| wanted.extend(it.accounts),
        );
    }
    state.load(wanted);

    let mut runner = Runner::new();
    for entry in &entries {
        state.check()?;
        let outcome = execute(&entry.transaction, &mut state, &mut runner);
        state.check()?;
        if outcome != entry.outcome {
            return Err(Failure::Mismatch(entry.seq));
        }
    }
    let record = try_each(&state, open_ids(&state), at, generation);
    Ok(state.check().map(|()| record)?)
}

/// The record that a generation makes of a close, given the whole state after its last transaction.
pub fn record_of_close(state: &State, at: Seq, generation: u32) -> CloseRecord {
    let [first, last] = instruction_keys();
    try_each(state, state.rows_between(first, last).map(|(key, _)| id_in(key)), at, generation)
}

fn try_each(
    state: &impl View,
    open: impl Iterator<Item = InstructionId>,
    at: Seq,
    generation: u32,
) -> CloseRecord {
    let mut runner = Runner::new();
    let open = Vec::from_iter(open.map(|id| {
        let (status, shortfall) = try_settlement(state, id, &mut runner);
        let instruction = Instruction::read(state, id).expect("it is open");
        let brokers = [id.seller, id.buyer].map(|it| state.account(it).unwrap_or_default().broker);
        (Unsettled { id, instruction, status, shortfall, account: id.seller }, brokers)
    }));
    CloseRecord::new(generation, at, &open)
}

fn open_ids(state: &SparseState) -> impl Iterator<Item = InstructionId> {
    let [first, last] = instruction_keys();
    state.rows.range(first..=last).map(|(&key, _)| id_in(key))
}

/// The first and the last.
fn instruction_keys() -> [RowKey; 2] {
    [RowKey::first(Table::Instruction, 0), RowKey::first(Table::Instruction, u32::MAX).last()]
}

fn id_in(key: RowKey) -> InstructionId {
    InstructionId { seller: key.home(), buyer: AccountId(key.minor), reference: Ref(key.major) }
}
