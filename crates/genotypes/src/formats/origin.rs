//! Defines the header lines in which an imputed file names its panel model and its array's
//! warnings, so that both reach the store that the file is imported into.

use std::io::BufRead;

use cofit_core::SiteWarning;

use super::{RecordedSteps, without_byte_order_mark};
use crate::error::ParseError;
use crate::input::{Compression, InputFile, InputStream};
use crate::{ChromosomeKey, InputError, VariantList, chromosome_key};

/// The INFO key by which an imputed record of X says for how many people it has dosages from 0 to 2.
/// A header line could not say that, since `bcftools concat` puts it above other files' records too.
pub const DIPLOID_KEY: &str = "COFIT_DIPLOID";

const MODEL_PREFIX: &str = "##cofit_model=";
const WARNING_PREFIX: &str = "##cofit_warning=";
/// Starts the value of a structured header line. Of the other lines with one key, `bcftools concat` and `merge`
/// keep only the first file's. Releases up to 0.5.0 wrote those.
const ID_PREFIX: &str = "<ID=";
/// Marks a file of those releases whose array was checked for false phase, contradictory probes and halved males.
const CHECKS_LINE: &str = "##cofit_array_checks=3";
/// The check of the warning about a file without that line.
const EARLIER_IMPUTATION: &str = "earlier imputation";
const FIELD_SEPARATOR: &str = " | ";
/// The size of a BCF's magic number and header length, which precede the header's text.
const BCF_PREAMBLE_BYTES: u64 = 9;

/// A warning about an array. It names chromosomes, because arrays are checked without a variant list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArrayWarning {
    /// The check, its verdict and its detail.
    pub warning: SiteWarning,
    /// The chromosomes that it concerns, or none if it concerns all.
    pub chromosomes: Vec<String>,
}

impl ArrayWarning {
    /// Returns the warning for a store of `list`, or `None` if that has none of its chromosomes.
    pub fn for_list(&self, list: &VariantList) -> Option<SiteWarning> {
        let listed = list.chromosomes_by_key();
        let keys: Vec<ChromosomeKey> = self.chromosomes.iter().map(|c| chromosome_key(c)).collect();
        let ranges = keys.iter().filter_map(|key| listed.get(key).cloned());
        let warning = self.warning.clone().on_chromosomes(ranges);
        (keys.is_empty() || !warning.variants.is_empty()).then_some(warning)
    }
}

/// Says how cofit imputed a file. It is empty for a file from any other tool.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ImputationOrigin {
    /// The digests of the panel models, in hexadecimal. A merged file can name several.
    pub models: Vec<String>,
    /// What the checks of the array found.
    pub warnings: Vec<ArrayWarning>,
}

impl ImputationOrigin {
    /// Formats the lines for a VCF's header.
    pub fn header_lines(&self) -> String {
        let models = self.models.iter().map(|model| format!("{MODEL_PREFIX}{ID_PREFIX}{model}>\n"));
        let warnings = self.warnings.iter().map(|ArrayWarning { warning, chromosomes }| {
            let SiteWarning { check, verdict, detail, .. } = warning;
            let chromosomes = chromosomes.join(" ");
            let fields = [check, &chromosomes, verdict, detail].map(String::as_str);
            // Tools differ in how they read escapes within quotes.
            let text = fields.join(FIELD_SEPARATOR).replace(['"', '\\'], "'");
            let id = cofit_core::Digest::of("cofit array warning", &text);
            format!("{WARNING_PREFIX}{ID_PREFIX}{id:.16},Description=\"{text}\">\n")
        });
        models.chain(warnings).collect()
    }

    /// Returns whether an earlier release imputed X although it found the array's males halved.
    pub(crate) fn has_halved_males(&self) -> bool {
        let has = |check| self.warnings.iter().any(|it| it.warning.check == check);
        has("array ploidy") && (self.models.is_empty() || has(EARLIER_IMPUTATION))
    }

    /// Reads the header of a VCF, a BCF or a `.pvar`, into which plink2 copies such lines. It also
    /// returns the steps that the header records.
    pub(super) fn read(input: &InputFile) -> Result<(Self, RecordedSteps), InputError> {
        let mut stream = InputStream::random(input, Compression::of(input)?);
        let (mut origin, mut line) = (Self::default(), Vec::new());
        let (mut is_checked, mut steps) = (false, RecordedSteps::default());
        let mut has_earlier_model = false;
        let mut read = || -> Result<(), ParseError> {
            if stream.fill_buf()?.starts_with(b"BCF") {
                stream.bytes(BCF_PREAMBLE_BYTES, &mut line)?;
            }
            while stream.line(&mut line)? && without_byte_order_mark(&line).starts_with(b"##") {
                steps.take_line(&line);
                is_checked |= line.trim_ascii_end() == CHECKS_LINE.as_bytes();
                let (text, models) = (String::from_utf8_lossy(&line), origin.models.len());
                origin.take_line(text.trim_end());
                has_earlier_model |= origin.models.len() > models && !text.contains(ID_PREFIX);
            }
            Ok(())
        };
        // The format's own reader says better what is wrong with a damaged header.
        if let Some(error) = read().err().filter(ParseError::is_failed_read) {
            return Err(error.in_file(&input.path));
        }
        if has_earlier_model && !is_checked {
            let verdict = "an earlier release imputed its genotypes, and may have used calls that \
                           were not phased, or the wrong one of two probes; the site should run \
                           `cofit impute` on its array again, and import the new file";
            let detail = format!("in {}", input.path.display());
            let warning = SiteWarning::new(EARLIER_IMPUTATION, verdict, detail);
            origin.warnings.push(ArrayWarning { warning, chromosomes: Vec::new() });
        }
        Ok((origin, steps))
    }

    fn take_line(&mut self, line: &str) {
        let is_digest =
            |text: &&str| text.len() == 64 && text.bytes().all(|b| b.is_ascii_hexdigit());
        // A BCF adds a field to each structured line.
        let model = line.strip_prefix(MODEL_PREFIX).and_then(|value| {
            value.strip_prefix(ID_PREFIX).map_or(Some(value), |it| it.split([',', '>']).next())
        });
        self.models.extend(model.filter(is_digest).map(String::from));
        let text = line.strip_prefix(WARNING_PREFIX).and_then(|value| {
            value.strip_prefix(ID_PREFIX).map_or(Some(value), |it| it.split('"').nth(1))
        });
        let Some(text) = text else { return };
        let fields: Vec<_> = text.splitn(4, FIELD_SEPARATOR).collect();
        if let [check, chromosomes, verdict, detail] = fields[..] {
            self.warnings.push(ArrayWarning {
                warning: SiteWarning::new(check, verdict, detail),
                chromosomes: chromosomes.split_whitespace().map(String::from).collect(),
            });
        }
    }
}

/// Warns if a site's dosages come from a panel model that is not the consortium's.
///
/// `own` are the models that its store records. The consortium's is `pinned` by the charter; if
/// there is none, all models that are `in_use` at any site should be the same.
pub fn other_model_warning(
    own: &[String],
    pinned: Option<&str>,
    in_use: &[String],
) -> Option<SiteWarning> {
    let (is_other, cause) = match pinned {
        Some(pinned) => (own.iter().any(|model| model != pinned), "the one that the charter names"),
        None => (!own.is_empty() && in_use.len() > 1, "some other genotypes of the consortium"),
    };
    let verdict = format!(
        "its genotypes were imputed from another panel model than {cause}, so their quality can \
         differ by site and variant; the site should impute from the consortium's model, and \
         import again"
    );
    let detail = format!("its model is {}", own.join(" and "));
    is_other.then(|| SiteWarning::new("panel model", verdict, detail))
}
