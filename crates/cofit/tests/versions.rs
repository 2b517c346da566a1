//! Checks that each role, on meeting another protocol version, says so and says what to do.

use std::io::{BufRead, BufReader, Read};
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use cofit_core::{Digest, DisclosureThresholds, PROTOCOL_VERSION};
use cofit_masking::Identity;
use cofit_protocol::{Charter, Coordinator, Member};
use cofit_transport::{Dial, Link, Listener, TlsDialer};
use tempfile::TempDir;

const NEWER: u32 = PROTOCOL_VERSION + 1;
/// Ends a test that hangs. It is far longer than any step takes.
const HANG_TIMEOUT: Duration = Duration::from_secs(300);

fn identity(name: &str) -> Identity {
    Identity::from_seed(Digest::of("test", &name).0)
}

/// Acts as a future release, of which only the first frame is known.
async fn greet_as_newer(mut link: Link) {
    link.sender.send(&(NEWER, None::<Digest>));
    while link.receiver.recv::<(u32, Option<Digest>)>().await.is_ok() {}
}

/// Writes every role's settings. Both the coordinator and the workers' gateway are at `address`.
fn consortium(address: &str) -> TempDir {
    let member = |name: &str| Member::new(name, identity(name).public());
    let hub = identity("hub").public();
    let charter = Charter {
        name: "test".into(),
        registered: Vec::new(),
        scores: Vec::new(),
        approvers: Vec::new(),
        groups: vec![["a", "b", "c"].into_iter().map(Into::into).collect()],
        rules: DisclosureThresholds::default(),
        sites: ["a", "b", "c"].map(member).into(),
        analysts: vec![member("ada")],
        coordinators: vec![Coordinator::new("hub", address, hub)],
        custodian: None,
    };
    let settings = |key: &str, rest: &str| format!("charter = 'charter'\nkey = '{key}'\n{rest}");
    let gateway = "state_dir = 'state'\nhistory_dir = 'history'\nlisten = '127.0.0.1:0'\n\
                   worker_keys = []\nphenotypes = 'none'";
    let files = [
        ("charter", charter.to_toml()),
        ("analyst", settings("ada", "")),
        ("coordinator", settings("hub", &format!("listen = '{address}'\nledger = 'ledger'"))),
        ("gateway", settings("a", gateway)),
        ("worker", format!("key = 'a'\ngateway = '{address}'\ngateway_key = '{hub}'\nstore = 's'")),
    ];
    let directory = tempfile::tempdir().unwrap();
    for (name, text) in files {
        std::fs::write(directory.path().join(name), text).unwrap();
    }
    for name in ["a", "ada", "hub"] {
        identity(name).save(&directory.path().join(name)).unwrap();
    }
    directory
}

/// A child process that is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// Runs a command, and checks and returns its first line about protocol versions.
async fn version_error(directory: PathBuf, words: &str) -> String {
    let (output, into) = std::io::pipe().unwrap();
    let child = Command::new(env!("CARGO_BIN_EXE_cofit"))
        .args(words.split(' '))
        .current_dir(directory)
        .stdin(Stdio::null())
        .stdout(into.try_clone().unwrap())
        .stderr(into)
        .spawn();
    let _running = Running(child.unwrap());
    let reading = tokio::task::spawn_blocking(move || {
        let mut lines = BufReader::new(output.take(1 << 20)).lines().map_while(Result::ok);
        lines.find(|line| line.contains("protocol version")).unwrap_or_default()
    });
    let line = tokio::time::timeout(HANG_TIMEOUT, reading).await.unwrap().unwrap();
    let expected = format!(
        "protocol version {NEWER} and this node version {PROTOCOL_VERSION}; install the same"
    );
    assert!(line.contains(&expected), "`cofit {words}` said {line:?}");
    line
}

#[tokio::test]
async fn those_who_dial_a_newer_release_say_so() {
    let listener = Listener::bind("127.0.0.1:0").await.unwrap();
    let directory = consortium(&listener.address().unwrap().to_string());
    let mut arrivals = listener.serve(identity("hub"), Arc::new(|_| true));
    tokio::spawn(async move {
        while let Some(link) = arrivals.recv().await {
            tokio::spawn(greet_as_newer(link));
        }
    });
    for words in [
        "scan list --profile analyst",
        "doctor analyst",
        "gateway --config gateway",
        "worker --config worker",
    ] {
        version_error(directory.path().into(), words).await;
    }
}

#[tokio::test]
async fn a_coordinator_names_the_site_that_runs_a_newer_release() {
    // A loopback address of its own, so that no other test can take the port meanwhile.
    let address = Listener::bind("127.0.0.77:0").await.unwrap().address().unwrap().to_string();
    let directory = consortium(&address);
    tokio::spawn(async move {
        loop {
            let dialled = TlsDialer::new(identity("b")).dial(&address, identity("hub").public());
            match dialled.await {
                Ok(link) => greet_as_newer(link).await,
                Err(_not_yet) => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    });
    let line = version_error(directory.path().into(), "coordinator --config coordinator").await;
    assert!(line.contains("site b"), "{line}");
}
