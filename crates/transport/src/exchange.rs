//! Lets two nodes show each other their charters, even if neither accepts the other's key.
//!
//! A node whose charter is old would otherwise turn away the very peers that have the newer one. An
//! exchange is one request and one answer, on a TLS connection with a protocol name of its own (ALPN),
//! and never becomes a [`Link`](crate::Link). Each end trusts only the signatures in what it is shown.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use cofit_core::Digest;
use cofit_masking::PublicKey;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Mutex;

/// The name by which a client asks for an exchange in the TLS handshake.
pub(crate) const PROTOCOL_NAME: &[u8] = b"cofit-charter/1";
/// The largest request or answer. It has room for about 250 editions of 14 sites.
const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// After reading a charter, a listener rests for this many times as long before it reads another.
/// Strangers can thus use only a fraction of one core.
const REST_FACTOR: u32 = 3;

/// What a node says of the key that has asked for an exchange.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum KeyStanding {
    /// The key may connect, so its holder is shown the text of the node's charter.
    Admitted(String),
    /// An edition listed the key, and a later one has replaced or removed it.
    Retired,
    /// No edition that the node has lists the key.
    Unknown,
}

/// Answers a caller with this key, who has shown this text of a charter, or an empty one. It may block.
type AnswerFn = dyn Fn(PublicKey, &str) -> KeyStanding + Send + Sync;

/// The listening end of exchanges.
pub struct CharterExchange {
    root: Digest,
    answer: Box<AnswerFn>,
    /// Is held while a caller's charter is in memory.
    turn: Arc<Mutex<()>>,
}

impl CharterExchange {
    /// Serves callers who know `root`, the fingerprint of the first edition. `answer` is given each
    /// one's key and the text that it shows, which is empty if it only asks.
    pub fn new(
        root: Digest,
        answer: impl Fn(PublicKey, &str) -> KeyStanding + Send + Sync + 'static,
    ) -> Self {
        Self { root, answer: Box::new(answer), turn: Arc::default() }
    }

    /// Reads one request from the holder of `peer`, and answers it.
    pub(crate) async fn serve(
        self: Arc<Self>,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        peer: PublicKey,
    ) -> io::Result<()> {
        let mut root = Digest::default();
        stream.read_exact(&mut root.0).await?;
        if root != self.root {
            return Err(io::Error::other("it belongs to another consortium"));
        }
        let length = read_length(&mut stream).await?;
        let turn = if length > 0 { Some(self.turn.clone().lock_owned().await) } else { None };
        let text = String::from_utf8(read(&mut stream, length).await?).map_err(io::Error::other)?;
        let (answered, answer) = tokio::sync::oneshot::channel();
        // This task outlives a caller that hangs up, and so does its turn.
        tokio::task::spawn_blocking(move || {
            let began = Instant::now();
            answered.send((self.answer)(peer, &text)).ok();
            if let Some(_turn) = turn {
                std::thread::sleep(REST_FACTOR * began.elapsed());
            }
        });
        let standing = answer.await.map_err(io::Error::other)?;
        write(&mut stream, &postcard::to_stdvec(&standing).map_err(io::Error::other)?).await
    }
}

/// Sends one request, and reads its answer.
pub(crate) async fn request(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    root: Digest,
    text: &str,
) -> io::Result<KeyStanding> {
    stream.write_all(&root.0).await?;
    write(&mut stream, text.as_bytes()).await?;
    let length = read_length(&mut stream).await?;
    postcard::from_bytes(&read(&mut stream, length).await?).map_err(io::Error::other)
}

fn check_length(length: usize) -> io::Result<usize> {
    let too_large = || io::Error::other("the charter is too large to be shown in this way");
    (length <= MAX_MESSAGE_BYTES).then_some(length).ok_or_else(too_large)
}

async fn read_length(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<usize> {
    check_length(stream.read_u32().await? as usize)
}

async fn read(stream: &mut (impl AsyncRead + Unpin), length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn write(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_u32(check_length(bytes.len())? as u32).await?;
    stream.write_all(bytes).await?;
    stream.flush().await
}

#[cfg(test)]
mod tests {
    use cofit_masking::Identity;

    use super::*;
    use crate::{Dial, Listener, TlsDialer, is_refusal_of};

    const ROOT: Digest = Digest([7; 32]);

    fn echo() -> CharterExchange {
        CharterExchange::new(ROOT, |key, text| KeyStanding::Admitted(format!("{key} {text}")))
    }

    #[tokio::test]
    async fn a_refused_key_gets_an_exchange_and_no_link() {
        let [server, client] = [1, 2].map(|seed| Identity::from_seed([seed; 32]));
        let listener = Listener::bind("127.0.0.1:0").await.unwrap().with_exchange(echo());
        let (address, key) = (listener.address().unwrap().to_string(), server.public());
        let mut links = listener.serve(server, Arc::new(|_| false));
        let dialer = TlsDialer::new(client.clone());

        let answer = dialer.exchange(&address, key, ROOT, "text".into()).await.unwrap();
        assert_eq!(answer, KeyStanding::Admitted(format!("{} text", client.public())));
        let refusal = dialer.dial(&address, key).await.err().unwrap();
        assert!(is_refusal_of(&refusal, client.public()) && links.try_recv().is_err());
        for (key, root) in [(key, Digest::default()), (client.public(), ROOT)] {
            assert!(dialer.exchange(&address, key, root, "text".into()).await.is_err());
        }
    }

    #[tokio::test]
    async fn a_request_that_is_too_large_is_not_read() {
        let (mut near, far) = tokio::io::duplex(64);
        near.write_all(&ROOT.0).await.unwrap();
        near.write_u32(u32::MAX).await.unwrap();
        let served = Arc::new(echo()).serve(far, Identity::generate().public()).await;
        assert!(served.unwrap_err().to_string().contains("too large"));
    }
}
