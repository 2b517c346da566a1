//! Parses libpq's URLs, such as
//! `postgres://user:password@h1:port,h2:port/database?sslmode=require`.
//!
//! The driver's parser reads each host's URL. It lacks libpq's TLS parameters, and cannot say which
//! host is the primary, so this module first takes out those parameters and separates the hosts.

use std::collections::BTreeMap;
use std::error::Error;
use std::net::IpAddr;
use std::{fmt, io};

use percent_encoding::percent_decode_str;
use tokio_postgres::Config;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres_rustls::MakeRustlsConnect;

use super::tls::{DEFAULT_MODE_REMEDY, TlsOptions};
use crate::{LedgerError, Result};

/// The remedy for a URL whose parts cannot be told apart.
const ENCODING_REMEDY: &str = "in a password, write @ as %40, / as %2F, & as %26 and % as %25";

/// One of the servers that may be the primary.
pub(super) struct PostgresHost {
    pub name: String,
    pub config: Config,
    pub tls: MakeRustlsConnect,
    /// Whether the server must prove its name although the URL does not ask for that.
    is_verified_by_default: bool,
}

impl PostgresHost {
    /// Describes a failure to connect, with a remedy if the default checks may have caused it.
    pub(super) fn explain(&self, error: &tokio_postgres::Error) -> String {
        let system = error.source().and_then(|source| source.downcast_ref::<io::Error>());
        let may_be_tls =
            error.as_db_error().is_none() && system.is_none_or(|it| it.raw_os_error().is_none());
        match self.is_verified_by_default && may_be_tls {
            true => format!("{}; {DEFAULT_MODE_REMEDY}", super::describe_error(error)),
            false => super::describe_error(error),
        }
    }
}

/// Returns the connection settings for each host in `url`. Errors quote no part of the URL that could
/// be a piece of a password.
pub(super) fn hosts(url: &str) -> Result<Vec<PostgresHost>> {
    let text = |it: std::ffi::OsString| it.to_string_lossy().into_owned();
    let variables = std::env::vars_os().map(|(name, value)| (text(name), text(value)));
    hosts_in_environment(url, &variables.filter(|(_, value)| !value.is_empty()).collect())
}

/// Returns whether `url` is that of a database, and has a password.
pub fn has_password(url: &str) -> bool {
    let after_scheme = url.split_once("://").map(|(_, rest)| split_login(rest));
    after_scheme.is_some_and(|(login, rest)| login.contains(':') || rest.contains("password="))
}

fn hosts_in_environment(
    url: &str,
    variables: &BTreeMap<String, String>,
) -> Result<Vec<PostgresHost>> {
    let variable = |name: &str| variables.get(name).cloned();
    let (scheme, rest) = url.split_once("://").ok_or_else(|| invalid_url("it has no scheme"))?;
    let (login, rest) = split_login(rest);
    let (place, query) = rest.split_once('?').unwrap_or((rest, ""));
    if place.contains('@') {
        return Err(invalid_url(format!("it has a second @; {ENCODING_REMEDY}")));
    }
    let (names, database) = place.split_at(place.find('/').unwrap_or(place.len()));

    let mut options = TlsOptions::from_environment(variables).map_err(invalid_url)?;
    let binding = variable("PGCHANNELBINDING").map(|mode| format!("channel_binding={mode}"));
    let mut passed_on = Vec::from_iter(binding);
    for (number, parameter) in (1..).zip(query.split('&').filter(|it| !it.is_empty())) {
        let decode = |text| percent_decode_str(text).decode_utf8_lossy().into_owned();
        let pair = parameter.split_once('=').map(|(key, value)| (decode(key), decode(value)));
        if pair.is_some_and(|(key, value)| options.set(&key, value)) {
            continue;
        }
        // The driver would take an @ anywhere for the end of the login.
        let parameter = parameter.replace('@', "%40");
        format!("postgres://?{parameter}").parse::<Config>().map_err(|_| {
            invalid_url(format!(
                "its parameter number {number} is unsupported, or has an invalid value; \
                 {ENCODING_REMEDY}"
            ))
        })?;
        passed_on.push(parameter);
    }

    let host = |name: &str| {
        let url = format!("{scheme}://{login}{name}{database}?{}", passed_on.join("&"));
        let mut config: Config =
            url.parse().map_err(|error| invalid_url(super::describe_error(&error)))?;
        let is_local = is_local(&config);
        let (mode, tls) = options.connector(is_local).map_err(invalid_url)?;
        // PostgreSQL has no TLS on a Unix socket, and libpq ignores `sslmode` there.
        let is_socket = config.get_hostaddrs().is_empty()
            && config.get_hosts().iter().all(|host| matches!(host, Host::Unix(_)));
        config.ssl_mode(if is_socket { SslMode::Disable } else { mode });
        config.target_session_attrs(TargetSessionAttrs::Any).application_name("cofit");
        if let (None, Some(password)) = (config.get_password(), variable("PGPASSWORD")) {
            config.password(password);
        }
        let is_verified_by_default = !is_local && options.mode.is_none();
        Ok(PostgresHost { name: name.into(), config, tls, is_verified_by_default })
    };
    names.split(',').map(host).collect()
}

/// Splits off `user:password@`. As in libpq, a password may have a `?`, and a parameter after the
/// database's name may have an `@`.
fn split_login(rest: &str) -> (&str, &str) {
    let is_in_query = |before: &str| before.split_once('/').is_some_and(|it| it.1.contains('?'));
    rest.split_at(rest.find('@').filter(|&at| !is_in_query(&rest[..at])).map_or(0, |at| at + 1))
}

/// Returns whether every name and address of the server is this machine's loopback or a Unix socket.
fn is_local(config: &Config) -> bool {
    let is_local = |host: &Host| match host {
        Host::Tcp(name) => {
            name.eq_ignore_ascii_case("localhost")
                || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => true,
    };
    config.get_hosts().iter().all(is_local)
        && config.get_hostaddrs().iter().all(IpAddr::is_loopback)
}

fn invalid_url(problem: impl fmt::Display) -> LedgerError {
    LedgerError::Unavailable(format!("its URL is invalid: {problem}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(rest: &str) -> Result<Vec<PostgresHost>> {
        hosts_in_environment(&format!("postgres://{rest}"), &BTreeMap::new())
    }

    #[test]
    fn a_password_neither_hides_the_mode_nor_becomes_a_name() {
        for (rest, password) in [
            ("u:a?b@localhost/db?sslmode=require", "a?b"),
            ("u:a/b+c=@localhost/db?sslmode=require", "a/b+c="),
            ("u:a%40b@localhost?ssl%6Dode=require", "a@b"),
            ("localhost/db?user=u&password=a@b&sslmode=require", "a@b"),
        ] {
            let host = parse(rest).unwrap().remove(0);
            assert_eq!(host.config.get_password(), Some(password.as_bytes()), "{rest}");
            assert_eq!((&*host.name, host.config.get_ssl_mode()), ("localhost", SslMode::Require));
        }
    }

    #[test]
    fn no_error_has_a_piece_of_a_password() {
        for rest in [
            "u:Xk@Wq@localhost/db",
            "u:Xk@Wq/Zz@localhost/db",
            "u:Xk@Wq?Zz@localhost/db",
            "u:12/Xk?Wq=Zz@localhost/db",
            "u:Xk/db",
            "localhost/db?password=Xk&Wq=Zz",
            "localhost/db?sslmode=Xk",
        ] {
            let error = parse(rest).err().expect(rest).to_string();
            assert!(!["Xk", "Wq", "Zz"].iter().any(|piece| error.contains(piece)), "{error}");
        }
    }

    #[test]
    fn only_a_local_server_goes_unverified_by_default() {
        let verified = |rest| {
            let hosts = parse(rest).unwrap().into_iter();
            Vec::from_iter(hosts.map(|host| host.config.get_ssl_mode() == SslMode::Require))
        };
        assert_eq!(verified("localhost,127.0.0.2:1,[::1],%2Frun/db"), [false; 4]);
        assert_eq!(verified("db.example,192.0.2.1,localhost.example/db"), [true; 3]);
        assert_eq!(verified("/db?host=db.example"), [true]);
        assert_eq!(verified("localhost/db?hostaddr=192.0.2.1"), [true]);
        assert_eq!(verified("db.example/db?sslmode=prefer"), [false]);
    }
}
