use std::time::Duration;

use cofit_core::SiteSet;
use cofit_ledger::{Entry, LedgerError};
use cofit_protocol::site::Job;
use cofit_protocol::{Certified, Plan, Verdict, keys};

use super::{Driver, Stop};
use crate::ledger_view::Event;
use crate::sites::{Attempts, Failure, Finished};

const ADMISSION_POLL: Duration = Duration::from_millis(50);

impl Driver {
    /// The one plan of this scan for these sites: from the ledger, or made and put there.
    pub(super) async fn plan(&self, sites: &SiteSet) -> Result<Finished<Plan>, Stop> {
        let (coordinator, book) = (&self.coordinator, &self.coordinator.book);
        let key = keys::plan(&self.scan.id, sites);
        book.confirm(0).await?;
        if !book.scan(&self.scan.id).is_some_and(|scan| scan.site_sets.contains(sites)) {
            let Finished { certified, record } = self.ask_for_plan(sites).await?;
            let notices = match &record.verdict {
                Verdict::Admitted(admitted) => admitted.notices(),
                Verdict::Admissible(notices) => notices.clone(),
                _ => Vec::new(),
            };
            let planned =
                Event::Planned { scan: self.scan.id.clone(), sites: sites.clone(), notices };
            let document = Entry::Document { key: key.clone(), body: certified.to_bytes() };
            book.append(
                Some(&self.lease),
                vec![document, planned.entry(Some(format!("made {key}")))],
            )
            .await?;
            book.catch_up().await?;
        }
        // An earlier append of unknown outcome may have won, so ours is not necessarily the plan.
        let plan =
            Certified::from_bytes(&coordinator.document(&key).await?).and_then(|certified| {
                Ok(Finished { record: certified.verify(&coordinator.charter)?, certified })
            });
        Ok(plan.map_err(|forgery| Failure::Broken(forgery.to_string()))?)
    }

    async fn ask_for_plan(&self, sites: &SiteSet) -> Result<Finished<Plan>, Stop> {
        let job = Job::Plan { scan: self.brief.ticket };
        let mut attempts = Attempts::new(sites, job, Some(&self.brief), &self.meter);
        loop {
            // A scan that waits for a site must not keep others from their admission.
            self.coordinator.switchboard.ready_lines(sites).await;
            let _turn = self.coordinator.admission.lock().await;
            if !sites
                .iter()
                .all(|site| self.coordinator.switchboard.health(site).worker_threads > 0)
            {
                continue;
            }
            if let Some(plan) = self.alone(self.coordinator.epochs.attempt(&mut attempts)).await?? {
                return Ok(plan);
            }
        }
    }

    /// Two coordinators' admissions could reach two sites in opposite orders, and wait for ever.
    async fn alone<T>(&self, admission: impl Future<Output = T>) -> Result<T, LedgerError> {
        if self.coordinator.charter.coordinators.len() == 1 {
            return Ok(admission.await);
        }
        loop {
            if let Some(lease) = self.coordinator.take_lease("admission").await? {
                let outcome = self.coordinator.holding(&lease, admission).await;
                return outcome
                    .map_err(|_| LedgerError::Unavailable("its turn at admission ran out".into()));
            }
            tokio::time::sleep(ADMISSION_POLL).await;
        }
    }
}
