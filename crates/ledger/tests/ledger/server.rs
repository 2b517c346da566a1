//! Starts a private PostgreSQL server for one test.

use std::path::Path;

use tempfile::TempDir;
use tokio_postgres::{Client, NoTls};

use crate::{free_ports, shell};

/// Finds Debian's binaries, and drops root, which PostgreSQL refuses to run as.
const PRELUDE: &str = r#"
    PATH=$PATH:$(ls -d /usr/lib/postgresql/*/bin | sort -V | tail -1)
    cd "$1"
    owned() { if ((EUID)); then "$@"; else setpriv --reuid nobody "$@"; fi; }
"#;

pub(crate) struct Server {
    directory: TempDir,
    pub port: u16,
}

impl Server {
    pub(crate) fn start() -> Self {
        Self::start_with("--data-checksums")
    }

    /// Starts a server with these options of `initdb`.
    pub(crate) fn start_with(options: &str) -> Self {
        let server = Self { directory: tempfile::tempdir().unwrap(), port: free_ports(1) };
        server.run(&format!(
            r#"((EUID)) || chown nobody .
            owned initdb --no-sync {options} -A trust -U cofit --locale C data
            printf "port = $2 \n unix_socket_directories = '' \n fsync = off \n" >>data/postgresql.conf"#,
        ));
        server.restart("");
        server
    }

    /// Runs `script` in the server's directory while the server is down after a crash.
    pub(crate) fn restart(&self, script: &str) {
        self.run(&format!(
            "owned pg_ctl -D data -m immediate stop || true\n{script}\nowned pg_ctl -D data -l log start"
        ));
    }

    pub(crate) fn run(&self, script: &str) -> String {
        shell(&format!("{PRELUDE}{script}"), &[&self.path(), &self.port.to_string()])
    }

    pub(crate) fn path(&self) -> &Path {
        self.directory.path()
    }

    pub(crate) fn url(&self) -> String {
        format!("postgres://cofit@127.0.0.1:{}/postgres", self.port)
    }

    pub(crate) async fn client(&self) -> Client {
        let (client, connection) = tokio_postgres::connect(&self.url(), NoTls).await.unwrap();
        tokio::spawn(connection);
        client
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.run("owned pg_ctl -D data -m immediate stop");
    }
}
