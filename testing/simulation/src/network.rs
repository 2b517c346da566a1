//! A simulated network that can reset connections, and delay, hold, drop, repeat or reorder frames.
//!
//! TLS would end a link at the first frame that is missing or out of order. Here the link stays
//! open for a while, so the nodes also face what a hostile relay could do.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cofit_masking::{Identity, PublicKey};
use cofit_protocol::site::{FromSite, Reply, ToSite};
use cofit_transport::{Dial, Link, Live, UnexpectedKey};
use fastrand::Rng;
use futures::future::BoxFuture;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::dataset::SITES;
use crate::trace::{Incarnation, Trace};
use crate::{InjectedBug, lock};

/// The length prefix that marks a heartbeat, which has no body.
const HEARTBEAT: u32 = u32::MAX;

pub(crate) struct SimulatedNetwork {
    pub conditions: watch::Sender<Conditions>,
    listeners: Mutex<BTreeMap<String, Listener>>,
    rng: Mutex<Rng>,
    trace: Arc<Mutex<Trace>>,
    bug: Option<InjectedBug>,
    began: Instant,
}

#[derive(Clone)]
struct Listener {
    incarnation: Incarnation,
    links: mpsc::Sender<Link>,
    /// The key that callers must expect. A gateway has none, since its workers follow its key.
    identity: Option<Live<Identity>>,
}

/// The network faults that are in force.
#[derive(Default)]
pub(crate) struct Conditions {
    /// Pairs of a sender and a receiver whose frames are held back. `*` matches every node.
    pub held: Vec<(String, String)>,
    /// Nodes whose frames are dropped, repeated and reordered.
    pub garbled: BTreeSet<String>,
    pub slowed: BTreeSet<String>,
    /// Nodes whose messages are held back while their heartbeats pass.
    pub hung: BTreeSet<String>,
    /// A counter for each node. Incrementing it resets the node's connections.
    pub resets: BTreeMap<String, u32>,
}

impl Conditions {
    pub(crate) fn holds(&self, from: &str, to: &str) -> bool {
        self.held.iter().any(|(a, b)| (a == from || a == "*") && (b == to || b == "*"))
    }
}

pub(crate) struct SimulatedDialer {
    pub network: Arc<SimulatedNetwork>,
    pub node: String,
    pub identity: Live<Identity>,
    /// The only address that can be reached, if not all can.
    pub only: Option<&'static str>,
}

impl Dial for SimulatedDialer {
    fn dial(&self, address: &str, peer: PublicKey) -> BoxFuture<'static, io::Result<Link>> {
        if self.only.is_some_and(|only| only != address) {
            return Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) });
        }
        let caller = (self.node.clone(), self.identity.get().public());
        Box::pin(self.network.clone().connect(caller, address.to_owned(), peer))
    }
}

impl SimulatedNetwork {
    pub(crate) fn new(rng: Rng, trace: Arc<Mutex<Trace>>, bug: Option<InjectedBug>) -> Self {
        let (conditions, listeners) = Default::default();
        Self { conditions, listeners, rng: Mutex::new(rng), trace, bug, began: Instant::now() }
    }

    pub(crate) fn listen(
        &self,
        node: &str,
        incarnation: Incarnation,
        identity: Option<Live<Identity>>,
    ) -> mpsc::Receiver<Link> {
        let (links, arrivals) = mpsc::channel(64);
        lock(&self.listeners).insert(node.to_owned(), Listener { incarnation, links, identity });
        arrivals
    }

    async fn connect(
        self: Arc<Self>,
        (from, own_key): (String, PublicKey),
        to: String,
        peer: PublicKey,
    ) -> io::Result<Link> {
        if self.conditions.borrow().holds(&from, &to) || self.conditions.borrow().holds(&to, &from)
        {
            sleep(Duration::from_secs(3)).await;
            return Err(io::ErrorKind::TimedOut.into());
        }
        let Listener { incarnation, links, identity } =
            lock(&self.listeners).get(&to).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
        let found = identity.filter(|_| !links.is_closed()).map(|key| key.get().public());
        if let Some(found) = found.filter(|&found| found != peer) {
            let error = UnexpectedKey { found, message: format!("{to} has another key") };
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
        }
        let ((caller, caller_wire), (callee, callee_wire)) =
            (tokio::io::duplex(1 << 20), tokio::io::duplex(1 << 20));
        let accepted = links.try_send(Link::over(callee, own_key));
        accepted.map_err(|_| io::ErrorKind::ConnectionRefused)?;

        let ((up_in, down_out), (down_in, up_out)) =
            (tokio::io::split(caller_wire), tokio::io::split(callee_wire));
        let wire = |from: &str, to: &str| OneWayChannel {
            network: self.clone(),
            from: from.to_owned(),
            to: to.to_owned(),
            incarnation,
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
struct OneWayChannel {
    network: Arc<SimulatedNetwork>,
    from: String,
    to: String,
    incarnation: Incarnation,
    rng: Rng,
}

impl OneWayChannel {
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
            let (mut is_handshake, mut overtaken) = (true, None);
            let mut unsent = Vec::new();
            while let Ok(length) = input.read_u32_le().await {
                let mut frame = length.to_le_bytes().to_vec();
                let is_message = length != HEARTBEAT && !std::mem::take(&mut is_handshake);
                if length != HEARTBEAT {
                    frame.resize(4 + length as usize, 0);
                    input.read_exact(&mut frame[4..]).await?;
                }
                if is_message {
                    self.tap(&frame[4..]);
                }
                let mut frames =
                    if is_message { self.garble(frame, &mut overtaken) } else { vec![frame] };
                if !self.network.conditions.borrow().hung.contains(&self.from) {
                    frames.splice(..0, unsent.drain(..));
                } else if is_message {
                    unsent.append(&mut frames);
                }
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
        // The analyst's links are spared, because a client matches responses to requests by their
        // order alone, which TLS guarantees.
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

    /// Records a message to or from a coordinator in the trace, with any injected bug
    /// applied to the recorded copy.
    fn tap(&self, message: &[u8]) {
        let (mut trace, bug) = (lock(&self.network.trace), self.network.bug);
        let time = self.network.began.elapsed().as_millis() as u64;
        trace.fingerprint = (trace.fingerprint ^ time ^ u64::from(self.to.as_bytes()[0]))
            .wrapping_mul(0x100_0000_01b3);
        let is_coordinator = |node: &str| crate::dataset::COORDINATORS.contains(&node);
        if is_coordinator(&self.from) && SITES.contains(&&*self.to) {
            let mut message = postcard::from_bytes(message).expect("an honest node's frame");
            if let (Some(InjectedBug::DoubledUpload), ToSite::Total { id, round, total }) =
                (bug, &mut message)
            {
                let (_, again) = &trace.jobs[&(self.incarnation, *id)].rounds[round].uploads[0];
                total.add(again).expect("the same shape");
            }
            trace.record_to_site(self.incarnation, &self.from, message);
        } else if is_coordinator(&self.from) && self.to == "analyst" {
            trace.record_to_analyst(postcard::from_bytes(message).expect("an honest node's frame"));
        } else if SITES.contains(&&*self.from) && is_coordinator(&self.to) {
            let decode =
                |bytes| postcard::from_bytes::<FromSite>(bytes).expect("an honest node's frame");
            let mut again = message.to_vec();
            if let (
                Some(InjectedBug::ReusedMask),
                FromSite::Reply(_, Reply::Upload { masked, .. }),
            ) = (bug, decode(message))
            {
                again[message.len() - masked.size_bytes()] ^= 1;
                trace.record_from_site(self.incarnation, &self.from, decode(&again));
            }
            trace.record_from_site(self.incarnation, &self.from, decode(message));
        }
    }
}
