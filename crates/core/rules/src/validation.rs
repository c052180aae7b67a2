//! Which modules are rules.
//!
//! `wasmparser` checks that the bytes are WebAssembly with the allowed features, and the contract's further demands
//! are checked here, section by section.

use wasmparser::{
    ExternalKind, FuncToValidate, FuncType, FuncValidator, FunctionBody, Operator, Parser, Payload, TypeRef,
    ValType, ValidPayload, Validator, ValidatorResources, WasmFeatures,
};

use crate::{
    imports::{self, Import},
    limits::{
        LOCALS_MAX, MEMORY_PAGES_MAX, MODULE_BYTES_MAX, OPERANDS_MAX, TABLE_ELEMENTS_MAX, TYPE_VALUES_MAX,
    },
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

/// The name under which a rule exports the function that is called.
pub const ENTRY: &str = "check";
/// How many arguments that function takes.
pub const ARGUMENTS: u32 = 7;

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

/// Checks everything that the contract asks of a rule's module.
pub fn validate(wasm: &[u8]) -> Result<(), InvalidRule> {
    if wasm.len() > MODULE_BYTES_MAX {
        return Err(InvalidRule::TooLarge(wasm.len()));
    }
    let mut outline = Outline::default();
    let mut validator = Validator::new_with_features(SECTION_FEATURES);
    let mut parser = Parser::new(0);
    parser.set_features(FEATURES);
    for payload in parser.parse_all(wasm) {
        let payload = payload?;
        if let ValidPayload::Func(function, code) = validator.payload(&payload)? {
            let function = FuncToValidate { features: FEATURES, ..function };
            check_function(function.into_validator(Default::default()), &code)?;
        } else {
            outline.check_section(&payload)?;
        }
    }
    if outline.has_entry { Ok(()) } else { Err(InvalidRule::Check) }
}

fn check_function(
    mut validator: FuncValidator<ValidatorResources>,
    code: &FunctionBody<'_>,
) -> Result<(), InvalidRule> {
    let function = validator.index();
    validator.read_locals(&mut code.get_binary_reader())?;
    if validator.len_locals() > LOCALS_MAX {
        return Err(InvalidRule::Locals(function));
    }

    let mut operators = code.get_operators_reader()?;
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        validator.op(offset, &operator)?;
        if validator.operand_stack_height() > OPERANDS_MAX {
            return Err(InvalidRule::Operands(function));
        }
        if converts_from_float(&operator) {
            return Err(InvalidRule::Instruction { function, instruction: format!("{operator:?}") });
        }
    }
    Ok(operators.finish()?)
}

/// Unreachable code can hold these with no float in sight, and there `wasmparser` lets them through.
fn converts_from_float(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        I32TruncF32S
            | I32TruncF32U
            | I32TruncF64S
            | I32TruncF64U
            | I32ReinterpretF32
            | I64TruncF32S
            | I64TruncF32U
            | I64TruncF64S
            | I64TruncF64U
            | I64ReinterpretF64
    )
}

/// What the checks of later sections need to know of earlier ones.
#[derive(Default)]
struct Outline {
    types: Vec<FuncType>,
    /// The type of each function, imports first.
    function_types: Vec<u32>,
    has_entry: bool,
}

impl Outline {
    /// Checks a section that `wasmparser` has accepted.
    fn check_section(&mut self, section: &Payload<'_>) -> Result<(), InvalidRule> {
        match section {
            Payload::TypeSection(types) => {
                types.clone().into_iter_err_on_gc_types().try_for_each(|ty| self.check_type(ty?))?;
            }
            Payload::ImportSection(imports) => {
                imports.clone().into_imports().try_for_each(|import| self.check_import(import?))?;
            }
            Payload::FunctionSection(types) => {
                self.function_types.extend(types.clone().into_iter().flatten())
            }
            Payload::TableSection(tables) if tables.count() > 1 => return Err(InvalidRule::Tables),
            Payload::TableSection(tables) => {
                match tables.clone().into_iter().flatten().next().map(|it| it.ty.initial) {
                    Some(elements) if elements > TABLE_ELEMENTS_MAX => {
                        return Err(InvalidRule::Table(elements));
                    }
                    _ => {}
                }
            }
            Payload::MemorySection(memories) => {
                match memories.clone().into_iter().flatten().map(|it| it.initial).max() {
                    Some(pages) if pages > MEMORY_PAGES_MAX => return Err(InvalidRule::Memory(pages)),
                    _ => {}
                }
            }
            Payload::GlobalSection(globals) => {
                let mut types = globals.clone().into_iter().flatten().map(|global| global.ty.content_type);
                if let Some(ty) = types.find(|ty| !is_integer(ty)) {
                    return Err(InvalidRule::Wasm(format!("a global is of type {ty}")));
                }
            }
            Payload::ExportSection(exports) => {
                self.has_entry = exports.clone().into_iter().flatten().any(|export| {
                    (export.name, export.kind) == (ENTRY, ExternalKind::Func)
                        && self.takes_and_returns_i64(
                            self.function_types[export.index as usize],
                            ARGUMENTS as usize,
                        )
                });
            }
            Payload::StartSection { .. } => return Err(InvalidRule::Start),
            _ => {}
        }
        Ok(())
    }

    fn check_type(&mut self, ty: FuncType) -> Result<(), InvalidRule> {
        let index = self.types.len() as u32;
        if !ty.params().iter().chain(ty.results()).all(is_integer) {
            return Err(InvalidRule::Type(index));
        }
        if ty.params().len().max(ty.results().len()) > TYPE_VALUES_MAX {
            return Err(InvalidRule::WideType(index));
        }
        self.types.push(ty);
        Ok(())
    }

    fn check_import(&mut self, import: wasmparser::Import<'_>) -> Result<(), InvalidRule> {
        let Some(&Import { name, operands, .. }) = imports::find(import.module, import.name) else {
            return Err(InvalidRule::UnknownImport {
                module: import.module.into(),
                name: import.name.into(),
            });
        };
        match import.ty {
            TypeRef::Func(ty) if self.takes_and_returns_i64(ty, operands) => {
                self.function_types.push(ty);
                Ok(())
            }
            _ => Err(InvalidRule::ImportType { name, operands }),
        }
    }

    fn takes_and_returns_i64(&self, ty: u32, operands: usize) -> bool {
        let signature = &self.types[ty as usize];
        signature.params() == vec![ValType::I64; operands] && signature.results() == [ValType::I64]
    }
}

fn is_integer(ty: &ValType) -> bool {
    matches!(ty, ValType::I32 | ValType::I64)
}
