//! What goes into the venue's next entry.

use bytes::Bytes;
use keelhaul_protocol::{ledger::ENTRY_BYTES_MAX, settlement::Header};

use crate::{
    BatchEnd, BodyEncoder, Payload, Watermarks,
    payload::{CERTIFIED_BYTES_MAX, SIGNING_BYTES},
};

/// The most by which the watermarks' encoding can grow as a body is added: seven varints.
const WATERMARKS_GROWTH_BYTES: usize = 64;

/// The payload that follows one with the watermarks `tip`, and has only the `waiting` headers that continue the chain.
pub fn anchor(tip: &Watermarks, waiting: &[Header]) -> Payload {
    let mut payload = Payload { headers: Vec::new(), watermarks: *tip, body: Bytes::new() };
    for header in waiting {
        // Another poster may have anchored these already, or a rewrite may have taken their parent.
        if header.parent != payload.watermarks.header_hash {
            break;
        }
        payload.watermarks.anchored = BatchEnd::after(header);
        payload.watermarks.header_hash = header.hash();
        payload.headers.push(*header);
    }
    payload
}

/// The same with as much of the body stream as is ready, is anchored and fits, or `None` if there is nothing to add.
pub fn compose(tip: &Watermarks, waiting: &[Header], encoder: &BodyEncoder) -> Option<Payload> {
    let mut payload = anchor(tip, waiting);
    let overhead = SIGNING_BYTES + tip.certified.map_or(0, |_| CERTIFIED_BYTES_MAX) + WATERMARKS_GROWTH_BYTES;
    let room = ENTRY_BYTES_MAX - overhead - payload.encode().len();
    // An encoder that has not caught up with the ledger yet gives nothing, and the headers go alone. A certificate leaves
    // the cursor as it was, so that cannot show whether the encoder has passed over the same batches.
    let ready = encoder.following(tip.cursor, payload.watermarks.anchored.batch);
    let ready = ready.filter(|_| encoder.origin == tip.origin()).unwrap_or_default();
    payload.body = Bytes::copy_from_slice(&ready[..ready.len().min(room)]);
    payload.watermarks.cursor = tip.cursor.past(&payload.body);
    if !payload.body.is_empty()
        && let Some(end) = encoder.last_body_by(payload.watermarks.cursor.offset)
    {
        assert!(end.boundary.batch <= payload.watermarks.anchored.batch, "no body goes before its header");
        payload.watermarks.published = end.boundary;
        payload.watermarks.segment = end.segment;
    }
    (payload.watermarks != *tip).then_some(payload)
}
