//! Reading past a certificate. The bodies that it covers must come from elsewhere.

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_ledger_format::{BatchEnd, Certificate, Payload, Watermarks};
use keelhaul_protocol::settlement::Header;

use super::{DecodedFrame, Reader, ReaderState};
use crate::Defect;

impl ReaderState {
    /// Checks all of a certificate's entry that needs no header, and gives the watermarks after it.
    fn check_certificate(
        &mut self,
        certificate: &Certificate,
        claimed: &Watermarks,
        body: &[u8],
    ) -> Result<Watermarks, Defect> {
        let (through, height) = (claimed.published, self.link.height);
        if !self.watermarks.may_certify(through) || !certificate.holds_for(through.batch) {
            return Err(Defect::FalseCertificate(height));
        }
        let watermarks = self.watermarks.certifying(through);
        // After a bad header the watermarks cannot agree, and that header is the better explanation.
        if !body.is_empty() || watermarks != *claimed && self.invalid.is_none() {
            return Err(Defect::FalseWatermarks(height));
        }
        self.mirror_keys.extend(certificate.signatures.keys());
        Ok(watermarks)
    }
}

impl Reader {
    pub(super) fn take_certificate(&mut self, payload: &Payload, certificate: &Certificate) {
        let state = &mut self.state;
        state.anchor_all(payload.headers.iter().copied());
        let last =
            state.headers.iter().find(|header| BatchEnd::after(header) == payload.watermarks.published);
        if last.map(Header::hash) != Some(certificate.header_hash) {
            return state.reject_open_batch(Defect::FalseCertificate(state.link.height));
        }
        match state.check_certificate(certificate, &payload.watermarks, &payload.body) {
            Ok(watermarks) => {
                state.watermarks = Watermarks { published: state.watermarks.published, ..watermarks }
            }
            Err(defect) => return state.reject_open_batch(defect),
        }
        (state.unread, state.read, state.segment) = (Bytes::new(), state.watermarks.cursor, None);
        (self.decoder, self.annex) = (None, Vec::new());
        self.segment_start = state.clone();
    }

    /// Goes past the next batch, if a certificate has taken the place of its body.
    pub(super) fn next_certified(&mut self) -> Option<DecodedFrame> {
        let ReaderState { watermarks, headers, .. } = &mut self.state;
        let header = headers.pop_front_if(|_| watermarks.published < watermarks.origin().after)?;
        watermarks.published = BatchEnd::after(&header);
        self.hasher.reset();
        let first = Seq(header.first.0 + std::mem::take(&mut self.decoded));
        Some(DecodedFrame { header, first, transactions: Vec::new(), annex: Bytes::new() })
    }
}
