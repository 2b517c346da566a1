//! A site's own rows of every scan, as they were when the scan was admitted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use serde::{Deserialize, Serialize};

use super::pool::Pool;
use super::{Column, Part, Record, files};
use crate::bits::Bits;

pub(super) struct Archive {
    root: PathBuf,
    roster: Roster,
    pool: Pool,
}

/// Everyone whom the site has ever had. It only grows, so a place outlasts any freeze.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Roster {
    /// Names the directory of all that refers to these places, so that a roster begun again after
    /// a loss is never read with another's files.
    lineage: Digest,
    people: Vec<String>,
}

#[derive(Serialize, Deserialize)]
struct StoredPart {
    roster_length: usize,
    analysed: Bits,
    /// Each column's version, mean and unit.
    columns: Vec<(Digest, f64, f64)>,
}

impl Archive {
    pub fn open(root: &Path) -> Self {
        Self::with(root, files::read(&root.join("roster")).unwrap_or_default())
    }

    fn with(root: &Path, roster: Roster) -> Self {
        let pool = Pool::new(roster.directory(root).join("columns"));
        Self { root: root.into(), roster, pool }
    }

    /// Each person's place on the roster, which gains the new ones.
    pub fn enrol(&mut self, people: &[String]) -> io::Result<Vec<u32>> {
        self.places(people).or_else(|_| {
            let mut roster = self.roster.clone();
            let known: BTreeSet<&String> = self.roster.people.iter().collect();
            roster.people.extend(people.iter().filter(|person| !known.contains(person)).cloned());
            if known.is_empty() {
                roster.lineage = Digest::of("cofit roster", people);
            }
            files::make_directory(&roster.directory(&self.root).join("parts"))?;
            files::write(&self.root.join("roster"), &roster)?;
            *self = Self::with(&self.root, roster);
            self.places(people)
        })
    }

    /// Each person's place, if all have one.
    pub fn places(&self, people: &[String]) -> io::Result<Vec<u32>> {
        if self.roster.people.starts_with(people) {
            return Ok((0..people.len() as u32).collect());
        }
        let known: BTreeMap<&String, u32> = self.roster.people.iter().zip(0..).collect();
        let places: Option<_> = people.iter().map(|person| known.get(person).copied()).collect();
        places.ok_or_else(|| files::damaged(&self.root.join("roster")))
    }

    pub fn analysed(&self, record: &Record) -> io::Result<Bits> {
        Ok(self.read(record)?.analysed)
    }

    pub fn load(&self, record: &Record) -> io::Result<Part> {
        let StoredPart { analysed, columns: stored, .. } = self.read(record)?;
        let mut columns = Vec::new();
        for (column, (version, mean, unit)) in record.columns.iter().zip(stored) {
            let values = self.pool.load(&column.name, version)?;
            if !analysed.is_subset(&values.known) {
                return Err(files::damaged(&self.pool.path(&column.name, version)));
            }
            columns.push(Column { values, version: Some(version), mean, unit });
        }
        Ok(Part { analysed, columns })
    }

    /// Finds which of the part's columns the archive has already.
    pub fn recognise(&mut self, record: &Record, part: &mut Part) {
        for (named, column) in record.columns.iter().zip(&mut part.columns) {
            column.version = self.pool.find(&named.name, &column.values);
        }
    }

    /// `part` has just been through [`Self::recognise`].
    pub fn store(&mut self, record: &Record, part: &Part) -> io::Result<()> {
        let mut columns = Vec::new();
        for (named, column) in record.columns.iter().zip(&part.columns) {
            let version = self.pool.store(&named.name, column.version, &column.values)?;
            columns.push((version, column.mean, column.unit));
        }
        let (roster_length, analysed) = (self.roster.people.len(), part.analysed.clone());
        files::write(&self.path(record), &StoredPart { roster_length, analysed, columns })
    }

    fn read(&self, record: &Record) -> io::Result<StoredPart> {
        let part: StoredPart = files::read(&self.path(record))?;
        let fits = part.roster_length <= self.roster.people.len()
            && part.columns.len() == record.columns.len();
        if fits { Ok(part) } else { Err(files::damaged(&self.path(record))) }
    }

    fn path(&self, record: &Record) -> PathBuf {
        self.roster.directory(&self.root).join("parts").join(record.id.to_string())
    }
}

impl Roster {
    fn directory(&self, root: &Path) -> PathBuf {
        root.join(format!("people-{:.16}", self.lineage))
    }
}
