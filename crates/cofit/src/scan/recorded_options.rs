//! Tells whether a request was made with other options for its variants and sites.
//!
//! A request names only what those options selected from one freeze. `--chr 1-21` and `--chr 1-22`
//! may select the same there, and differ on a later freeze. A repeated request key must tell such a
//! changed command from the original one.

use anyhow::Result;
use cofit_core::{Digest, SiteSet};
use cofit_protocol::{ScanRequest, SelectedBy};

use super::selection::SelectionArgs;

/// Returns the digest of a `selection` and of the sites that `--sites` names.
pub(super) fn options_digest(selection: &SelectionArgs, sites: SiteSet) -> Result<Digest> {
    Ok(Digest::of("cofit scan options", &(selection.digest()?, sites)))
}

/// Returns the options that chose the variants of `request`, if it shows them. Up to release 0.5.0, a request shows
/// only whether there were any.
pub(crate) fn selected_by(request: &ScanRequest) -> Option<SelectedBy> {
    let had_none = |sites| {
        options_digest(&SelectionArgs::default(), sites)
            .is_ok_and(|it| records_others(request, it) == Some(false))
    };
    let had_none = [SiteSet::default(), request.sites.clone()].into_iter().any(had_none);
    request.labels.selected_by.clone().or_else(|| had_none.then(SelectedBy::default))
}

/// Returns whether `request` records other options than these, or `None` if it records none.
pub(super) fn records_others(request: &ScanRequest, options: Digest) -> Option<bool> {
    match request.labels.selection_options {
        Some(recorded) => Some(recorded != options),
        None => earlier_nonce_records_others(request.nonce, options),
    }
}

/// Reads the nonce of a stored request that has no label for the options. It may have 8 random bytes,
/// 4 that show that it has this form, and 4 for the options.
fn earlier_nonce_records_others(nonce: [u8; 16], options: Digest) -> Option<bool> {
    let (random, check) = nonce.split_at(8);
    (check[..4] == Digest::of_bytes("cofit nonce form", random).0[..4])
        .then(|| check[4..] != Digest::of("cofit nonce options", &(random, options)).0[..4])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_nonce_that_records_options_can_differ_from_them() {
        let ([first, second], random) = ([1, 2].map(|byte| Digest([byte; 32])), &[7; 8][..]);
        let form = Digest::of_bytes("cofit nonce form", random);
        let options = Digest::of("cofit nonce options", &(random, first));
        let nonce = [random, &form.0[..4], &options.0[..4]].concat().try_into().unwrap();
        assert_eq!(earlier_nonce_records_others(nonce, first), Some(false));
        assert_eq!(earlier_nonce_records_others(nonce, second), Some(true));
        assert_eq!(earlier_nonce_records_others([7; 16], first), None);
    }
}
