//! The contract's limits. Each is the most that is allowed, and none may ever change: results depend on them.

/// The size of a module.
pub const MODULE_BYTES_MAX: usize = 64 * 1024;
/// A function's locals, its parameters included.
pub const LOCALS_MAX: u32 = 1024;
/// The depth of a function's operand stack.
pub const OPERANDS_MAX: u32 = 1024;
/// The size of the table.
pub const TABLE_ELEMENTS_MAX: u64 = 65_536;
/// The size of the memory, at the start or grown.
pub const MEMORY_PAGES_MAX: u64 = 16;
/// Calls to imports, in one call.
pub const HOST_CALLS_MAX: usize = 256;
/// The module's functions on the stack at once.
pub const FRAMES_MAX: usize = 64;
/// A function type's parameters, and also its results.
pub const TYPE_VALUES_MAX: usize = 16;
/// The highest `cost_max` that an asset may set for one call.
pub const COST_MAX: u32 = 10_000_000;

/// What a call pays for each page of memory that it starts with, or that it asks `memory.grow` for.
pub const PAGE_COST: u64 = 16_384;
/// What a call pays for each element that its table starts with.
pub const TABLE_ELEMENT_COST: u64 = 4;
