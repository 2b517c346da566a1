//! Puts questions to the sites by one secure sum, so that no site's own answer is opened.
//!
//! Each site judges itself against the totals. Only if those show a disagreement do the outvoted sites name
//! themselves.

use cofit_core::decode::decode_within;
use cofit_core::{SecureSum, SiteName};

use super::MAX_MESSAGE_BYTES;
use super::profile::Profile;
use super::vote::Difference;

/// One question, with this site's answer.
pub(super) trait Poll: Send + Sync {
    /// Returns this site's part of the sum. It has the same length at every site.
    fn votes(&self) -> Vec<i64>;

    /// Returns whether some site may be outvoted. This must depend on nothing that differs between the sites.
    fn is_split(&self, totals: &[i64]) -> bool;

    /// Returns what this site is outvoted on.
    fn losses(&self, totals: &[i64]) -> Vec<Loss>;
}

/// Something on which this site is outvoted.
pub(super) struct Loss {
    /// The column that is in doubt.
    pub column: String,
    /// The name under which it is reported and confirmed.
    pub name: String,
    pub difference: Difference,
    /// What a confirmation would declare true.
    pub profile: Profile,
}

/// Holds the `polls`, which are the same at every site. Returns this site's losses for which `is_new` holds, and the
/// names of every site's.
pub(super) async fn hold(
    polls: &[Box<dyn Poll>],
    site: &SiteName,
    is_new: impl Fn(&Loss) -> bool,
    sum: &mut impl SecureSum,
) -> (Vec<Loss>, Vec<(SiteName, String, Difference)>) {
    if polls.is_empty() {
        return Default::default();
    }
    let votes = Vec::from_iter(polls.iter().map(|poll| poll.votes()));
    let mut totals = sum.sum_i64(votes.concat()).await.into_iter();
    let (mut losses, mut is_split) = (Vec::new(), false);
    for (poll, votes) in polls.iter().zip(votes) {
        let totals = Vec::from_iter(totals.by_ref().take(votes.len()));
        if totals.len() == votes.len() && poll.is_split(&totals) {
            losses.extend(poll.losses(&totals).into_iter().filter(&is_new));
            is_split = true;
        }
    }
    if !is_split {
        return Default::default();
    }
    let named = Vec::from_iter(losses.iter().map(|it| (site, &it.name, it.difference)));
    let message = match named.is_empty() {
        true => Vec::new(),
        false => postcard::to_stdvec(&named).expect("our own types serialise"),
    };
    let messages = sum.all_gather(message).await;
    let decode = |bytes: &Vec<u8>| decode_within::<Vec<_>>(bytes, MAX_MESSAGE_BYTES);
    (losses, messages.iter().filter_map(decode).flatten().collect())
}
