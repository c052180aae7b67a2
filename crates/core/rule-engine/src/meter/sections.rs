//! What a metered module declares: all that the rule does, and what its metered code needs besides.

use keelhaul_rules::{
    imports::MODULE,
    validation::{ARGUMENTS, ENTRY},
};
use wasm_encoder::{
    ConstExpr, ElementSection, Elements, EntityType, ExportKind, ExportSection, FunctionSection,
    GlobalSection, GlobalType, HeapType, ImportSection, MemoryType, RefType, TypeSection, ValType,
};
use wasmparser::TypeSectionReader;

use crate::{cards::SCRATCH_PAGES, memo, program::Program};

/// A function's index in the metered module, where the memo's imports come before the rule's own functions.
pub(super) fn renumbered(own_imports: u32, function: u32) -> u32 {
    function + if function < own_imports { 0 } else { memo::IMPORTS.len() as u32 }
}

/// The module's types, and then those of the new entry, `recall` and `remember`. The entry takes the arguments and the fuel,
/// and gives the result and what was spent.
pub(super) fn types(own: TypeSectionReader<'_>) -> wasmparser::Result<TypeSection> {
    let mut section = TypeSection::new();
    for ty in own.into_iter_err_on_gc_types() {
        let ty = ty?;
        section.ty().function(ty.params().iter().map(value_type), ty.results().iter().map(value_type));
    }
    section.ty().function([ValType::I64; ARGUMENTS as usize + 1], [ValType::I64; 2]);
    let operands = [ValType::I32, ValType::I32, ValType::I32, ValType::I64];
    section.ty().function(operands, [ValType::I32]);
    section.ty().function(operands, []);
    Ok(section)
}

pub(super) fn value_type(ty: &wasmparser::ValType) -> ValType {
    match ty {
        wasmparser::ValType::I32 => ValType::I32,
        _ => ValType::I64,
    }
}

/// The module's functions, and then the new entry.
pub(super) fn functions(program: &Program) -> FunctionSection {
    let mut section = FunctionSection::new();
    for &ty in &program.function_types[program.imports.len()..] {
        section.function(ty);
    }
    section.function(program.types.len() as u32);
    section
}

/// The module's imports, the memo's two, and then the memories, which it shares with other rules.
pub(super) fn imports(program: &Program) -> ImportSection {
    let mut section = ImportSection::new();
    for (import, &ty) in program.imports.iter().zip(&program.function_types) {
        section.import(MODULE, import.name, EntityType::Function(ty));
    }
    for (name, ty) in memo::IMPORTS.into_iter().zip(program.types.len() as u32 + 1..) {
        section.import(MODULE, name, EntityType::Function(ty));
    }
    for pages in program.memory.into_iter().chain(program.is_reusable().then_some(SCRATCH_PAGES)) {
        let (minimum, maximum) = (pages.initial, Some(pages.max));
        let ty = MemoryType { minimum, maximum, memory64: false, shared: false, page_size_log2: None };
        section.import(MODULE, "memory", ty);
    }
    section
}

/// The module's globals, and then what was spent, the fuel and the frames left.
pub(super) fn globals(program: &Program) -> GlobalSection {
    let mut section = GlobalSection::new();
    let own = program.globals.iter().map(|(ty, value)| (ty.content_type, ty.mutable, *value));
    let added = [wasmparser::ValType::I64, wasmparser::ValType::I64, wasmparser::ValType::I32]
        .map(|ty| (ty, true, 0));
    for (ty, mutable, value) in own.chain(added) {
        let (val_type, value) = match ty {
            wasmparser::ValType::I32 => (ValType::I32, ConstExpr::i32_const(value as i32)),
            _ => (ValType::I64, ConstExpr::i64_const(value as i64)),
        };
        section.global(GlobalType { val_type, mutable, shared: false }, &value);
    }
    section
}

pub(super) fn exports(program: &Program) -> ExportSection {
    let mut section = ExportSection::new();
    section.export(
        ENTRY,
        ExportKind::Func,
        renumbered(program.imports.len() as u32, program.function_types.len() as u32),
    );
    section
}

pub(super) fn elements(program: &Program) -> ElementSection {
    let mut section = ElementSection::new();
    for segment in &program.elements {
        let items = segment
            .items
            .iter()
            .map(|item| item.map(|function| renumbered(program.imports.len() as u32, function)));
        let expression =
            |item: Option<u32>| item.map_or(ConstExpr::ref_null(HeapType::FUNC), ConstExpr::ref_func);
        let items = match items.clone().collect::<Option<Vec<_>>>() {
            Some(functions) => Elements::Functions(functions.into()),
            None => Elements::Expressions(RefType::FUNCREF, items.map(expression).collect()),
        };
        match segment.offset {
            Some(offset) => section.active(None, &ConstExpr::i32_const(offset as i32), items),
            None => section.passive(items),
        };
    }
    section
}
