//! Parses libpq's URLs, such as
//! `postgres://user:password@h1:port,h2:port/database?sslmode=require`.

use std::fmt;

use percent_encoding::percent_decode_str;
use tokio_postgres::Config;
use tokio_postgres::config::TargetSessionAttrs;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::TlsOptions;
use crate::{LedgerError, Result};

/// One of the servers that may be the primary.
pub(super) struct PostgresHost {
    pub name: String,
    pub config: Config,
    pub tls: MakeRustlsConnect,
}

/// Returns the connection settings for each host in `url`. Errors never quote the URL, because it
/// may contain a password.
pub(super) fn hosts(url: &str) -> Result<Vec<PostgresHost>> {
    let (scheme, rest) = url.split_once("://").ok_or_else(|| invalid_url("it has no scheme"))?;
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
    let (mode, tls) = options.connector().map_err(invalid_url)?;

    let host = |name: &str| {
        let url = format!("{scheme}://{login}{name}{database}?{}", passed_on.join("&"));
        let mut config: Config =
            url.parse().map_err(|error| invalid_url(super::describe_error(&error)))?;
        config.ssl_mode(mode).target_session_attrs(TargetSessionAttrs::Any);
        config.application_name("cofit");
        if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
            config.password(password);
        }
        Ok(PostgresHost { name: name.into(), config, tls: tls.clone() })
    };
    names.split(',').map(host).collect()
}

fn invalid_url(problem: impl fmt::Display) -> LedgerError {
    LedgerError::Unavailable(format!("its URL is invalid: {problem}"))
}
