//! The report of `cofit doctor`: a list of findings, each with a severity and perhaps a remedy.

use std::fmt;

use serde::Serialize;

/// The results of the checks so far, in the order in which they ran.
#[derive(Default, Serialize)]
pub(crate) struct Findings {
    findings: Vec<Finding>,
}

/// The result of one check.
#[derive(Serialize)]
struct Finding {
    level: Severity,
    /// The setting or component that was checked.
    subject: &'static str,
    finding: String,
    /// What to do about it. Every warning and failure has a remedy.
    remedy: Option<String>,
}

/// How serious a finding is.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Severity {
    /// The check passed.
    Ok,
    /// Something may be wrong, or a step of the set-up has not been done yet.
    Warn,
    /// The node cannot do its work.
    Fail,
}

impl Findings {
    /// Records a check that passed.
    pub(crate) fn ok(&mut self, subject: &'static str, finding: impl ToString) {
        self.add(Severity::Ok, subject, finding, None);
    }

    /// Records a warning and its remedy.
    pub(crate) fn warn(
        &mut self,
        subject: &'static str,
        finding: impl ToString,
        remedy: impl ToString,
    ) {
        self.add(Severity::Warn, subject, finding, Some(remedy.to_string()));
    }

    /// Records a failure and its remedy.
    pub(crate) fn fail(
        &mut self,
        subject: &'static str,
        finding: impl ToString,
        remedy: impl ToString,
    ) {
        self.add(Severity::Fail, subject, finding, Some(remedy.to_string()));
    }

    /// Records a site's warnings about its own data.
    pub(crate) fn site_warnings(
        &mut self,
        subject: &'static str,
        warnings: &[cofit_core::SiteWarning],
    ) {
        for warning in warnings {
            self.warn(subject, warning, "docs/input-rules.md explains this warning");
        }
    }

    /// Returns the value in `result`, or records its error as a failure and returns `None`.
    pub(crate) fn require<T>(
        &mut self,
        subject: &'static str,
        result: Result<T, impl fmt::Display>,
        remedy: impl ToString,
    ) -> Option<T> {
        result.map_err(|error| self.fail(subject, format!("{error:#}"), remedy)).ok()
    }

    /// Returns whether any check failed. Warnings do not count.
    pub(crate) fn has_failures(&self) -> bool {
        self.findings.iter().any(|finding| finding.level == Severity::Fail)
    }

    fn add(
        &mut self,
        level: Severity,
        subject: &'static str,
        finding: impl ToString,
        remedy: Option<String>,
    ) {
        self.findings.push(Finding { level, subject, finding: finding.to_string(), remedy });
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.findings.iter().map(|finding| finding.subject.len()).max().unwrap_or(0);
        let next_line = format!("\n{:1$}", "", width + 8);
        for Finding { level, subject, finding, remedy } in &self.findings {
            let level = match level {
                Severity::Ok => "ok",
                Severity::Warn => "warn",
                Severity::Fail => "FAIL",
            };
            let remedy = remedy.as_ref().map_or_else(String::new, |text| format!("\n-> {text}"));
            let text = format!("{}{remedy}", finding.trim_end()).replace('\n', &next_line);
            writeln!(f, "{level:4}  {subject:width$}  {text}")?;
        }
        Ok(())
    }
}
