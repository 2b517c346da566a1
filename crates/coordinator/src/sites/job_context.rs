use std::sync::{Arc, Mutex};

use cofit_protocol::site::{ContextId, JobContext, ToSite};
use cofit_transport::Frame;

use super::connections::{SiteConnection, SiteConnections};
use crate::lock;

/// A brief that goes down each line once, before the first job that needs it, and is withdrawn
/// when the last holder lets go.
pub struct SharedJobContext {
    pub ticket: ContextId,
    frame: Frame,
    builds_on: Option<Arc<SharedJobContext>>,
    sent_to: Mutex<Vec<Arc<SiteConnection>>>,
}

impl SharedJobContext {
    pub fn new(
        switchboard: &SiteConnections,
        brief: JobContext,
        builds_on: Option<Arc<Self>>,
    ) -> Arc<Self> {
        let ticket = switchboard.next_ticket().into();
        let frame = Frame::of(&ToSite::JobContext(ticket, Box::new(brief)));
        Arc::new(Self { ticket, frame, builds_on, sent_to: Mutex::default() })
    }

    pub(super) fn send_down(&self, line: &Arc<SiteConnection>) {
        let mut sent_to = lock(&self.sent_to);
        if sent_to.iter().all(|sent| sent.id != line.id) {
            self.builds_on.iter().for_each(|earlier| earlier.send_down(line));
            line.sender.send_frame(&self.frame);
            sent_to.retain(|sent| sent.is_open());
            sent_to.push(line.clone());
        }
    }
}

impl Drop for SharedJobContext {
    fn drop(&mut self) {
        lock(&self.sent_to)
            .iter()
            .for_each(|line| line.sender.send(&ToSite::End(self.ticket.into())));
    }
}
