//! A valid module, taken apart into what running it needs.

use std::collections::HashMap;

use keelhaul_rules::{
    InvalidRule,
    imports::{self, Import},
    limits::{MEMORY_PAGES_MAX, PAGE_COST, TABLE_ELEMENT_COST},
    validation::ENTRY,
};
use wasmparser::{
    ConstExpr, Data, DataKind, Element, ElementItems, ElementKind, FuncType, Global, Operator, Payload,
    TypeRef,
};

use crate::step::Body;

pub(crate) const PAGE_BYTES: usize = 65_536;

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
    pub fn new(module_bytes: usize) -> Self {
        Self { module_bytes, ..Self::default() }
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

    /// Takes in a section that has passed validation.
    pub fn add_section(&mut self, section: Payload<'_>) -> Result<(), InvalidRule> {
        match section {
            Payload::TypeSection(types) => {
                self.types = types.into_iter_err_on_gc_types().collect::<Result<_, _>>()?;
                let mut first = HashMap::new();
                let numbered = self.types.iter().zip(0..);
                self.canonical_types =
                    numbered.map(|(ty, index)| *first.entry(ty).or_insert(index)).collect();
            }
            Payload::ImportSection(section) => {
                for import in section.into_imports().flatten() {
                    let TypeRef::Func(ty) = import.ty else { unreachable!("a rule imports only functions") };
                    self.function_types.push(ty);
                    self.imports.extend(imports::find(import.module, import.name));
                }
            }
            Payload::FunctionSection(types) => self.function_types.extend(types.into_iter().flatten()),
            Payload::TableSection(tables) => {
                self.table_elements =
                    tables.into_iter().flatten().next().map_or(0, |it| it.ty.initial as usize);
            }
            Payload::MemorySection(memories) => {
                self.memory = memories.into_iter().flatten().next().map(|memory| Pages {
                    initial: memory.initial,
                    max: memory.maximum.unwrap_or(u64::MAX).min(MEMORY_PAGES_MAX),
                });
            }
            Payload::ExportSection(exports) => {
                let entry = exports.into_iter().flatten().find(|export| export.name == ENTRY);
                // A module with no entry is refused once all of it has been read.
                self.check = entry.map_or(0, |entry| entry.index);
            }
            Payload::GlobalSection(globals) => {
                for global in globals {
                    let Global { ty, init_expr } = global?;
                    self.globals.push((ty, constant(&init_expr)?));
                }
            }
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
