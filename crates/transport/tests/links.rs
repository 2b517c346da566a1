//! Tests framing, failure detection and limits, over in-memory pipes on a paused clock.

use std::time::Duration;

use cofit_masking::Identity;
use cofit_transport::{HEARTBEAT_INTERVAL, Link, LinkError, SILENCE_TIMEOUT, spawn};
use serde_bytes::ByteBuf;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{Instant, advance, sleep, timeout};

const MINUTE: Duration = Duration::from_secs(60);
const MIB: usize = 1 << 20;

fn link(stream: DuplexStream) -> Link {
    Link::over(stream, Identity::from_seed([0; 32]).public())
}

fn link_and_raw_peer() -> (Link, DuplexStream) {
    let (near, far) = duplex(64 << 10);
    (link(near), far)
}

fn two_links() -> (Link, Link) {
    let (near, far) = link_and_raw_peer();
    (near, link(far))
}

fn bytes(count: usize) -> ByteBuf {
    ByteBuf::from(vec![7; count])
}

#[tokio::test(start_paused = true)]
async fn heartbeats_keep_an_idle_link_alive() {
    let (a, mut b) = two_links();
    assert!(timeout(MINUTE, b.receiver.recv::<u8>()).await.is_err());
    assert_eq!(b.sender.silent_for(), Duration::ZERO);
    a.sender.send(&());
    a.sender.send(&9u8);
    assert_eq!(b.receiver.recv().await, Ok(()));
    assert_eq!((b.receiver.recv().await, b.receiver.last_frame_bytes()), (Ok(9u8), 5));
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_times_out_even_in_the_middle_of_a_frame() {
    let (mut link, mut peer) = link_and_raw_peer();
    let start = Instant::now();
    peer.write_all(&[9, 0, 0, 0, 1]).await.unwrap();
    sleep(HEARTBEAT_INTERVAL * 9 / 2).await;
    assert_eq!(link.sender.silent_for(), HEARTBEAT_INTERVAL * 3);
    assert_eq!(link.receiver.recv::<u8>().await, Err(LinkError::TimedOut));
    assert!((SILENCE_TIMEOUT..=SILENCE_TIMEOUT + HEARTBEAT_INTERVAL).contains(&start.elapsed()));
}

#[tokio::test(start_paused = true)]
async fn a_frame_that_trickles_in_is_alive_and_survives_cancelled_receives() {
    let (mut link, mut peer) = link_and_raw_peer();
    let _trickle = spawn(async move {
        for byte in [32, 0, 0, 0].into_iter().chain(0..32) {
            sleep(SILENCE_TIMEOUT - HEARTBEAT_INTERVAL).await;
            peer.write_u8(byte).await.unwrap();
        }
    });
    let message = loop {
        if let Ok(message) = timeout(HEARTBEAT_INTERVAL, link.receiver.recv::<[u8; 32]>()).await {
            break message;
        }
    };
    assert_eq!(message, Ok(std::array::from_fn(|at| at as u8)));
}

#[tokio::test(start_paused = true)]
async fn our_own_pause_is_not_the_peers_silence() {
    let (mut link, mut peer) = link_and_raw_peer();
    sleep(HEARTBEAT_INTERVAL).await;
    advance(10 * MINUTE).await;
    sleep(2 * HEARTBEAT_INTERVAL).await;
    peer.write_all(&[1, 0, 0, 0, 42]).await.unwrap();
    assert_eq!(link.receiver.recv().await, Ok(42u8));
}

#[tokio::test(start_paused = true)]
async fn a_slow_consumer_holds_the_peer_back_and_loses_nothing() {
    let (a, mut b) = two_links();
    (0..40u8).for_each(|number| a.sender.send(&(number, bytes(MIB))));
    sleep(10 * MINUTE).await;
    assert!(a.sender.backlog_bytes() > 20 * MIB);
    for number in 0..40u8 {
        assert!(b.receiver.recv().await == Ok((number, bytes(MIB))));
    }
    assert!(!a.sender.is_closed());
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_never_reads_is_cut_off() {
    let (mut a, _b) = two_links();
    let frame = cofit_transport::Frame::of(&bytes(MIB));
    (0..1025).for_each(|_| a.sender.send_frame(&frame));
    assert_eq!(a.receiver.recv::<u8>().await, Err(LinkError::Backlog));
}

#[tokio::test(start_paused = true)]
async fn the_frame_limit_holds_from_the_next_receive_however_far_the_peer_is_ahead() {
    let (a, mut b) = two_links();
    b.receiver.set_frame_limit(10);
    [5, 100, 100].into_iter().for_each(|count| a.sender.send(&bytes(count)));
    sleep(MINUTE).await;
    assert_eq!(b.receiver.recv().await, Ok(bytes(5)));
    b.receiver.set_frame_limit(1000);
    assert_eq!(b.receiver.recv().await, Ok(bytes(100)));
    b.receiver.set_frame_limit(10);
    let too_large = LinkError::TooLarge { bytes: 101, limit: 10 };
    assert_eq!(b.receiver.recv::<ByteBuf>().await, Err(too_large));
}

#[tokio::test(start_paused = true)]
async fn bad_bytes_end_the_link_for_good() {
    let huge: &[u8] = &[0, 0, 0, 0xf0];
    for bad in [huge, &[0, 0, 0, 0], &[2, 0, 0, 0, 1, 1], &[1, 0, 0, 0, 2]] {
        let (mut link, mut peer) = link_and_raw_peer();
        peer.write_all(&[bad, &[1, 0, 0, 0, 1]].concat()).await.unwrap();
        let error = link.receiver.recv::<bool>().await.unwrap_err();
        assert!(matches!(error, LinkError::TooLarge { .. } | LinkError::Malformed(_)), "{error}");
        assert_eq!(link.receiver.recv::<bool>().await, Err(error));
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_the_receiver_flushes_and_then_closes() {
    let (a, mut b) = two_links();
    let Link { sender, receiver, .. } = a;
    sender.send(&bytes(MIB));
    drop(receiver);
    sender.send("too late");
    sleep(MINUTE).await;
    assert!(b.receiver.recv().await == Ok(bytes(MIB)));
    assert_eq!(b.receiver.recv::<String>().await, Err(LinkError::Closed));
}

#[tokio::test(start_paused = true)]
async fn a_closed_link_lets_go_of_a_peer_that_is_stuck() {
    let (link, mut peer) = link_and_raw_peer();
    link.sender.send(&bytes(MIB));
    link.sender.close();
    sleep(SILENCE_TIMEOUT / 2).await;
    assert!(peer.read_to_end(&mut Vec::new()).await.unwrap() < MIB);
}

#[tokio::test(start_paused = true)]
async fn dropping_a_task_stops_the_tasks_that_it_holds() {
    let (a, mut b) = two_links();
    let root = spawn(spawn(async move {
        let _held = a;
        std::future::pending::<()>().await
    }));
    sleep(MINUTE).await;
    drop(root);
    assert_eq!(b.receiver.recv::<u8>().await, Err(LinkError::Closed));
}
