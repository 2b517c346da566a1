//! `cofit site check`, which runs the import's tests and drafts the declarations that the site's
//! genotype files need. It changes neither the store nor the settings.

use std::fmt::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use cofit_genotypes::{
    DraftLine, HaplotypeFile, ImportCheck, Store, draft_declarations, expand_pattern,
};
use cofit_importer::StoreImporter;
use cofit_phenotypes::{PhenotypeFiles, ValueProblem};
use serde_json::{Value, json};

use crate::config::{GatewayConfig, GenotypesConfig, Loaded, WorkerConfig};
use crate::output::Printer;

/// The lines that are drafted for one entry of `files`.
#[derive(serde::Serialize)]
struct Draft {
    path: PathBuf,
    lines: Vec<DraftLine>,
}

/// What the check has found so far, as text and as JSON.
struct Findings {
    text: String,
    /// The drafted lines, as TOML.
    draft: String,
    fields: Value,
    passed: bool,
}

/// Checks the files that a gateway's settings name, or those of a worker with its own store.
pub(crate) fn run(path: &Path, output: &Printer) -> Result<()> {
    let mut findings =
        Findings { text: String::new(), draft: String::new(), fields: json!({}), passed: true };
    if Loaded::<toml::Table>::read(path)?.settings.contains_key("gateway_key") {
        let config = Loaded::<WorkerConfig>::read(path)?;
        let (table, importer) = (config.settings.genotypes.as_ref().zip(config.store_importer()?))
            .context("this worker imports nothing; check its gateway's settings instead")?;
        findings.add_genotypes(&config, table, &importer)?;
    } else {
        let config = Loaded::<GatewayConfig>::read(path)?;
        let (samples, families) =
            match config.settings.genotypes.as_ref().zip(config.store_importer()?) {
                Some((table, importer)) => findings.add_genotypes(&config, table, &importer)?,
                None => people_without_import(&config)?,
            };
        findings.add_phenotypes(&config, &samples, &families)?;
    }
    let Findings { text, draft, mut fields, passed } = findings;
    fields["passed"] = passed.into();
    output.print(&(text + &draft).trim_end(), &fields)?;
    ensure!(
        passed,
        "the site's files failed a test; correct them or the settings, and check again"
    );
    Ok(())
}

/// The samples' ids and their FIDs.
type People = (Vec<String>, Vec<String>);

/// Returns the people of a gateway that imports no files itself.
fn people_without_import(config: &Loaded<GatewayConfig>) -> Result<People> {
    if let Some(imputation) = &config.settings.imputation {
        return Ok((
            HaplotypeFile::open(&config.path(&imputation.file))?.sample_ids().to_vec(),
            Vec::new(),
        ));
    }
    let store = Store::open(&config.store()).context(
        "this gateway has no genotypes; check a copy of its settings that has a worker's [genotypes] table",
    )?;
    Ok((store.inventory().sample_ids.clone(), store.inventory().family_ids.clone()))
}

impl Findings {
    /// Checks the genotyped people's values in the columns that scans may use.
    fn add_phenotypes(
        &mut self,
        config: &Loaded<GatewayConfig>,
        samples: &[String],
        families: &[String],
    ) -> Result<()> {
        let table = PhenotypeFiles::parse(&config.path(&config.settings.phenotypes), families)?;
        let allowed = config.settings.column_limit().unwrap_or(table.names());
        let mut found = table.value_problems(samples);
        found.retain(|problem| allowed.iter().any(|name| name == problem.column()));
        let mut problems = Vec::from_iter(found.iter().map(ValueProblem::for_operator));
        let matched = table.matched_count(samples);
        if matched == 0 {
            problems.push(format!(
                "no genotyped person, such as {}, has a line in the phenotypes; give people the same \
                 ids in both, and put a BGEN's .sample file beside it",
                samples[0]
            ));
        }
        writeln!(self.text, "{matched} of {} genotyped people have phenotypes.", samples.len())?;
        problems.iter().try_for_each(|problem| writeln!(self.text, "FAILED: {problem}"))?;
        for (line, name) in table.recodings_without_column() {
            eprintln!(
                "warning: line {line} of recode.txt names the column `{name}`, which the files lack; \
                 scans wait unless you correct it or have run `cofit phenotypes confirm`"
            );
        }
        self.passed &= problems.is_empty();
        self.fields["phenotype_problems"] = problems.into();
        Ok(())
    }

    fn add_genotypes<T>(
        &mut self,
        config: &Loaded<T>,
        table: &GenotypesConfig,
        importer: &StoreImporter,
    ) -> Result<People> {
        let ImportCheck {
            report,
            sample_ids,
            family_ids,
            warnings,
            failures,
            has_haploid_failure,
            evidence,
        } = importer.check()?;
        let draft = |path: &PathBuf| {
            let own = expand_pattern(&config.path(path));
            let files = importer.files();
            let files = files.iter().zip(&evidence).filter(|it| own.contains(it.0));
            Draft {
                path: path.clone(),
                lines: draft_declarations(&Vec::from_iter(files.map(|it| it.1))),
            }
        };
        let mut drafts = Vec::from_iter(table.files.iter().map(|pattern| draft(&pattern.path)));
        drafts.retain(|draft| !draft.lines.is_empty());
        let warnings = Vec::from_iter(warnings.iter().map(ToString::to_string));

        writeln!(self.text, "{report}")?;
        warnings.iter().try_for_each(|warning| writeln!(self.text, "warning: {warning}"))?;
        failures.iter().try_for_each(|failure| writeln!(self.text, "FAILED: {failure}"))?;
        if report.matched + report.swapped == 0 {
            self.text += "FAILED: no variant of the list can be used; check the genome build and any draft below\n";
            self.passed = false;
        } else if failures.is_empty() && !has_haploid_failure {
            self.text += "The genotype files pass every test that is not waived.\n";
        } else {
            self.passed = false;
        }
        for draft in &drafts {
            self.add_draft(draft, table)?;
        }
        self.fields = json!({ "report": report, "warnings": warnings, "failures": failures, "drafts": drafts });
        Ok((sample_ids, family_ids))
    }

    /// Writes a draft as TOML: for the whole `table` if that has one entry, and otherwise as an entry
    /// that keeps its declarations.
    fn add_draft(&mut self, Draft { path, lines }: &Draft, table: &GenotypesConfig) -> Result<()> {
        let is_alone = table.files.len() == 1;
        let place = if is_alone { "Set this in [genotypes]" } else { "Use this entry in `files`" };
        writeln!(self.draft, "\n# {place}, if it is true of {}.", path.display())?;
        lines.iter().try_for_each(|it| writeln!(self.draft, "# {}.", it.evidence))?;
        let lines = Vec::from_iter(lines.iter().map(|it| it.line.as_str()));
        if is_alone {
            return Ok(writeln!(self.draft, "{}", lines.join("\n"))?);
        }
        let present = table.files.iter().find(|entry| entry.path == *path);
        let mut kept = toml::Value::try_from(present)?.as_table().cloned().unwrap_or_default();
        let drafted: toml::Table = lines.join("\n").parse()?;
        kept.retain(|key, _| key != "path" && !drafted.contains_key(key));
        let kept = String::from_iter(kept.iter().map(|(key, value)| format!("{key} = {value}, ")));
        let path = toml::Value::from(path.display().to_string());
        Ok(writeln!(self.draft, "{{ path = {path}, {kept}{} }}", lines.join(", "))?)
    }
}
