//! Gives the burden masks' fits the sums of a variant that nobody carries, to which they add their carriers' terms.

use cofit_genotypes::Chunk;
use cofit_regression::{Design, Evaluation, NewtonPoint, NonCarrierSums, Partials, Task, Work};

use crate::{PreparedDesign, Scratch, run};

/// One design's [`NonCarrierSums`]. The design is prepared when they are first needed.
pub struct NonCarriers<'a> {
    design: &'a Design,
    prepared: Option<(PreparedDesign, Chunk)>,
    scratch: Scratch,
}

impl<'a> NonCarriers<'a> {
    /// Takes a design that is whole.
    pub fn new(design: &'a Design) -> Self {
        Self { design, prepared: None, scratch: Scratch::default() }
    }
}

impl NonCarrierSums for NonCarriers<'_> {
    fn evaluate(&mut self, points: Vec<NewtonPoint>) -> Vec<Evaluation> {
        if points.is_empty() {
            return Vec::new();
        }
        let (design, chunk) = self.prepared.get_or_insert_with(|| {
            let design = Design { basis_columns: 0, ..self.design.clone() };
            let chunk = Chunk::without_carriers(design.analysed.len() as u32);
            (PreparedDesign::new(design), chunk)
        });
        let task = Task::new(vec![0; points.len()], Work::Evaluate(points));
        match run(chunk, &[(design, &task)], &mut self.scratch).map(|mut all| all.pop()) {
            Ok(Some(Partials::Evaluations(all))) => all,
            _ => unreachable!("the points suit the design, and the record decodes"),
        }
    }
}
