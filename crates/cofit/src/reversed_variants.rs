//! `cofit qc --reversed`, which lists the variants that a freeze has found to be reversed at a site.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use cofit_core::durable::{self, require_earlier_output};
use cofit_site::gateway::ReversalNote;
use serde_json::json;

use crate::config::{GatewayConfig, Loaded};
use crate::output::Printer;

const HEADER: &str = "# These variants seem to count the other allele at this site.\n";

/// Writes the list to `out`. Where only the workers have the variant list, it gives the variants' numbers.
pub(crate) fn write(config: &Loaded<GatewayConfig>, out: &Path, output: &Printer) -> Result<()> {
    let note = ReversalNote::read(&config.path(&config.settings.state_dir))
        .context("this gateway has no note of a freeze; take one, or run a scan")?;
    let list = crate::qc::variant_list(config)?;
    ensure!(
        list.as_ref().is_none_or(|list| list.digest() == note.list),
        "the variant list has changed since the last freeze; take a new one"
    );
    let mut variants = [note.variants.missing, note.variants.withheld].concat();
    variants.sort_unstable();
    let line = |&index: &u32| match &list {
        Some(list) => format!("{}\n", list.get(index)),
        None => format!("# variant {} of the list\n", index + 1),
    };
    let text = HEADER.to_owned() + &String::from_iter(variants.iter().map(line));
    let is_list = |old: &Path| std::fs::read(old).is_ok_and(|it| it.starts_with(HEADER.as_bytes()));
    require_earlier_output(out, "a list of reversed variants", is_list)
        .and_then(|()| durable::write(out, text.as_bytes()))
        .with_context(|| format!("cannot write {}", out.display()))?;
    output.print(
        &format!("reversed variants: {}; see {}", variants.len(), out.display()),
        &json!({ "out": out.to_string_lossy(), "reversed": variants.len() }),
    )
}
