//! Tests real TLS connections over loopback.

use std::io::ErrorKind;
use std::sync::Arc;

use cofit_masking::Identity;
use cofit_transport::{Dial, Frame, Link, LinkError, Listener, Precedence, TlsDialer};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::mpsc;

const SERVER: u8 = 1;
const CLIENT: u8 = 2;
const STRANGER: u8 = 3;

fn identity(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

async fn serve(address: &str) -> (String, mpsc::Receiver<Link>) {
    let listener = Listener::bind(address).await.unwrap();
    let address = listener.address().unwrap().to_string();
    (address, listener.serve(identity(SERVER), Arc::new(|key| *key == identity(CLIENT).public())))
}

async fn dial(address: &str, me: u8, expected: u8) -> std::io::Result<Link> {
    TlsDialer::new(identity(me)).dial(address, identity(expected).public()).await
}

#[tokio::test]
async fn pinned_peers_exchange_messages_and_a_closing_link_is_flushed() {
    let (address, mut links) = serve("127.0.0.1:0").await;
    let mut client = dial(&address, CLIENT, SERVER).await.unwrap();
    let mut server = links.recv().await.unwrap();
    assert_eq!(server.peer, identity(CLIENT).public());
    client.sender.send(&"x".repeat(3 << 20));
    assert_eq!(server.receiver.recv::<String>().await.unwrap().len(), 3 << 20);
    client.sender.send("never read");
    server.sender.send("goodbye");
    drop(server);
    assert_eq!(client.receiver.recv::<String>().await.unwrap(), "goodbye");
    assert_eq!(client.receiver.recv::<String>().await, Err(LinkError::Closed));
}

#[tokio::test]
async fn a_link_is_striped_only_if_both_ends_ask_for_that() {
    for (dialler_asks, listener_offers) in [(true, true), (true, false), (false, true)] {
        let listener = Listener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.address().unwrap().to_string();
        let listener = if listener_offers { listener.striped(0) } else { listener };
        let mut links = listener.serve(identity(SERVER), Arc::new(|_| true));
        let dialer = TlsDialer::new(identity(CLIENT));
        let dialer = if dialler_asks { dialer.striped() } else { dialer };
        let client = dialer.dial(&address, identity(SERVER).public()).await.unwrap();
        let mut server = links.recv().await.unwrap();
        client.sender.send_frame(&Frame::of(&"x".repeat(3 << 20)).with(Precedence::GivesWay));
        client.sender.send("short");
        let first = server.receiver.recv::<String>().await.unwrap();
        assert_eq!(first == "short", dialler_asks && listener_offers);
        server.receiver.recv::<String>().await.unwrap();
        drop(client);
        assert_eq!(server.receiver.recv::<String>().await, Err(LinkError::Closed));
    }
}

#[tokio::test]
async fn the_dialler_is_told_whose_key_is_wrong() {
    let (address, mut links) = serve("127.0.0.1:0").await;
    for (me, expected, words) in
        [(STRANGER, SERVER, "does not accept our key"), (CLIENT, STRANGER, "was expected")]
    {
        let error = dial(&address, me, expected).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::PermissionDenied, "{error}");
        assert!(error.to_string().contains(words), "{error}");
        assert_eq!(cofit_transport::is_refusal_of(&error, identity(me).public()), me == STRANGER);
    }
    assert!(links.try_recv().is_err());
}

#[tokio::test]
async fn idle_and_non_tls_connections_do_not_keep_a_peer_out() {
    let (address, mut links) = serve("127.0.0.1:0").await;
    let mut strangers = Vec::new();
    for _ in 0..300 {
        strangers.push(TcpStream::connect(&address).await.unwrap());
    }
    strangers[299].write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let _client = dial(&address, CLIENT, SERVER).await.unwrap();
    assert_eq!(links.recv().await.unwrap().peer, identity(CLIENT).public());
    let oldest = strangers[0].try_read(&mut [0]);
    assert!(matches!(oldest, Ok(0)), "the oldest stranger is still connected: {oldest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_silent_server_times_out() {
    let mute = Listener::bind("127.0.0.1:0").await.unwrap();
    let error = dial(&mute.address().unwrap().to_string(), CLIENT, SERVER).await.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::TimedOut);
}

#[tokio::test]
async fn a_restarted_server_gets_its_port_back() {
    let (address, mut links) = serve("127.0.0.1:0").await;
    let mut client = dial(&address, CLIENT, SERVER).await.unwrap();
    drop((links.recv().await, links));
    assert!(client.receiver.recv::<u8>().await.is_err());
    let _links = serve(&address).await;
    dial(&address, CLIENT, SERVER).await.unwrap();
}
