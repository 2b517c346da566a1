//! Serves a node's metrics to Prometheus.
//!
//! Labels are constants or names from the charter, and values count work, never participants.
//! `metric_help` lists the metrics.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use cofit_core::PROTOCOL_VERSION;
use cofit_core::allocation::{allocated_bytes, peak_allocated_bytes};
use cofit_transport::ConnectionLimit;
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

/// The time allowed for one scrape. This and the next two limits keep anybody from using the port
/// to exhaust a node's memory or file descriptors.
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONNECTIONS: usize = 32;
/// The most bytes of a scrape's request that are read.
const MAX_REQUEST_BYTES: u64 = 8192;

/// A metrics endpoint that is bound but not yet serving, or nothing if no address is set.
///
/// Without an address no recorder is installed, so recording a metric costs almost nothing.
pub(crate) struct MetricsExporter(Option<(TcpListener, PrometheusHandle)>);

impl MetricsExporter {
    /// Listens on `address`, if there is one, and installs the process's metrics recorder.
    pub(crate) async fn bind(address: Option<&str>, role: &'static str) -> Result<Self> {
        let Some(address) = address else { return Ok(Self(None)) };
        let listener = TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}; change the `metrics` setting"))?;
        let recorded = PrometheusBuilder::new().install_recorder()?;
        crate::metric_help::describe_all();
        let (version, protocol) = (env!("CARGO_PKG_VERSION"), PROTOCOL_VERSION.to_string());
        metrics::gauge!("cofit_info", "role" => role, "version" => version, "protocol" => protocol)
            .set(1);
        Ok(Self(Some((listener, recorded))))
    }

    /// Answers scrapes in a background task, and calls `refresh` before each to update the gauges.
    pub(crate) fn serve(self, refresh: impl Fn() + Send + Sync + 'static) {
        let Some((listener, recorded)) = self.0 else { return };
        tokio::spawn(async move {
            let render = Arc::new(move || {
                refresh();
                metrics::gauge!("cofit_allocated_bytes").set(allocated_bytes() as f64);
                metrics::gauge!("cofit_allocated_peak_bytes").set(peak_allocated_bytes() as f64);
                recorded.render()
            });
            let mut connections = ConnectionLimit::new(MAX_CONNECTIONS);
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        let render = render.clone();
                        connections.serve(|_| async move {
                            drop(timeout(SCRAPE_TIMEOUT, answer(stream, &*render)).await);
                        });
                    }
                    Err(_out_of_descriptors) => sleep(SCRAPE_TIMEOUT).await,
                }
            }
        });
    }
}

/// Answers one HTTP request with the metrics, whatever path it asks for.
async fn answer(mut stream: TcpStream, render: impl Fn() -> String) -> io::Result<()> {
    let mut request = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
    while request.next_line().await?.is_some_and(|line| !line.is_empty()) {}
    let body = render();
    let response = format!(
        "HTTP/1.1 200 OK\r\nContent-Type: text/plain; version=0.0.4\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}
