//! Encodes what a site stores beside its copy of the log.

use std::path::Path;

use cofit_core::Digest;
use cofit_core::format::Stored;
use cofit_masking::{PublicKey, Signature};
use cofit_protocol::log::Proof;
use cofit_protocol::{CharterChain, Signed, WitnessedPosition};
use cofit_replication::SiteState;
use minicbor::{Decode, Encode};

/// A site's replication state, with the coordinators' signatures on it.
#[derive(Encode, Decode)]
#[cbor(map)]
pub(super) struct SavedState {
    /// The digest of the charter's first edition.
    #[cbor(n(0), with = "minicbor::bytes")]
    consortium: [u8; 32],
    #[n(1)]
    pub state: SiteState,
    #[n(2)]
    proofs: Vec<SavedProof>,
}

#[derive(Encode, Decode)]
#[cbor(map)]
struct SavedProof {
    #[cbor(n(0), with = "minicbor::bytes")]
    claim: [u8; 32],
    #[cbor(n(1), with = "minicbor::bytes")]
    signer: [u8; 32],
    #[cbor(n(2), with = "minicbor::bytes")]
    signature: [u8; 64],
}

impl SavedState {
    pub(super) fn new(state: SiteState, proofs: &[Proof], charter: &CharterChain) -> Self {
        let save = |proof: &Proof| SavedProof {
            claim: proof.claim.0,
            signer: *proof.signer.as_bytes(),
            signature: proof.signature.to_bytes(),
        };
        Self { consortium: charter.root().0, state, proofs: proofs.iter().map(save).collect() }
    }

    /// Returns the state of a site without a log. It knows the position in `file`, if a release
    /// before 0.3.0 has left one there.
    pub(super) fn without_log(file: &Path, charter: &CharterChain) -> Self {
        let read = || {
            let signed =
                Signed::<WitnessedPosition>::from_stored(&std::fs::read(file).ok()?).ok()?;
            let state = SiteState::witnessed(signed.body.generation.0, signed.body.position);
            Some(Self::new(state, &[signed.proof(charter)?.0], charter))
        };
        read().unwrap_or_else(|| Self::new(SiteState::default(), &[], charter))
    }

    /// Returns whether `bytes` are the state of another consortium's log.
    pub(super) fn is_foreign(bytes: &[u8], charter: &CharterChain) -> bool {
        minicbor::decode::<Self>(bytes).is_ok_and(|saved| saved.consortium != charter.root().0)
    }

    pub(super) fn proofs(&self) -> Vec<Proof> {
        let load = |saved: &SavedProof| Proof {
            claim: Digest(saved.claim),
            signer: PublicKey::from_bytes(saved.signer),
            signature: Signature::from_bytes(saved.signature),
        };
        self.proofs.iter().map(load).collect()
    }
}
