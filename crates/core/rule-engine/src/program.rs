//! A valid module, taken apart into what running it needs.

use std::ops::Range;

use keelhaul_rules::{
    imports::{self, Import},
    limits::{MEMORY_PAGES_MAX, PAGE_COST, TABLE_ELEMENT_COST},
    validation::ENTRY,
};
use wasmparser::{
    ConstExpr, Data, DataKind, Element, ElementItems, ElementKind, FuncType, Global, Operator, Payload,
    Result, TypeRef, ValType,
};

use crate::step::{Branch, Bulk, Step, from_i32};

pub(crate) const PAGE_BYTES: usize = 65_536;
/// An instance with a larger table takes too much memory to be kept, and its calls pay enough for a new one.
const KEPT_ELEMENTS_MAX: usize = 1024;

/// Initial contents for the memory or the table.
pub(crate) struct Segment<T> {
    pub items: Vec<T>,
    /// Where an active segment goes at the start.
    pub offset: Option<u64>,
}

/// A memory's size, with the contract's cap applied.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Pages {
    pub initial: u64,
    pub max: u64,
}

/// A function type. Two are equal if they take and give the same types of values.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Signature {
    parameters: u8,
    results: u8,
    /// A bit for each parameter and then each result, which is set if it is an i64.
    wide_values: u32,
}

impl Signature {
    /// One of which only the numbers of values matter.
    pub fn new(parameters: usize, results: usize) -> Self {
        Self { parameters: parameters as u8, results: results as u8, wide_values: 0 }
    }

    fn of(ty: &FuncType) -> Self {
        let values = ty.params().iter().chain(ty.results());
        let wide_values = values.fold(0, |bits, &value| bits << 1 | u32::from(value == ValType::I64));
        Self { wide_values, ..Self::new(ty.params().len(), ty.results().len()) }
    }

    pub fn parameters(self) -> usize {
        self.parameters.into()
    }

    pub fn results(self) -> usize {
        self.results.into()
    }
}

/// One of the module's own functions.
#[derive(Default)]
pub(crate) struct Body {
    pub steps: Range<usize>,
    pub parameters: usize,
    /// Parameters included.
    pub locals: usize,
    /// The most locals and operands that its frame holds at once.
    pub height_max: usize,
    /// How many places it can branch to.
    pub labels: usize,
    /// How many of its instructions lie within a loop, the free ones included.
    pub looped_instructions: usize,
    /// How many loops lie one within another.
    pub loop_depth_max: usize,
    /// Its part of the program's `outer_loops`.
    pub outer_loops: Range<usize>,
}

/// A loop that lies in no other of its function.
pub(crate) struct OuterLoop {
    /// Where its `loop` instruction is in the module.
    pub offset: usize,
    pub steps: Range<usize>,
    /// That of a branch to it.
    pub depth: u16,
    /// Whether it has parameters or results.
    pub has_operands: bool,
}

/// A valid rule. An i32 is kept in a `u64`, with its upper half 0.
#[derive(Default)]
pub(crate) struct Program {
    pub module_bytes: usize,
    pub types: Vec<Signature>,
    /// The type of each function. Imports come first, and then `bodies`.
    pub function_types: Vec<u32>,
    pub imports: Vec<&'static Import>,
    pub bodies: Vec<Body>,
    /// The code of all the bodies, one after another.
    pub steps: Vec<Step>,
    /// The step at which each label stands.
    pub labels: Vec<u32>,
    pub table_branches: Vec<Branch>,
    pub outer_loops: Vec<OuterLoop>,
    pub check: u32,
    pub globals: Vec<(wasmparser::GlobalType, u64)>,
    pub memory: Option<Pages>,
    pub table_elements: usize,
    pub data: Vec<Segment<u8>>,
    pub elements: Vec<Segment<Option<u32>>>,
}

impl Program {
    pub fn signature(&self, function: u32) -> Signature {
        self.types[self.function_types[function as usize] as usize]
    }

    pub fn steps_of(&self, body: &Body) -> &[Step] {
        &self.steps[body.steps.clone()]
    }

    /// The body of a function, unless it is an import.
    pub fn body(&self, function: u32) -> Option<&Body> {
        Some(&self.bodies[(function as usize).checked_sub(self.imports.len())?])
    }

    /// All the functions that the table can ever hold.
    pub fn table_functions(&self) -> impl Iterator<Item = u32> {
        self.elements.iter().flat_map(|segment| segment.items.iter().flatten().copied())
    }

    /// Whether one instance is kept for call after call. A changed table or a dropped segment cannot be put back.
    pub fn is_reusable(&self) -> bool {
        let is_lasting = |step: &Step| {
            matches!(
                step,
                Step::DataDrop(_) | Step::ElemDrop(_) | Step::Bulk(Bulk::TableCopy | Bulk::TableInit(_))
            )
        };
        self.table_elements <= KEPT_ELEMENTS_MAX && !self.steps.iter().any(is_lasting)
    }

    /// About how much memory it takes.
    pub fn size_bytes(&self) -> usize {
        fn bytes<T>(items: &Vec<T>) -> usize {
            items.capacity() * size_of::<T>()
        }
        let jumps = bytes(&self.labels) + bytes(&self.table_branches) + bytes(&self.outer_loops);
        let code = bytes(&self.steps) + jumps + bytes(&self.bodies);
        let declarations =
            bytes(&self.types) + bytes(&self.globals) + bytes(&self.data) + bytes(&self.elements);
        // One byte of the module can be an element of a segment.
        code + declarations + self.module_bytes * size_of::<Option<u32>>()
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
    pub fn add_section(&mut self, section: Payload<'_>) -> Result<()> {
        match section {
            Payload::TypeSection(types) => {
                let types = types.into_iter_err_on_gc_types();
                self.types = types.map(|ty| Ok(Signature::of(&ty?))).collect::<Result<_>>()?;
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
                self.check = entry.expect("a valid rule has its entry").index;
            }
            Payload::GlobalSection(globals) => {
                for global in globals {
                    let Global { ty, init_expr } = global?;
                    self.globals.push((ty, constant(&init_expr)?));
                }
            }
            Payload::ElementSection(segments) => {
                self.elements = segments.into_iter().map(|each| elements(each?)).collect::<Result<_>>()?;
            }
            Payload::DataSection(segments) => {
                self.data = segments.into_iter().map(|each| data(&each?)).collect::<Result<_>>()?;
            }
            _ => {}
        }
        Ok(())
    }
}

/// With no global to import, a constant expression is one literal.
fn constant(expression: &ConstExpr<'_>) -> Result<u64> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(from_i32(value)),
        Operator::I64Const { value } => Ok(value as u64),
        other => unreachable!("{other:?} does not pass validation as a constant"),
    }
}

fn data(segment: &Data<'_>) -> Result<Segment<u8>> {
    let offset = match &segment.kind {
        DataKind::Active { offset_expr, .. } => Some(constant(offset_expr)?),
        DataKind::Passive => None,
    };
    Ok(Segment { items: segment.data.to_vec(), offset })
}

fn elements(segment: Element<'_>) -> Result<Segment<Option<u32>>> {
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
