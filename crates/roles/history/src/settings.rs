//! The sizes of files, and of what is held in memory.

use keelhaul_store::{Store, VenueStore};

/// The historian's sizes. Nodes that share a store must agree on them, so the store decides.
#[derive(Clone, Copy)]
pub(crate) struct Sizes {
    /// A file ends with the request that gives it this many transactions, or [`Self::LEGS_PER_TRANSACTION`] times that
    /// [weight](crate::tail::weight).
    pub file_transactions: u64,
    /// A row group of `transactions/` has about this many. To look up one transaction decodes them all, in about 3 ms.
    pub group_transactions: usize,
    /// A file also ends with the bundle that brings it to this size in memory.
    pub file_bytes: usize,
    /// No more is taken in while this much waits to be stored. It is twice what is encoded at once, so that the next files
    /// come in meanwhile.
    pub tail_bytes: usize,
    /// How many runs are merged into one.
    pub fanout: usize,
    /// How the index's tables are cut into row groups and files.
    pub group_rows: usize,
    pub part_groups: usize,
    /// Runs of this level and above have a table of totals. Below it, too few lines are of the same balance.
    pub totals_level: u8,
    /// The most lines that are held while a page of balances is added up.
    pub open_sums: usize,
}

impl Sizes {
    /// A file's legs are sorted in memory, and one `issue` can have a thousand.
    pub const LEGS_PER_TRANSACTION: u64 = 3;

    /// A simulated store has tiny files and early merges, so that a few thousand transactions reach every path.
    pub fn of(store: &VenueStore) -> Self {
        if store.is_simulated() {
            Self {
                file_transactions: 400,
                group_transactions: 150,
                file_bytes: 256 << 10,
                tail_bytes: 256 << 10,
                fanout: 3,
                group_rows: 64,
                part_groups: 16,
                totals_level: 2,
                open_sums: 256,
            }
        } else {
            Self {
                file_transactions: 1 << 18,
                group_transactions: 8192,
                file_bytes: 48 << 20,
                tail_bytes: 192 << 20,
                fanout: 16,
                group_rows: 8192,
                part_groups: 128,
                totals_level: 3,
                open_sums: 1 << 20,
            }
        }
    }
}
