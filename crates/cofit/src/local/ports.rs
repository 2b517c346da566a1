//! Loopback ports for a local cluster's nodes.

use std::net::TcpListener;
use std::ops::RangeInclusive;

use anyhow::{Context, Result};
use cofit_analyst::fresh_nonce;

/// Below the ports of outgoing connections, so that a node that restarts finds its own still free.
pub const DEFAULT_RANGE: &str = "12000-31999";

pub fn parse_range(text: &str) -> Result<RangeInclusive<u16>> {
    let ends = text.split_once('-');
    let range = ends.and_then(|(first, last)| Some(first.parse().ok()?..=last.parse().ok()?));
    range
        .filter(|range| !range.is_empty() && !range.contains(&0))
        .context("give the first and the last port, as in 12000-12999")
}

/// Free ports, held until the nodes start.
pub struct Ports {
    range: RangeInclusive<u16>,
    held: Vec<TcpListener>,
}

impl Ports {
    pub fn within(range: RangeInclusive<u16>) -> Self {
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
    fn no_port_outside_the_range_is_taken() {
        let taken = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = taken.local_addr().unwrap().port();
        let error = Ports::within(port..=port).address().unwrap_err();
        assert!(error.to_string().contains("--ports"));
    }
}
