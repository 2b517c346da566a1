//! Replays a recorded gateway to a real worker: replay RECORD STORE TURNS
#![allow(unsafe_code, missing_docs)]
use cofit_site::worker::messages::*;
use cofit_transport::*;
use std::sync::{Arc, Mutex};
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
struct D(Mutex<Option<std::os::unix::net::UnixStream>>);
impl Dial for D {
    fn dial(
        &self,
        _: &str,
        peer: cofit_masking::PublicKey,
    ) -> futures::future::BoxFuture<'static, std::io::Result<Link>> {
        let s = self.0.lock().unwrap().take().unwrap();
        Box::pin(async move { Ok(Link::over(tokio::net::UnixStream::from_std(s)?, peer)) })
    }
}
fn cpu() -> f64 {
    let [all, own] =
        [libc::CLOCK_PROCESS_CPUTIME_ID, libc::CLOCK_THREAD_CPUTIME_ID].map(|c| unsafe {
            let mut t = std::mem::zeroed();
            libc::clock_gettime(c, &mut t);
            t.tv_sec as f64 + 1e-9 * t.tv_nsec as f64
        });
    all - own
}
#[tokio::main(flavor = "current_thread")]
async fn main() {
    let a = Vec::from_iter(std::env::args());
    let bytes = std::fs::read(&a[1]).unwrap();
    let (near, far) = std::os::unix::net::UnixStream::pair().unwrap();
    near.set_nonblocking(true).unwrap();
    far.set_nonblocking(true).unwrap();
    let key = cofit_masking::Identity::generate().public();
    let worker = cofit_site::worker::Worker {
        name: "w".into(),
        gateway_address: "".into(),
        gateway_key: key,
        store: a[2].clone().into(),
        scratch: Some("/nonexistent/x".into()),
        importer: None,
        threads: 1,
        memory_bytes: 3 << 30,
    };
    std::thread::Builder::new()
        .name("worker".into())
        .spawn(move || {
            let rt = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()
                .unwrap();
            rt.block_on(rt.spawn(worker.run(Arc::new(D(Mutex::new(Some(far)))))))
        })
        .unwrap();
    let mut link = Link::over(tokio::net::UnixStream::from_std(near).unwrap(), key);
    handshake(&mut link, None).await.unwrap();
    link.receiver.recv::<WorkerHello>().await.unwrap();
    let mut times = vec![];
    for turn in 0..=a[3].parse().unwrap() {
        let (mut rest, mut flying, mut hash, start, mut rows, mut size) =
            (&bytes[..], 0, 0u64, cpu(), [0usize; 5], 0);
        while !rest.is_empty() || flying > 0 {
            if flying >= 4 || rest.is_empty() {
                let r = link.receiver.recv::<WorkerResponse>().await.unwrap();
                size += link.receiver.last_frame_bytes();
                let d = format!("{}", cofit_core::Digest::of("x", &r.outputs.unwrap()));
                hash = hash.wrapping_add(u64::from_str_radix(&d[..8], 16).unwrap());
                flying -= 1;
                continue;
            }
            let d =
                cofit_core::decode::decode_first::<ToWorker>(rest, usize::MAX / 2).ok().unwrap();
            rest = d.rest;
            match &d.value {
                ToWorker::Keep(..) if turn == 0 => {}
                ToWorker::Fit(_, _, _, tasks) => {
                    flying += 1;
                    rows[4] += 1;
                    for t in tasks {
                        let k = format!("{:?}", std::mem::discriminant(t.task.work()));
                        let k = match &k[13..14] {
                            "0" => 0,
                            "4" => 1,
                            "5" => 2,
                            _ => 3,
                        };
                        rows[k] += t.task.variants().len();
                    }
                }
                _ => continue,
            }
            link.sender.send(&d.value);
        }
        if turn == 0 {
            eprintln!(
                "{}",
                std::fs::read_to_string("/proc/self/io").unwrap().lines().next().unwrap()
            );
            println!("hash {hash:x} rows {rows:?} bytes/row {}", size / rows[0]);
        } else {
            times.push(1e6 * (cpu() - start) / rows[0] as f64);
        }
    }
    times.sort_by(f64::total_cmp);
    println!("us a row: best {:.3} median {:.3}", times[0], times[times.len() / 2]);
    std::process::exit(0);
}
