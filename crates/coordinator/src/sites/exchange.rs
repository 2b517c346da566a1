use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cofit_core::SiteName;
use cofit_protocol::site::{AnyId, Reply, ToSite};
use cofit_transport::{Frame, Reservation};
use tokio::sync::mpsc;

use super::connections::{RoutedReply, SiteConnection, SiteConnections};

/// Everything said under one ticket with one set of lines. Dropping it ends the ticket.
pub struct Exchange {
    pub ticket: AnyId,
    pub lines: Arc<[Arc<SiteConnection>]>,
    switchboard: Arc<SiteConnections>,
    mail: mpsc::UnboundedReceiver<RoutedReply>,
    /// In site order.
    awaited: Vec<bool>,
}

pub enum ExchangeError {
    LineClosed,
    Declined(SiteName, String),
    Broken(String),
}

impl Exchange {
    pub fn open(switchboard: &Arc<SiteConnections>, lines: Arc<[Arc<SiteConnection>]>) -> Self {
        let ticket = switchboard.next_ticket();
        let (mail, awaited) = (switchboard.open_mailbox(ticket), vec![false; lines.len()]);
        Self { ticket, lines, switchboard: switchboard.clone(), mail, awaited }
    }

    pub fn tell_all(&self, message: &ToSite) {
        let frame = Frame::of(message);
        self.lines.iter().for_each(|line| line.sender.send_frame(&frame));
    }

    /// Waits for one reply from each of the first `site indices` site indices. `accept` gets the site index, the reply
    /// and its size, and says whether that was the one awaited: a stale or repeated one is not.
    pub async fn collect(
        &mut self,
        site_count: usize,
        mut accept: impl FnMut(usize, Reply, usize) -> Result<bool, ExchangeError>,
    ) -> Result<(), ExchangeError> {
        self.check_lines()?;
        (0..site_count).for_each(|site_index| self.set_awaited(site_index, true));
        let mut missing = site_count;
        // What `accept` keeps is as large as one reply: a running total, or a record.
        let mut largest: Option<Reservation> = None;
        while missing > 0 {
            let Some(RoutedReply::Reply { line, reply, bytes, held }) = self.mail.recv().await
            else {
                self.check_lines()?;
                continue;
            };
            let Some(site_index) = self.lines.iter().position(|member| member.id == line) else {
                continue;
            };
            let site = &self.lines[site_index].site;
            match reply {
                Reply::Declined(reason) => {
                    return Err(ExchangeError::Declined(site.clone(), clip(reason)));
                }
                Reply::CheckFailed(reason) => {
                    return Err(ExchangeError::Broken(format!("site {site}: {}", clip(reason))));
                }
                reply => {
                    if self.awaited[site_index] && accept(site_index, reply, bytes)? {
                        self.set_awaited(site_index, false);
                        missing -= 1;
                        largest.take_if(|largest| largest.bytes() < held.bytes());
                        largest.get_or_insert(held);
                    }
                }
            }
        }
        Ok(())
    }

    /// Keeps the ticket alive at the sites, and takes no more replies.
    pub fn stop_listening(&self) {
        self.switchboard.close_mailbox(self.ticket);
    }

    pub fn check_lines(&self) -> Result<(), ExchangeError> {
        if self.lines.iter().all(|line| line.is_open()) {
            Ok(())
        } else {
            Err(ExchangeError::LineClosed)
        }
    }

    fn set_awaited(&mut self, site_index: usize, awaited: bool) {
        let owed = &self.lines[site_index].owed_rounds;
        match (std::mem::replace(&mut self.awaited[site_index], awaited), awaited) {
            (false, true) => drop(owed.fetch_add(1, Relaxed)),
            (true, false) => drop(owed.fetch_sub(1, Relaxed)),
            _ => {}
        }
    }
}

impl Drop for Exchange {
    fn drop(&mut self) {
        (0..self.lines.len()).for_each(|site_index| self.set_awaited(site_index, false));
        self.stop_listening();
        self.tell_all(&ToSite::End(self.ticket));
    }
}

/// A site's text ends up in the ledger, which every coordinator reads.
fn clip(text: String) -> String {
    text.chars().filter(|c| !c.is_control()).take(1000).collect()
}
