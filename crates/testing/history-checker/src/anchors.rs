//! Promise 3, for the entries that an audit does not look at.

use keelhaul_audit::LedgerSource;
use keelhaul_ledger_format::{ChainState, Claim, Kind, Ruling, Signed};
use keelhaul_protocol::ledger::{Height, PAGE_ENTRIES_MAX};

use crate::{Check, Record, Violation, violation::require};

/// An audit passes over entries that do not count. Here each must be a known forgery, or of a superseded generation.
pub(crate) fn check(record: &Record, ledger: &mut dyn LedgerSource) -> Result<(), Violation> {
    let top = ledger.head().map_err(|error| Check::Chain.fails(error))?.finalized.height;
    let key = ledger.published_key().map_err(|error| Check::Chain.fails(error))?;
    let (mut next, mut state) = (Height(1), ChainState::default());
    let mut generations = vec![state.generation];
    while next <= top {
        let (_, entries) =
            ledger.entries(next, PAGE_ENTRIES_MAX).map_err(|error| Check::Chain.fails(error))?;
        require!(!entries.is_empty(), Chain, "the ledger has lost its final entry {}", next.0);
        next.0 += entries.len() as u64;
        for entry in entries.iter().filter(|entry| entry.height <= top) {
            let claim = Claim::of(entry, key.as_ref());
            match state.attribute(&claim) {
                Ruling::Counts | Ruling::Flawed(_) => {}
                Ruling::Skipped => {
                    let is_excused = match &claim {
                        Claim::Signed(Signed { kind: Kind::Succession { previous, .. }, .. }) => {
                            generations.contains(previous)
                        }
                        Claim::Signed(signed) => generations.contains(&signed.generation),
                        other => matches!(other, Claim::Filler | Claim::Void(_)),
                    } || record.forgeries.iter().any(|forgery| *forgery == entry.payload);
                    require!(is_excused, Chain, "the venue's own entry {} does not count", entry.height.0);
                }
                Ruling::Unreadable(error) => return Err(Check::Chain.fails(error)),
            }
            if generations.last() != Some(&state.generation) {
                generations.push(state.generation);
            }
        }
    }
    Ok(())
}
