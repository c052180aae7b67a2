//! Whether an entry continues the chain, as far as that shows without decoding a body.

use keelhaul_protocol::{
    Hash,
    settlement::{BatchNumber, Header},
};

use crate::{BatchEnd, Certificate, Cursor, Payload, Watermarks};

/// Why an entry does not continue the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The header that stands in this batch's place does not follow the one before.
    Header(BatchNumber, Mismatch),
    /// Its certificate covers nothing new, or more than is anchored, or lacks true signatures.
    Certificate,
    /// Its watermarks are not what it makes of those before it.
    Watermarks,
}

/// How a header fails to follow another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mismatch {
    /// It has this later number.
    Gap(BatchNumber),
    /// It has this earlier one.
    Duplicate(BatchNumber),
    /// Its transactions do not come next, or it has none.
    Range,
    /// It names another parent.
    Parent,
    /// It starts from another state root.
    PreviousRoot,
}

impl Watermarks {
    /// Anchors the next header. `root` is that of the last one, if it is known.
    pub fn anchor(&mut self, header: &Header, root: Option<Hash>) -> Result<(), Mismatch> {
        let expected = self.anchored.next_batch();
        if header.number > expected {
            return Err(Mismatch::Gap(header.number));
        } else if header.number < expected {
            return Err(Mismatch::Duplicate(header.number));
        } else if header.first.0.checked_sub(1) != Some(self.anchored.seq.0) || header.last < header.first {
            return Err(Mismatch::Range);
        } else if header.parent != self.header_hash {
            return Err(Mismatch::Parent);
        } else if root.is_some_and(|root| root != header.previous_root) {
            return Err(Mismatch::PreviousRoot);
        }
        (self.anchored, self.header_hash) = (BatchEnd::after(header), header.hash());
        Ok(())
    }
}

/// A payload without the bytes of its body and its signatures, which are slow to check and large to keep.
#[derive(Clone, Debug)]
pub(crate) struct Advance {
    pub headers: Vec<Header>,
    pub claimed: Watermarks,
    /// The end of a stream that is only this body.
    body: Cursor,
    /// Unlike the checksum, no other bytes can be made to match it.
    pub body_hash: Hash,
    /// Whether its certificate's signatures hold, if it has one.
    is_vouched_for: Option<bool>,
}

impl Advance {
    pub fn of(Payload { headers, watermarks, body }: &Payload, certificate: Option<&Certificate>) -> Self {
        Self {
            headers: headers.clone(),
            claimed: *watermarks,
            body: Cursor::default().past(body),
            body_hash: blake3::hash(body).into(),
            is_vouched_for: certificate.map(|it| it.holds_for(watermarks.published.batch)),
        }
    }

    /// Holds it to the watermarks and the root before it, and gives the root after it. Which bodies have ended, and where
    /// their segment began, is then still a claim, but one within what is anchored and was published.
    pub fn follow(&self, before: &Watermarks, mut root: Option<Hash>) -> Result<Option<Hash>, Flaw> {
        let (mut due, Watermarks { published, segment, .. }) = (*before, self.claimed);
        for header in &self.headers {
            due.anchor(header, root).map_err(|it| Flaw::Header(due.anchored.next_batch(), it))?;
            root = Some(header.root);
        }
        let due = match self.is_vouched_for {
            Some(true) if due.may_certify(published) => due.certifying(published),
            Some(_) => return Err(Flaw::Certificate),
            None if published == before.published => Watermarks { cursor: due.cursor.then(self.body), ..due },
            None => Watermarks { published, segment, cursor: due.cursor.then(self.body), ..due },
        };
        let is_in_order = [[before.published, published], [published, due.anchored]]
            .into_iter()
            .chain([[before.segment.after, segment.after], [segment.after, published]])
            .all(|[first, last]| first == last || first.batch < last.batch && first.seq < last.seq);
        let has_needless_body = self.is_vouched_for.is_some() && self.body.offset > 0;
        (self.claimed == due && is_in_order && !has_needless_body).then_some(root).ok_or(Flaw::Watermarks)
    }
}
