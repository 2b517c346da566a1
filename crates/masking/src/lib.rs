//! Implements the cryptography of the secure sum, which `docs/protocol.md` specifies.
//!
//! The method is secure aggregation with pairwise masks (Bonawitz et al. 2017), with two additions:
//! a group mask hides each total from the coordinator, and a linear tag lets the sites check it.
//! No masks are recovered when a site drops out. The remaining sites start a new epoch instead.
//!
//! The types follow the protocol. A [`KeyExchange`] becomes [`PairedExchange`] and then an
//! [`Epoch`], which starts one [`MaskingSession`] for each job. A [`Masked`] vector can be
//! serialised and a plaintext [`Contribution`] cannot. A [`NarrowSum`] finds exact totals from
//! rounds that carry only their low bits. The crate's only I/O is on key files.
//!
//! # Example
//!
//! ```
//! use cofit_core::{Digest, JobId};
//! use cofit_masking::{Contribution, Identity, KeyExchange};
//!
//! // Two sites agree on an epoch's keys.
//! let (alice, bob) = (Identity::generate(), Identity::generate());
//! let (members, context) = ([alice.public(), bob.public()], Digest::default());
//! let (a, offer_a) = KeyExchange::begin(&alice, context);
//! let (b, offer_b) = KeyExchange::begin(&bob, context);
//! let offers = [offer_a, offer_b];
//! let (a, b) = (a.pair(0, &members, &offers)?, b.pair(1, &members, &offers)?);
//! let shares = a.shares();
//! let mut a = a.finish(&[])?.start_job(JobId(1), Digest::default())?;
//! let mut b = b.finish(&shares)?.start_job(JobId(1), Digest::default())?;
//!
//! // The coordinator adds their uploads, and only the sites can read the total.
//! let mut total = a.mask(Contribution::Words(vec![1, 2]));
//! total.add(&b.mask(Contribution::Words(vec![10, 20])))?;
//! assert_eq!(a.unmask(&total)?, Contribution::Words(vec![11, 22]));
//! # Ok::<(), cofit_masking::MaskError>(())
//! ```

mod contribution;
mod epoch;
mod error;
mod field_lists;
mod fixed_point;
mod identity;
mod kem;
mod keys;
mod limbs;
mod masked;
mod narrow_sum;
mod packing;
mod secret;
mod session;
mod stream;
mod tag;
#[cfg(test)]
mod vectors;
mod widths;

pub use contribution::{Contribution, Residues};
pub use epoch::{Epoch, KeyExchange, KeyShare, Offer, PairedExchange};
pub use error::MaskError;
pub use identity::{Identity, KeyError, PublicKey, Signature};
pub use masked::Masked;
pub use narrow_sum::NarrowSum;
pub use session::MaskingSession;

const _: () =
    assert!(cfg!(target_endian = "little"), "limbs are sent in their in-memory byte order");

/// Runs `work` with the processor's widest vectors. The bound `FnOnce` lets the closure be inlined.
#[inline(always)]
fn vectorised<T>(work: impl FnOnce() -> T) -> T {
    pulp::Arch::new().dispatch(work)
}
