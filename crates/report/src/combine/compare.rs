//! Writes strata side by side, with the tests between them.

use std::io;
use std::path::Path;
use std::sync::Arc;

use cofit_genotypes::VariantList;

use super::page::{Test, write_page};
use super::rows::SideBySide;
use super::{Input, InputRow, StrataTests};

/// One trait's scans in disjoint strata.
pub struct Comparison {
    /// The variants.
    pub list: Arc<VariantList>,
    /// The strata in ascending order, each labelled with its level.
    pub strata: Vec<Input>,
    /// The values on which the strata's effects are regressed, if they have a slope.
    pub levels: Option<Vec<f64>>,
    /// Whether the strata have an order, so that a variant is tested only if all have an estimate.
    pub are_ordered: bool,
}

impl Comparison {
    fn side_by_side(&self) -> SideBySide<'_> {
        SideBySide { list: &self.list, inputs: &self.strata, scans: self.strata.len() }
    }

    fn tests(&self, rows: &[InputRow]) -> StrataTests {
        StrataTests::of(rows, self.levels.as_deref(), self.are_ordered)
    }

    /// Writes the table, and returns its number of rows.
    ///
    /// # Errors
    ///
    /// Fails if a level has the name of a test, or if the file cannot be written. An earlier file at `path` is
    /// then as it was.
    pub fn write_table(&self, path: &Path) -> io::Result<u64> {
        let is_taken = |it: &&Input| ["INT", "HET", "JOINT", "STRATA"].contains(&&*it.label);
        if let Some(Input { label, .. }) = self.strata.iter().find(is_taken) {
            let problem =
                format!("the level {label} would share its columns with a test; recode it");
            return Err(io::Error::other(problem));
        }
        let of_stratum = |stratum: &Input| {
            ["N", "ALT_FREQ", "BETA", "SE", "LOG10P"]
                .map(|name| format!("{name}_{}", stratum.label))
        };
        let tests = "BETA_INT SE_INT LOG10P_INT Q LOG10P_HET CHISQ_JOINT LOG10P_JOINT N_STRATA";
        let headings =
            self.strata.iter().flat_map(of_stratum).chain(tests.split(' ').map(Into::into));
        self.side_by_side().write(path, &Vec::from_iter(headings), |rows, cells| {
            for row in rows {
                cells.count(row.people);
                [row.frequency, row.beta, row.se, row.log10p]
                    .into_iter()
                    .for_each(|it| cells.real(it));
            }
            let tests = self.tests(rows);
            cells.real(tests.interaction.map(|it| it.beta));
            cells.real(tests.interaction.map(|it| it.se));
            cells.real(tests.interaction.map(|it| it.log10p()));
            cells.real(tests.combined.and_then(|it| it.q));
            cells.real(tests.heterogeneity_log10p());
            cells.real(tests.joint);
            cells.real(tests.joint_log10p());
            cells.count(tests.count);
        })
    }

    /// Writes an HTML page with the plots and the lead variants of each test, under `title` and the `notices`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_report(&self, path: &Path, title: &str, notices: &[String]) -> io::Result<()> {
        let interaction = Test {
            title: "Interaction",
            meaning: "This tests the slope of the effect on the strata's levels, or their difference if there are two.",
            log10p: &|rows| Some(self.tests(rows).interaction?.log10p()),
        };
        let heterogeneity = Test {
            title: "Heterogeneity",
            meaning: "Cochran's Q tests whether the effect is the same in all strata.",
            log10p: &|rows| self.tests(rows).heterogeneity_log10p(),
        };
        let joint = Test {
            title: "Joint test",
            meaning: "This tests whether there is an effect in any stratum.",
            log10p: &|rows| self.tests(rows).joint_log10p(),
        };
        // With two strata, Q is the square of the interaction's Z.
        let shown = [self.levels.is_some(), self.levels.is_none() || self.strata.len() > 2, true];
        let tests = [interaction, heterogeneity, joint].into_iter().zip(shown);
        let tests = Vec::from_iter(tests.filter_map(|(test, is_shown)| is_shown.then_some(test)));
        write_page(path, (title, notices), (&self.list, &self.side_by_side()), &tests)
    }
}
