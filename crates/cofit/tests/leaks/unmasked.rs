//! Runs the same gateways, from the same settings, on one thread of the test with their pairwise
//! masks off, and collects the plaintext vectors that they record.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use cofit::config::{GatewayConfig, Loaded};
use cofit_core::defence::{self, Defence, PlaintextVector};
use cofit_transport::{TlsDialer, listen, spawn};
use tokio::sync::{mpsc, oneshot};

/// A gateway's settings, whether it should run, and a sender that is dropped once that is done.
type GatewayCommand = (PathBuf, bool, oneshot::Sender<()>);

pub(crate) struct UnmaskedGateways {
    commands: mpsc::UnboundedSender<GatewayCommand>,
    thread: JoinHandle<Vec<PlaintextVector>>,
}

impl UnmaskedGateways {
    pub(crate) fn new() -> Self {
        let (commands, mut inbox) = mpsc::unbounded_channel::<GatewayCommand>();
        let thread = std::thread::spawn(move || {
            defence::remove(Some(Defence::PairMasks));
            defence::take_plaintexts();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            runtime.unwrap().block_on(async {
                let mut running = BTreeMap::new();
                while let Some((settings, is_to_run, _done)) = inbox.recv().await {
                    running.remove(&settings);
                    running.extend(is_to_run.then(|| (settings.clone(), spawn(gateway(settings)))));
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
            defence::take_plaintexts()
        });
        Self { commands, thread }
    }

    pub(crate) fn set_running(&self, settings: PathBuf, is_to_run: bool) {
        let (done, wait) = oneshot::channel();
        self.commands.send((settings, is_to_run, done)).unwrap();
        drop(wait.blocking_recv());
    }

    pub(crate) fn plaintexts(self) -> Vec<PlaintextVector> {
        drop(self.commands);
        self.thread.join().unwrap()
    }
}

async fn gateway(settings: PathBuf) {
    let config = Loaded::<GatewayConfig>::read(&settings).unwrap();
    let gateway = cofit::node::configured_gateway(&config).unwrap();
    let identity = (*gateway.membership.identity.get()).clone();
    let workers = listen(&config.settings.listen, identity.clone(), Arc::new(|_| true)).await;
    let Err(error) = gateway.run(Arc::new(TlsDialer::new(identity)), workers.unwrap()).await;
    panic!("{error}");
}
