//! What the dispatcher has done, for the metrics.

use keelhaul_protocol::Report;

#[derive(Default)]
pub(super) struct Counters {
    pub chunks: u64,
    pub cross_checks: u64,
    pub peer_chunks: u64,
    pub hedged: u64,
    pub abandoned: u64,
    pub dispatched: u64,
    pub dispatched_early: u64,
    pub wrong_guesses: u64,
    pub speculated_again: u64,
    pub reads_inlined: u64,
    pub leads_taken: u64,
    pub contradictions: u64,
}

impl Counters {
    pub fn report(&self, report: Report) -> Report {
        report
            .counter(
                "cross_checks_total",
                "Executions whose only purpose was to confirm another.",
                self.cross_checks,
            )
            .counter("chunks_total", "Chunks that this resolver sent to executors.", self.chunks)
            .counter(
                "peer_chunks_total",
                "Chunks of the other resolver's that this one used.",
                self.peer_chunks,
            )
            .counter("chunks_hedged_total", "Late chunks sent to another executor.", self.hedged)
            .counter("chunks_abandoned_total", "Chunks that the resolver ran itself.", self.abandoned)
            .counter("dispatched_total", "Transactions sent to executors.", self.dispatched)
            .counter(
                "dispatched_early_total",
                "Transactions sent before they were committed.",
                self.dispatched_early,
            )
            .counter(
                "wrong_guesses_total",
                "Times that those got other numbers than expected.",
                self.wrong_guesses,
            )
            .counter("reads_inlined_total", "Balances sent along with chunks.", self.reads_inlined)
            .counter(
                "dispatch_leads_total",
                "Times that this resolver began to send the chunks.",
                self.leads_taken,
            )
            .counter(
                "verdicts_contradicted_total",
                "Rule calls on which two executors differed.",
                self.contradictions,
            )
    }
}
