//! How batches reach the base ledger, exactly once.
//!
//! The ledger is far slower than the venue, so an [`Entry`] carries two things at different speeds: the
//! headers of all newly sealed batches, and then as much of the *body stream* as fits. The [`Stream`] is a
//! pure function of the log, and every entry ends with a [`Mark`] that says how far both have come. So a
//! [`Poster`] remembers nothing: it reads the last mark and carries on, whoever wrote it.

mod asker;
mod entry;
mod fork_check;
mod frame;
mod notice;
mod plan;
mod poster;
mod stream;
mod supply;
mod watch;

pub use asker::Asker;
pub use entry::{Boundary, Cursor, Entry, Mark, Segment, Unreadable};
pub use frame::Frame;
pub use notice::{Notice, Verdict};
pub use plan::compose;
pub use poster::Poster;
pub use stream::{Mismatch, Stream};
