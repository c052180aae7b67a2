//! Codes any operation as its canonical bytes, each predicted from the last operation of its variant.
//!
//! This is the way out that makes the codec lossless for operations that it knows nothing about.

use keelhaul_clearing::Operation;
use rustc_hash::FxHashMap;

use crate::{
    coder::Coder,
    predictor::{Context, Field, Predictor},
};

/// Bytes after this many go as they are. Only a rule's module is longer. It bounds what a short block can
/// make the decoder allocate.
const PREDICTED_BYTES_MAX: usize = 96;

/// The start of the last operation of each variant.
#[derive(Clone, Debug, Default)]
pub struct Verbatim {
    last_variant: u8,
    last: FxHashMap<u8, Vec<u8>>,
}

impl Verbatim {
    /// Codes the first of an operation's bytes.
    pub fn variant(&mut self, coder: &mut impl Coder, predictor: &mut Predictor, given: &[u8]) -> u8 {
        let context = Context::new(Field::Byte, [], self.last_variant.into());
        self.last_variant = predictor.bits(coder, context, u8::BITS, given[0].into()) as u8;
        self.last_variant
    }

    /// Codes the rest. Gives `None` if what was read is not an operation.
    pub fn code(
        &mut self,
        coder: &mut impl Coder,
        predictor: &mut Predictor,
        given: &[u8],
    ) -> Option<Operation> {
        let variant = self.last_variant;
        let last = self.last.entry(variant).or_default();
        let context = Context::new(Field::Length, [variant.into()], last.len() as u64);
        let length = predictor.magnitude(coder, context, given.len() as u64);

        let mut bytes = vec![variant];
        while (bytes.len() as u64) < length && !coder.overrun() {
            let place = bytes.len();
            let byte = given.get(place).copied().unwrap_or(0);
            bytes.push(if place < PREDICTED_BYTES_MAX {
                // As a difference, since ids and ranges tend to count up.
                let above = last.get(place).copied().unwrap_or(0);
                let change_before = bytes[place - 1].wrapping_sub(last.get(place - 1).copied().unwrap_or(0));
                let context = Context::new(Field::Byte, [variant.into(), place as u64], change_before.into());
                above.wrapping_add(
                    predictor.bits(coder, context, u8::BITS, byte.wrapping_sub(above).into()) as u8
                )
            } else {
                coder.raw(u8::BITS, byte.into()) as u8
            });
        }
        *last = bytes[..bytes.len().min(PREDICTED_BYTES_MAX)].to_vec();
        postcard::from_bytes(&bytes).ok()
    }
}
