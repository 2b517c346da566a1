//! Tests striped links over a model of a path, on a paused clock.

mod path;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cofit_masking::PublicKey;
use serde_bytes::ByteBuf;
use tokio::io::{AsyncWriteExt, duplex};
use tokio::time::{Instant, advance, sleep, timeout};

use self::path::{Path, ROUND_TRIP};
use super::wire::{PIECE_BYTES, PieceId, Record};
use super::{Connection, MAX_CONNECTIONS, MoreConnections, PacketCounts};
use crate::Precedence::{self, GivesWay, InOrder, Urgent};
use crate::{Frame, HEARTBEAT_INTERVAL, Link, LinkError, MemoryBudget, SILENCE_TIMEOUT, spawn};

const MB: usize = 1_000_000;
const SECOND: Duration = Duration::from_secs(1);

/// Returns a message in which a misplaced piece would show.
fn counting(count: usize) -> ByteBuf {
    ByteBuf::from(Vec::from_iter((0..count).map(|at| (at % 251) as u8)))
}

fn send(link: &Link, precedence: Precedence, length: usize) {
    link.sender.send_frame(&Frame::of(&counting(length)).with(precedence));
}

/// Checks the next message, and returns its length.
async fn receive(link: &mut Link) -> usize {
    let message = link.receiver.recv::<ByteBuf>().await.unwrap();
    assert!(message == counting(message.len()));
    message.len()
}

/// Sends this many messages of a megabyte, and returns their rate in Mbit/s.
async fn transfer(from: &Link, to: &mut Link, count: usize) -> f64 {
    let began = Instant::now();
    (0..count).for_each(|_| send(from, GivesWay, MB));
    for _ in 0..count {
        assert_eq!(receive(to).await, MB);
    }
    8.0 * count as f64 / began.elapsed().as_secs_f64()
}

/// Returns a lossy path, and a link that has opened all its connections.
async fn lossy_link(mbit_per_second: f64) -> (Arc<Path>, Link, Link) {
    let path = Path::new(mbit_per_second);
    path.is_lossy.store(true, Relaxed);
    let (site, mut hub) = path.link();
    transfer(&site, &mut hub, 3).await;
    sleep(3 * SECOND).await;
    assert_eq!(path.open_connections(), MAX_CONNECTIONS);
    (path, site, hub)
}

/// Keeps four megabytes queued, and returns the median time of a short message among them, and their rate in Mbit/s.
async fn short_message_time(from: Link, mut to: Link, makes_way: bool) -> (Duration, f64) {
    let (mut times, mut sent, began, mut megabytes) =
        (Vec::new(), Instant::now(), Instant::now(), 0);
    (0..4).for_each(|_| send(&from, GivesWay, MB));
    send(&from, Urgent, 1);
    while times.len() < 200 {
        if makes_way {
            from.sender.make_way();
        }
        if receive(&mut to).await == MB {
            megabytes += 1;
            send(&from, GivesWay, MB);
        } else {
            times.push(std::mem::replace(&mut sent, Instant::now()).elapsed());
            send(&from, Urgent, 1);
        }
    }
    times.sort();
    (times[100], 8.0 * f64::from(megabytes) / began.elapsed().as_secs_f64())
}

#[tokio::test(start_paused = true)]
async fn a_lossy_link_carries_a_week_in_either_direction_and_behind_a_proxy() {
    for (is_up, is_proxied) in [(true, false), (true, true), (false, false), (false, true)] {
        let path = Path::new(100.0);
        path.is_lossy.store(true, Relaxed);
        path.is_proxied.store(is_proxied, Relaxed);
        let (site, hub) = path.link();
        let (from, mut to) = if is_up { (site, hub) } else { (hub, site) };
        transfer(&from, &mut to, 5).await;
        let rate = transfer(&from, &mut to, 10).await;
        assert!(rate > 50.0, "{rate} Mbit/s");
        for end in [from, to] {
            assert_eq!(usize::from(end.sender.packet_loss().unwrap().connections), MAX_CONNECTIONS);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_is_only_full_or_only_lossy_keeps_one_connection() {
    let path = Path::new(10.0);
    let (site, mut hub) = path.link();
    assert!(transfer(&site, &mut hub, 10).await > 9.5);
    sleep(10 * SECOND).await;
    path.is_lossy.store(true, Relaxed);
    for _ in 0..20 {
        send(&site, Urgent, 100);
        sleep(SECOND).await;
    }
    assert_eq!((path.open_connections(), site.sender.packet_loss()), (1, None));
}

#[tokio::test(start_paused = true)]
async fn a_fast_link_whose_bursts_overflow_a_queue_keeps_one_connection() {
    let path = Path::new(50.0);
    path.overflows.store(true, Relaxed);
    let (site, mut hub) = path.link();
    for _ in 0..6 {
        transfer(&site, &mut hub, 6).await;
        sleep(2 * SECOND).await;
    }
    assert_eq!(path.connections.lock().unwrap().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn connections_that_do_not_help_are_closed_and_tried_ever_more_rarely() {
    let path = Path::new(1.0);
    path.is_lossy.store(true, Relaxed);
    let (site, mut hub) = path.link();
    let transferring = spawn(async move { transfer(&site, &mut hub, 100).await });
    let mut striped_seconds = 0;
    for _ in 0..600 {
        sleep(SECOND).await;
        striped_seconds += u32::from(path.open_connections() > 1);
    }
    assert!((10..90).contains(&striped_seconds), "{striped_seconds}");
    assert!(!transferring.is_finished());
}

#[tokio::test(start_paused = true)]
async fn a_link_that_gets_no_more_connections_goes_on_with_its_first() {
    let path = Path::new(100.0);
    path.is_lossy.store(true, Relaxed);
    path.refuses_more.store(true, Relaxed);
    let (site, mut hub) = path.link();
    assert!((1.2..1.6).contains(&transfer(&site, &mut hub, 3).await));
    assert_eq!(hub.sender.packet_loss().unwrap().connections, 1);
}

#[tokio::test(start_paused = true)]
async fn a_link_that_has_long_been_sound_returns_to_one_connection() {
    let (path, site, mut hub) = lossy_link(100.0).await;
    path.is_lossy.store(false, Relaxed);
    sleep(620 * SECOND).await;
    assert_eq!((path.open_connections(), hub.sender.packet_loss()), (1, None));
    assert!(transfer(&site, &mut hub, 10).await > 80.0);
}

#[tokio::test(start_paused = true)]
async fn many_connections_build_no_long_queue_on_a_narrow_line() {
    let (_path, site, hub) = lossy_link(12.0).await;
    let (time, rate) = short_message_time(site, hub, false).await;
    assert!(time < 2 * ROUND_TRIP && rate > 10.0, "{time:?} at {rate} Mbit/s");
}

#[tokio::test(start_paused = true)]
async fn a_short_message_hardly_waits_on_a_full_link_that_makes_way() {
    let (site, hub) = Path::new(50.0).link();
    let (time, rate) = short_message_time(site, hub, true).await;
    assert!(time < ROUND_TRIP && rate > 42.0, "{time:?} at {rate} Mbit/s");
}

#[tokio::test(start_paused = true)]
async fn every_message_arrives_once_and_in_order_while_connections_stick_and_break() {
    let (path, site, mut hub) = lossy_link(100.0).await;
    // With their own lengths, some are whole numbers of pieces.
    let ordered =
        Vec::from_iter((0..60).map(|n| [n, PIECE_BYTES * (n / 4) + 100_350 - n % 3][n % 2]));
    let others = Vec::from_iter((0..60).map(|n| 300_000 + n));
    for (n, (&in_order, &other)) in ordered.iter().zip(&others).enumerate() {
        send(&site, InOrder, in_order);
        send(&site, [Urgent, GivesWay][n % 2], other);
        sleep(ROUND_TRIP / 4).await;
        let mut connections = path.connections.lock().unwrap();
        match n % 3 {
            0 => drop(connections.remove(0)),
            1 => connections[0].is_stuck.store(true, Relaxed),
            _ => connections[n / 3].is_stuck.store(true, Relaxed),
        }
    }
    let (began, mut arrived) = (Instant::now(), Vec::new());
    for _ in 0..120 {
        arrived.push(receive(&mut hub).await);
    }
    assert!(began.elapsed() < SILENCE_TIMEOUT);
    let mut arrived_others = Vec::from_iter(arrived.extract_if(.., |length| *length >= 300_000));
    arrived_others.sort();
    assert_eq!((arrived, arrived_others), (ordered, others));
    sleep(3 * SILENCE_TIMEOUT).await;
    assert_eq!(site.sender.backlog_bytes(), 0);
    drop(site);
    assert_eq!(hub.receiver.recv::<ByteBuf>().await, Err(LinkError::Closed));
}

#[tokio::test(start_paused = true)]
async fn pieces_are_not_repeated_for_ever_after_the_round_trip_has_grown() {
    let (path, site, mut hub) = lossy_link(100.0).await;
    *path.detour.lock().unwrap() = 4 * ROUND_TRIP;
    for max_bytes in [15 * MB, 10 * MB + MB / 10] {
        path.carried_bytes.store(0, Relaxed);
        transfer(&site, &mut hub, 10).await;
        assert!(path.carried_bytes.load(Relaxed) < max_bytes, "{:?}", path.carried_bytes);
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_ends_if_no_connection_can_carry_its_large_packets() {
    for length in [5000, MB] {
        let (path, site, mut hub) = lossy_link(100.0).await;
        path.loses_large_packets.store(true, Relaxed);
        send(&site, InOrder, length);
        let received = timeout(3 * SILENCE_TIMEOUT, hub.receiver.recv::<ByteBuf>()).await;
        assert!(received.unwrap().is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_ends_with_its_last_connection() {
    let (path, mut site, mut hub) = lossy_link(100.0).await;
    path.connections.lock().unwrap().clear();
    let began = Instant::now();
    for end in [&mut site, &mut hub] {
        assert_eq!(end.receiver.recv::<()>().await, Err(LinkError::Closed));
    }
    assert_eq!(began.elapsed(), Duration::ZERO);

    let (path, _site, mut hub) = lossy_link(100.0).await;
    path.connections.lock().unwrap().iter().for_each(|it| it.is_stuck.store(true, Relaxed));
    let began = Instant::now();
    sleep(5 * HEARTBEAT_INTERVAL).await;
    assert!(hub.sender.silent_for() >= 3 * HEARTBEAT_INTERVAL);
    assert_eq!(hub.receiver.recv::<()>().await, Err(LinkError::TimedOut));
    assert!(began.elapsed().abs_diff(SILENCE_TIMEOUT) <= HEARTBEAT_INTERVAL);
}

#[tokio::test(start_paused = true)]
async fn closing_a_link_delivers_what_was_queued_and_closes_every_connection() {
    let (path, mut site, hub) = lossy_link(100.0).await;
    hub.sender.make_way();
    for (precedence, length) in [(GivesWay, MB), (InOrder, MB - 1), (InOrder, 2)] {
        send(&hub, precedence, length);
    }
    hub.sender.close();
    let mut arrived =
        [receive(&mut site).await, receive(&mut site).await, receive(&mut site).await];
    arrived.sort();
    assert_eq!(arrived, [2, MB - 1, MB]);
    assert_eq!(site.receiver.recv::<()>().await, Err(LinkError::Closed));
    sleep(SECOND).await;
    assert_eq!(path.open_connections(), 0);
}

#[tokio::test(start_paused = true)]
async fn shorter_messages_overtake_one_that_gives_way_but_do_not_starve_it() {
    let (site, mut hub) = Path::new(10.0).link();
    for precedence in [InOrder, Urgent, GivesWay] {
        send(&site, GivesWay, MB);
        (0..50).for_each(|_| send(&site, precedence, 20_000));
        let mut overtaking = 0;
        while receive(&mut hub).await != MB {
            overtaking += 20_000;
            send(&site, precedence, 20_000);
        }
        assert!((MB / 2..3 * MB).contains(&overtaking), "{precedence:?}: {overtaking}");
        for _ in 0..50 {
            receive(&mut hub).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_makes_way_within_a_message_and_only_for_a_while() {
    let (site, mut hub) = Path::new(1000.0).link();
    hub.sender.make_way();
    send(&hub, InOrder, 0);
    for expected in [[5, MB], [MB, 5]] {
        sleep(ROUND_TRIP).await;
        send(&site, GivesWay, MB);
        sleep(Duration::from_millis(100)).await;
        assert!(site.sender.backlog_bytes() < MB);
        send(&site, InOrder, 5);
        assert_eq!([receive(&mut hub).await, receive(&mut hub).await], expected);
        sleep(60 * SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_pace_follows_any_rate_and_holds_no_message_for_long() {
    for (length, pause_ms) in [(MB, 300), (MB, 10), (50 * MB, 3000)] {
        let ((site, mut hub), began) = (Path::new(1e5).link(), Instant::now());
        let _sending = spawn(async move {
            let frame = Frame::of(&counting(length)).with(GivesWay);
            for step in 0..6000 {
                site.sender.make_way();
                if step % pause_ms == 0 {
                    site.sender.send_frame(&frame);
                }
                sleep(Duration::from_millis(1)).await;
            }
        });
        for sent_ms in (0..3001).step_by(pause_ms) {
            assert_eq!(hub.receiver.recv::<ByteBuf>().await.unwrap().len(), length);
            let waited_ms = (began.elapsed() - ROUND_TRIP / 2).as_millis() as usize - sent_ms;
            assert!((pause_ms / 3..2300).contains(&waited_ms), "{waited_ms} of {pause_ms}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_consumer_holds_the_peer_back_and_loses_nothing() {
    let (_path, site, mut hub) = lossy_link(100.0).await;
    hub.set_budget(&MemoryBudget::new(40 * MB));
    (0..40).for_each(|n| send(&site, InOrder, MB + n));
    sleep(60 * SECOND).await;
    assert!(site.sender.backlog_bytes() > 20 * MB);
    for n in 0..40 {
        assert_eq!(receive(&mut hub).await, MB + n);
    }
}

#[tokio::test(start_paused = true)]
async fn our_own_pause_is_not_the_peers_silence() {
    let (site, mut hub) = Path::new(100.0).link();
    sleep(HEARTBEAT_INTERVAL).await;
    advance(600 * SECOND).await;
    sleep(2 * SILENCE_TIMEOUT).await;
    assert_eq!(hub.sender.silent_for(), Duration::ZERO);
    transfer(&site, &mut hub, 1).await;
}

/// Returns why a link with a budget of 10 MB and a frame limit of 1 MB ends, if it is sent these records.
async fn error_after(records: impl IntoIterator<Item = Record>) -> LinkError {
    let (near, mut far) = duplex(1 << 16);
    let first =
        Connection { stream: Box::pin(near), count_packets: Box::new(PacketCounts::default) };
    let more = MoreConnections::Accepted(tokio::sync::mpsc::channel(1).1);
    let mut link = Link::striped(first, more, PublicKey::from_bytes([0; 32]));
    link.set_budget(&MemoryBudget::new(10 * MB));
    link.receiver.set_frame_limit(MB);
    let mut bytes = Vec::new();
    Record::Name(0).write(&mut bytes);
    for record in records {
        record.write(&mut bytes);
        if let Record::Piece(id) = record {
            bytes.resize(bytes.len() + id.range().len(), 0);
        }
    }
    let _writing = spawn(async move { (far.write_all(&bytes).await, sleep(60 * SECOND).await) });
    link.receiver.recv::<()>().await.unwrap_err()
}

#[tokio::test(start_paused = true)]
async fn bad_records_end_the_link() {
    let piece = |message, length: usize, index| {
        Record::Piece(PieceId { is_ordered: true, message, message_bytes: length as u32, index })
    };
    let unsent = Record::Ack { connection: 0, pieces: u64::MAX, held_micros: 0 };
    for records in
        [vec![unsent], vec![piece(0, 10, u32::MAX)], vec![piece(0, MB, 1), piece(0, 9, 0)]]
    {
        assert!(matches!(error_after(records).await, LinkError::Malformed(_)));
    }
    let too_large = LinkError::TooLarge { bytes: MB + 1, limit: MB };
    assert_eq!(error_after([piece(0, MB + 1, 0)]).await, too_large);
    let over_budget = LinkError::OverBudget { limit: 10 * MB };
    assert_eq!(error_after((0..11).map(|n| piece(n, MB, 3))).await, over_budget);
    assert_eq!(error_after((1..50_000).map(|n| piece(u64::MAX - n, 0, 0))).await, over_budget);
}
