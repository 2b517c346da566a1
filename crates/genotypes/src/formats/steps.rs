//! Finds the commands in a file's header after which its records no longer mean what they state.

/// The steps of bcftools that the header of a VCF, a BCF or a `.pvar` records.
#[derive(Clone, Copy, Default)]
pub(super) struct RecordedSteps {
    /// Whether a command forced REF to fit the genome.
    pub has_forced_ref: bool,
    /// Whether files of different people were merged.
    pub is_merged: bool,
}

impl RecordedSteps {
    pub(super) fn take_line(&mut self, line: &[u8]) {
        self.is_merged |= line.starts_with(b"##bcftools_mergeCommand");
        self.has_forced_ref |=
            line.starts_with(b"##bcftools_") && forces_ref(&String::from_utf8_lossy(line));
    }
}

/// Returns whether a header line records `bcftools +fixref` or `bcftools norm --check-ref s`.
///
/// Those make an A/T or C/G SNP on the other strand look like a sound one, and leave a reversed indel
/// as it is. So the file's REF no longer shows either.
fn forces_ref(line: &str) -> bool {
    let mut words = line.split([' ', '=', ';']);
    match words.next() {
        Some("##bcftools_pluginCommand") => words.any(|word| word == "fixref"),
        Some("##bcftools_normCommand") => words.clone().zip(words.skip(1)).any(|pair| match pair {
            ("-c" | "--check-ref", modes) => modes.contains('s'),
            (word, _) => word.strip_prefix("-c").is_some_and(|modes| modes.contains('s')),
        }),
        _ => false,
    }
}
