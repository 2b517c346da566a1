//! The secure sum's cryptography, with no I/O but the key file. `docs/protocol.md` specifies it.
//!
//! The types follow the protocol: a [`KeyExchange`] becomes [`Paired`], then an [`Epoch`], which opens
//! one [`MaskingSession`] per job. Only [`Masked`] can be serialised; a [`Contribution`] has no way onto the wire.

mod epoch;
mod error;
mod fixed_point;
mod identity;
mod limbs;
mod masked;
mod rounds;
mod secret;
mod stream;
mod tag;
#[cfg(test)]
mod vectors;

pub use epoch::{Epoch, KeyExchange, Offer, Paired, SealedGroupKey};
pub use error::MaskError;
pub use identity::{Identity, KeyError, PublicKey, Signature};
pub use masked::Masked;
pub use rounds::{Contribution, MaskingSession};

const _: () =
    assert!(cfg!(target_endian = "little"), "limbs go onto the wire as they lie in memory");
