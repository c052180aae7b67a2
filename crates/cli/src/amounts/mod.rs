//! Amounts and assets as people write them. The venue itself knows only ids and whole numbers of the smallest unit.

mod arguments;
mod catalog;
mod numbers;
mod unit;

pub use arguments::{AmountArg, AssetArg, Lookup};
pub use catalog::{Catalog, Terms};
pub use numbers::{Notation, parse as parse_number};
pub use unit::{Measure, Unit};
