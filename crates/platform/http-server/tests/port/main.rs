//! A real port on loopback, as its clients see it.

mod closing;
mod crowds;
mod half_closed;
mod head;
mod pipelining;
mod rig;
mod small_frames;
mod turns;
mod unread_answers;
