//! Has every instruction that writes to memory mark its [cards](crate::cards).

use wasm_encoder::{BlockType, MemArg, ValType};
use wasmparser::Operator;

use super::Meter;
use crate::cards::CARD_SHIFT;

impl Meter {
    /// Adds an instruction, and then its mark. By then it has not trapped, so no sum of its operands overflows.
    pub(super) fn add_marking(&mut self, operator: &Operator<'_>, bytes: &[u8]) {
        use Operator::*;
        let mark = |memory_index| MemArg { offset: 0, align: 0, memory_index };
        let shift = CARD_SHIFT as i32;
        match (self.scratch, operator) {
            (
                Some(scratch),
                I32Store { memarg }
                | I32Store8 { memarg }
                | I32Store16 { memarg }
                | I64Store { memarg }
                | I64Store8 { memarg }
                | I64Store16 { memarg }
                | I64Store32 { memarg },
            ) => {
                let [address, narrow, wide] = self.operand_locals();
                let is_narrow = matches!(operator, I32Store { .. } | I32Store8 { .. } | I32Store16 { .. });
                let value = if is_narrow { narrow } else { wide };
                self.code().local_set(value).local_tee(address).local_get(value);
                self.block.extend(bytes);
                let mut code = self.code();
                code.local_get(address)
                    .i32_const(memarg.offset as i32)
                    .i32_add()
                    .i32_const(shift)
                    .i32_shr_u();
                code.i32_const(1).i32_store8(mark(scratch));
            }
            (Some(scratch), MemoryFill { .. } | MemoryCopy { .. } | MemoryInit { .. }) => {
                let ([address, source, _], length) = (self.operand_locals(), self.length_local);
                self.code().local_set(length).local_set(source).local_tee(address);
                self.code().local_get(source).local_get(length);
                self.block.extend(bytes);
                let mut code = self.code();
                let (first, last) = (source, address);
                code.local_get(address).i32_const(shift).i32_shr_u().local_tee(first);
                code.i32_const(1).i32_store8(mark(scratch));
                code.local_get(address)
                    .local_get(length)
                    .i32_add()
                    .i32_const(shift)
                    .i32_shr_u()
                    .local_tee(last);
                code.i32_const(1).i32_store8(mark(scratch));
                // The compiler makes a few moves of a short copy, beside which a call to fill would take long.
                code.local_get(length).i32_const(1 << shift).i32_gt_u().if_(BlockType::Empty);
                code.local_get(first).i32_const(1).local_get(last).local_get(first).i32_sub();
                code.memory_fill(scratch).end();
            }
            _ => self.block.extend(bytes),
        }
    }

    fn operand_locals(&mut self) -> [u32; 3] {
        let types = [ValType::I32, ValType::I32, ValType::I64];
        let locals = self.operand_locals.unwrap_or_else(|| types.map(|ty| self.new_local(ty)));
        *self.operand_locals.insert(locals)
    }
}
