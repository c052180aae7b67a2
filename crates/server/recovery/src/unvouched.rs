//! What the base ledger claims to have published since the last entry that an archive vouched for.
//!
//! Whoever has the signing key can claim anything, and a new generation's archives believe all that precedes it.

use keelhaul_archive::Finality;
use keelhaul_audit::{Error, LedgerSource, confirm_published_between};
use keelhaul_ledger_format::Watermarks;
use keelhaul_protocol::{ledger::Height, settlement::BatchNumber};

use crate::Sources;

#[derive(Clone, Copy)]
pub(crate) struct Unvouched {
    vouched: Watermarks,
    claimed: Watermarks,
}

impl Unvouched {
    /// `None` without a record of the archives', since it would then take the whole chain.
    pub fn read(ledger: &mut dyn LedgerSource, finality: Finality) -> anyhow::Result<Option<Self>> {
        if finality.height == Height(0) {
            return Ok(None);
        }
        let claimed = ledger.standing()?.included.watermarks;
        Ok(Some(Self { vouched: ledger.watermarks_at(finality.vouched.min(finality.height))?, claimed }))
    }

    /// What the ledger has come to claim since this was read.
    pub fn since(self, ledger: &mut dyn LedgerSource) -> anyhow::Result<Self> {
        Ok(Self { vouched: self.claimed, claimed: ledger.standing()?.included.watermarks })
    }

    /// Whether it claims a certificate.
    pub fn has_certificate(self) -> bool {
        self.claimed.origin() != self.vouched.origin()
    }

    /// Whether the venue has had mirrors that the operator's plan does not know. No archive vouches for a certificate otherwise.
    pub fn shows_unknown_mirrors(self, sources: &Sources) -> bool {
        !sources.trusts_certificates && self.vouched.certified.is_some()
    }

    /// The batch to disown, if a thief has certified any and the operator has not disowned that yet.
    pub fn forged_certificate(self, sources: &Sources) -> Option<BatchNumber> {
        let first = self.vouched.published.next_batch();
        let is_forged = !sources.trusts_certificates && self.has_certificate();
        (is_forged && sources.assurances.disowned.is_none_or(|disowned| disowned > first)).then_some(first)
    }

    /// A batch whose body is falsely claimed. The mirrors vouch for all up to the last certificate.
    pub fn false_body(self, ledger: &mut dyn LedgerSource) -> anyhow::Result<Option<BatchNumber>> {
        let after = self.vouched.published.batch.max(self.claimed.origin().after.batch);
        if self.claimed.published.batch <= after {
            return Ok(None);
        }
        match confirm_published_between(ledger, after, self.claimed.published.batch) {
            Err(Error::Wrong(wrong)) => Ok(Some(wrong.batch)),
            checked => Ok(checked.map(|()| None)?),
        }
    }
}
