//! The bytes that the venue posts on the base ledger. Posters write them, and the audit reads them.
//!
//! The ledger is far slower than the venue, so a [`Payload`] carries two things at different speeds: the headers of
//! all newly sealed batches, and then as much as fits of the *body stream*, which is every batch's transactions,
//! compressed. The [`BodyEncoder`] makes that stream from the log alone, and every payload has [`Watermarks`] that
//! say how far the headers and the stream have come. So [`compose`] can continue after any payload, whoever wrote it.
//!
//! docs/auditors/settlement.md specifies the bytes.

mod body_encoder;
mod compose;
mod frame;
mod frame_checker;
mod memo;
mod notice;
mod payload;

pub use body_encoder::{BodyEncoder, BodyMismatch};
pub use compose::compose;
pub use frame::Frame;
pub use memo::Memo;
pub use notice::{Notice, Verdict};
pub use payload::{BatchEnd, CodecSegment, Cursor, DecodeError, Payload, Watermarks};
