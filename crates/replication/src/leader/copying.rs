//! Copies the log to the sites, and decides what is published, who is steady and who votes.

use std::collections::VecDeque;

use cofit_core::{LedgerPosition, SiteName, SiteSet};

use super::election::Adoption;
use super::{Link, Links};
use crate::voters::Quorum;
use crate::{RequestBody, SiteState, Store, Term, Voters};

/// How much further back each attempt looks for the last entry that a site shares with the leader.
/// The value is a choice: seven attempts cover two million entries.
const SEARCH_FACTOR: u64 = 8;

/// The state of an elected leader.
#[derive(Debug)]
pub(super) struct Copying {
    pub term: Term,
    pub voters: Voters,
    pub published: Option<LedgerPosition>,
    /// The end of the log that the election chose.
    adopted: LedgerPosition,
    head: LedgerPosition,
    /// The heads that the database has had since `published`, with the oldest first.
    unpublished: VecDeque<LedgerPosition>,
    /// The length of the log when the term began or the voters last changed.
    required: u64,
    /// The version of the voters that this leader adopted.
    adopted_version: u64,
    /// Every site is sent a request with a higher serial number, so that a fresh round counts.
    round_start: u64,
    /// The voters that the election did without, until a round has counted by the usual rules.
    waived: SiteSet,
}

/// How far one site has come on its present link.
#[derive(Debug)]
pub(super) struct Progress {
    /// How many entries the site is known to share with the leader.
    pub stored: Option<u64>,
    /// The entry that the next piece follows.
    after: u64,
    /// How far to go back if the site lacks that entry.
    step_back: u64,
    check: Check,
    copy: Option<AcceptedCopy>,
    /// The leader's serial number when the site reported.
    first_serial: u64,
    /// The length of the log at that time, which covers all that the site can have forgotten.
    first_head: u64,
}

/// The search of the database for the position that a site knows to be published.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Check {
    Due(LedgerPosition),
    Started(LedgerPosition),
    Missing(LedgerPosition),
    Passed,
}

/// A site's newest confirmation that it holds the log under this term.
#[derive(Clone, Copy, Debug)]
struct AcceptedCopy {
    serial: u64,
    upto: u64,
    voters_version: u64,
}

impl Progress {
    pub(super) fn record_stored(&mut self, serial: u64, store: &Store, upto: u64) {
        let upto = upto.min(store.head);
        (self.stored, self.after) = (Some(upto), upto);
        let sent_version = store.voters.as_ref().map(|voters| voters.version);
        if upto >= store.required
            && let Some(voters_version) = sent_version.or(self.voters_version())
        {
            self.copy = Some(AcceptedCopy { serial, upto, voters_version });
        }
    }

    pub(super) fn record_mismatch(&mut self) {
        self.after = self.after.saturating_sub(self.step_back);
        self.step_back = self.step_back.saturating_mul(SEARCH_FACTOR);
        (self.stored, self.copy) = (None, None);
    }

    pub(super) fn start_check(&mut self) -> Option<LedgerPosition> {
        let Check::Due(position) = self.check else { return None };
        self.check = Check::Started(position);
        Some(position)
    }

    pub(super) fn record_check(&mut self, is_contained: bool) {
        if let Check::Started(position) = self.check {
            self.check = if is_contained { Check::Passed } else { Check::Missing(position) };
        }
    }

    /// Returns the published position that the site knows and the database lacks.
    pub(super) fn missing(&self) -> Option<LedgerPosition> {
        let Check::Missing(position) = self.check else { return None };
        Some(position)
    }

    fn voters_version(&self) -> Option<u64> {
        self.copy.map(|copy| copy.voters_version)
    }
}

/// Returns whether the database has everything that the linked sites know to be published.
pub(super) fn is_verified(links: &Links) -> bool {
    links.values().flat_map(|link| &link.progress).all(|progress| progress.check == Check::Passed)
}

impl Copying {
    pub(super) fn new(adoption: &Adoption, head: LedgerPosition) -> Self {
        Self {
            term: adoption.term,
            voters: adoption.voters.clone(),
            published: None,
            adopted: adoption.head,
            head,
            unpublished: [head].into(),
            required: head.sequence,
            adopted_version: adoption.voters.version,
            round_start: 0,
            waived: adoption.waived.clone(),
        }
    }

    /// Moves the head, and returns `false` if the new one cannot be an extension of the old.
    pub(super) fn extend(&mut self, head: LedgerPosition) -> bool {
        if head.sequence > self.head.sequence {
            self.head = head;
            self.unpublished.push_back(head);
        }
        head == self.head
    }

    /// Draws every conclusion from what the sites have said. `sites` are those of the charter.
    pub(super) fn advance(&mut self, links: &mut Links, sites: &SiteSet, serial: u64) {
        for link in links.values_mut() {
            if let (None, Some(report)) = (&link.progress, &link.report) {
                link.progress = Some(self.first_progress(&report.state, serial));
                if !link.is_steady {
                    self.round_start = serial;
                }
            }
        }
        if is_verified(links) {
            self.change_voters(links, sites);
            self.mark_steady(links);
            self.publish(links, sites);
            if self.is_quorum(links, false, |_| true) {
                self.waived = SiteSet::default();
            }
        }
    }

    fn first_progress(&self, state: &SiteState, serial: u64) -> Progress {
        let is_empty = state.published.sequence == 0;
        Progress {
            stored: None,
            after: state.head.sequence.min(self.head.sequence),
            step_back: SEARCH_FACTOR,
            check: if is_empty { Check::Passed } else { Check::Due(state.published) },
            copy: None,
            first_serial: serial,
            first_head: self.head.sequence,
        }
    }

    /// Returns whether enough sites hold the present voters, and a copy that passes `test`.
    fn counts(&self, links: &Links, test: impl Fn(AcceptedCopy) -> bool) -> bool {
        self.is_quorum(links, !self.waived.is_empty(), test)
    }

    fn is_quorum(
        &self,
        links: &Links,
        trusts_all: bool,
        test: impl Fn(AcceptedCopy) -> bool,
    ) -> bool {
        self.voters.reach(Quorum::Copies, |site| {
            let link = links.get(site)?;
            let copy = link.progress.as_ref()?.copy?;
            (copy.voters_version == self.voters.version && test(copy))
                .then_some(link.vote()? || trusts_all)
        })
    }

    /// Returns whether these sites rule out that a later leader has been elected.
    pub(super) fn is_followed(&self, is_steady: impl Fn(&SiteName) -> Option<bool>) -> bool {
        self.voters.reach(Quorum::Copies, &is_steady)
            || self.voters.all_but(&self.waived, is_steady)
    }

    /// Returns the newest entry that this leader or an earlier one can have published. A waiver gives
    /// up the earlier ones', since too few sites may be left to publish them again.
    pub(super) fn read_position(&self) -> LedgerPosition {
        self.published.or(self.waived.is_empty().then_some(self.adopted)).unwrap_or_default()
    }

    /// Takes one step from the present voters towards `sites`, once the last step is stored.
    fn change_voters(&mut self, links: &Links, sites: &SiteSet) {
        let Voters { version, sites: present, next } = &self.voters;
        // A change that an earlier leader began may have been completed, so only a leader's own
        // can be called off.
        let is_own = *version > self.adopted_version;
        let towards_sites = || (present.clone(), (present != sites).then(|| sites.clone()));
        let (sites, next) = match next {
            None if present == sites => return,
            _ if !self.waived.is_empty() => (sites.clone(), None),
            Some(next) if next != sites && is_own => towards_sites(),
            _ if !self.counts(links, |_| true) => return,
            Some(next) => (next.clone(), None),
            None => towards_sites(),
        };
        self.voters = Voters { version: version.saturating_add(1), sites, next };
        self.required = self.head.sequence;
    }

    /// A site is steady once it holds all that it can have forgotten, and a round that began after
    /// its return has counted. That round shows that no promise which it forgot has elected anybody.
    fn mark_steady(&self, links: &mut Links) {
        let has_caught_up = |progress: &Progress| {
            progress.copy.is_some_and(|copy| copy.upto >= progress.first_head)
                && self.counts(links, |copy| copy.serial > progress.first_serial)
        };
        let unsteady = links.iter().filter(|(_, link)| !link.is_steady);
        let ready = unsteady.filter(|(_, link)| link.progress.as_ref().is_some_and(has_caught_up));
        let ready: SiteSet = ready.map(|(site, _)| site.clone()).collect();
        for (site, link) in links {
            link.is_steady |= ready.contains(site);
        }
    }

    fn publish(&mut self, links: &Links, sites: &SiteSet) {
        // Whoever sees an edition published may switch off the sites that it removed.
        if self.voters.next.is_some() || self.voters.sites != *sites {
            return;
        }
        while let Some(head) = self.unpublished.front()
            && self.counts(links, |copy| copy.upto >= head.sequence)
        {
            self.published = self.unpublished.pop_front();
        }
    }

    /// Returns the next piece for a site, unless it has everything and there is nothing to tell it.
    pub(super) fn request(&self, link: &Link, has_news: bool, now_ms: u64) -> Option<Store> {
        let (progress, sent) = (link.progress.as_ref()?, link.sent.as_ref()?);
        let published = self.published.unwrap_or_default();
        let has_voters = progress.voters_version() == Some(self.voters.version);
        let is_told = matches!(&sent.body, RequestBody::Store(last)
            if last.published == published && last.is_steady == link.is_steady);
        let is_up_to_date = is_told
            && has_voters
            && progress.stored == Some(self.head.sequence)
            && sent.serial > self.round_start;
        (has_news || !is_up_to_date).then(|| Store {
            term: self.term,
            after: progress.after,
            head: self.head.sequence,
            required: self.required,
            voters: (!has_voters).then(|| self.voters.clone()),
            published,
            now_ms,
            is_steady: link.is_steady,
        })
    }
}
