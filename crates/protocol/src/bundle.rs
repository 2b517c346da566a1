//! Joins certified batches of one scan into a *bundle*, which is the body of one entry of the ledger.
//!
//! A bundle has no signature of its own. It never leaves the ledger and its keepers, since a coordinator
//! gives readers its batches.

use std::ops::RangeInclusive;

use cofit_core::VariantIndex;
use cofit_core::format;
use serde_bytes::Bytes;

/// The format that marks a bundle. A batch that is a body by itself begins with its own, far lower one.
const FORMAT: u8 = 128;

/// The variants between which the rows of a batch lie, so that a look-up need not decode the others.
pub type Span = RangeInclusive<VariantIndex>;

/// Returns the body that holds these encoded batches. A single batch is its own body.
pub fn join(mut batches: Vec<(Span, Vec<u8>)>) -> Vec<u8> {
    if batches.len() == 1 {
        return batches.remove(0).1;
    }
    let parts = batches.iter().map(|(span, batch)| (*span.start(), *span.end(), Bytes::new(batch)));
    format::encode(FORMAT, &Vec::from_iter(parts))
}

/// Returns the encoded batches of a body. One that is no bundle is returned whole, and may have any variant.
pub fn split(body: &[u8]) -> Vec<(Span, &[u8])> {
    let parts = body.strip_prefix(&format::header(FORMAT)).map(postcard::from_bytes::<Vec<_>>);
    match parts {
        Some(Ok(parts)) if !parts.is_empty() => {
            parts.into_iter().map(|(first, last, batch)| (first..=last, batch)).collect()
        }
        _ => vec![(0..=VariantIndex::MAX, body)],
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes are stored, so they must never change.
    #[test]
    fn a_bundle_has_a_fixed_layout_and_a_lone_batch_stays_as_it_is() {
        let body = join(vec![(1..=2, vec![7]), (300..=300, vec![8, 9])]);
        assert_eq!(body, [0x80, 0, 128, 2, 1, 2, 1, 7, 0xac, 2, 0xac, 2, 2, 8, 9]);
        assert_eq!(split(&body), [(1..=2, &[7][..]), (300..=300, &[8, 9])]);
        let lone = join(vec![(1..=2, format::encode(4, &"batch"))]);
        assert_eq!(split(&lone), [(0..=VariantIndex::MAX, &format::encode(4, &"batch")[..])]);
        assert_eq!(split(&body[..14]).len(), 1);
    }
}
