//! Finds the commands in a file's header after which its records no longer mean what they state.

use super::command_line::BcftoolsCommand;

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
/// The INFO flag of a record whose alleles and calls, but not dosages, Picard's `LiftoverVcf` has exchanged.
pub(super) const SWAPPED_KEY: &str = "SwappedAlleles";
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
    /// Whether a command made up calls, as `bcftools merge -0` does for people whose file lacks a variant.
    pub has_filled_calls: bool,
    declares_swapped_alleles: bool,
    /// Whether files of different people were merged.
    pub is_merged: bool,
    /// Whether PLINK exported the file.
    pub is_from_plink: bool,
    /// Whether it has an INFO field of another tool than PLINK and bcftools, such as a variant caller.
    pub has_original_info: bool,
    /// Whether it declares DS, HDS or GP.
    pub declares_dosages: bool,
    /// Whether it has the INFO fields of an imputation.
    pub is_imputed: bool,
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
        self.declares_swapped_alleles |= id_after("##INFO=<ID=") == Some(SWAPPED_KEY);
        if let Some(command) = BcftoolsCommand::of_line(&line) {
            self.take_command(&command);
        }
    }

    fn take_command(&mut self, command: &BcftoolsCommand) {
        let value = |short, long| command.value(Some(short), long);
        let mut splits = false;
        match command.name {
            "filter" => self.has_erased_calls |= value('S', "set-GTs").is_some(),
            "plugin" if command.runs_plugin("setGT") => {
                // These stand for an allele by its number, and for the minor and the major one.
                let names_allele = |it: char| it.is_ascii_digit() || "mM".contains(it);
                self.has_erased_calls = true;
                self.has_filled_calls |=
                    value('n', "new-gt").is_some_and(|it| it.contains(names_allele));
            }
            "plugin" => {
                self.has_forced_ref |= command.runs_plugin("fixref");
                self.has_filled_calls |= command.runs_plugin("missing2ref");
            }
            "merge" => {
                self.is_merged = true;
                self.is_joined |= value('m', "merge") != Some("none");
                self.has_filled_calls |= value('0', "missing-to-ref").is_some();
            }
            "norm" => {
                let mode = value('m', "multiallelics").unwrap_or_default();
                self.has_forced_ref |= value('c', "check-ref").is_some_and(|it| it.contains('s'));
                self.has_erased_calls |=
                    command.has(None, "multi-overlaps") || command.has(None, "atom-overlaps");
                self.is_joined |= mode.starts_with('+');
                splits = mode.starts_with('-') || value('a', "atomize").is_some();
            }
            "view" => splits = value('a', "trim-alt-alleles").is_some(),
            _ => {}
        }
        self.is_split_again |= self.is_joined && splits;
    }

    /// Returns whether any of these steps can stop an import, or set a record aside.
    pub(super) fn affects_records(&self) -> bool {
        self.has_forced_ref
            || self.has_filled_calls
            || self.declares_swapped_alleles
            || self.is_split_again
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
