//! A real port on loopback, as its clients see it.

mod crowds;
mod rig;
mod turns;
mod unread_answers;
