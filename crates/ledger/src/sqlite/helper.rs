//! Keepers: child processes that hold SQLite's locks on a coordinator's behalf.
//!
//! Nothing can take a file lock from a paused process, so a coordinator stopped in the middle of a
//! commit would stop all the others. A keeper reads a whole request before it takes a lock and
//! lets go before it answers, so it is never waiting for its coordinator while it holds one.

use cofit_core::LedgerPosition;
use std::io::{self, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};

use super::Request;
use super::database::Database;
use crate::{LedgerError, Result};

const KEEPER_ARGUMENT: &str = "--keep-ledger";
const QUEUED_CALLS: usize = 256;
/// Longer than a call may wait for the lock, so it only ends calls to a disk that hangs.
const CALL_DEADLINE: Duration = Duration::from_secs(120);

static PROGRAM_CAN_KEEP: AtomicBool = AtomicBool::new(false);

/// Call this first in `main`. In a keeper it never returns. Anywhere else it lets the embedded
/// ledger start keepers from this program; without it, the calling process holds the locks itself.
pub fn run_helper_if_asked() {
    let mut arguments = std::env::args_os().skip(1);
    if let (Some(first), Some(directory)) = (arguments.next(), arguments.next())
        && first == KEEPER_ARGUMENT
    {
        // The only way out is a broken pipe, which means that the coordinator has gone.
        let _ = keep(Database::new(directory.into()));
        std::process::exit(0);
    }
    PROGRAM_CAN_KEEP.store(true, Ordering::Relaxed);
}

fn keep(mut database: Database) -> io::Result<()> {
    let (mut requests, mut answers) = (io::stdin().lock(), io::stdout().lock());
    loop {
        let frame = read_frame(&mut requests)?;
        let (acknowledged, request) = decode(&frame).map_err(io::Error::other)?;
        write_frame(&mut answers, &database.answer(acknowledged, request))?;
    }
}

struct Call {
    acknowledged: LedgerPosition,
    request: Request,
    reply: oneshot::Sender<Vec<u8>>,
}

/// A thread that runs requests one at a time.
pub struct Lane(mpsc::Sender<Call>);

impl Lane {
    pub fn start(directory: PathBuf) -> io::Result<Self> {
        let (sender, mut calls) = mpsc::channel::<Call>(QUEUED_CALLS);
        let mut database = Database::new(directory.clone());
        let mut helper = None;
        std::thread::Builder::new().name("ledger".into()).spawn(move || {
            while let Some(Call { acknowledged, request, reply }) = calls.blocking_recv() {
                if reply.is_closed() {
                    continue;
                }
                let _ = reply.send(if PROGRAM_CAN_KEEP.load(Ordering::Relaxed) {
                    forward(&mut helper, &directory, &encode(&(acknowledged, request)))
                } else {
                    database.answer(acknowledged, request)
                });
            }
        })?;
        Ok(Self(sender))
    }

    /// The answer is an encoded `Result`.
    pub async fn call(&self, acknowledged: LedgerPosition, request: Request) -> Result<Vec<u8>> {
        let (reply, answer) = oneshot::channel();
        let call = async {
            self.0.send(Call { acknowledged, request, reply }).await.ok()?;
            answer.await.ok()
        };
        let answer = tokio::time::timeout(CALL_DEADLINE, call).await.ok().flatten();
        answer.ok_or_else(|| LedgerError::Unavailable("its disk does not answer".into()))
    }
}

/// A keeper that fails is dropped, and the next call starts another.
fn forward(slot: &mut Option<HelperProcess>, directory: &Path, request: &[u8]) -> Vec<u8> {
    let answer =
        slot.take().map_or_else(|| HelperProcess::start(directory), Ok).and_then(|mut helper| {
            let answer = helper.ask(request)?;
            *slot = Some(helper);
            Ok(answer)
        });
    answer.unwrap_or_else(|error| {
        let reason = format!("the process that keeps {} failed: {error}", directory.display());
        encode(&Err::<(), _>(LedgerError::Unavailable(reason)))
    })
}

struct HelperProcess(Child);

impl HelperProcess {
    fn start(directory: &Path) -> io::Result<Self> {
        // This link leads to the running program even after an upgrade has replaced its file.
        let running = PathBuf::from("/proc/self/exe");
        let program = if running.exists() { running } else { std::env::current_exe()? };
        Command::new(program)
            .arg0("cofit-ledger-keeper")
            .arg(KEEPER_ARGUMENT)
            .arg(directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0) // Ctrl-Z stops a whole group.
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

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our own types serialise")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| LedgerError::Unavailable(format!("a garbled message: {error}")))
}
