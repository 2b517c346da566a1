//! Gives every site each site's message, and encodes and decodes such messages.

use cofit_core::SecureSum;
use cofit_core::decode::decode_within;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::HistoryError;
use crate::counts::MAX_ROUND_BYTES;

/// The most that the messages of one [`gather`] may add up to, encoded or decoded, so that a peer
/// cannot make this site allocate without limit.
const MAX_GATHERED_BYTES: usize = 1 << 30;
/// How many times larger than its encoding a decoded message may be.
const MAX_DECODED_RATIO: usize = 256;
/// The length up to which any message takes one round. It holds a digest and a few flags.
const SHORT_MESSAGE_BYTES: usize = 40;

/// Gives every site each site's message, in site order, in as many rounds as their length needs.
pub(crate) async fn gather<T: Serialize + DeserializeOwned + Send>(
    mine: T,
    sum: &mut impl SecureSum,
) -> Result<Vec<T>, HistoryError> {
    gather_within(mine, SHORT_MESSAGE_BYTES, sum).await
}

/// Does the same, in one round if no message has more than `usual_bytes`, which all sites agree on.
pub(crate) async fn gather_within<T: Serialize + DeserializeOwned + Send>(
    mine: T,
    usual_bytes: usize,
    sum: &mut impl SecureSum,
) -> Result<Vec<T>, HistoryError> {
    let bytes = encode(&mine);
    let mut pieces = bytes.chunks(MAX_ROUND_BYTES / sum.site_count()).peekable();
    let mut messages = vec![Vec::new(); sum.site_count()];
    let mut any_has_more = true;
    while any_has_more {
        let piece = pieces.next().unwrap_or_default();
        let framed = [&[u8::from(pieces.peek().is_some())], piece].concat();
        any_has_more = false;
        let all = sum.all_gather_within(framed, usual_bytes).await;
        for (message, framed) in messages.iter_mut().zip(all) {
            let (&has_more, piece) = framed.split_first().ok_or(HistoryError::Peer)?;
            any_has_more |= has_more != 0;
            message.extend(piece);
        }
        if messages.iter().map(Vec::len).sum::<usize>() > MAX_GATHERED_BYTES {
            return Err(HistoryError::Peer);
        }
    }
    messages.iter().map(|message| decode(message).ok_or(HistoryError::Peer)).collect()
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types serialise")
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode_within(bytes, MAX_GATHERED_BYTES.min(MAX_DECODED_RATIO * bytes.len()))
}

#[cfg(test)]
mod tests {
    use cofit_core::sum::local_sums;
    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn a_message_may_be_longer_than_a_round() {
        let message = |site: usize| "x".repeat([0, MAX_ROUND_BYTES / 2, 5][site]);
        let sites = local_sums(3).into_iter();
        let runs =
            sites.map(|mut sum| async move { gather(message(sum.site_index()), &mut sum).await });
        assert!(
            block_on(join_all(runs)).into_iter().all(|all| all.unwrap() == [0, 1, 2].map(message))
        );
    }
}
