//! `cofit web`, which prints a login link for the web page, and the coordinator's listener for that
//! page.

use anyhow::{Context, Result, bail};
use cofit_web::{Certificate, WebFiles, WebListener};
use serde_json::json;

use crate::config::{AnalystProfile, CoordinatorConfig, Loaded};
use crate::output::Printer;

/// The options of `cofit web`.
#[derive(clap::Args)]
pub(crate) struct WebArgs {
    /// The scan to show first [default: the first that is running, or else the newest]
    id: Option<String>,
}

/// Asks a coordinator for a single-use login link, and prints it.
pub(crate) async fn run(args: WebArgs, profile: &AnalystProfile, output: &Printer) -> Result<()> {
    let mut analyst = profile.analyst()?;
    let scan = match args.id {
        Some(id) => {
            let id = crate::scan::full_id(&mut analyst, &id).await?;
            format!("&scan={}", analyst.status(&id).await?.id)
        }
        None => String::new(),
    };
    let link = analyst.web_login().await?.context(
        "no coordinator serves the web page; ask its operator for the `web` setting, \
         or run `cofit scan report`",
    )? + &scan;
    eprintln!("Open this in a browser. It works once, within ten minutes.");
    output.print(&link, &json!({ "url": link }))
}

/// Returns where a coordinator's settings put the page's files.
pub(crate) fn files(config: &Loaded<CoordinatorConfig>) -> WebFiles {
    let CoordinatorConfig { web_index, web_genes, .. } = &config.settings;
    WebFiles {
        index: config.path(web_index.as_deref().unwrap_or("web-index".as_ref())),
        genes: web_genes.as_ref().map(|genes| config.path(genes)),
    }
}

/// Creates the web page's listener from a coordinator's settings, or returns `None` if `web` is not
/// set.
pub(crate) fn listener(config: &Loaded<CoordinatorConfig>) -> Result<Option<WebListener>> {
    let CoordinatorConfig { web, web_url, web_certificate, web_key, .. } = &config.settings;
    let Some(address) = web else { return Ok(None) };
    let certificate = match (web_certificate, web_key) {
        (Some(chain), Some(key)) => {
            Some(Certificate { chain: config.path(chain), key: config.path(key) })
        }
        (None, None) => None,
        _ => bail!("the settings need both `web_certificate` and `web_key`, or neither"),
    };
    Ok(Some(WebListener::new(address, web_url.as_deref(), certificate)?))
}
