//! Turns a study's cells and its command line into the options of `cofit scan submit`.
//!
//! Everything here follows from the definition of [`SubmitArgs`], so a new option of a scan is also
//! an option and a column of a study.

use std::collections::BTreeMap;
use std::ffi::OsString;

use anyhow::{Result, anyhow, bail};
use clap::builder::Resettable::Reset;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command, CommandFactory, Parser};

use crate::scan::SubmitArgs;

/// The options that a study sets by itself, or for all of its scans at once.
const OWN_OPTIONS: [&str; 5] = ["name", "by", "dry-run", "traits", "request-key"];

/// Options of `cofit scan submit`, as the words that give each long name its value.
#[derive(Clone, Default)]
pub(super) struct ScanOptions(BTreeMap<String, Vec<OsString>>);

/// Returns the options in which a study's scans can differ.
pub(super) fn definitions() -> Vec<Arg> {
    let command = SubmitArgs::command();
    let is_shared = |arg: &&Arg| arg.get_long().is_some_and(|long| !OWN_OPTIONS.contains(&long));
    command.get_arguments().filter(is_shared).cloned().collect()
}

fn long(option: &Arg) -> &str {
    option.get_long().unwrap_or_default()
}

fn word(option: &Arg, value: impl Into<OsString>) -> OsString {
    let mut word = OsString::from(format!("--{}", long(option)));
    if option.get_action().takes_values() {
        word.extend(["=".into(), value.into()]);
    }
    word
}

impl ScanOptions {
    /// Adds a cell that is not empty.
    pub(super) fn add(&mut self, option: &Arg, cell: &str) -> Result<()> {
        let words = self.0.entry(long(option).into()).or_default();
        match (option.get_action().takes_values(), option.get_value_delimiter()) {
            (true, None) => words.push(word(option, cell)),
            (true, Some(comma)) => {
                words.extend(cell.split(comma).map(|it| word(option, it.trim())))
            }
            (false, _) => match cell.to_lowercase().as_str() {
                "yes" | "true" => words.push(word(option, "")),
                "no" | "false" => {}
                _ => bail!("the column {} takes yes or no, and not {cell:.60}", long(option)),
            },
        }
        Ok(())
    }

    /// Parses these options as `cofit scan submit` does. Those that are not set come from `defaults`.
    pub(super) fn parse(self, defaults: &Self) -> Result<SubmitArgs> {
        let mut options = defaults.0.clone();
        options.extend(self.0);
        if !options.contains_key("pheno") {
            bail!("it has no pheno");
        }
        let words = ["submit".into()].into_iter().chain(options.into_values().flatten());
        SubmitArgs::try_parse_from(words).map_err(|error| {
            let text = error.to_string();
            let cause = text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
            anyhow!(Vec::from_iter(cause.split_whitespace()).join(" "))
        })
    }
}

impl clap::Args for ScanOptions {
    fn augment_args(command: Command) -> Command {
        // Which options need or exclude each other is checked for each row, with its cells.
        let alone =
            |arg: Arg| arg.required_unless_present(Reset).requires(Reset).conflicts_with(Reset);
        command.args(definitions().into_iter().map(alone))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for ScanOptions {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let given = |option: &Arg| {
            let id = option.get_id().as_str();
            let is_given = matches.value_source(id) == Some(ValueSource::CommandLine);
            let values = matches.get_raw(id).filter(|_| is_given)?;
            Some((long(option).into(), values.map(|value| word(option, value)).collect()))
        };
        Ok(Self(definitions().iter().filter_map(given).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        self.0.extend(Self::from_arg_matches(matches)?.0);
        Ok(())
    }
}
