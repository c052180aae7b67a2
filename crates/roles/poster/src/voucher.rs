//! An archive believes what an entry says is published only once it has made the same bytes itself.
//!
//! Whoever has the signing key can claim anything that is anchored. So the entries are compared in order, from the
//! last final one that this archive or another has vouched for, and the stages stop before the first that differs.

use std::collections::BTreeMap;

use keelhaul_ledger_format::{BodyEncoder, Standing, Step};
use keelhaul_protocol::Hash;

/// The last entries that are vouched for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Vouched {
    pub finalized: Step,
    pub included: Step,
    /// Whether the entry after that is included too, and false.
    pub is_refuted: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Voucher {
    /// Whether the entries that were compared are true, by their hashes.
    findings: BTreeMap<Hash, bool>,
}

impl Voucher {
    /// Compares what it can. The encoder is absent while a job has it.
    pub fn review(
        &mut self,
        Standing { head, steps, .. }: &Standing,
        encoder: Option<&BodyEncoder>,
        trusts_certificates: bool,
    ) -> Option<Vouched> {
        // The mirrors vouch for a certificate, and the stream that came before it is made no more.
        let certified =
            steps.windows(2).rposition(|it| it[0].watermarks.origin() != it[1].watermarks.origin());
        let mut count = certified.filter(|_| trusts_certificates).map_or(1, |index| index + 2);
        let mut known = std::mem::take(&mut self.findings);
        let mut is_refuted = false;
        while let Some(step) = steps.get(count) {
            let (before, after) = (&steps[count - 1].watermarks, &step.watermarks);
            if (before.published, before.cursor) != (after.published, after.cursor) {
                let finding = known.remove(&step.hash).or_else(|| {
                    let is_true = encoder?.has_made(before, step)?;
                    if !is_true {
                        tracing::error!(
                            height = step.height.0,
                            "an entry on the base ledger lacks the bodies that it claims: nothing more counts as published"
                        );
                    }
                    Some(is_true)
                });
                self.findings.extend(finding.map(|finding| (step.hash, finding)));
                if finding != Some(true) {
                    is_refuted = finding.is_some() && step.height <= head.included().height;
                    break;
                }
            }
            count += 1;
        }
        let last_by = |height| steps.iter().take(count).rfind(|step| step.height <= height).copied();
        Some(Vouched {
            finalized: last_by(head.finalized.height)?,
            included: last_by(head.included().height)?,
            is_refuted,
        })
    }
}
