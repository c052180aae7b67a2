//! Function types of any width.
//!
//! `wasmparser` reads no type with over 1,000 parameters or results, and caps the sum of the types that a module
//! exports. The contract does neither. So we read the type section ourselves, and show `wasmparser` a [`blank`]
//! one. Outside the code it needs only to know how many types there are. For the code, [`Resources`] hands it
//! the real ones.

use wasm_encoder::Encode;
use wasmparser::{
    BinaryReader, FuncType, GlobalType, HeapType, MemoryType, RefType, SubType, TableType, ValType,
    ValidatorResources, WasmModuleResources, types::CoreTypeId,
};

use crate::{
    limits::{LOCALS_MAX, OPERANDS_MAX},
    program::InvalidRule,
};

/// Only this many of a type's last parameters or results are kept, which bounds the work of checking one
/// instruction. It changes no verdict: these are already too many for a function's locals and for its operands,
/// so the type can serve only for a `call_indirect` in unreachable code, which takes any that it lacks as given.
const VALUES_KEPT_MAX: usize = 1 + if LOCALS_MAX > OPERANDS_MAX { LOCALS_MAX } else { OPERANDS_MAX } as usize;

const FUNCTION: u8 = 0x60;
const I32: u8 = 0x7f;
const I64: u8 = 0x7e;

/// Reads a whole type section.
pub(crate) fn read(mut section: BinaryReader<'_>) -> Result<Vec<SubType>, InvalidRule> {
    let types = (0..section.read_var_u32()?).map(|index| {
        if section.read_u8()? != FUNCTION {
            return Err(InvalidRule::Type(index));
        }
        Ok(SubType::func(FuncType::new(values(&mut section, index)?, values(&mut section, index)?), false))
    });
    let types = types.collect::<Result<_, _>>()?;
    if !section.eof() {
        return Err(InvalidRule::Wasm("bytes are left over after the last type".into()));
    }
    Ok(types)
}

/// The parameters or the results of type `index`.
fn values(section: &mut BinaryReader<'_>, index: u32) -> Result<Vec<ValType>, InvalidRule> {
    let count = section.read_var_u32()? as usize;
    let values = section.read_bytes(count)?.iter().map(|&byte| match byte {
        I32 => Ok(ValType::I32),
        I64 => Ok(ValType::I64),
        _ => Err(InvalidRule::Type(index)),
    });
    Ok(values.collect::<Result<Vec<_>, _>>()?.split_off(count.saturating_sub(VALUES_KEPT_MAX)))
}

/// A type section of `count` functions that take and return nothing.
pub(crate) fn blank(count: usize) -> Vec<u8> {
    let mut section = Vec::new();
    count.encode(&mut section);
    section.extend([FUNCTION, 0, 0].repeat(count));
    section
}

/// What a function's code is checked against: the module as `wasmparser` saw it, but with the real types.
pub(crate) struct Resources<'a> {
    pub types: &'a [SubType],
    pub rest: ValidatorResources,
}

/// Writes methods that only ask `self.rest`.
macro_rules! ask_the_rest {
    ($($method:ident($($argument:ident: $ty:ty),*) -> $answer:ty;)*) => {
        $(fn $method(&self, $($argument: $ty),*) -> $answer { self.rest.$method($($argument),*) })*
    };
}

impl WasmModuleResources for Resources<'_> {
    fn sub_type_at(&self, index: u32) -> Option<&SubType> {
        self.types.get(index as usize)
    }

    // The two that go by `CoreTypeId` know only blank types, but serve only instructions that no rule may use.
    ask_the_rest! {
        sub_type_at_id(id: CoreTypeId) -> &SubType;
        type_id_of_function(function: u32) -> Option<CoreTypeId>;
        type_index_of_function(function: u32) -> Option<u32>;
        has_function_exact_type(function: u32) -> bool;
        is_function_referenced(function: u32) -> bool;
        table_at(index: u32) -> Option<TableType>;
        memory_at(index: u32) -> Option<MemoryType>;
        global_at(index: u32) -> Option<GlobalType>;
        tag_at(index: u32) -> Option<&FuncType>;
        element_type_at(index: u32) -> Option<RefType>;
        element_count() -> u32;
        data_count() -> Option<u32>;
        is_subtype(one: ValType, other: ValType) -> bool;
        is_shared(ty: RefType) -> bool;
        top_type(ty: &HeapType) -> HeapType;
        check_heap_type(ty: &mut HeapType, offset: usize) -> wasmparser::Result<()>;
    }
}
