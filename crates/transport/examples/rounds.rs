//! Times rounds over one real link, without any computing. `bench/wide_area.py` says how to run it.
//!
//! Jobs upload messages of the week's sizes, and get totals of the same size back. Beside them, one small round
//! follows another. The arguments are the address to dial, the number of jobs, each job's pause between rounds in
//! milliseconds, the seconds to run, and any of `plain`, `one-connection` and `look-up`. It heeds `HTTPS_PROXY`.

use std::sync::Arc;
use std::time::Duration;

use cofit_masking::Identity;
use cofit_transport::{Dial, Frame, Link, Listener, Precedence, ProxyRules, Sender, TlsDialer};
use serde_bytes::ByteBuf;
use tokio::time::{Instant, sleep};

/// The kilobytes of a job's rounds.
const ROUND_KB: [usize; 10] = [60, 30, 200, 10, 500, 5, 700, 100, 20, 5];
const WARM_UP: Duration = Duration::from_secs(12);

/// A job's number, where 0 is the one with small rounds, and its round's bytes.
type Message = (usize, ByteBuf);

fn send(sender: &Sender, message: &Message, is_look_up: bool) {
    let is_urgent = is_look_up && message.0 == 0;
    if is_urgent {
        sender.make_way();
    }
    let precedence = if is_urgent { Precedence::Urgent } else { Precedence::GivesWay };
    sender.send_frame(&Frame::of(message).with(precedence));
}

fn describe(mut times: Vec<Duration>) -> String {
    times.sort();
    let mean = times.iter().sum::<Duration>() / times.len().max(1) as u32;
    let slow = times.get(times.len() * 9 / 10).unwrap_or(&mean);
    format!("{} ms (ninth decile {})", mean.as_millis(), slow.as_millis())
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let words = Vec::from_iter(std::env::args().skip(1));
    let [address, jobs, pause_ms, seconds, flags @ ..] = &words[..] else {
        return Err("see the top of this example's source for its arguments".into());
    };
    let (jobs, pause) = (jobs.parse::<usize>()?, Duration::from_millis(pause_ms.parse()?));
    let has = |flag: &str| flags.iter().any(|given| given == flag);
    let is_look_up = has("look-up");

    let (identity, port) = (Identity::generate(), address.rsplit(':').next().unwrap_or_default());
    let listener = Listener::bind(&format!("0.0.0.0:{port}")).await?;
    let listener = listener.striped(if has("one-connection") { 0 } else { 1000 });
    let own = identity.public();
    let mut links = listener.serve(identity.clone(), Arc::new(move |key| *key == own));
    let dialer = TlsDialer::new(identity).with_proxy(ProxyRules::new(None));
    let dialer = if has("plain") { dialer } else { dialer.striped() };
    let Link { sender, mut receiver, .. } = dialer.dial(address, own).await?;
    let mut hub = links.recv().await.ok_or("the listener has stopped")?;
    tokio::spawn(async move {
        while let Ok(upload) = hub.receiver.recv().await {
            send(&hub.sender, &upload, is_look_up);
        }
    });

    let mut rounds = Vec::from_iter((0..=jobs).map(|job| (job, Instant::now())));
    let mut start_round = |job: usize, pause: Duration| {
        let (round, sent) = (rounds[job].0 + 1, Instant::now() + pause);
        let bytes = if job == 0 { 2000 } else { 1000 * ROUND_KB[round % ROUND_KB.len()] };
        let sender = sender.clone();
        tokio::spawn(async move {
            sleep(pause).await;
            send(&sender, &(job, vec![0; bytes].into()), is_look_up);
        });
        std::mem::replace(&mut rounds[job], (round, sent)).1.elapsed()
    };
    (0..=jobs).for_each(|job| _ = start_round(job, pause * job as u32 / jobs.max(1) as u32));
    let (began, duration) = (Instant::now() + WARM_UP, Duration::from_secs(seconds.parse()?));
    let (mut bytes, mut small, mut others) = (0, Vec::new(), Vec::new());
    while began.elapsed() < duration {
        let (job, total): Message = receiver.recv().await?;
        let time = start_round(job, if job == 0 { Duration::ZERO } else { pause });
        if began < Instant::now() {
            bytes += total.len();
            if job == 0 { &mut small } else { &mut others }.push(time);
        }
    }
    let mbit = 8e-6 * bytes as f64 / began.elapsed().as_secs_f64();
    let (small, others, loss) = (describe(small), describe(others), sender.packet_loss());
    println!("{mbit:.1} Mbit/s each way; small rounds {small}; the jobs' {others}; {loss:?}");
    Ok(())
}
