//! The one-at-a-time engine, from transactions to roots and proofs.

mod commitment;
mod corners;
mod properties;
mod vectors;
