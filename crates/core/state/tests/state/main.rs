//! The one-at-a-time engine, from transactions to roots and proofs.

mod commitment;
mod corners;
mod definition;
mod key_overlay;
mod level_2;
mod level_4;
mod model;
mod properties;
mod row_proofs;
mod set_balances;
mod unopened;
mod vectors;
