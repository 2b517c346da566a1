//! `postgres://user:password@h1:port,h2:port/database?sslmode=...`, as libpq reads it.

use std::fmt;

use percent_encoding::percent_decode_str;
use tokio_postgres::Config;
use tokio_postgres::config::TargetSessionAttrs;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::TlsOptions;
use crate::{LedgerError, Result};

/// One of the servers that may be the primary.
pub struct Host {
    pub name: String,
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

/// Errors never quote the URL, which holds a password.
pub fn hosts(url: &str) -> Result<Vec<Host>> {
    let (scheme, rest) = url.split_once("://").ok_or_else(|| bad("it has no scheme"))?;
    let (rest, query) = rest.split_once('?').unwrap_or((rest, ""));
    let (login, rest) = rest.split_at(rest.rfind('@').map_or(0, |at| at + 1));
    let (names, database) = rest.split_at(rest.find('/').unwrap_or(rest.len()));

    let mut options = TlsOptions::default();
    let mut passed_on = Vec::new();
    for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
        let (key, value) = parameter.split_once('=').unwrap_or((parameter, ""));
        let value = percent_decode_str(value).decode_utf8_lossy().into_owned();
        match key {
            "sslmode" => options.mode = Some(value),
            "sslrootcert" => options.roots = Some(value),
            "sslcert" => options.certificate = Some(value),
            "sslkey" => options.key = Some(value),
            _ => passed_on.push(parameter),
        }
    }
    let (mode, tls) = options.connector().map_err(bad)?;

    let host = |name: &str| {
        let url = format!("{scheme}://{login}{name}{database}?{}", passed_on.join("&"));
        let mut config: Config = url.parse().map_err(|error| bad(super::explain(&error)))?;
        config.ssl_mode(mode).target_session_attrs(TargetSessionAttrs::Any);
        config.application_name("cofit");
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        Ok(Host { name: name.into(), config, tls: tls.clone() })
    };
    names.split(',').map(host).collect()
}

fn bad(problem: impl fmt::Display) -> LedgerError {
    LedgerError::Unavailable(format!("its URL needs mending: {problem}"))
}
