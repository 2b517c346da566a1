//! Runs one random schedule of faults and editions, and then a calm in which all must recover.

use cofit_core::SiteSet;
use cofit_replication::Status;
use fastrand::Rng;

use crate::world::{Checked, Disk, World};

const STORM_STEPS: u32 = 2500;
const CALM_STEPS: u32 = 500;

pub(crate) struct Storm {
    pub world: World,
    /// How many more disks than a quarter of an edition's may be old or empty at once.
    extra_disks: usize,
    /// The sites of every edition that any database has had.
    editions: Vec<SiteSet>,
    backups: Vec<Disk>,
    /// The mean number of steps between site restarts, database faults, partitions and editions.
    periods: [u32; 4],
    /// Whether sites keep changing to their standby gateways and back, which no limit on faults counts.
    pub has_standbys: bool,
}

impl Storm {
    pub(crate) fn new(sites: usize, extra_disks: usize, seed: u64) -> Self {
        let mut world = World::new(sites, sites.min(6), seed);
        let mut choose = |choices: [u32; 3]| choices[world.rng.usize(..3)];
        let periods =
            [[8, 25, 80], [40, 100, 300], [20, 50, 120], [15, 150, u32::MAX]].map(&mut choose);
        world.max_notice_steps = choose([0, 10, 100]);
        let (editions, backups) =
            (vec![world.empty.sites()], vec![world.empty_disk(); world.sites.len()]);
        Self { world, extra_disks, editions, backups, periods, has_standbys: false }
    }

    pub(crate) fn run(&mut self) -> Checked {
        self.world.is_slow = true;
        for _ in 0..STORM_STEPS {
            self.disturb();
            self.step()?;
        }
        self.calm()
    }

    fn one_in(&mut self, steps: u32) -> bool {
        self.world.rng.u32(..steps) == 0
    }

    fn step(&mut self) -> Checked {
        for coordinator in 0..2 {
            match self.world.coordinators[coordinator].leader.status() {
                Status::Behind { .. } => return Err("a leader stopped, since a site knew more"),
                Status::Leading if self.one_in(4) => {
                    let amends = self.world.is_slow && self.one_in(self.periods[3] / 4);
                    let sites = amends.then(|| self.draw_edition(coordinator)).flatten();
                    self.world.append(coordinator, sites);
                }
                _ => {}
            }
        }
        self.world.run(1)
    }

    /// Lets one site or many join or leave. Sometimes none of the present ones stays.
    fn draw_edition(&mut self, coordinator: usize) -> Option<SiteSet> {
        let World { rng, sites, coordinators, .. } = &mut self.world;
        let present = coordinators[coordinator].database.sites();
        let changes_one_in = [1, 2, sites.len(), sites.len()][rng.usize(..4)];
        let names = sites.iter().map(|site| site.name.clone());
        let next: SiteSet = names
            .filter(|name| present.contains(name) != (rng.usize(..changes_one_in) == 0))
            .collect();
        let next = (next.len() >= 3 && self.is_tolerable(&next)).then_some(next)?;
        self.editions.push(next.clone());
        Some(next)
    }

    fn is_tolerable(&self, edition: &SiteSet) -> bool {
        let members = self.world.sites.iter().filter(|site| edition.contains(&site.name));
        let behind = members.filter(|site| site.behind_since.is_some()).count();
        behind <= edition.len().div_ceil(4) + self.extra_disks
    }

    fn disturb(&mut self) {
        let [restarts, database_faults, partitions, _] = self.periods;
        let (site, coordinator) =
            (self.world.rng.usize(..self.world.sites.len()), self.world.rng.usize(..2));
        if self.one_in(10) {
            self.backups[site] = self.world.sites[site].disk.clone();
        }
        if self.one_in(restarts) {
            self.replace_disk(site);
            self.world.restart_site(site);
            if self.one_in(3) {
                self.world.sites[site].reaches = one_side(&mut self.world.rng);
            }
        }
        if self.one_in(30 * restarts) {
            (0..self.world.sites.len()).for_each(|site| self.world.restart_site(site));
        }
        if self.has_standbys
            && self.one_in(if self.world.sites[site].is_on_standby { 3 } else { restarts })
        {
            self.world.switch_gateway(site);
        }
        if self.one_in(database_faults) {
            self.replace_database(coordinator);
        }
        if self.one_in(partitions) {
            self.partition();
        }
        for site in 0..self.world.sites.len() {
            if !self.world.sites[site].reaches[coordinator] && self.one_in(5) {
                self.world.close_link(site, coordinator);
            }
        }
    }

    /// Gives a site an old or empty disk, unless some edition would then have too many of them.
    fn replace_disk(&mut self, site: usize) {
        let before = self.world.sites[site].behind_since.replace(self.world.now);
        if !self.editions.iter().all(|edition| self.is_tolerable(edition)) {
            self.world.sites[site].behind_since = before;
        } else if self.one_in(2) {
            self.world.sites[site].disk = self.world.empty_disk();
        } else {
            self.world.sites[site].disk = self.backups[site].clone();
        }
    }

    /// Puts an old, empty or foreign database under a coordinator. Half of the time that restarts
    /// too, with the charter file of any time so far.
    fn replace_database(&mut self, coordinator: usize) {
        let World { rng, coordinators, published, .. } = &mut self.world;
        let mut copy = coordinators[rng.usize(..2)].database.clone();
        let lost = if rng.u8(..4) == 0 { usize::MAX } else { rng.usize(..8) };
        copy.0.truncate(copy.0.len().saturating_sub(lost).max(1));
        coordinators[coordinator].database = copy;
        if rng.bool() {
            let charter = SiteSet::clone(&published.0[rng.usize(..published.0.len())].sites);
            self.world.restart_coordinator(coordinator, charter);
        }
    }

    /// Lets each site reach one coordinator, both or neither. In some partitions nearly all reach
    /// exactly one, so that a replaced leader hears nothing of its successor.
    fn partition(&mut self) {
        let World { rng, sites, .. } = &mut self.world;
        let (favoured, kind) = (rng.usize(..2), rng.u8(..4));
        for site in sites {
            site.reaches = match kind {
                0 | 1 => one_side(rng),
                _ => [rng.u8(..3) > 0, rng.u8(..3) > 0],
            };
            site.reaches[favoured] |= kind == 3 || (kind == 2 && rng.bool());
        }
    }

    /// Ends the faults, and requires progress. Then switches off every site that has left, empties
    /// both databases, and requires progress again from a coordinator with the first charter.
    fn calm(&mut self) -> Checked {
        self.world.is_slow = false;
        for site in 0..self.world.sites.len() {
            if self.world.sites[site].is_on_standby {
                self.world.switch_gateway(site);
            }
        }
        self.world.sites.iter_mut().for_each(|site| site.reaches = [true; 2]);
        self.require_progress()?;

        let members = self.world.published.sites();
        for site in &mut self.world.sites {
            site.reaches = [members.contains(&site.name), false];
        }
        for coordinator in 0..2 {
            self.world.coordinators[coordinator].database = self.world.empty.clone();
            self.world.restart_coordinator(coordinator, self.world.empty.sites());
        }
        self.require_progress()?;
        self.world.run(20)?;
        let messages = self.world.messages;
        self.world.run(20)?;
        if self.world.messages > messages {
            return Err("an idle leader keeps sending");
        }
        let mut members = self.world.sites.iter().filter(|site| members.contains(&site.name));
        let head = self.world.published.head();
        let are_ready =
            members.all(|site| site.follower.is_steady() && site.disk.state.floor == head.sequence);
        are_ready.then_some(()).ok_or("a site never caught up")
    }

    fn require_progress(&mut self) -> Checked {
        let began = self.world.now;
        (0..CALM_STEPS).try_for_each(|_| self.step())?;
        let is_live = self.world.published.last().written_at > began + CALM_STEPS / 2;
        is_live.then_some(()).ok_or("nothing is published although the faults have ended")
    }
}

fn one_side(rng: &mut Rng) -> [bool; 2] {
    let is_first = rng.bool();
    [is_first, !is_first]
}
