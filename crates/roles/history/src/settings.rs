//! The sizes of files, and of what is held in memory.

/// The historian's sizes. Nodes that share a store must agree on them, so only simulations change them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, smart_default::SmartDefault)]
pub struct Sizes {
    /// A file ends after this many transactions, or [`Self::LEGS_PER_TRANSACTION`] times as many legs.
    #[default(1 << 18)]
    pub(crate) file_transactions: u64,
    /// No more is taken in while this much waits to be stored.
    #[default(48 << 20)]
    pub(crate) tail_bytes: usize,
    /// How many runs are merged into one.
    #[default(16)]
    pub(crate) fanout: usize,
    /// How the index's tables are cut into row groups and files.
    #[default(8192)]
    pub(crate) group_rows: usize,
    #[default(128)]
    pub(crate) part_groups: usize,
}

impl Sizes {
    /// A file's legs are sorted in memory, and one `issue` can have a thousand.
    pub(crate) const LEGS_PER_TRANSACTION: u64 = 3;

    /// Tiny files and early merges, so that a few thousand transactions reach every path.
    pub fn small() -> Self {
        Self { file_transactions: 400, tail_bytes: 256 << 10, fanout: 3, group_rows: 64, part_groups: 16 }
    }
}
