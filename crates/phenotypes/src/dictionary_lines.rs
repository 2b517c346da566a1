//! Makes sure that, if any site has a dictionary, all have the same line for each shared column of a scan.
//!
//! A misspelt name leaves its column without a line, whatever the slip, so no bound is lost unnoticed.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::decode::decode_within;
use cofit_core::{Analysis, Digest, SecureSum, SiteName};

use crate::limits::MAX_MESSAGE_BYTES;
use crate::{ModelError, PhenotypeTable};

/// The start of a digest. It has to tell slips apart, and need not withstand forgery.
pub(crate) type ShortDigest = [u8; 4];

/// One site's lines for the trait, the shared covariates, the filters' columns and their formulas' inputs.
pub(crate) struct DictionaryLines<'a>(BTreeMap<&'a str, Option<ShortDigest>>);

impl<'a> DictionaryLines<'a> {
    /// Looks up the lines, whether or not the site has their columns.
    pub(crate) fn of(table: &'a PhenotypeTable, analysis: &'a Analysis) -> Self {
        let names = analysis.required_columns().flat_map(|name| table.with_inputs(name));
        let names = names.filter(|name| table.score(name).is_none());
        Self(names.map(|name| (name, table.dictionary_line(name).map(short_digest))).collect())
    }

    /// Returns one digest of all the lines, for the site's report.
    pub(crate) fn digest(&self) -> ShortDigest {
        short_digest(&self.0)
    }

    /// Checks the lines, given each site's [`Self::digest`], which is `None` if it has no dictionary. The
    /// sites must have agreed on their formulas. This takes a gather only if the digests differ.
    ///
    /// # Errors
    ///
    /// Fails if only some sites have a dictionary, if their lines differ, or if a column has no line.
    pub(crate) async fn agree(
        &self,
        sites: &[(&SiteName, Option<ShortDigest>)],
        sum: &mut impl SecureSum,
    ) -> Result<(), ModelError> {
        let Some(&(first, digest)) = sites.iter().find(|it| it.1.is_some()) else { return Ok(()) };
        let without = Vec::from_iter(sites.iter().filter(|it| it.1.is_none()).map(|it| it.0));
        if !without.is_empty() {
            return Err(ModelError::Unsupported(format!(
                "site {first} has a dictionary.tsv, but there is none at {}. Put the consortium's \
                 dictionary beside every site's phenotype file",
                site_list(&without)
            )));
        }
        if sites.iter().any(|it| it.1 != digest) {
            return Err(self.name_differences(sites, sum).await?);
        }
        let unlisted = Vec::from_iter(self.0.iter().filter(|it| it.1.is_none()).map(|it| *it.0));
        if unlisted.is_empty() {
            return Ok(());
        }
        Err(ModelError::Unsupported(format!(
            "dictionary.tsv has no line for {}. Every trait, shared covariate and filter column needs \
             one at every site, with its exact name or a pattern like `PC*`. Add the line, or correct \
             its NAME",
            unlisted.join(", ")
        )))
    }

    /// Returns the error that names each column whose lines differ, and the sites without its commonest line.
    async fn name_differences(
        &self,
        sites: &[(&SiteName, Option<ShortDigest>)],
        sum: &mut impl SecureSum,
    ) -> Result<ModelError, ModelError> {
        let mine = postcard::to_stdvec(&self.0).expect("our own types serialise");
        let gathered = sum.all_gather(mine).await;
        let all = gathered.iter().map(|bytes| decode_within(bytes, MAX_MESSAGE_BYTES));
        let all: Option<Vec<BTreeMap<String, Option<ShortDigest>>>> = all.collect();
        let all = all.ok_or(ModelError::UndecodableMessage)?;
        let difference = |name: &&str| {
            let lines = Vec::from_iter(all.iter().map(|own| own.get(*name).copied().flatten()));
            let count =
                |line: &&ShortDigest| lines.iter().flatten().filter(|it| it == line).count();
            let usual =
                *BTreeSet::from_iter(lines.iter().flatten()).into_iter().max_by_key(count)?;
            let odd = sites.iter().zip(&lines).filter(|it| *it.1 != Some(usual)).map(|it| it.0.0);
            let odd = Vec::from_iter(odd);
            (!odd.is_empty()).then(|| format!("for {name} at {}", site_list(&odd)))
        };
        Ok(ModelError::Unsupported(format!(
            "dictionary.tsv has no line, or another than at the other sites, {}. Give every site the \
             same dictionary",
            Vec::from_iter(self.0.keys().filter_map(difference)).join("; and ")
        )))
    }
}

fn short_digest(value: &impl serde::Serialize) -> ShortDigest {
    let digest = Digest::of("cofit dictionary lines", value);
    std::array::from_fn(|byte| digest.0[byte])
}

fn site_list(sites: &[&SiteName]) -> String {
    Vec::from_iter(sites.iter().map(|site| format!("site {site}"))).join(", ")
}
