//! Wires that delay, hold, reset, and drop, repeat or reorder frames.
//!
//! TLS would end a link at the first frame that is missing or out of place. Here such a link lives
//! on for a while, so the nodes face what a hostile relay could do as well.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_masking::PublicKey;
use cofit_protocol::site::{FromSite, Reply, ToSite};
use cofit_transport::{Dial, Link};
use fastrand::Rng;
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::trace::{Life, Trace};
use crate::world::{SITES, identity};
use crate::{Plant, lock};

const HEARTBEAT: u32 = u32::MAX;

pub struct Network {
    pub conditions: watch::Sender<Conditions>,
    listeners: Mutex<BTreeMap<String, (Life, mpsc::Sender<Link>)>>,
    rng: Mutex<Rng>,
    trace: Arc<Mutex<Trace>>,
    plant: Option<Plant>,
    began: Instant,
}

#[derive(Default)]
pub struct Conditions {
    /// Frames from the first node to the second wait. `*` is every node.
    pub held: Vec<(String, String)>,
    /// Nodes whose frames are dropped, repeated and reordered.
    pub garbled: BTreeSet<String>,
    pub slowed: BTreeSet<String>,
    /// Raising a node's count resets its connections.
    pub resets: BTreeMap<String, u32>,
}

impl Conditions {
    pub fn holds(&self, from: &str, to: &str) -> bool {
        self.held.iter().any(|(a, b)| (a == from || a == "*") && (b == to || b == "*"))
    }
}

pub struct Dialer {
    pub network: Arc<Network>,
    pub node: String,
}

impl Dial for Dialer {
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        Box::pin(self.network.clone().connect(self.node.clone(), address.to_owned(), peer))
    }
}

impl Network {
    pub fn new(rng: Rng, trace: Arc<Mutex<Trace>>, plant: Option<Plant>) -> Self {
        let (conditions, listeners) = Default::default();
        Self { conditions, listeners, rng: Mutex::new(rng), trace, plant, began: Instant::now() }
    }

    pub fn listen(&self, node: &str, life: Life) -> mpsc::Receiver<Link> {
        let (listener, arrivals) = mpsc::channel(64);
        lock(&self.listeners).insert(node.to_owned(), (life, listener));
        arrivals
    }

    async fn connect(
        self: Arc<Self>,
        from: String,
        to: String,
        peer: PublicKey,
    ) -> io::Result<Link> {
        if self.conditions.borrow().holds(&from, &to) || self.conditions.borrow().holds(&to, &from)
        {
            sleep(Duration::from_secs(3)).await;
            return Err(io::ErrorKind::TimedOut.into());
        }
        let (life, listener) =
            lock(&self.listeners).get(&to).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((caller, caller_wire), (callee, callee_wire)) =
            (tokio::io::duplex(1 << 20), tokio::io::duplex(1 << 20));
        let accepted = listener.try_send(Link::over(callee, identity(&from).public()));
        accepted.map_err(|_| io::ErrorKind::ConnectionRefused)?;

        let ((up_in, down_out), (down_in, up_out)) =
            (tokio::io::split(caller_wire), tokio::io::split(callee_wire));
        let wire = |from: &str, to: &str| Wire {
            network: self.clone(),
            from: from.to_owned(),
            to: to.to_owned(),
            life,
            rng: lock(&self.rng).fork(),
        };
        let (up, down) =
            (wire(&from, &to).carry(up_in, up_out), wire(&to, &from).carry(down_in, down_out));
        let mut conditions = self.conditions.subscribe();
        let resets =
            move |now: &Conditions| (now.resets.get(&from).copied(), now.resets.get(&to).copied());
        let at_start = resets(&conditions.borrow());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = conditions.wait_for(|now| resets(now) != at_start) => {}
                _ = futures::future::join(up, down) => {}
            }
        });
        Ok(Link::over(caller, peer))
    }
}

/// One direction of a link.
struct Wire {
    network: Arc<Network>,
    from: String,
    to: String,
    life: Life,
    rng: Rng,
}

impl Wire {
    async fn carry(
        mut self,
        mut input: ReadHalf<DuplexStream>,
        mut output: WriteHalf<DuplexStream>,
    ) {
        let (in_flight, mut arriving) = mpsc::unbounded_channel::<(Instant, Vec<u8>)>();
        let (mut conditions, from, to) =
            (self.network.conditions.subscribe(), self.from.clone(), self.to.clone());
        let deliver = async {
            while let Some((due, frame)) = arriving.recv().await {
                sleep_until(due).await;
                drop(conditions.wait_for(|now| !now.holds(&from, &to)).await);
                output.write_all(&frame).await?;
            }
            drop(conditions.wait_for(|now| !now.holds(&from, &to)).await);
            output.shutdown().await
        };
        let accept = async move {
            let (mut is_greeting, mut overtaken) = (true, None);
            while let Ok(length) = input.read_u32_le().await {
                let mut frame = length.to_le_bytes().to_vec();
                let is_message = length != HEARTBEAT && !std::mem::take(&mut is_greeting);
                if length != HEARTBEAT {
                    frame.resize(4 + length as usize, 0);
                    input.read_exact(&mut frame[4..]).await?;
                }
                if is_message {
                    self.tap(&frame[4..]);
                }
                let frames =
                    if is_message { self.garble(frame, &mut overtaken) } else { vec![frame] };
                let due = Instant::now() + self.latency();
                frames.into_iter().for_each(|frame| drop(in_flight.send((due, frame))));
            }
            io::Result::Ok(())
        };
        drop(futures::future::join(accept, deliver).await);
    }

    fn touches(&self, nodes: &BTreeSet<String>) -> bool {
        nodes.contains(&self.from) || nodes.contains(&self.to)
    }

    fn latency(&mut self) -> Duration {
        let is_slowed = self.touches(&self.network.conditions.borrow().slowed);
        Duration::from_millis(if is_slowed { self.rng.u64(100..1500) } else { self.rng.u64(5..60) })
    }

    fn garble(&mut self, frame: Vec<u8>, overtaken: &mut Option<Vec<u8>>) -> Vec<Vec<u8>> {
        // A client pairs each answer with its request by order alone, as TLS lets it.
        let is_garbled = self.touches(&self.network.conditions.borrow().garbled)
            && ![&self.from, &self.to].iter().any(|node| *node == "analyst");
        let (fault, frames) = match self.rng.u8(..30) {
            0 if is_garbled => ("frames dropped", vec![]),
            1..4 if is_garbled => ("frames repeated", vec![frame.clone(), frame]),
            4..7 if is_garbled => {
                ("frames reordered", overtaken.replace(frame).into_iter().collect())
            }
            _ => return [frame].into_iter().chain(overtaken.take()).collect(),
        };
        lock(&self.network.trace).count(fault);
        frames
    }

    fn tap(&self, message: &[u8]) {
        let (mut trace, plant) = (lock(&self.network.trace), self.network.plant);
        let time = self.network.began.elapsed().as_millis() as u64;
        trace.fingerprint = (trace.fingerprint ^ time ^ u64::from(self.to.as_bytes()[0]))
            .wrapping_mul(0x100_0000_01b3);
        let is_coordinator = |node: &str| crate::world::COORDINATORS.contains(&node);
        if is_coordinator(&self.from) && SITES.contains(&&*self.to) {
            let mut message = postcard::from_bytes(message).expect("an honest node's frame");
            if let (Some(Plant::DoubledUpload), ToSite::Total { id: ticket, round, total }) =
                (plant, &mut message)
            {
                let (_, again) = &trace.jobs[&(self.life, *ticket)].rounds[round].uploads[0];
                total.add(again).expect("the same shape");
            }
            trace.saw_to_site(self.life, message);
        } else if SITES.contains(&&*self.from) && is_coordinator(&self.to) {
            let decode =
                |bytes| postcard::from_bytes::<FromSite>(bytes).expect("an honest node's frame");
            let mut again = message.to_vec();
            if let (Some(Plant::ReusedMask), FromSite::Reply(_, Reply::Upload { masked, .. })) =
                (plant, decode(message))
            {
                again[message.len() - masked.size_bytes()] ^= 1;
                trace.saw_from_site(self.life, &self.from, decode(&again));
            }
            trace.saw_from_site(self.life, &self.from, decode(message));
        }
    }
}
