//! The same gateways, from the same settings, on one thread of the test and without their masks.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use cofit::config::{GatewayConfig, Loaded};
use cofit_core::defence::{self, Defence, PlaintextVector};
use cofit_transport::{TlsDialer, listen, spawn};
use tokio::sync::{mpsc, oneshot};

/// A gateway's settings, whether it is to run, and who waits to hear that it does or does not.
type Order = (PathBuf, bool, oneshot::Sender<()>);

pub struct Twins {
    orders: mpsc::UnboundedSender<Order>,
    thread: JoinHandle<Vec<PlaintextVector>>,
}

impl Twins {
    pub fn new() -> Self {
        let (orders, mut inbox) = mpsc::unbounded_channel::<Order>();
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
        Self { orders, thread }
    }

    pub fn set_running(&self, settings: PathBuf, is_to_run: bool) {
        let (done, wait) = oneshot::channel();
        self.orders.send((settings, is_to_run, done)).unwrap();
        drop(wait.blocking_recv());
    }

    pub fn plaintexts(self) -> Vec<PlaintextVector> {
        drop(self.orders);
        self.thread.join().unwrap()
    }
}

async fn gateway(settings: PathBuf) {
    let config = Loaded::<GatewayConfig>::read(&settings).unwrap();
    let gateway = cofit::node::configured_gateway(&config).unwrap();
    let identity = gateway.identity.clone();
    let workers = listen(&config.settings.listen, identity.clone(), Arc::new(|_| true)).await;
    let Err(error) = gateway.run(Arc::new(TlsDialer::new(identity)), workers.unwrap()).await;
    panic!("{error}");
}
