//! Loopback ports for a local cluster's nodes.

use std::net::TcpListener;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use cofit_client::fresh_nonce;

/// Below the usual ports of outgoing connections, so that a node finds its own still free.
pub const DEFAULT_RANGE: &str = "12000-31999";

pub fn parse_range(text: &str) -> Result<RangeInclusive<u16>> {
    let ends = text.split_once('-');
    let range = ends.and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    range
        .filter(|range| !range.is_empty() && !range.contains(&0))
        .context("give the first and the last port, as in 12000-12999")
}

/// The ports that this machine gives to outgoing connections, if it says.
fn outgoing() -> Option<RangeInclusive<u16>> {
    let text = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    parse_range(&text.trim().replace('\t', "-")).ok()
}

/// The part of `range` below the `outgoing` ports, or else above them, or else all of it.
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

/// Free ports, held until the nodes start.
pub struct Ports {
    range: RangeInclusive<u16>,
    held: Vec<TcpListener>,
}

impl Ports {
    pub fn within(range: RangeInclusive<u16>) -> Self {
        let range = outgoing().map_or(range.clone(), |outgoing| clear_of(range, &outgoing));
        Self { range, held: Vec::new() }
    }

    pub fn address(&mut self) -> Result<String> {
        let (first, last) = self.range.clone().into_inner();
        // At random, because a stopped cluster's ports look free too.
        let [low, high, ..] = fresh_nonce();
        let start = first + u16::from_le_bytes([low, high]) % (last - first + 1);
        let listener = (start..=last)
            .chain(first..start)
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
        let error = Ports::within(port..=port).address().unwrap_err();
        assert!(error.to_string().contains("--ports"));
    }
}
