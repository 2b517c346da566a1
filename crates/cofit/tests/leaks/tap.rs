//! A man-in-the-middle proxy that records what the sites send inside TLS. It listens at the
//! coordinator's address with the coordinator's key, and connects onwards with each caller's key.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Mutex};

use cofit_masking::{Identity, Masked, PublicKey};
use cofit_protocol::site::{FromSite, Job, JobId, Reply, ToSite};
use cofit_transport::{Dial, Link, Sender, TlsDialer};
use serde::de::{SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio::runtime::Runtime;

use crate::cluster::until;

/// One message from a site, as it was inside TLS.
#[derive(Clone)]
pub(crate) struct Sent {
    pub link: usize,
    pub bytes: Vec<u8>,
}

impl Sent {
    pub(crate) fn upload(&self) -> Option<(JobId, u32, Masked)> {
        match postcard::from_bytes(&self.bytes) {
            Ok(FromSite::Reply(ticket, Reply::Upload { round, masked })) => {
                Some((ticket.into(), round, masked))
            }
            _ => None,
        }
    }
}

/// A caller's site, or `None` for the analyst, and its secret key.
pub(crate) type Caller = (Option<&'static str>, Identity);

pub(crate) struct Tap {
    state: Arc<Mutex<State>>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    sent: Vec<Sent>,
    links: usize,
    /// The site to hold, and how many more of its uploads for new batches may pass first.
    hold_after: Option<(&'static str, usize)>,
    batches: Vec<JobId>,
    /// The link that is being held. Its messages are recorded but no longer forwarded.
    held: Option<(usize, Sender)>,
}

impl Tap {
    pub(crate) fn start(
        public: &str,
        actual: String,
        coordinator: Identity,
        callers: Vec<Caller>,
    ) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()
            .unwrap();
        let callers: BTreeMap<_, _> =
            callers.into_iter().map(|caller| (caller.1.public(), caller)).collect();
        let (state, key) = (Arc::<Mutex<State>>::default(), coordinator.public());
        let listening = cofit_transport::listen(public, coordinator, Arc::new(|_| true));
        let (mut arrivals, shared) = (runtime.block_on(listening).unwrap(), state.clone());
        runtime.spawn(async move {
            while let Some(near) = arrivals.recv().await {
                let caller = callers[&near.peer].clone();
                tokio::spawn(relay(shared.clone(), near, caller, actual.clone(), key));
            }
        });
        Self { state, _runtime: runtime }
    }

    /// Stops a site in the middle of the next scan, however fast or slow the machine is.
    pub(crate) fn hold(&self, site: &'static str, after_uploads: usize) {
        let mut state = self.state.lock().unwrap();
        (state.hold_after, state.held) = (Some((site, after_uploads)), None);
        state.batches.clear();
    }

    /// Breaks the link that is held, and stops another site once the scan has moved on.
    pub(crate) fn cut_and_hold(&self, site: &'static str, after_uploads: usize) {
        let (_, link) = self.state.lock().unwrap().held.clone().unwrap();
        self.hold(site, after_uploads);
        link.close();
    }

    pub(crate) fn wait_until_held(&self) {
        until("a batch's upload", || self.state.lock().unwrap().held.is_some());
    }

    pub(crate) fn take(&self) -> Vec<Sent> {
        std::mem::take(&mut self.state.lock().unwrap().sent)
    }
}

async fn relay(
    state: Arc<Mutex<State>>,
    mut near: Link,
    (site, identity): Caller,
    actual: String,
    key: PublicKey,
) {
    let Ok(mut far) = TlsDialer::new(identity).dial(&actual, key).await else { return };
    let link = {
        let mut state = state.lock().unwrap();
        state.links += 1;
        state.links
    };
    let up = async {
        let mut is_held = false;
        while let Ok(Raw(bytes)) = near.receiver.recv().await {
            let sent = Sent { link, bytes };
            if let Some(site) = site {
                let mut state = state.lock().unwrap();
                is_held = is_held || state.should_hold(site, &sent, &near.sender);
                state.sent.push(sent.clone());
            }
            if !is_held {
                far.sender.send(&Raw(sent.bytes));
            }
        }
    };
    let down = async {
        while let Ok(Raw(bytes)) = far.receiver.recv().await {
            if let (Some(_), Ok(ToSite::Start { id: ticket, job: Job::Batch { .. }, .. })) =
                (site, postcard::from_bytes(&bytes))
            {
                state.lock().unwrap().batches.push(ticket);
            }
            near.sender.send(&Raw(bytes));
        }
    };
    tokio::select! {
        () = up => {}
        () = down => {}
    }
}

impl State {
    fn should_hold(&mut self, site: &str, sent: &Sent, link: &Sender) -> bool {
        let is_of_batch = sent.upload().is_some_and(|(ticket, ..)| self.batches.contains(&ticket));
        match self.hold_after.as_mut().filter(|(wanted, _)| *wanted == site && is_of_batch) {
            Some((_, 0)) => (self.hold_after, self.held) = (None, Some((sent.link, link.clone()))),
            Some((_, left)) => *left -= 1,
            None => {}
        }
        self.held.as_ref().is_some_and(|(held, _)| *held == sent.link)
    }
}

/// The bytes of a whole message of any type. It is encoded as a tuple, which has no length prefix.
struct Raw(Vec<u8>);

impl Serialize for Raw {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut tuple = to.serialize_tuple(self.0.len())?;
        self.0.iter().try_for_each(|byte| tuple.serialize_element(byte))?;
        tuple.end()
    }
}

impl<'de> Deserialize<'de> for Raw {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_tuple(usize::MAX, Self(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Raw {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("bytes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut bytes: A) -> Result<Self, A::Error> {
        Ok(Self(std::iter::from_fn(|| bytes.next_element().ok()?).collect()))
    }
}
