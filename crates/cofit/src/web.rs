//! The way to the web page: the analyst's command, and the coordinator's settings.

use anyhow::{Context, Result, bail};
use cofit_web::{Certificate, Listener};
use serde_json::json;

use crate::config::{CoordinatorConfig, Loaded, Profile};
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The scan to show first [default: the first that is running, or else the newest]
    id: Option<String>,
}

pub async fn run(args: Args, profile: &Profile, output: &Output) -> Result<()> {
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
    output.either(&link, &json!({ "url": link }))
}

pub fn listener(config: &Loaded<CoordinatorConfig>) -> Result<Option<Listener>> {
    let CoordinatorConfig { web, web_url, web_certificate, web_key, .. } = &config.settings;
    let Some(address) = web else { return Ok(None) };
    let certificate = match (web_certificate, web_key) {
        (Some(chain), Some(key)) => {
            Some(Certificate { chain: config.path(chain), key: config.path(key) })
        }
        (None, None) => None,
        _ => bail!("the settings need both `web_certificate` and `web_key`, or neither"),
    };
    Ok(Some(Listener::new(address, web_url.as_deref(), certificate)?))
}
