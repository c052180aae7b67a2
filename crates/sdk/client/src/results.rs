//! The acknowledgement of a request.

use keelhaul_clearing::{Outcome, Seq};

/// Each transaction's sequence number and result. It can be used as that list.
#[derive(Clone, Debug, Default, PartialEq, Eq, derive_more::Deref, derive_more::IntoIterator)]
pub struct Results {
    /// The list.
    #[deref(forward)]
    #[into_iterator]
    pub outcomes: Vec<(Seq, Outcome)>,
    /// For each that a rule stopped: the number that it returned, or in words the limit or the trap.
    pub reasons: std::collections::BTreeMap<Seq, String>,
    /// Whether somebody had sent the request before, so that this call added nothing, or only its end. On a stream,
    /// that shows a second sender. It is never set if this client's own resending may be the cause.
    pub replayed: bool,
    /// Set in its place on a stream, if a gateway failed with a copy under way, and so either may be the cause.
    pub maybe_replayed: bool,
    /// Something that was taken, but is probably a mistake, such as a rule that is set with no `charge_max`.
    pub warning: Option<String>,
}

impl Results {
    /// Adds the results of the request's next piece. Only if a single copy of that was sent is a replay another's doing.
    pub(crate) fn append(&mut self, piece: Self, was_single: bool) {
        self.replayed |= piece.replayed && was_single;
        self.maybe_replayed |= piece.maybe_replayed;
        self.warning = self.warning.take().or(piece.warning);
        self.reasons.extend(piece.reasons);
        if self.outcomes.is_empty() {
            self.outcomes = piece.outcomes
        } else {
            self.outcomes.extend(piece.outcomes)
        }
    }
}
