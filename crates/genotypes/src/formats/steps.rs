//! Finds the commands in a file's header after which its records no longer mean what they state.

/// The INFO fields that PLINK and bcftools compute from any genotypes, and that so show no origin.
const DERIVED_INFO: [&str; 14] = [
    "TYPE",
    "END",
    "PR",
    "AC",
    "AN",
    "AF",
    "MAF",
    "NS",
    "AC_Het",
    "AC_Hom",
    "AC_Hemi",
    "HWE",
    "ExcHet",
    "F_MISSING",
];
/// The INFO fields of minimac, Beagle and `cofit impute`, which give everybody a call and a dosage.
const IMPUTATION_INFO: [&str; 4] = ["R2", "ER2", "DR2", "IMP"];
/// The plugin and the options with which bcftools makes calls missing, besides `filter -S`.
const ERASING_WORDS: [&str; 3] = ["setGT", "--multi-overlaps", "--atom-overlaps"];
/// The starts of the lines which show that a record has the dosages of only one ALT allele.
const SINGLE_DOSAGE_LINES: [&str; 3] =
    ["##FORMAT=<ID=DS,Number=1,", "##FORMAT=<ID=HDS,Number=2,", "##FORMAT=<ID=GP,Number=3,"];

/// What the header of a VCF, a BCF or a `.pvar` records about how the file was made.
#[derive(Clone, Copy, Default)]
pub(super) struct RecordedSteps {
    /// Whether a command forced REF to fit the genome, as `bcftools +fixref` and `norm --check-ref s` do.
    ///
    /// Those make an A/T or C/G SNP on the other strand look like a sound one, and leave a reversed
    /// indel as it is. They exchange alleles and calls, but no dosages.
    pub has_forced_ref: bool,
    /// Whether files of different people were merged.
    pub is_merged: bool,
    /// Whether PLINK exported the file.
    pub is_from_plink: bool,
    /// Whether it has an INFO field of another tool than PLINK and bcftools, such as a variant caller.
    pub has_original_info: bool,
    /// Whether it declares DS, HDS or GP.
    pub declares_dosages: bool,
    is_imputed: bool,
    /// Whether a command may have made calls missing.
    has_erased_calls: bool,
    is_from_minimac: bool,
    has_single_dosage: bool,
    /// Whether it declares one DS for each ALT allele, so that a split gives each allele its own.
    pub has_ds_per_allele: bool,
    /// Whether a command may have joined the records of several ALT alleles.
    is_joined: bool,
    /// Whether a later one may have left such a record with one ALT allele again.
    is_split_again: bool,
}

impl RecordedSteps {
    pub(super) fn take_line(&mut self, line: &[u8]) {
        let line = String::from_utf8_lossy(line);
        let id_after = |start| line.strip_prefix(start)?.split(',').next();
        self.is_from_plink |= line.starts_with("##source=PLINK");
        self.has_original_info |=
            id_after("##INFO=<ID=").is_some_and(|id| !DERIVED_INFO.contains(&id));
        self.is_imputed |= id_after("##INFO=<ID=").is_some_and(|id| IMPUTATION_INFO.contains(&id));
        self.is_from_minimac |= matches!(id_after("##INFO=<ID="), Some("R2" | "ER2"));
        self.has_ds_per_allele |= line.starts_with("##FORMAT=<ID=DS,Number=A,");
        self.declares_dosages |= matches!(id_after("##FORMAT=<ID="), Some("DS" | "HDS" | "GP"));
        self.has_single_dosage |= SINGLE_DOSAGE_LINES.iter().any(|start| line.starts_with(start));
        if let Some(command) = line.strip_prefix("##bcftools_") {
            self.take_command(&Vec::from_iter(command.split([' ', '=', ';'])));
        }
    }

    fn take_command(&mut self, words: &[&str]) {
        let value = |short, long| option_value(words, short, long);
        let mut splits = false;
        self.has_erased_calls |= ERASING_WORDS.iter().any(|word| words.contains(word));
        match words[0] {
            "filterCommand" => self.has_erased_calls |= value('S', "--set-GTs").is_some(),
            "pluginCommand" => self.has_forced_ref |= words.contains(&"fixref"),
            "mergeCommand" => {
                self.is_merged = true;
                self.is_joined |= value('m', "--merge") != Some("none");
            }
            "normCommand" => {
                let mode = value('m', "--multiallelics").unwrap_or_default();
                self.has_forced_ref |= value('c', "--check-ref").is_some_and(|it| it.contains('s'));
                self.is_joined |= mode.starts_with('+');
                splits = mode.starts_with('-') || value('a', "--atomize").is_some();
            }
            "viewCommand" => splits = value('a', "--trim-alt-alleles").is_some(),
            _ => {}
        }
        self.is_split_again |= self.is_joined && splits;
    }

    /// Returns whether everybody had a call on the autosomes after the last of these steps.
    pub(super) fn had_every_call(&self) -> bool {
        self.is_imputed && !self.is_merged && !self.has_erased_calls
    }

    /// Returns whether a record may have the dosages of another ALT allele. No call rules that out,
    /// since a carrier's dosage below 1 is also what a sound `0/0` can have.
    ///
    /// A file that `is_converted` by PLINK has lost its FORMAT lines, so only INFO shows its source.
    pub(super) fn may_have_copied_dosages(&self, is_converted: bool) -> bool {
        (self.has_single_dosage && !self.has_ds_per_allele || is_converted && self.is_from_minimac)
            && self.is_split_again
    }
}

/// Returns what follows an option of bcftools. A `short` one may come after flags, as in `-Nm-`.
fn option_value<'a>(words: &[&'a str], short: char, long: &str) -> Option<&'a str> {
    words.iter().enumerate().find_map(|(at, &word)| {
        let is_flag = |letter| "0DINUux".contains(letter);
        let attached = match word == long {
            true => "",
            false => word.strip_prefix('-')?.trim_start_matches(is_flag).strip_prefix(short)?,
        };
        Some(if attached.is_empty() { words.get(at + 1).unwrap_or(&"") } else { attached })
    })
}
