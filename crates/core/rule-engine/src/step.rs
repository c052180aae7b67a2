//! The flat form of a function's code, which the interpreter runs.

/// A jump that keeps the top `carried` operands, and leaves `height` others beneath them.
#[derive(Clone, Copy)]
pub(crate) struct Branch {
    pub label: u32,
    pub height: u16,
    pub carried: u16,
}

/// One instruction.
pub(crate) enum Step {
    /// The `else` that a `then` arm runs into. It is free.
    Else {
        end_label: u32,
    },
    /// The function's last `end`. It is free.
    End,
    Unreachable,
    If {
        else_label: u32,
    },
    Br(Branch),
    BrIf(Branch),
    /// The last is the default.
    BrTable(Box<[Branch]>),
    Call(u32),
    CallIndirect {
        canonical_type: u32,
    },
    Drop,
    Select,
    LocalGet(u32),
    LocalSet(u32),
    LocalTee(u32),
    GlobalGet(u32),
    GlobalSet(u32),
    Const(u64),
    Unary(fn(u64) -> u64),
    Binary(fn(u64, u64) -> u64),
    Division(fn(u64, u64) -> Option<u64>),
    Load {
        offset: u64,
        bytes: u8,
        extend: fn(u64) -> u64,
    },
    Store {
        offset: u64,
        bytes: u8,
    },
    MemorySize,
    MemoryGrow,
    Bulk(Bulk),
    DataDrop(u32),
    ElemDrop(u32),
}

/// The instructions that cost their length on top.
#[derive(Clone, Copy)]
pub(crate) enum Bulk {
    MemoryFill,
    MemoryCopy,
    MemoryInit(u32),
    TableCopy,
    TableInit(u32),
}

/// One of the module's own functions.
#[derive(Default)]
pub(crate) struct Body {
    pub steps: Vec<Step>,
    /// The step at which each label stands.
    pub labels: Vec<u32>,
    pub parameters: usize,
    /// Parameters included.
    pub locals: usize,
    pub operands_max: usize,
    pub results: usize,
    /// How many loops lie one within another.
    pub loop_depth_max: usize,
}
