//! Records in a request's nonce which options chose its variants and sites.
//!
//! A request names only what those options selected from one freeze. `--chr 1-21` and `--chr 1-22`
//! may select the same there, and differ on a later freeze. A repeated request key must tell such a
//! changed command from the original one.
//!
//! The nonce has 8 random bytes, 4 that show that it has this form, and 4 for the options.

use cofit_client::fresh_nonce;
use cofit_core::Digest;

fn nonce_from(random: &[u8], options: Digest) -> [u8; 16] {
    let form = Digest::of_bytes("cofit nonce form", random);
    let options = Digest::of("cofit nonce options", &(random, options));
    [random, &form.0[..4], &options.0[..4]].concat().try_into().expect("it has 16 bytes")
}

/// Returns a fresh nonce that records the digest of a command's `options`.
pub(super) fn recording(options: Digest) -> [u8; 16] {
    nonce_from(&fresh_nonce()[..8], options)
}

/// Returns whether a nonce records other options than these. One from release 0.2.0 records none.
pub(super) fn records_others(nonce: [u8; 16], options: Digest) -> bool {
    let expected = nonce_from(&nonce[..8], options);
    nonce[..12] == expected[..12] && nonce != expected
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_nonce_that_records_options_can_differ_from_them() {
        let [first, second] = [1, 2].map(|byte| Digest([byte; 32]));
        let nonce = nonce_from(&[7; 8], first);
        assert!(!records_others(nonce, first) && records_others(nonce, second));
        assert!(!records_others([7; 16], first));
    }
}
