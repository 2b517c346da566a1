//! Chooses free loopback ports for a local cluster's nodes.

use std::net::TcpListener;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use cofit_client::fresh_nonce;

/// The default of `--ports`. It lies below Linux's usual ephemeral ports, so that no outgoing
/// connection takes a node's port while the node is down.
pub(crate) const DEFAULT_RANGE: &str = "12000-31999";

/// Parses `FIRST-LAST` as a non-empty range of ports.
pub(crate) fn parse_range(text: &str) -> Result<RangeInclusive<u16>> {
    let ends = text.split_once('-');
    let range = ends.and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    range
        .filter(|range| !range.is_empty() && !range.contains(&0))
        .context("give the first and the last port, as in 12000-12999")
}

/// Returns the ports that the kernel gives to outgoing connections, if it reports them.
fn ephemeral_range() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    parse_range(&text.trim().replace('\t', "-")).ok()
}

/// Returns the part of `range` below the ephemeral ports, or else the part above them, or else all
/// of it.
fn clear_of(range: RangeInclusive<u16>, outgoing: &RangeInclusive<u16>) -> RangeInclusive<u16> {
    let (first, last) = range.into_inner();
    if first < *outgoing.start() {
        first..=last.min(outgoing.start() - 1)
    } else if last > *outgoing.end() {
        first.max(outgoing.end() + 1)..=last
    } else {
        first..=last
    }
}

/// Hands out free ports. Each stays bound until this is dropped, so none is handed out twice.
pub(crate) struct PortAllocator {
    range: RangeInclusive<u16>,
    held: Vec<TcpListener>,
    /// The ports of nodes that exist already, which look free while the nodes are down.
    taken: Vec<u16>,
}

impl PortAllocator {
    /// Creates an allocator for `range`, which avoids the ephemeral ports if it can.
    pub(crate) fn within(range: RangeInclusive<u16>) -> Self {
        let range = ephemeral_range().map_or(range.clone(), |outgoing| clear_of(range, &outgoing));
        Self { range, held: Vec::new(), taken: Vec::new() }
    }

    /// Keeps clear of the loopback ports that the text of a settings file names.
    pub(crate) fn avoid_those_in(&mut self, settings: &str) {
        let ports = settings.split('"').filter_map(|value| value.strip_prefix("127.0.0.1:"));
        self.taken.extend(ports.filter_map(|port| port.parse::<u16>().ok()));
    }

    /// Reserves a free port, and returns it as `127.0.0.1:PORT`.
    pub(crate) fn address(&mut self) -> Result<String> {
        let (first, last) = self.range.clone().into_inner();
        // Start at random, because a stopped cluster's ports also look free.
        let [low, high, ..] = fresh_nonce();
        let start = first + u16::from_le_bytes([low, high]) % (last - first + 1);
        let listener = (start..=last)
            .chain(first..start)
            .filter(|port| !self.taken.contains(port))
            .find_map(|port| TcpListener::bind(("127.0.0.1", port)).ok())
            .with_context(|| format!("no port from {first} to {last} is free; widen --ports"))?;
        let address = listener.local_addr()?.to_string();
        self.held.push(listener);
        Ok(address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_needs_both_ends_in_order() {
        assert_eq!(parse_range(DEFAULT_RANGE).unwrap(), 12_000..=31_999);
        for wrong in ["12000", "9-8", "0-65535", "1-65536", "a-b"] {
            assert!(parse_range(wrong).is_err(), "{wrong}");
        }
    }

    #[test]
    fn the_ports_of_outgoing_connections_are_avoided_where_others_are_allowed() {
        let outgoing = 16_384..=32_767;
        assert_eq!(clear_of(12_000..=31_999, &outgoing), 12_000..=16_383);
        assert_eq!(clear_of(12_000..=12_999, &outgoing), 12_000..=12_999);
        assert_eq!(clear_of(30_000..=40_000, &outgoing), 32_768..=40_000);
        assert_eq!(clear_of(20_000..=21_000, &outgoing), 20_000..=21_000);
    }

    #[test]
    fn no_port_outside_the_range_is_taken() {
        let taken = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = taken.local_addr().unwrap().port();
        let error = PortAllocator::within(port..=port).address().unwrap_err();
        assert!(error.to_string().contains("--ports"));
    }
}
