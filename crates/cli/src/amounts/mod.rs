//! Amounts and assets on the command line.

mod arguments;

pub use arguments::{AmountArg, AssetArg, Lookup};
pub use keelhaul_amounts::{Catalog, Measure, Terms, Unit, common_ref, parse_whole};
