//! Comparing the traces that two executors made of one chunk.

use keelhaul_protocol::speculation::{PackedTraces, Trace};

/// What came of a comparison.
pub(super) struct Comparison {
    /// The traces that both executors made. The resolver runs every other rule itself.
    pub agreed: PackedTraces,
    /// Calls with the same inputs and different outputs. A rule is deterministic, so one of the two is faulty.
    pub contradictions: u64,
}

/// Compares two lists of traces, each in sequence order.
pub(super) fn compare(ours: &PackedTraces, theirs: &PackedTraces) -> Comparison {
    if ours == theirs {
        return Comparison { agreed: ours.clone(), contradictions: 0 };
    }
    // Two honest executors may differ too, if one saw an older price or fetched an older balance.
    let theirs = Vec::from_iter(theirs.numbered());
    let mut contradictions = 0;
    let agreed = ours.filter(|seq, encoding| {
        let later = &theirs[theirs.partition_point(|other| other.0 < seq)..];
        let peers = later.iter().take_while(|other| other.0 == seq).map(|other| other.1);
        if peers.clone().any(|other| other == encoding) {
            return true;
        }
        let contradicts = |trace| peers.filter_map(Trace::decode).any(|other| contradict(&trace, &other));
        contradictions += u64::from(Trace::decode(encoding).is_some_and(contradicts));
        false
    });
    Comparison { agreed, contradictions }
}

fn contradict(one: &Trace, other: &Trace) -> bool {
    one != other
        && one.rule == other.rule
        && one.arguments == other.arguments
        && one.read_set == other.read_set
}
