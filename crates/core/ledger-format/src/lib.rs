//! The bytes that the venue posts on the base ledger. Archives write them, posters carry them, and the audit reads them.
//!
//! The ledger is far slower than the venue, so a [`Payload`] carries two things at different speeds: the headers of
//! all newly sealed batches, and then as much as fits of the *body stream*, which is every batch's transactions,
//! compressed. The [`BodyEncoder`] makes that stream from the log alone, and every payload has [`Watermarks`] that
//! say how far the headers and the stream have come. So [`compose`] can continue after any payload, whoever wrote it.
//!
//! In a venue with mirrors, an entry may have a [`Certificate`] in the place of bodies, and the stream then passes them over.
//!
//! An entry counts only if it is [`Signed`] with the archives' key. `fold` has that rule, and [`ChainTail`] applies it to
//! the end of the chain.
//!
//! docs/reference/ledger-entries.md specifies the bytes.

mod body_encoder;
mod certificate;
mod compose;
mod continuity;
mod fold;
mod frame;
mod frame_checker;
mod notice;
mod payload;
mod published_key;
mod signing;
mod tail;

pub use body_encoder::{BodyEncoder, BodyMismatch};
pub use certificate::{Certificate, Certified};
pub use compose::{anchor, compose};
pub use continuity::{Flaw, Mismatch};
pub use fold::{ChainState, Claim, Digest, Ruling};
pub use frame::Frame;
pub use notice::{Correction, NewLedger, Notice, Verdict};
pub use payload::{
    BatchEnd, CodecSegment, Cursor, DecodeError, Kind, Payload, Signed, Succession, Watermarks,
};
pub use published_key::PublishedKey;
pub use signing::{PublicKey, SigningKey};
pub use tail::{ChainTail, Standing, Step};
