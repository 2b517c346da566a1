//! Lets commands learn which addresses, settings and charters the nodes on this machine use.
//!
//! A node binds abstract Unix sockets, whose names say that. The kernel answers for them, so they
//! need no disk, are seen while the node is busy or paused, and vanish with its process. Like ports,
//! they belong to a network namespace. Only Linux has them, and a node runs without them too.

use std::io;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::path::{Path, PathBuf};

use cofit_core::Digest;
use serde::Serialize;

/// The most nodes on one machine that are told apart although they share a settings file.
const MAX_NODES_PER_FILE: u32 = 256;

/// Shows, for as long as this process runs, that it uses these settings from the file at `path`.
pub(crate) fn announce_settings(path: &Path, settings: &impl Serialize) {
    let file = canonical(path);
    if let Some(slot) = (0..MAX_NODES_PER_FILE).find(|slot| hold(&("file", &file, slot))) {
        hold(&("settings", &file, slot, read_at_start(settings)));
    }
}

/// Returns whether a node that was started from the file at `path` uses other settings than these.
pub(crate) fn runs_with_other_settings(path: &Path, settings: &impl Serialize) -> bool {
    let (file, settings) = (canonical(path), read_at_start(settings));
    (0..MAX_NODES_PER_FILE).any(|slot| {
        is_held(&("file", &file, slot)) && !is_held(&("settings", &file, slot, &settings))
    })
}

/// Shows, for as long as this process runs, that the node with this key file listens on `address`.
pub(crate) fn announce_address(key: &Path, address: &str) {
    hold(&("address", canonical(key), address));
}

/// Returns whether a running node with this key file has announced `address`.
pub(crate) fn listens(key: &Path, address: &str) -> bool {
    is_held(&("address", canonical(key), address))
}

/// Shows, until the socket is dropped, that this process keeps every endorsement beside this charter file.
pub(crate) fn announce_endorsements(charter: &Path) -> Option<UnixDatagram> {
    bind(&("endorsements", canonical(charter))).ok()
}

/// Returns whether a running coordinator keeps every endorsement beside this charter file.
pub(crate) fn keeps_endorsements(charter: &Path) -> bool {
    is_held(&("endorsements", canonical(charter)))
}

/// Returns the settings that a node reads only when it starts. Anybody on the machine can list the
/// sockets and test a guess against their names, so the ledger's password is left out.
fn read_at_start(settings: &impl Serialize) -> String {
    let mut table = toml::Table::try_from(settings).unwrap_or_default();
    table.remove("gateway_key");
    if let Some(toml::Value::String(url)) = table.get_mut("ledger")
        && url.contains("://")
    {
        let after_login = url.rsplit('@').next().unwrap_or_default();
        let parts = after_login.split(['?', '&']).filter(|part| !part.contains("password="));
        *url = parts.collect();
    }
    table.to_string()
}

/// Resolves the folder only, since a file may be a link that is replaced when it is edited.
fn canonical(path: &Path) -> Vec<u8> {
    let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
    let folder = path.parent().and_then(|folder| folder.canonicalize().ok());
    let resolved: Option<PathBuf> = folder.zip(path.file_name()).map(|(at, name)| at.join(name));
    resolved.unwrap_or(path).into_os_string().into_encoded_bytes()
}

fn hold(fact: &impl Serialize) -> bool {
    bind(fact).map(std::mem::forget).is_ok()
}

fn bind(fact: &impl Serialize) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&socket_name(fact)?)
}

fn is_held(fact: &impl Serialize) -> bool {
    socket_name(fact).and_then(|name| UnixDatagram::unbound()?.connect_addr(&name)).is_ok()
}

#[cfg(target_os = "linux")]
fn socket_name(fact: &impl Serialize) -> io::Result<SocketAddr> {
    use std::os::linux::net::SocketAddrExt;
    SocketAddr::from_abstract_name(format!("cofit/{}", Digest::of("cofit presence", fact)))
}

#[cfg(not(target_os = "linux"))]
fn socket_name(_: &impl Serialize) -> io::Result<SocketAddr> {
    Err(io::ErrorKind::Unsupported.into())
}
