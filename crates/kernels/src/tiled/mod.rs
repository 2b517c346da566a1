//! The fast kernels.
//!
//! Common variants are walked together, a tile of people at a time, so that the design is read once
//! per task and the genotypes never leave the cache. For a rare variant only the carriers are
//! visited, and everybody else is in the `background`.

mod background;
mod evaluate;
mod multiply;
mod probe;
mod products;
mod rows;
mod series;
mod stream;
mod survey;
mod table;
mod tally;
mod tile;
mod walk;

use std::ops::Range;

use cofit_genotypes::{Chunk, Dosages};
use cofit_regression::{Partials, Task, Work};
use cofit_study::Family;

use self::stream::Stream;
pub(crate) use self::table::Table;
use crate::KernelError;
use crate::simd::{Lanes, Level, Vectorised};

/// Dosages on no grid are decoded whole, so many bytes of them at a time.
const MOST_DECODED_BYTES: usize = 64 << 20;

/// A variant's dosages, and what is asked about them.
type Request<'a, T> = (Stream<'a>, T);

pub(crate) fn answer(
    chunk: &Chunk,
    table: &Table,
    level: Level,
    task: &Task,
    decoded: &mut Vec<Dosages>,
) -> Result<Partials, KernelError> {
    level.run(Job { chunk, table, task, decoded })
}

struct Job<'a> {
    chunk: &'a Chunk,
    table: &'a Table,
    task: &'a Task,
    decoded: &'a mut Vec<Dosages>,
}

impl Vectorised for Job<'_> {
    type Output = Result<Partials, KernelError>;

    fn run<V: Lanes<Real = f32>>(mut self) -> Self::Output {
        let (chunk, task) = (self.chunk, self.task);
        let origins = |enough| -> Vec<survey::Asked> {
            let origin = |&variant| chunk.commoner_homozygote(variant).into();
            task.variants()
                .iter()
                .map(origin)
                .map(|origin| survey::Asked { origin, enough })
                .collect()
        };
        let survey = match self.table.family {
            Family::Logistic => survey::run::<V>,
            Family::Linear => survey::run::<V::Wide>,
        };
        Ok(match task.work() {
            Work::Count => Partials::Counts(
                self.each(&origins(u32::MAX), survey)?.iter().map(|one| one.counts).collect(),
            ),
            Work::CountMales => return Err(KernelError::Malformed),
            &Work::Survey { enough } => Partials::Surveys(self.each(&origins(enough), survey)?),
            Work::Multiply(all) => Partials::Products(self.each(all, multiply::run::<V::Wide>)?),
            Work::Expand(all) => Partials::Shapes(self.each(all, series::run::<V>)?),
            Work::Probe(all) => Partials::Shapes(self.each(all, probe::run::<V>)?),
            Work::Evaluate(all) => Partials::Evaluations(self.each(all, evaluate::run::<V::Wide>)?),
        })
    }
}

impl Job<'_> {
    /// Runs `kernel`, which gives `None` if a record ends too soon, on all the task's variants.
    fn each<Asked, Answer>(
        &mut self,
        asked: &[Asked],
        kernel: impl Fn(&Table, &[Request<&Asked>]) -> Option<Vec<Answer>>,
    ) -> Result<Vec<Answer>, KernelError> {
        let mut answers = Vec::with_capacity(asked.len());
        while answers.len() < asked.len() {
            let group = self.decode_from(answers.len())?;
            let variants = &self.task.variants()[group.clone()];
            let stream = |(&variant, decoded)| {
                self.chunk.walk(variant).map_or_else(|| Stream::of(decoded), Stream::Packed)
            };
            let streams = variants.iter().zip(&*self.decoded).map(stream);
            match kernel(self.table, &streams.zip(&asked[group]).collect::<Vec<_>>()) {
                Some(more) => answers.extend(more),
                None => return Err(self.damage()),
            }
        }
        Ok(answers)
    }

    /// Decodes the variants that cannot be read a tile at a time, as far as memory allows.
    fn decode_from(&mut self, first: usize) -> Result<Range<usize>, KernelError> {
        let variants = &self.task.variants()[first..];
        self.decoded.resize_with(variants.len().max(self.decoded.len()), Dosages::default);
        let (mut bytes, mut end) = (0, first);
        for (&variant, decoded) in variants.iter().zip(&mut *self.decoded) {
            end += 1;
            if self.chunk.walk(variant).is_none() {
                self.chunk.decode(variant, decoded)?;
                bytes +=
                    if let Dosages::Real(values) = decoded { size_of_val(&values[..]) } else { 0 };
            }
            if bytes >= MOST_DECODED_BYTES {
                break;
            }
        }
        Ok(first..end)
    }

    /// The store's own account of the record that a kernel could not read.
    fn damage(&self) -> KernelError {
        let mut decoded = Dosages::default();
        let mut variants = self.task.variants().iter();
        let error = variants.find_map(|&variant| self.chunk.decode(variant, &mut decoded).err());
        error.map_or(KernelError::Malformed, KernelError::Store)
    }
}

/// Fills the gaps in `answers` from `others`, in order.
fn merge<T>(answers: Vec<Option<T>>, mut others: impl Iterator<Item = T>) -> Option<Vec<T>> {
    answers.into_iter().map(|answer| answer.or_else(|| others.next())).collect()
}
