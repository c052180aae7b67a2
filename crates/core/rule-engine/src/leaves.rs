//! Which calls the meter inlines: those to a small function that calls nothing, a *leaf*.

use wasmparser::{FuncType, FunctionBody, Operator, Parser, Payload};

use crate::{
    program::Program,
    step::{Bulk, Step},
};

/// A larger function is not copied.
const LEAF_BYTES_MAX: usize = 256;
const LEAF_LOCALS_MAX: usize = 16;
/// All copies in a module together, which bounds what they add to the compiler's work.
const COPIED_BYTES_MAX: usize = 2048;
/// A call through a larger table stays a call.
const SEARCHED_ELEMENTS_MAX: usize = 9;

/// What may be copied.
pub(crate) struct Leaves<'a> {
    pub wasm: &'a [u8],
    pub program: &'a Program,
    pub types: Vec<FuncType>,
    pub bodies: Vec<FunctionBody<'a>>,
    /// The table, if it is small and never changes.
    table: Option<Vec<Option<u32>>>,
    bytes_left: usize,
}

impl<'a> Leaves<'a> {
    pub fn of(wasm: &'a [u8], program: &'a Program, inlines: bool) -> wasmparser::Result<Self> {
        let (mut types, mut bodies) = (Vec::new(), Vec::new());
        for payload in Parser::new(0).parse_all(wasm) {
            match payload? {
                Payload::TypeSection(own) => types.extend(own.into_iter_err_on_gc_types().flatten()),
                Payload::CodeSectionEntry(body) => bodies.push(body),
                _ => {}
            }
        }
        let bytes_left = if inlines { COPIED_BYTES_MAX } else { 0 };
        Ok(Self { wasm, program, types, bodies, table: Self::fixed_table(program), bytes_left })
    }

    fn fixed_table(program: &Program) -> Option<Vec<Option<u32>>> {
        let changes = |step: &Step| matches!(step, Step::Bulk(Bulk::TableCopy | Bulk::TableInit(_)));
        if program.table_elements > SEARCHED_ELEMENTS_MAX || program.steps.iter().any(changes) {
            return None;
        }
        let mut table = vec![None; program.table_elements];
        for segment in &program.elements {
            if let Some(offset) = segment.offset {
                table
                    .get_mut(offset as usize..)?
                    .get_mut(..segment.items.len())?
                    .copy_from_slice(&segment.items);
            }
        }
        Some(table)
    }

    /// The size of a function, if it is a leaf.
    fn bytes(&self, function: u32) -> Option<usize> {
        let place = (function as usize).checked_sub(self.program.imports.len())?;
        let (body, bytes) = (&self.program.bodies[place], self.bodies[place].range().len());
        let calls = |step: &Step| matches!(step, Step::Call(_) | Step::CallIndirect { .. });
        let is_leaf = bytes <= LEAF_BYTES_MAX
            && body.locals <= LEAF_LOCALS_MAX
            && self.program.signature(function).results() <= 1
            && !self.program.steps_of(body).iter().any(calls);
        is_leaf.then_some(bytes + 8 * (body.locals + 2))
    }

    /// All that a call can reach, each with its place in the table, if all of it is to be copied.
    pub fn take(&mut self, operator: &Operator<'_>) -> Option<Vec<(Option<i32>, u32)>> {
        let targets: Vec<_> = match *operator {
            Operator::Call { function_index } => vec![(None, function_index)],
            Operator::CallIndirect { type_index, .. } => {
                let fits = |&it: &u32| self.program.signature(it) == self.program.types[type_index as usize];
                let places = self.table.as_ref()?.iter().zip(0..);
                places.filter_map(|(it, place)| Some((Some(place), it.filter(fits)?))).collect()
            }
            _ => return None,
        };
        let bytes: usize = targets.iter().map(|&(_, function)| self.bytes(function)).sum::<Option<_>>()?;
        self.bytes_left = self.bytes_left.checked_sub(bytes)?;
        (!targets.is_empty()).then_some(targets)
    }
}
