//! Runs SQLite in helper processes, which hold its file locks on a coordinator's behalf.
//!
//! A file lock cannot be taken from a paused process, so a coordinator that was paused in the
//! middle of a commit would block all the others. A helper reads a whole request before it takes a
//! lock, and releases the lock before it answers. It therefore never holds a lock while it waits
//! for its coordinator. If the helper itself is paused within a request, as when its whole container is
//! frozen, a timer of the kernel kills it. SQLite treats that as a crash, and the next call starts another.

use cofit_core::LedgerPosition;
use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use nix::sys::signal::{SigEvent, SigevNotify, Signal};
use nix::sys::timer::{Expiration, Timer, TimerSetTimeFlags};
use nix::time::ClockId;
use tokio::sync::{mpsc, oneshot};

use super::database::SqliteDatabase;
use super::{SqliteRequest, decode, encode};
use crate::{LedgerError, Result};

const HELPER_ARGUMENT: &str = "--keep-ledger";
const MAX_QUEUED_CALLS: usize = 256;
/// The time allowed for one call. It exceeds the longest wait for SQLite's lock, so that it only
/// ends calls to a disk that hangs.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a helper may be paused within a request. PostgreSQL gives an idle transaction as long.
const MAX_PAUSE: Duration = Duration::from_secs(5);

/// Whether this program has called [`run_helper_if_asked`], and so can be started as a helper.
static CAN_START_HELPERS: AtomicBool = AtomicBool::new(false);

/// Serves ledger requests and exits, if this process was started as a SQLite helper.
///
/// Call it first in `main`. In any other process it returns, and lets
/// [`SqliteLedger`](crate::SqliteLedger) start copies of this program as helpers. Without it, the
/// calling process holds SQLite's locks itself, and blocks other writers while it is paused.
pub fn run_helper_if_asked() {
    let mut arguments = std::env::args_os().skip(1);
    if let (Some(first), Some(directory)) = (arguments.next(), arguments.next())
        && first == HELPER_ARGUMENT
    {
        // This returns when a pipe breaks, which means that the coordinator has exited.
        let _ = serve_requests(SqliteDatabase::new(directory.into()));
        std::process::exit(0);
    }
    CAN_START_HELPERS.store(true, Ordering::Relaxed);
}

/// Runs each request on a second thread. This one puts off the timer meanwhile, so that a slow disk
/// does not pass for a pause.
fn serve_requests(mut database: SqliteDatabase) -> io::Result<()> {
    let kill = SigevNotify::SigevSignal { signal: Signal::SIGKILL, si_value: 0 };
    let mut timer = Timer::new(ClockId::CLOCK_MONOTONIC, SigEvent::new(kill))?;
    let mut kill_after = |delay: Option<Duration>| {
        timer.set(Expiration::OneShot(delay.unwrap_or_default().into()), TimerSetTimeFlags::empty())
    };
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    std::thread::scope(|scope| {
        let ((requests, queued), (answered, answers)) = (channel(), channel());
        std::thread::Builder::new().spawn_scoped(scope, move || {
            queued
                .iter()
                .try_for_each(|(known, request)| answered.send(database.answer(known, request)))
        })?;
        loop {
            let request = decode(&read_frame(&mut input)?).map_err(io::Error::other)?;
            kill_after(Some(MAX_PAUSE))?;
            requests.send(request).map_err(io::Error::other)?;
            let answer = loop {
                match answers.recv_timeout(MAX_PAUSE / 10) {
                    Err(RecvTimeoutError::Timeout) => kill_after(Some(MAX_PAUSE))?,
                    answer => break answer.map_err(io::Error::other)?,
                }
            };
            kill_after(None)?;
            write_frame(&mut output, &answer)?;
        }
    })
}

struct QueuedCall {
    acknowledged: LedgerPosition,
    request: SqliteRequest,
    reply: oneshot::Sender<Vec<u8>>,
}

/// A queue of requests that one thread runs in turn, in a helper process if possible.
pub(super) struct RequestQueue(mpsc::Sender<QueuedCall>);

impl RequestQueue {
    pub(super) fn start(directory: PathBuf) -> io::Result<Self> {
        let (sender, mut calls) = mpsc::channel::<QueuedCall>(MAX_QUEUED_CALLS);
        let mut database = SqliteDatabase::new(directory.clone());
        let (mut helper, mut waiting) = (None, VecDeque::new());
        std::thread::Builder::new().name("ledger".into()).spawn(move || {
            while let Some(QueuedCall { acknowledged, request, reply }) =
                next_call(&mut calls, &mut waiting)
            {
                if reply.is_closed() {
                    continue;
                }
                let _ = reply.send(if CAN_START_HELPERS.load(Ordering::Relaxed) {
                    forward(&mut helper, &directory, &encode(&(acknowledged, request)))
                } else {
                    database.answer(acknowledged, request)
                });
            }
        })?;
        Ok(Self(sender))
    }

    /// Runs a request, and returns its postcard-encoded `Result`.
    pub(super) async fn call(
        &self,
        acknowledged: LedgerPosition,
        request: SqliteRequest,
    ) -> Result<Vec<u8>> {
        let (reply, answer) = oneshot::channel();
        let call = async {
            self.0.send(QueuedCall { acknowledged, request, reply }).await.ok()?;
            answer.await.ok()
        };
        let answer = tokio::time::timeout(CALL_TIMEOUT, call).await.ok().flatten();
        answer.ok_or_else(|| LedgerError::Unavailable("its disk does not answer".into()))
    }
}

/// Waits for the call whose turn it is. A confirmation goes first, since every answer to an analyst waits for one, and
/// a slow disk may have a minute of other writes ahead of it. Each caller awaits its calls, so their order is free.
fn next_call(
    calls: &mut mpsc::Receiver<QueuedCall>,
    waiting: &mut VecDeque<QueuedCall>,
) -> Option<QueuedCall> {
    if waiting.is_empty() {
        waiting.push_back(calls.blocking_recv()?);
    }
    while waiting.len() < MAX_QUEUED_CALLS
        && let Ok(call) = calls.try_recv()
    {
        waiting.push_back(call);
    }
    let is_confirmation = |call: &QueuedCall| matches!(call.request, SqliteRequest::Confirm { .. });
    waiting.remove(waiting.iter().position(is_confirmation).unwrap_or(0))
}

/// Sends a request to the helper in `slot`, starting one if necessary. A helper that fails is
/// dropped, so that the next call starts another.
fn forward(slot: &mut Option<HelperProcess>, directory: &Path, request: &[u8]) -> Vec<u8> {
    let answer =
        slot.take().map_or_else(|| HelperProcess::start(directory), Ok).and_then(|mut helper| {
            let answer = helper.ask(request)?;
            *slot = Some(helper);
            Ok(answer)
        });
    answer.unwrap_or_else(|error| {
        let reason = format!("the helper process for {} failed: {error}", directory.display());
        encode(&Err::<(), _>(LedgerError::Unavailable(reason)))
    })
}

/// A child process that runs requests on the database. Dropping this kills it.
struct HelperProcess(Child);

impl HelperProcess {
    fn start(directory: &Path) -> io::Result<Self> {
        // This link leads to the running program even after an upgrade has replaced its file.
        let running = PathBuf::from("/proc/self/exe");
        let program = if running.exists() { running } else { std::env::current_exe()? };
        Command::new(program)
            .arg0("cofit-ledger-helper")
            .arg(HELPER_ARGUMENT)
            .arg(directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0) // Ctrl-Z stops the parent's whole process group.
            .spawn()
            .map(Self)
    }

    fn ask(&mut self, request: &[u8]) -> io::Result<Vec<u8>> {
        write_frame(self.0.stdin.as_mut().expect("piped"), request)?;
        read_frame(self.0.stdout.as_mut().expect("piped"))
    }
}

impl Drop for HelperProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn write_frame(pipe: &mut impl Write, frame: &[u8]) -> io::Result<()> {
    pipe.write_all(&(frame.len() as u64).to_le_bytes())?;
    pipe.write_all(frame)?;
    pipe.flush()
}

fn read_frame(pipe: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 8];
    pipe.read_exact(&mut length)?;
    let (length, mut frame) = (u64::from_le_bytes(length), Vec::new());
    if pipe.take(length).read_to_end(&mut frame)? as u64 != length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(frame)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confirmation_goes_before_the_writes_that_wait() {
        let ((sender, mut calls), mut waiting) = (mpsc::channel(4), VecDeque::new());
        let begin = SqliteRequest::BeginTerm;
        for request in [begin(1), begin(2), SqliteRequest::Confirm { witnessed: 3 }, begin(4)] {
            let (acknowledged, reply) = (LedgerPosition::default(), oneshot::channel().0);
            assert!(sender.try_send(QueuedCall { acknowledged, request, reply }).is_ok());
        }
        drop(sender);
        let order =
            std::iter::from_fn(|| next_call(&mut calls, &mut waiting)).map(|call| {
                match call.request {
                    SqliteRequest::BeginTerm(number)
                    | SqliteRequest::Confirm { witnessed: number } => number,
                    _ => 0,
                }
            });
        assert_eq!(Vec::from_iter(order), [3, 1, 2, 4]);
    }
}
