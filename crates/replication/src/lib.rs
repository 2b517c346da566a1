//! The rules by which a coordinator copies the ledger's log to the sites, and gets it back.
//!
//! This is Paxos, arranged like the journal nodes of HDFS. A coordinator is the [`Leader`], and
//! each site is a [`Follower`]. Both are state machines without I/O or clocks, and both see only
//! positions of the ledger's hash chain. Their callers move the entries.
//!
//! 1. A leader takes a new [`Term`] when it starts, and whenever its database lacks anything that
//!    it sent.
//! 2. It needs promises from more than half of the sites, and adopts the best of their logs by
//!    accepted term, then length.
//! 3. A site records an accepted term only with the whole adopted log. An entry is published once
//!    half of the sites hold it under the leader's term.
//! 4. A restarted site may be on an old disk, so it is unsteady until it has stored the log in a
//!    round that counted. Every count leaves out unsteady sites, up to a quarter of all.
//!    Only one disk of a site ever counts, so its standby gateway is sent the log, but counts as absent.
//! 5. While the sites change, every count needs both the old and the new ones ([`Voters`]).
//! 6. A coordinator that may have been replaced asks the sites before each answer ([`ReadRound`]).
//!
//! A link must deliver its messages in order or end, and must end with either side's process.
//!
//! ```
//! use cofit_core::{LedgerPosition, SiteName, SiteSet};
//! use cofit_replication::{Action, Follower, Leader, SiteState, Status};
//!
//! let (name, empty) = (SiteName::from("oslo"), LedgerPosition::default());
//! let sites = SiteSet::from_iter([name.clone()]);
//! let (mut leader, mut site) = (Leader::new(7, 0, sites.clone()), Follower::new(SiteState::default()));
//! leader.connected(&name);
//! while let Some(Action::Send { request, .. }) = leader.poll() {
//!     let step = site.handle(1, &request, &[empty], |_| Ok::<_, ()>(false)).unwrap();
//!     // A real site commits `step.write` here.
//!     leader.receive(&name, step.reply);
//!     if let Status::Adopt { head, .. } = leader.status() {
//!         leader.lead(head, sites.clone());
//!     }
//! }
//! assert_eq!(leader.published(), Some(0));
//! ```

mod follower;
mod leader;
mod messages;
mod state;
mod voters;

pub use follower::{Follower, Step, Write};
pub use leader::{Action, Leader, ReadRound, Status};
pub use messages::{Reply, ReplyBody, Report, Request, RequestBody, Store};
pub use state::{SiteState, Term};
pub use voters::Voters;
