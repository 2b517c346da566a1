//! The form in which [`Expansions`] travel from a worker to its gateway, wait there for a restart, and are
//! stored by a worker that reads ahead.
//!
//! They are most of that link's bytes. Each number is rounded to one of the [`words`]. Rows that are alike,
//! such as a task's dense records, form a [`section`], in which a word takes only the bits that differ
//! between them. A number that should repeat the task's is replaced by their exclusive or.
//!
//! A first read is packed for a mean dosage of zero, and its [`Centring`] is applied on unpacking. A worker can
//! therefore pack it before the sites have pooled that mean.

mod packer;
mod section;
mod units;
mod words;

use std::cell::RefCell;

use serde::{Deserialize, Serialize};

pub use self::packer::Packer;
use self::section::Section;
pub(super) use self::section::Table;
pub use self::units::Precision;
pub(crate) use self::words::{EXACT_SCALARS, SCALARS, degrees, numbers_per_row, rounded_up};
use self::words::{SCORE, read_words};
use super::expansion::VECTORS;
use super::{Expansions, GAMMA_TERMS, Task, Work};
use crate::linalg::lanes::{LANES, from_fn};
use crate::{BasisSummary, DesignShape};

const CACHE_LINE_WORDS: usize = 8;

/// What the mean dosage, which centres the genotype column, changes in an expansion at the null fit.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Centring {
    /// What a mean of 1 adds to the tangent's first entry.
    tangent: f64,
    /// The null score of the basis's first column.
    null_score: f64,
}

impl Centring {
    /// Returns that of a basis with a column. `male_share` is the pooled one, if the males' dosages are halved.
    pub fn new(summary: &BasisSummary, male_share: Option<f64>) -> Self {
        let share = 1.0 - 0.5 * male_share.unwrap_or(0.0);
        Self { tangent: share * summary.weight.sqrt(), null_score: summary.null_score[0] }
    }
}

/// Some of the expansions that answer a task.
pub struct PackedPart {
    section: Section,
    /// The task's row that each of the section's answers.
    rows: Vec<usize>,
}

/// The [`Expansions`] that answer one task. Clones share their bytes.
#[derive(Clone, Serialize, Deserialize)]
pub struct PackedExpansions {
    columns: usize,
    centring: Centring,
    sections: Vec<Section>,
    /// Each row's place among the rows of all sections.
    slots: Vec<u32>,
}

/// Calls `xor` with the place and the bits of each number that a row should repeat from its task.
#[inline(always)]
fn xor_repeats(task: &Task, row: usize, mut xor: impl FnMut(usize, u64)) {
    let Work::ExpandAt(points) = task.work() else { return };
    let (point, base, tangent) = points.row(row);
    xor(0, point.beta.to_bits());
    for (place, number) in (SCALARS + GAMMA_TERMS * base.len()..).zip(base.iter().chain(tangent)) {
        xor(place, number.to_bits());
    }
}

/// One row of the expansions that [answer](PackedExpansions::answers) a task.
#[derive(Clone, Copy)]
pub(crate) struct PackedRow<'a> {
    pub reply: &'a PackedExpansions,
    pub task: &'a Task,
    pub row: usize,
}

/// Unpacks one row into each lane of `numbers`. Those that are not `wanted` get any values, and `joined` is
/// working memory.
#[inline(always)]
pub(crate) fn unpack_rows(
    rows: &[PackedRow; LANES],
    wanted: &[bool],
    (numbers, joined): (&mut [[f64; LANES]], &mut Vec<[u64; LANES]>),
) {
    let places: [_; LANES] = from_fn(|lane| {
        let PackedRow { reply, row, .. } = rows[lane];
        let (number, slot) = reply.place_of(row);
        (&reply.sections[number], slot)
    });
    // The rows have long left the caches. Touching all their lines first lets the misses overlap.
    for (section, slot) in places {
        let lines = section.row(slot).iter().step_by(CACHE_LINE_WORDS);
        std::hint::black_box(lines.fold(0, |all, word| all | word[0]));
    }
    numbers.fill([0.0; LANES]);
    for (first, &(section, _)) in places.iter().enumerate() {
        let slot = |lane: usize| std::ptr::eq(places[lane].0, section).then_some(places[lane].1);
        if (0..first).all(|lane| slot(lane).is_none()) {
            section.read(from_fn(slot), wanted, (numbers, joined));
        }
    }
    let columns = rows[0].reply.columns;
    let own_columns = rows.iter().fold(0, |most, row| row.task.own_columns.max(most));
    read_words(numbers, [columns, own_columns]);
    for (lane, &PackedRow { reply, task, row }) in rows.iter().enumerate() {
        xor_repeats(task, row, |place, bits| {
            numbers[place][lane] = f64::from_bits(numbers[place][lane].to_bits() ^ bits);
        });
        if let Work::Expand(points) = task.work()
            && let Some(point) = points.get(row).filter(|_| columns > 0)
        {
            let shift = point.mean * reply.centring.tangent;
            numbers[SCALARS + (VECTORS - 1) * columns][lane] += shift;
            numbers[SCORE][lane] -= shift * reply.centring.null_score;
        }
    }
}

impl PackedExpansions {
    /// Packs the `expansions` that answer `task`.
    ///
    /// # Panics
    ///
    /// Panics if they have more rows than the task has points for a later read.
    pub fn new(expansions: &Expansions, task: &Task) -> Self {
        let rows = Vec::from_iter(0..expansions.rows());
        thread_local!(static PACKER: RefCell<Packer> = RefCell::default());
        let part = PACKER.with_borrow_mut(|packer| packer.pack(expansions, task, &rows));
        Self::join(expansions.columns(), Centring::default(), [part])
    }

    /// Joins the `parts` of a reply, for a basis with this many columns. Those of a first read are for a mean
    /// of zero.
    ///
    /// # Panics
    ///
    /// May panic unless they have each of the task's rows once.
    pub fn join(
        columns: usize,
        centring: Centring,
        parts: impl IntoIterator<Item = PackedPart>,
    ) -> Self {
        let parts = parts.into_iter().filter(|part| !part.rows.is_empty());
        let (sections, rows): (Vec<_>, Vec<_>) = parts.map(|it| (it.section, it.rows)).unzip();
        let mut slots = vec![0; rows.iter().map(Vec::len).sum()];
        (0..).zip(rows.iter().flatten()).for_each(|(slot, &row)| slots[row] = slot);
        Self { columns, centring, sections, slots }
    }

    /// Makes the reply to a first read from replies to others of the same scan. Each comes with pairs of
    /// one of its rows and the new row that this answers. Returns `None` if there are no replies, or if they are
    /// centred differently.
    ///
    /// # Panics
    ///
    /// May panic unless each new row is named once.
    pub fn gather(replies: &[(&Self, &[(usize, usize)])]) -> Option<Self> {
        let (first, mut parts) = (replies.first()?.0, Vec::new());
        for &(reply, rows) in replies {
            (reply.centring == first.centring).then_some(())?;
            let mut new_rows = vec![None; reply.rows()];
            rows.iter().for_each(|&(old, new)| new_rows[reply.slots[old] as usize] = Some(new));
            let mut new_rows = &new_rows[..];
            for section in &reply.sections {
                let own = new_rows.split_off(..section.rows)?.iter().enumerate();
                let (slots, rows): (Vec<_>, _) =
                    own.filter_map(|(slot, &row)| Some((slot, row?))).unzip();
                parts.push(PackedPart { section: section.select(&slots), rows });
            }
        }
        Some(Self::join(first.columns, first.centring, parts))
    }

    /// Makes them stand for a first read at a mean of zero, of the same scan as `other`.
    pub fn with_centring_of(self, other: &Self) -> Self {
        Self { centring: other.centring, ..self }
    }

    /// Returns the number of expansions.
    pub fn rows(&self) -> usize {
        self.slots.len()
    }

    /// Returns the number of a row's section, and its place there.
    #[inline(always)]
    fn place_of(&self, row: usize) -> (usize, usize) {
        let (mut number, mut slot) = (0, self.slots[row] as usize);
        while slot >= self.sections[number].rows {
            (number, slot) = (number + 1, slot - self.sections[number].rows);
        }
        (number, slot)
    }

    /// Returns whether these have the shape that `task` asks for.
    pub fn answers(&self, task: &Task, design: DesignShape) -> bool {
        let (rows, places) = (task.variants.len(), numbers_per_row(design.basis_columns));
        matches!(task.work(), Work::Expand(_) | Work::ExpandAt(_))
            && (self.columns, self.slots.len()) == (design.basis_columns, rows)
            && self.sections.iter().all(|it| (1..=rows).contains(&it.rows) && it.is_sound(places))
            && self.sections.iter().map(|section| section.rows).sum::<usize>() == rows
            && self.slots.iter().all(|&slot| (slot as usize) < rows)
    }

    /// Returns the expansions.
    ///
    /// # Panics
    ///
    /// May panic unless they [answer](Self::answers) the task.
    pub fn unpack(&self, task: &Task) -> Expansions {
        let (mut expansions, places) =
            (Expansions::zeros(task.variants.len(), self.columns), numbers_per_row(self.columns));
        let (wanted, mut numbers) = (vec![true; places], vec![[0.0; LANES]; places]);
        for row in 0..expansions.rows() {
            let packed = PackedRow { reply: self, task, row };
            unpack_rows(&[packed; LANES], &wanted, (&mut numbers, &mut Vec::new()));
            let [phi, first, others] = degrees(&numbers).map(|lanes| lanes[0]);
            let (scalars, vectors) = expansions.row_mut(row);
            (scalars.phi_degree, scalars.gamma_degree) = (phi, [first, others]);
            scalars.fill(&numbers, |lanes| lanes[0]);
            let entries =
                vectors.gamma.into_iter().chain([vectors.base, vectors.tangent]).flatten();
            entries.zip(&numbers[SCALARS..]).for_each(|(entry, number)| *entry = number[0]);
        }
        expansions
    }

    /// Returns the memory that they take.
    pub fn size_bytes(&self) -> usize {
        size_of_val(&self.slots[..]) + self.sections.iter().map(Section::size_bytes).sum::<usize>()
    }
}

#[cfg(test)]
mod tests;
