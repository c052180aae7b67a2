//! What WebAssembly's integer instructions compute. An i32 is kept in a `u64`, with its upper half 0.

use wasmparser::{MemArg, Operator, Operator::*};

use crate::step::Step::{self, Binary, Const, Division, Unary};

/// The step for a constant, an arithmetic instruction, a load or a store.
pub(crate) fn step(operator: &Operator<'_>) -> Option<Step> {
    comparison(operator)
        .or_else(|| arithmetic(operator))
        .or_else(|| bitwise(operator))
        .or_else(|| conversion(operator))
        .or_else(|| access(operator))
}

fn from_i32(value: i32) -> u64 {
    u64::from(value as u32)
}

fn low_half(value: u64) -> u64 {
    u64::from(value as u32)
}

fn comparison(operator: &Operator<'_>) -> Option<Step> {
    Some(match operator {
        I32Eqz | I64Eqz => Unary(|a| (a == 0).into()),
        I32Eq | I64Eq => Binary(|a, b| (a == b).into()),
        I32Ne | I64Ne => Binary(|a, b| (a != b).into()),
        I32LtU | I64LtU => Binary(|a, b| (a < b).into()),
        I32GtU | I64GtU => Binary(|a, b| (a > b).into()),
        I32LeU | I64LeU => Binary(|a, b| (a <= b).into()),
        I32GeU | I64GeU => Binary(|a, b| (a >= b).into()),
        I32LtS => Binary(|a, b| ((a as i32) < b as i32).into()),
        I32GtS => Binary(|a, b| (a as i32 > b as i32).into()),
        I32LeS => Binary(|a, b| (a as i32 <= b as i32).into()),
        I32GeS => Binary(|a, b| (a as i32 >= b as i32).into()),
        I64LtS => Binary(|a, b| ((a as i64) < b as i64).into()),
        I64GtS => Binary(|a, b| (a as i64 > b as i64).into()),
        I64LeS => Binary(|a, b| (a as i64 <= b as i64).into()),
        I64GeS => Binary(|a, b| (a as i64 >= b as i64).into()),
        _ => return None,
    })
}

fn arithmetic(operator: &Operator<'_>) -> Option<Step> {
    Some(match *operator {
        I32Const { value } => Const(from_i32(value)),
        I64Const { value } => Const(value as u64),
        I32Add => Binary(|a, b| low_half(a.wrapping_add(b))),
        I32Sub => Binary(|a, b| low_half(a.wrapping_sub(b))),
        I32Mul => Binary(|a, b| low_half(a.wrapping_mul(b))),
        I64Add => Binary(u64::wrapping_add),
        I64Sub => Binary(u64::wrapping_sub),
        I64Mul => Binary(u64::wrapping_mul),
        I32DivU | I64DivU => Division(u64::checked_div),
        I32RemU | I64RemU => Division(u64::checked_rem),
        I32DivS => Division(|a, b| (a as i32).checked_div(b as i32).map(from_i32)),
        I64DivS => Division(|a, b| (a as i64).checked_div(b as i64).map(i64::cast_unsigned)),
        I32RemS => Division(|a, b| (b != 0).then(|| from_i32((a as i32).wrapping_rem(b as i32)))),
        I64RemS => Division(|a, b| (b != 0).then(|| (a as i64).wrapping_rem(b as i64) as u64)),
        _ => return None,
    })
}

fn bitwise(operator: &Operator<'_>) -> Option<Step> {
    Some(match operator {
        I32And | I64And => Binary(|a, b| a & b),
        I32Or | I64Or => Binary(|a, b| a | b),
        I32Xor | I64Xor => Binary(|a, b| a ^ b),
        I32Popcnt | I64Popcnt => Unary(|a| a.count_ones().into()),
        I32Clz => Unary(|a| (a as u32).leading_zeros().into()),
        I32Ctz => Unary(|a| (a as u32).trailing_zeros().into()),
        I64Clz => Unary(|a| a.leading_zeros().into()),
        I64Ctz => Unary(|a| a.trailing_zeros().into()),
        I32Shl => Binary(|a, b| (a as u32).wrapping_shl(b as u32).into()),
        I32ShrU => Binary(|a, b| (a as u32).wrapping_shr(b as u32).into()),
        I32ShrS => Binary(|a, b| from_i32((a as i32).wrapping_shr(b as u32))),
        I32Rotl => Binary(|a, b| (a as u32).rotate_left(b as u32).into()),
        I32Rotr => Binary(|a, b| (a as u32).rotate_right(b as u32).into()),
        I64Shl => Binary(|a, b| a.wrapping_shl(b as u32)),
        I64ShrU => Binary(|a, b| a.wrapping_shr(b as u32)),
        I64ShrS => Binary(|a, b| (a as i64).wrapping_shr(b as u32) as u64),
        I64Rotl => Binary(|a, b| a.rotate_left(b as u32)),
        I64Rotr => Binary(|a, b| a.rotate_right(b as u32)),
        _ => return None,
    })
}

fn conversion(operator: &Operator<'_>) -> Option<Step> {
    Some(Unary(match operator {
        I32WrapI64 | I64ExtendI32U => low_half,
        I32Extend8S => |a| from_i32((a as i8).into()),
        I32Extend16S => |a| from_i32((a as i16).into()),
        I64Extend8S => |a| a as i8 as u64,
        I64Extend16S => |a| a as i16 as u64,
        I64Extend32S | I64ExtendI32S => |a| a as i32 as u64,
        _ => return None,
    }))
}

fn access(operator: &Operator<'_>) -> Option<Step> {
    let load = |at: MemArg, bytes, extend: fn(u64) -> u64| Step::Load { offset: at.offset, bytes, extend };
    let store = |at: MemArg, bytes| Step::Store { offset: at.offset, bytes };
    Some(match *operator {
        I32Load8U { memarg } | I64Load8U { memarg } => load(memarg, 1, |a| a),
        I32Load16U { memarg } | I64Load16U { memarg } => load(memarg, 2, |a| a),
        I32Load { memarg } | I64Load32U { memarg } => load(memarg, 4, |a| a),
        I64Load { memarg } => load(memarg, 8, |a| a),
        I32Load8S { memarg } => load(memarg, 1, |a| from_i32((a as i8).into())),
        I32Load16S { memarg } => load(memarg, 2, |a| from_i32((a as i16).into())),
        I64Load8S { memarg } => load(memarg, 1, |a| a as i8 as u64),
        I64Load16S { memarg } => load(memarg, 2, |a| a as i16 as u64),
        I64Load32S { memarg } => load(memarg, 4, |a| a as i32 as u64),
        I32Store8 { memarg } | I64Store8 { memarg } => store(memarg, 1),
        I32Store16 { memarg } | I64Store16 { memarg } => store(memarg, 2),
        I32Store { memarg } | I64Store32 { memarg } => store(memarg, 4),
        I64Store { memarg } => store(memarg, 8),
        _ => return None,
    })
}
