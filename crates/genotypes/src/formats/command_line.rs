//! Reads a command line that bcftools has recorded in a header.
//!
//! bcftools records a command as it was typed, and parses it with `getopt_long`. So a long option may
//! be cut to any unambiguous prefix, short ones may be bundled, and a plugin may be named by its path.

/// One recorded run of bcftools.
pub(super) struct BcftoolsCommand<'a> {
    /// The subcommand, such as `norm` or `plugin`.
    pub name: &'a str,
    words: Vec<&'a str>,
}

impl<'a> BcftoolsCommand<'a> {
    /// Parses a header's line, if it records a command.
    pub(super) fn of_line(line: &'a str) -> Option<Self> {
        let (name, typed) = line.strip_prefix("##bcftools_")?.split_once("Command=")?;
        let typed = typed.rsplit_once("; Date=").map_or(typed, |(typed, _)| typed);
        Some(Self { name, words: typed.split_whitespace().collect() })
    }

    /// Returns whether it ran the plugin with this name.
    pub(super) fn runs_plugin(&self, plugin: &str) -> bool {
        let names_it = |word: &&str| {
            let file = word.rsplit(['/', '+']).next().unwrap_or(word);
            file.strip_suffix(".so").unwrap_or(file) == plugin
        };
        self.name == "plugin" && self.words.iter().any(names_it)
    }

    /// Returns whether it has the option with these names.
    pub(super) fn has(&self, short: Option<char>, long: &str) -> bool {
        self.value(short, long).is_some()
    }

    /// Returns what follows the last use of the option with these names, which overrides any other.
    pub(super) fn value(&self, short: Option<char>, long: &str) -> Option<&'a str> {
        self.words.iter().enumerate().rev().find_map(|(at, word)| {
            let attached = match word.strip_prefix("--") {
                Some(option) => {
                    let (prefix, attached) = option.split_once('=').unwrap_or((option, ""));
                    (!prefix.is_empty() && long.starts_with(prefix)).then_some(attached)?
                }
                None => {
                    let is_other_flag = |it| Some(it) != short && self.flags().contains(it);
                    word.strip_prefix('-')?
                        .trim_start_matches(is_other_flag)
                        .strip_prefix(short?)?
                }
            };
            let next = self.words.get(at + 1).unwrap_or(&"");
            Some(if attached.is_empty() { next } else { attached })
        })
    }

    /// Returns the subcommand's short options that take no value, and so can begin a bundle.
    fn flags(&self) -> &'static str {
        match self.name {
            "merge" => "0",
            "norm" => "aDNs",
            "view" => "aAGhHIknpPuUxX",
            _ => "",
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_an_option_gives_its_value() {
        for typed in [
            "-c s",
            "-cs",
            "-Nacs",
            "-sDc s",
            "--check-ref s",
            "--check=s",
            "--ch s",
            "-c w -Oz -c s",
        ] {
            let line = format!("##bcftools_normCommand=norm {typed}; Date=Mon Jan 1");
            let command = BcftoolsCommand::of_line(&line).unwrap();
            assert_eq!(command.value(Some('c'), "check-ref"), Some("s"), "{typed}");
        }
    }

    #[test]
    fn a_letter_in_another_options_value_is_no_option() {
        let line = "##bcftools_mergeCommand=merge -Oz0 -o-0.vcf --merge none -- a.vcf b.vcf";
        assert!(!BcftoolsCommand::of_line(line).unwrap().has(Some('0'), "missing-to-ref"));
    }
}
