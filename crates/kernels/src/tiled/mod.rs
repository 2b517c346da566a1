//! The fast kernels.
//!
//! Common variants are walked together, a tile of people at a time. So a scan's design is read once
//! for all its variants in a sitting, whatever their chunks, and a variant is decoded once for all
//! the scans. For a rare variant only the carriers are visited, and everybody else is in the
//! `background`.
//!
//! No variant's sums depend on what else is in the sitting, to the last bit.

mod background;
mod directions;
mod evaluate;
mod multiply;
mod probe;
mod products;
mod reel;
mod rows;
mod series;
mod span;
mod survey;
mod table;
mod tally;
mod tile;
mod walk;

use std::collections::BTreeMap;
use std::iter::repeat;

use cofit_core::Family;
use cofit_genotypes::{Chunk, SimdLevel};
use cofit_regression::{
    CrossProducts, Derivatives, DosageCounts, Evaluation, GenotypeCoding, NewtonPoint, NullStats,
    Partials, ProfilePoint, Task, Work,
};

pub(crate) use self::reel::Slab;
use self::reel::{Feed, Reel, SLAB, Slot};
pub(crate) use self::table::Table;
use self::walk::Tour;
use crate::simd::{Lanes, Vectorised, dispatch};

/// The sums of the variants that sit together take about this much at most.
const MOST_SUMS_BYTES: usize = 16 << 20;

/// A task that suits its table and its chunk.
#[derive(Clone, Copy)]
pub(crate) struct TiledTask<'a> {
    pub chunk: &'a Chunk,
    pub table: &'a Table,
    pub task: &'a Task,
}

/// The jobs' chunks must all have the same people. `None` if some record does not decode.
pub(crate) fn answer(
    level: SimdLevel,
    jobs: &[TiledTask],
    slabs: &mut Vec<Slab>,
) -> Option<Vec<Partials>> {
    let answers = dispatch(level, Jobs { jobs, slabs })?;
    let mut answers = answers.into_iter().map(|answer| answer.expect("every variant is answered"));
    Some(jobs.iter().map(|job| pack(job.task, &mut answers)).collect())
}

enum Answer {
    DosageCounts(DosageCounts),
    NullStats(NullStats),
    CrossProducts(CrossProducts),
    Derivatives(Derivatives),
    Evaluation(Evaluation),
}

/// For each job's variants in turn.
type Answers = Vec<Option<Answer>>;

fn pack(task: &Task, answers: impl Iterator<Item = Answer>) -> Partials {
    let answers = answers.take(task.variants().len());
    macro_rules! all {
        ($kind:ident) => {
            answers
                .filter_map(|one| if let Answer::$kind(it) = one { Some(it) } else { None })
                .collect()
        };
    }
    match task.work() {
        Work::Count | Work::CountMales => Partials::Counts(all!(DosageCounts)),
        Work::NullStats { .. } => Partials::NullStats(all!(NullStats)),
        Work::CrossProducts(_) => Partials::CrossProducts(all!(CrossProducts)),
        Work::DerivativesAtNull(_) | Work::DerivativesAt(_) => {
            Partials::Derivatives(all!(Derivatives))
        }
        Work::Evaluate(_) => Partials::Evaluations(all!(Evaluation)),
    }
}

/// What is asked about one variant.
struct Request<'a, T> {
    /// Its place among the answers.
    id: usize,
    slot: Slot,
    asked: &'a T,
}

impl<T> Request<'_, T> {
    fn about(&self, slot: Slot) -> Self {
        Self { slot, ..*self }
    }
}

/// All that one scan asks in a sitting.
#[derive(Default)]
struct Agenda<'a> {
    counts: Vec<Request<'a, ()>>,
    male_counts: Vec<Request<'a, ()>>,
    surveys: Vec<Request<'a, u32>>,
    products: Vec<Request<'a, GenotypeCoding>>,
    series: Vec<Request<'a, GenotypeCoding>>,
    /// In float32, and in float64.
    probes: [Vec<Request<'a, ProfilePoint>>; 2],
    points: Vec<Request<'a, NewtonPoint>>,
}

impl<'a> Agenda<'a> {
    #[inline(always)]
    fn add(&mut self, id: usize, slot: Slot, work: &'a Work, place: usize) {
        match work {
            Work::Count => self.counts.push(Request { id, slot, asked: &() }),
            Work::CountMales => self.male_counts.push(Request { id, slot, asked: &() }),
            Work::NullStats { enough } => self.surveys.push(Request { id, slot, asked: enough }),
            Work::CrossProducts(all) => {
                self.products.push(Request { id, slot, asked: &all[place] })
            }
            Work::DerivativesAtNull(all) => {
                self.series.push(Request { id, slot, asked: &all[place] })
            }
            Work::DerivativesAt(all) => {
                let asked = &all[place];
                self.probes[usize::from(asked.precise)].push(Request { id, slot, asked });
            }
            Work::Evaluate(all) => self.points.push(Request { id, slot, asked: &all[place] }),
        }
    }

    /// Answers about the rare variants, and sets up tours for the others.
    fn plan<V: Lanes>(self, table: &'a Table, sitting: &mut Sitting<'a, '_>) -> Option<()> {
        fn each<'a, 'b, T>(
            kernel: fn(&'a Table, Vec<Request<'a, T>>, &mut Sitting<'a, 'b>) -> Option<()>,
            table: &'a Table,
            requests: Vec<Request<'a, T>>,
            sitting: &mut Sitting<'a, 'b>,
        ) -> Option<()> {
            if requests.is_empty() { Some(()) } else { kernel(table, requests, sitting) }
        }
        let survey = match table.family {
            Family::Logistic => survey::plan::<V>,
            Family::Linear => survey::plan::<V::Wide>,
        };
        let [singles, doubles] = self.probes;
        each(tally::plan::<V, false>, table, self.counts, sitting)?;
        each(tally::plan::<V, true>, table, self.male_counts, sitting)?;
        each(survey, table, self.surveys, sitting)?;
        each(multiply::plan::<V::Wide>, table, self.products, sitting)?;
        each(series::plan::<V>, table, self.series, sitting)?;
        each(probe::plan::<V>, table, singles, sitting)?;
        each(probe::plan::<V::Wide>, table, doubles, sitting)?;
        each(evaluate::plan::<V::Wide>, table, self.points, sitting)
    }
}

/// Variants and scans that go through the people together.
struct Sitting<'a, 'b> {
    reel: Reel<'b>,
    tours: Vec<Box<dyn Tour + 'a>>,
    answers: &'b mut Answers,
}

struct Jobs<'a> {
    jobs: &'a [TiledTask<'a>],
    slabs: &'a mut Vec<Slab>,
}

impl Vectorised for Jobs<'_> {
    type Output = Option<Answers>;

    fn run<V: Lanes<Real = f32>>(self) -> Option<Answers> {
        let places = self.jobs.iter().flat_map(|job| repeat(job).zip(0..job.task.variants().len()));
        let mut waiting = places.peekable();
        let mut answers = Vec::new();
        while let Some(people) = waiting.peek().map(|(job, _)| job.table.people()) {
            let (mut reel, mut agendas) = (Reel::new(people, self.slabs), BTreeMap::new());
            let mut bytes = 0;
            while bytes < MOST_SUMS_BYTES
                && let Some((&TiledTask { chunk, table, task }, place)) = waiting.next()
            {
                let key = std::ptr::from_ref(table);
                let (_, agenda) = agendas.entry(key).or_insert((table, Agenda::default()));
                let slot = reel.slot(chunk, task.variants()[place])?;
                agenda.add(answers.len(), slot, task.work(), place);
                answers.push(None);
                bytes += size_of::<V>() * most_sums(task.work(), table.columns);
            }
            let mut sitting = Sitting { reel, tours: Vec::new(), answers: &mut answers };
            for (table, agenda) in agendas.into_values() {
                agenda.plan::<V>(table, &mut sitting)?;
            }
            sitting.go_round(people)?;
        }
        Some(answers)
    }
}

/// Roughly, for one variant.
fn most_sums(work: &Work, columns: usize) -> usize {
    if let Work::Evaluate(_) = work { (columns + 4).pow(2) / 2 } else { 3 * (columns + 3) }
}

impl Sitting<'_, '_> {
    fn go_round(mut self, people: usize) -> Option<()> {
        for start in (0..people).step_by(SLAB) {
            for tour in &mut self.tours {
                tour.visit(start..people.min(start + SLAB), &mut Feed::Everyone(&mut self.reel))?;
            }
        }
        self.tours.into_iter().for_each(|tour| tour.finish(self.answers));
        Some(())
    }
}
