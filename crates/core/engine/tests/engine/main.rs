//! The engine's tests, in one program so that they are linked once.

mod blocks;
mod differential;
mod disturbances;
mod forecast;
mod plans;
mod speculator;
mod swarm;
mod undo;
mod validation;
