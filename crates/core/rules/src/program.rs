//! A module, validated and taken apart.
//!
//! `wasmparser` checks that the bytes are WebAssembly with the allowed features. The contract's further
//! demands are checked here, section by section, while the parts that running needs are collected.

use std::collections::HashMap;

use wasmparser::{
    ConstExpr, Data, DataKind, Element, ElementItems, ElementKind, ExternalKind, FuncToValidate, FuncType,
    FunctionBody, Global, Operator, Parser, Payload, TypeRef, TypeSectionReader, ValType, ValidPayload,
    Validator, ValidatorResources, WasmFeatures,
};

use crate::{
    imports::{self, IMPORTS, Import},
    limits::{
        LOCALS_MAX, MEMORY_PAGES_MAX, MODULE_BYTES_MAX, OPERANDS_MAX, PAGE_COST, TABLE_ELEMENT_COST,
        TABLE_ELEMENTS_MAX, TYPE_VALUES_MAX,
    },
    lower::{self, Body},
};

/// WebAssembly 1.0 without floating point, and with three extensions.
const FEATURES: WasmFeatures = WasmFeatures::WASM1
    .difference(WasmFeatures::FLOATS)
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::MULTI_VALUE)
    .union(WasmFeatures::BULK_MEMORY);
/// Bulk memory lets an element be written as `ref.func` or `ref.null`, but `wasmparser` counts those as reference
/// types. Outside the code, they bring only a second table and a `funcref` global with them, which we refuse.
const SECTION_FEATURES: WasmFeatures =
    FEATURES.union(WasmFeatures::REFERENCE_TYPES).difference(WasmFeatures::GC_TYPES);

pub(crate) const PAGE_BYTES: usize = 65_536;
pub(crate) const ENTRY: &str = "check";
/// How many arguments the entry takes.
pub(crate) const ARGUMENTS: u32 = 7;

/// Why a module is not a rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum InvalidRule {
    #[error("the module has {0} bytes, and a rule may have {MODULE_BYTES_MAX}")]
    TooLarge(usize),
    #[error("not WebAssembly that a rule may use: {0}")]
    Wasm(String),
    #[error("type {0} is not that of a function on i32 and i64")]
    Type(u32),
    #[error("type {0} has more than {TYPE_VALUES_MAX} parameters or more than {TYPE_VALUES_MAX} results")]
    WideType(u32),
    #[error("function {function} uses {instruction}, and a rule may not use floating point")]
    Instruction { function: u32, instruction: String },
    #[error("the module has a start function, and a rule may not")]
    Start,
    #[error("function {0} has more than {LOCALS_MAX} locals, parameters included")]
    Locals(u32),
    #[error("the operand stack of function {0} gets deeper than {OPERANDS_MAX}")]
    Operands(u32),
    #[error("the module has more than one table")]
    Tables,
    #[error("the table starts at {0} elements, and a rule's may start at {TABLE_ELEMENTS_MAX}")]
    Table(u64),
    #[error("the memory starts at {0} pages, and a rule's may start at {MEMORY_PAGES_MAX}")]
    Memory(u64),
    #[error("the import {module:?} {name:?} is not one of the functions of the module \"keelhaul\"")]
    UnknownImport { module: String, name: String },
    #[error("the import `{name}` must be a function that takes {operands} i64 and returns one")]
    ImportType { name: &'static str, operands: usize },
    #[error("the module must export a function `check` that takes 7 i64 and returns one")]
    Check,
}

impl From<wasmparser::BinaryReaderError> for InvalidRule {
    fn from(error: wasmparser::BinaryReaderError) -> Self {
        Self::Wasm(error.to_string())
    }
}

/// Initial contents for the memory or the table.
pub(crate) struct Segment<T> {
    pub items: Vec<T>,
    /// Where an active segment goes at the start.
    pub offset: Option<u64>,
}

/// A memory's size, with the contract's cap applied.
#[derive(Clone, Copy)]
pub(crate) struct Pages {
    pub initial: u64,
    pub max: u64,
}

/// A valid rule. An i32 is kept in a `u64`, with its upper half 0.
#[derive(Default)]
pub(crate) struct Program {
    module_bytes: usize,
    pub types: Vec<FuncType>,
    /// For each type, the first that equals it.
    pub canonical_types: Vec<u32>,
    /// The type of each function. Imports come first, and then `bodies`.
    pub function_types: Vec<u32>,
    pub imports: Vec<&'static Import>,
    pub bodies: Vec<Body>,
    pub check: u32,
    pub globals: Vec<(wasmparser::GlobalType, u64)>,
    pub memory: Option<Pages>,
    pub table_elements: usize,
    pub data: Vec<Segment<u8>>,
    pub elements: Vec<Segment<Option<u32>>>,
}

impl Program {
    pub fn parse(wasm: &[u8]) -> Result<Self, InvalidRule> {
        if wasm.len() > MODULE_BYTES_MAX {
            return Err(InvalidRule::TooLarge(wasm.len()));
        }
        let mut program = Self { module_bytes: wasm.len(), ..Self::default() };
        let mut check = None;
        let mut validator = Validator::new_with_features(SECTION_FEATURES);
        let mut parser = Parser::new(0);
        parser.set_features(FEATURES);
        for payload in parser.parse_all(wasm) {
            let payload = payload?;
            if let ValidPayload::Func(function, code) = validator.payload(&payload)? {
                program.add_body(function, &code)?;
            } else if let Payload::ExportSection(exports) = payload {
                let mut exports = exports.into_iter().flatten();
                check = exports.find(|export| export.name == ENTRY && export.kind == ExternalKind::Func);
            } else {
                program.add_section(payload)?;
            }
        }
        program.check = check.ok_or(InvalidRule::Check)?.index;
        if !takes_and_returns_i64(program.signature(program.check), ARGUMENTS as usize) {
            return Err(InvalidRule::Check);
        }
        Ok(program)
    }

    pub fn signature(&self, function: u32) -> &FuncType {
        self.type_at(self.function_types[function as usize])
    }

    pub fn type_at(&self, index: u32) -> &FuncType {
        &self.types[index as usize]
    }

    pub fn memory_bytes(&self) -> usize {
        self.memory.map_or(0, |pages| pages.initial as usize * PAGE_BYTES)
    }

    /// What every call pays before its first instruction.
    pub fn start_cost(&self) -> u64 {
        let pages = self.memory.map_or(0, |pages| pages.initial);
        self.module_bytes as u64 + PAGE_COST * pages + TABLE_ELEMENT_COST * self.table_elements as u64
    }

    fn add_types(&mut self, section: TypeSectionReader<'_>) -> Result<(), InvalidRule> {
        let mut first = HashMap::new();
        for (ty, index) in section.into_iter_err_on_gc_types().zip(0..) {
            let ty = ty?;
            if !ty
                .params()
                .iter()
                .chain(ty.results())
                .all(|value| matches!(value, ValType::I32 | ValType::I64))
            {
                return Err(InvalidRule::Type(index));
            }
            if ty.params().len().max(ty.results().len()) > TYPE_VALUES_MAX {
                return Err(InvalidRule::WideType(index));
            }
            self.canonical_types.push(*first.entry(ty.clone()).or_insert(index));
            self.types.push(ty);
        }
        Ok(())
    }

    fn add_body(
        &mut self,
        FuncToValidate { resources, index, ty, .. }: FuncToValidate<ValidatorResources>,
        code: &FunctionBody<'_>,
    ) -> Result<(), InvalidRule> {
        let function = FuncToValidate { resources, index, ty, features: FEATURES };
        let body = lower::body(self, function.into_validator(Default::default()), code)?;
        self.bodies.push(body);
        Ok(())
    }

    /// Takes in a section that `wasmparser` has already validated.
    fn add_section(&mut self, payload: Payload<'_>) -> Result<(), InvalidRule> {
        match payload {
            Payload::TypeSection(types) => self.add_types(types)?,
            Payload::ImportSection(imports) => {
                imports.into_imports().try_for_each(|import| self.add_import(import?))?;
            }
            Payload::FunctionSection(types) => self.function_types.extend(types.into_iter().flatten()),
            Payload::TableSection(tables) if tables.count() > 1 => return Err(InvalidRule::Tables),
            Payload::TableSection(tables) => {
                let elements = tables.into_iter().flatten().next().map_or(0, |table| table.ty.initial);
                if elements > TABLE_ELEMENTS_MAX {
                    return Err(InvalidRule::Table(elements));
                }
                self.table_elements = elements as usize;
            }
            Payload::MemorySection(memories) => {
                self.memory = memories.into_iter().flatten().next().map(capped).transpose()?;
            }
            Payload::GlobalSection(globals) => {
                for global in globals {
                    let Global { ty, init_expr } = global?;
                    self.globals.push((ty, constant(&init_expr)?));
                }
            }
            Payload::StartSection { .. } => return Err(InvalidRule::Start),
            Payload::ElementSection(segments) => {
                self.elements = segments.into_iter().map(|each| elements(each?)).collect::<Result<_, _>>()?;
            }
            Payload::DataSection(segments) => {
                self.data = segments.into_iter().map(|each| data(&each?)).collect::<Result<_, _>>()?;
            }
            _ => {}
        }
        Ok(())
    }

    fn add_import(&mut self, import: wasmparser::Import<'_>) -> Result<(), InvalidRule> {
        let known =
            IMPORTS.iter().find(|known| (import.module, import.name) == (imports::MODULE, known.name));
        let Some(known @ &Import { name, operands, .. }) = known else {
            return Err(InvalidRule::UnknownImport {
                module: import.module.into(),
                name: import.name.into(),
            });
        };
        match import.ty {
            TypeRef::Func(ty) if takes_and_returns_i64(self.type_at(ty), operands) => {
                self.function_types.push(ty);
                self.imports.push(known);
                Ok(())
            }
            _ => Err(InvalidRule::ImportType { name, operands }),
        }
    }
}

fn takes_and_returns_i64(signature: &FuncType, operands: usize) -> bool {
    signature.params() == vec![ValType::I64; operands] && signature.results() == [ValType::I64]
}

fn capped(memory: wasmparser::MemoryType) -> Result<Pages, InvalidRule> {
    if memory.initial > MEMORY_PAGES_MAX {
        return Err(InvalidRule::Memory(memory.initial));
    }
    Ok(Pages { initial: memory.initial, max: memory.maximum.unwrap_or(u64::MAX).min(MEMORY_PAGES_MAX) })
}

/// With no global to import, a constant expression is one literal.
fn constant(expression: &ConstExpr<'_>) -> Result<u64, InvalidRule> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(u64::from(value as u32)),
        Operator::I64Const { value } => Ok(value as u64),
        other => Err(InvalidRule::Wasm(format!("{other:?} is not an integer constant"))),
    }
}

fn data(segment: &Data<'_>) -> Result<Segment<u8>, InvalidRule> {
    let offset = match &segment.kind {
        DataKind::Active { offset_expr, .. } => Some(constant(offset_expr)?),
        DataKind::Passive => None,
    };
    Ok(Segment { items: segment.data.to_vec(), offset })
}

fn elements(segment: Element<'_>) -> Result<Segment<Option<u32>>, InvalidRule> {
    let items = match segment.items {
        ElementItems::Functions(functions) => functions.into_iter().map(Result::ok).collect(),
        ElementItems::Expressions(_, expressions) => {
            let function = |expression: ConstExpr<'_>| match expression.get_operators_reader().read() {
                Ok(Operator::RefFunc { function_index }) => Some(function_index),
                _ => None,
            };
            expressions.into_iter().flatten().map(function).collect()
        }
    };
    Ok(match segment.kind {
        ElementKind::Active { offset_expr, .. } => Segment { items, offset: Some(constant(&offset_expr)?) },
        ElementKind::Passive => Segment { items, offset: None },
        ElementKind::Declared => Segment { items: Vec::new(), offset: None },
    })
}
