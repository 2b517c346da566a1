use std::fmt;

use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Findings {
    findings: Vec<Finding>,
}

#[derive(Serialize)]
struct Finding {
    level: Level,
    subject: &'static str,
    finding: String,
    /// Every warning and failure has one.
    remedy: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "lowercase")]
enum Level {
    Ok,
    /// Worth a look, or a step that is still to come.
    Warn,
    /// The node cannot do its work.
    Fail,
}

impl Findings {
    pub fn ok(&mut self, subject: &'static str, finding: impl ToString) {
        self.add(Level::Ok, subject, finding, None);
    }

    pub fn warn(&mut self, subject: &'static str, finding: impl ToString, remedy: impl ToString) {
        self.add(Level::Warn, subject, finding, Some(remedy.to_string()));
    }

    pub fn fail(&mut self, subject: &'static str, finding: impl ToString, remedy: impl ToString) {
        self.add(Level::Fail, subject, finding, Some(remedy.to_string()));
    }

    /// The value, or else a failure.
    pub fn require<T>(
        &mut self,
        subject: &'static str,
        result: Result<T, impl fmt::Display>,
        remedy: impl ToString,
    ) -> Option<T> {
        result.map_err(|error| self.fail(subject, format!("{error:#}"), remedy)).ok()
    }

    pub fn are_sound(&self) -> bool {
        self.findings.iter().all(|finding| finding.level != Level::Fail)
    }

    fn add(
        &mut self,
        level: Level,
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
                Level::Ok => "ok",
                Level::Warn => "warn",
                Level::Fail => "FAIL",
            };
            let remedy = remedy.as_ref().map_or_else(String::new, |text| format!("\n-> {text}"));
            let text = format!("{}{remedy}", finding.trim_end()).replace('\n', &next_line);
            writeln!(f, "{level:4}  {subject:width$}  {text}")?;
        }
        Ok(())
    }
}
