//! The state as bytes, a [`Section`] at a time.
//!
//! A section is a list of [`Piece`]s. Its *image* is the one list that equal states give, and any writes may follow
//! that. [`Split`] sorts writes by section, [`merge`] makes an image of any list without building a state, and a
//! [`Builder`] makes a state of all the sections, on several threads. A [`Spool`] lists a state's balances without
//! holding them in memory. crates/core/image/README.md has the format.

mod accounts;
mod builder;
mod memory;
mod merge;
mod replaced;
mod sift;
mod split;
mod spool;
mod threads;
mod whole;

use std::io;

pub use accounts::writes_in;
pub use builder::Builder;
pub use keelhaul_protocol::checkpoint::{Census, Piece, Section};
pub use memory::{free_memory_bytes, memory_shortage};
pub use merge::{in_pieces, merge, pieces_of};
pub use replaced::append_unreplaced;
pub use sift::sift_accounts;
pub use split::{Split, split_onto, writes_for};
pub use spool::Spool;
pub use threads::{core_count, side_by_side};
pub use whole::{Image, images_of};

fn malformed(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}
