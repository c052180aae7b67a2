//! The flat form of a module's code that the interpreter runs, and what each integer instruction computes.
//!
//! Every instruction is a variant of one enum, so that the interpreter picks it with a single jump. Irregular code
//! makes the processor mispredict each such jump, and that is most of what the slowest rules take.
//! An i32 is kept in a `u64`, with its upper half 0.

use keelhaul_rules::Failure;
use wasmparser::Operator;

/// A jump that keeps the top `carried` operands, and leaves `height` values of its frame beneath them.
#[derive(Clone, Copy)]
pub(crate) struct Branch {
    pub label: u32,
    pub height: u16,
    pub carried: u16,
    /// How many blocks enclose its target, the function's own included.
    pub depth: u16,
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

/// What a step that only computes does to the operands or the memory.
pub(crate) trait Compute {
    fn unary(self, compute: impl FnOnce(u64) -> u64) -> Result<(), Failure>;
    fn binary(self, compute: impl FnOnce(u64, u64) -> u64) -> Result<(), Failure>;
    /// `divide` gives `None` if the division traps.
    fn division(self, divide: impl FnOnce(u64, u64) -> Option<u64>) -> Result<(), Failure>;
    fn load<const BYTES: usize>(self, offset: u32, extend: impl FnOnce(u64) -> u64) -> Result<(), Failure>;
    fn store<const BYTES: usize>(self, offset: u32) -> Result<(), Failure>;
}

/// Defines [`Step`], with a variant for each row of the tables, and the methods that go by those rows.
macro_rules! steps {
    (
        { $($variants:tt)* }
        $($kind:ident $method:ident { $($name:ident $(| $alias:ident)* => $compute:expr,)* })*
        ; loads { $($load:ident $(| $load_alias:ident)*, $load_bytes:literal => $extend:expr,)* }
        stores { $($store:ident $(| $store_alias:ident)*, $store_bytes:literal,)* }
    ) => {
        /// One instruction. A load or a store holds its offset.
        #[derive(Clone, Copy)]
        pub(crate) enum Step {
            $($variants)*
            $($($name,)*)*
            $($load(u32),)*
            $($store(u32),)*
        }

        impl Step {
            /// The step for an instruction of the tables.
            pub fn computing(operator: &Operator<'_>) -> Option<Self> {
                Some(match *operator {
                    $($(Operator::$name $(| Operator::$alias)* => Self::$name,)*)*
                    $(Operator::$load { memarg } $(| Operator::$load_alias { memarg })* => {
                        Self::$load(memarg.offset as u32)
                    })*
                    $(Operator::$store { memarg } $(| Operator::$store_alias { memarg })* => {
                        Self::$store(memarg.offset as u32)
                    })*
                    _ => return None,
                })
            }

            /// Which table it is from, if any.
            pub fn kind(self) -> Option<Kind> {
                Some(match self {
                    $($(Self::$name)|* => Kind::$kind,)*
                    $(Self::$load(_))|* => Kind::Load,
                    $(Self::$store(_))|* => Kind::Store,
                    _ => return None,
                })
            }

            /// Does a step of the tables, or gives `None` for any other.
            #[inline(always)]
            pub fn compute(&self, on: impl Compute) -> Option<Result<(), Failure>> {
                Some(match *self {
                    $($(Self::$name => on.$method($compute),)*)*
                    $(Self::$load(offset) => on.load::<$load_bytes>(offset, $extend),)*
                    $(Self::$store(offset) => on.store::<$store_bytes>(offset),)*
                    _ => return None,
                })
            }
        }
    };
}

steps! {
    {
        /// The `else` that a `then` arm runs into. It is free.
        Else { end_label: u32 },
        /// A function's last `end`. It is free.
        End { results: u32 },
        Unreachable,
        If { else_label: u32 },
        Br(Branch),
        BrIf(Branch),
        /// Its branches lie in the program's `table_branches`, and the one after the `count` others is the default.
        BrTable { first: u32, count: u32 },
        Call(u32),
        CallIndirect { ty: u32 },
        Drop,
        Select,
        LocalGet(u32),
        LocalSet(u32),
        LocalTee(u32),
        GlobalGet(u32),
        GlobalSet(u32),
        Const(u64),
        MemorySize,
        MemoryGrow,
        Bulk(Bulk),
        DataDrop(u32),
        ElemDrop(u32),
    }
    Unary unary {
        I32Eqz | I64Eqz => |a| (a == 0).into(),
        I32Popcnt | I64Popcnt => |a| a.count_ones().into(),
        I32Clz => |a| (a as u32).leading_zeros().into(),
        I32Ctz => |a| (a as u32).trailing_zeros().into(),
        I64Clz => |a| a.leading_zeros().into(),
        I64Ctz => |a| a.trailing_zeros().into(),
        I32WrapI64 | I64ExtendI32U => low_half,
        I32Extend8S => |a| from_i32((a as i8).into()),
        I32Extend16S => |a| from_i32((a as i16).into()),
        I64Extend8S => |a| a as i8 as u64,
        I64Extend16S => |a| a as i16 as u64,
        I64Extend32S | I64ExtendI32S => |a| a as i32 as u64,
    }
    Binary binary {
        I32Eq | I64Eq => |a, b| (a == b).into(),
        I32Ne | I64Ne => |a, b| (a != b).into(),
        I32LtU | I64LtU => |a, b| (a < b).into(),
        I32GtU | I64GtU => |a, b| (a > b).into(),
        I32LeU | I64LeU => |a, b| (a <= b).into(),
        I32GeU | I64GeU => |a, b| (a >= b).into(),
        I32LtS => |a, b| ((a as i32) < b as i32).into(),
        I32GtS => |a, b| (a as i32 > b as i32).into(),
        I32LeS => |a, b| (a as i32 <= b as i32).into(),
        I32GeS => |a, b| (a as i32 >= b as i32).into(),
        I64LtS => |a, b| ((a as i64) < b as i64).into(),
        I64GtS => |a, b| (a as i64 > b as i64).into(),
        I64LeS => |a, b| (a as i64 <= b as i64).into(),
        I64GeS => |a, b| (a as i64 >= b as i64).into(),
        I32Add => |a, b| low_half(a.wrapping_add(b)),
        I32Sub => |a, b| low_half(a.wrapping_sub(b)),
        I32Mul => |a, b| low_half(a.wrapping_mul(b)),
        I64Add => u64::wrapping_add,
        I64Sub => u64::wrapping_sub,
        I64Mul => u64::wrapping_mul,
        I32And | I64And => |a, b| a & b,
        I32Or | I64Or => |a, b| a | b,
        I32Xor | I64Xor => |a, b| a ^ b,
        I32Shl => |a, b| (a as u32).wrapping_shl(b as u32).into(),
        I32ShrU => |a, b| (a as u32).wrapping_shr(b as u32).into(),
        I32ShrS => |a, b| from_i32((a as i32).wrapping_shr(b as u32)),
        I32Rotl => |a, b| (a as u32).rotate_left(b as u32).into(),
        I32Rotr => |a, b| (a as u32).rotate_right(b as u32).into(),
        I64Shl => |a, b| a.wrapping_shl(b as u32),
        I64ShrU => |a, b| a.wrapping_shr(b as u32),
        I64ShrS => |a, b| (a as i64).wrapping_shr(b as u32) as u64,
        I64Rotl => |a, b| a.rotate_left(b as u32),
        I64Rotr => |a, b| a.rotate_right(b as u32),
    }
    Division division {
        I32DivU | I64DivU => u64::checked_div,
        I32RemU | I64RemU => u64::checked_rem,
        I32DivS => |a, b| (a as i32).checked_div(b as i32).map(from_i32),
        I64DivS => |a, b| (a as i64).checked_div(b as i64).map(i64::cast_unsigned),
        I32RemS => |a, b| (b != 0).then(|| from_i32((a as i32).wrapping_rem(b as i32))),
        I64RemS => |a, b| (b != 0).then(|| (a as i64).wrapping_rem(b as i64) as u64),
    }
    ;
    loads {
        I32Load8U | I64Load8U, 1 => |a| a,
        I32Load16U | I64Load16U, 2 => |a| a,
        I32Load | I64Load32U, 4 => |a| a,
        I64Load, 8 => |a| a,
        I32Load8S, 1 => |a| from_i32((a as i8).into()),
        I32Load16S, 2 => |a| from_i32((a as i16).into()),
        I64Load8S, 1 => |a| a as i8 as u64,
        I64Load16S, 2 => |a| a as i16 as u64,
        I64Load32S, 4 => |a| a as i32 as u64,
    }
    stores {
        I32Store8 | I64Store8, 1,
        I32Store16 | I64Store16, 2,
        I32Store | I64Store32, 4,
        I64Store, 8,
    }
}

/// The rows of the tables, by what they do besides computing a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Unary,
    Binary,
    Division,
    Load,
    Store,
}

pub(crate) fn from_i32(value: i32) -> u64 {
    u64::from(value as u32)
}

fn low_half(value: u64) -> u64 {
    u64::from(value as u32)
}
