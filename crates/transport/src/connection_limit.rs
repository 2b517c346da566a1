//! Bounds the connections that unauthenticated clients can hold open on a port.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::{AbortOnDrop, spawn};

/// Runs one task for each connection, up to a limit.
///
/// At the limit, a new connection replaces an old one instead of waiting. Otherwise a few idle
/// sockets would block the port for everybody, which is the Slowloris attack.
pub struct ConnectionLimit {
    max_connections: usize,
    /// The connections' tasks, oldest first.
    open: VecDeque<(AbortOnDrop<()>, ConnectionUse)>,
}

/// Records whether a connection has sent a whole request. Those that have not are closed first.
#[derive(Clone, Default)]
pub struct ConnectionUse(Arc<AtomicBool>);

impl ConnectionUse {
    /// Notes that the connection has sent a request.
    pub fn mark(&self) {
        self.0.store(true, Relaxed);
    }
}

impl ConnectionLimit {
    /// Creates a limit with no connections. Dropping it closes all of them.
    pub fn new(max_connections: usize) -> Self {
        Self { max_connections, open: VecDeque::new() }
    }

    /// Spawns the task that serves a new connection, and closes an old one if there is no room.
    pub fn serve<F>(&mut self, task: impl FnOnce(ConnectionUse) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.open.retain(|(task, _)| !task.is_finished());
        if self.open.len() >= self.max_connections {
            let idle = self.open.iter().position(|(_, used)| !used.0.load(Relaxed));
            self.open.remove(idle.unwrap_or(0));
        }
        let used = ConnectionUse::default();
        self.open.push_back((spawn(task(used.clone())), used));
    }
}
