//! Sends the large inputs that many jobs share, such as a freeze or a plan, to each site only once.

use std::sync::{Arc, Mutex};

use cofit_core::{Digest, SiteSet};
use cofit_protocol::site::{ContextId, JobContext, ToSite};
use cofit_transport::Frame;

use super::connections::{SiteConnection, SiteConnections};
use crate::lock;

/// A [`JobContext`] that is sent on each connection before the first job that needs it. Dropping it
/// tells the sites to forget it.
pub(crate) struct SharedJobContext {
    pub id: ContextId,
    /// The digest of the scan that the context belongs to, unless it is a freeze.
    pub(super) scan: Option<Digest>,
    /// The digest of the plan, if the context is one.
    pub plan: Option<Digest>,
    pub content: JobContext,
    frame: Frame,
    pub parent: Option<Arc<SharedJobContext>>,
    sent_to: Mutex<Vec<Arc<SiteConnection>>>,
}

impl SharedJobContext {
    /// Encodes a context and gives it an id. `parent` is the context that this one refers to.
    pub(crate) fn new(
        site_connections: &SiteConnections,
        context: JobContext,
        parent: Option<Arc<Self>>,
    ) -> Arc<Self> {
        let id = site_connections.next_id().into();
        let scan = match &context {
            JobContext::Scan { request, .. } => Some(request.digest()),
            _ => parent.as_ref().and_then(|parent| parent.scan),
        };
        let plan = match &context {
            JobContext::Plan { plan, .. } => Some(plan.digest()),
            _ => None,
        };
        let frame = Frame::of(&ToSite::JobContext(id, Box::new(context.clone())));
        Arc::new(Self {
            id,
            scan,
            plan,
            content: context,
            frame,
            parent,
            sent_to: Mutex::default(),
        })
    }

    /// Gives a plan to those of `sites` that are connected, so that they prepare for its batches.
    pub(crate) fn announce_batches(&self, site_connections: &SiteConnections, sites: &SiteSet) {
        for connection in sites.iter().filter_map(|site| site_connections.state(site).connection) {
            self.send_once(&connection);
            connection.sender.send(&ToSite::BatchesFollow(self.id));
        }
    }

    /// Sends the context, after its parent, unless this connection has already received it.
    pub(super) fn send_once(&self, connection: &Arc<SiteConnection>) {
        let mut sent_to = lock(&self.sent_to);
        if sent_to.iter().all(|sent| sent.id != connection.id) {
            self.parent.iter().for_each(|earlier| earlier.send_once(connection));
            connection.sender.send_frame(&self.frame);
            sent_to.retain(|sent| sent.is_open());
            sent_to.push(connection.clone());
        }
    }
}

impl Drop for SharedJobContext {
    fn drop(&mut self) {
        lock(&self.sent_to)
            .iter()
            .for_each(|connection| connection.sender.send(&ToSite::End(self.id.into())));
    }
}
