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
    let theirs: Vec<Trace> = theirs.iter().collect();
    let mut contradictions = 0;
    let is_confirmed = |trace: &Trace| {
        let start = theirs.partition_point(|other| other.seq < trace.seq);
        let mut peers = theirs[start..].iter().take_while(|other| other.seq == trace.seq);
        let is_confirmed = peers.clone().any(|other| other == trace);
        contradictions += u64::from(!is_confirmed && peers.any(|other| has_same_inputs(trace, other)));
        is_confirmed
    };
    let agreed = ours.iter().filter(is_confirmed).collect();
    Comparison { agreed, contradictions }
}

fn has_same_inputs(one: &Trace, other: &Trace) -> bool {
    one.rule == other.rule && one.arguments == other.arguments && one.read_set == other.read_set
}
