//! How well the posters used the ledger.

use std::time::Duration;

use keelhaul_audit::LedgerSource;
use keelhaul_protocol::ledger::ENTRY_BYTES_MAX;

use super::{SLOT, Stage};

/// Taken over the final entries of a run that had a backlog from its first entry to its last.
#[derive(Debug)]
pub struct Usage {
    pub entries: usize,
    /// The share of slots that hold an entry.
    pub slots_used: f64,
    /// How full the emptiest entry is, the last aside.
    pub fullness_min: f64,
    /// The longest time from a batch's seal to the inclusion of its header.
    pub anchoring_max: Duration,
}

impl Stage {
    pub fn usage(&self) -> Usage {
        let entries: Vec<_> = self.chain().final_entries().cloned().collect();
        let (last, earlier) = entries.split_last().unwrap();
        let smallest = earlier.iter().map(|entry| entry.payload.len()).min().unwrap_or(0);
        let delays = self.history.headers.iter().map(|header| {
            let height = self.chain().anchored_header(header.number).unwrap().unwrap().height;
            let sealed = self.topology.batch_period() * header.number.0 as u32;
            SLOT * entries[height.0 as usize - 1].slot as u32 - sealed
        });
        Usage {
            entries: entries.len(),
            slots_used: entries.len() as f64 / (last.slot - entries[0].slot + 1) as f64,
            fullness_min: smallest as f64 / ENTRY_BYTES_MAX as f64,
            anchoring_max: delays.max().unwrap(),
        }
    }
}
