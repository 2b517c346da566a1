use cofit_genotypes::*;
use cofit_masking::Identity;
use cofit_transport::*;
use std::sync::Arc;
#[global_allocator]
static A: mimalloc::MiMalloc = mimalloc::MiMalloc;
fn cpu() -> f64 {
    let mut t = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    #[allow(unsafe_code)]
    unsafe {
        libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut t)
    };
    t.tv_sec as f64 + t.tv_nsec as f64 / 1e9
}
fn rt() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap()
}
fn main() {
    #[allow(unsafe_code)]
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1_usize, 0_usize, 0_usize, 0_usize);
    }
    let args = Vec::from_iter(std::env::args());
    let step: usize = args[2].parse().unwrap();
    let store = Arc::new(Store::open(args[1].as_ref()).unwrap());
    let (id, s) = (Identity::generate(), store.clone());
    let key = id.public();
    let chunks = store.inventory().chunks.clone();
    let c2 = chunks.clone();
    let borrower = std::thread::spawn(move || {
        rt().block_on(async move {
            let mut links = listen("127.0.0.1:7777", id, Arc::new(|_: &_| true)).await.unwrap();
            let mut link = links.recv().await.unwrap();
            let (t, mut bytes) = (cpu(), 0);
            for &c in &c2 {
                let mut chunk = None;
                for _ in (0..128).step_by(step) {
                    let p: ChunkPiece = link.receiver.recv().await.unwrap();
                    chunk = Some(s.adopt_piece(c, chunk, &p).unwrap());
                    link.sender.send(&());
                }
                bytes += chunk.unwrap().size_bytes();
            }
            let used = cpu() - t;
            tokio::time::sleep(std::time::Duration::from_millis(2000)).await;
            (used, bytes)
        })
    });
    std::thread::sleep(std::time::Duration::from_millis(200));
    let lender = rt().block_on(async {
        let mut link =
            TlsDialer::new(Identity::generate()).dial("127.0.0.1:7777", key).await.unwrap();
        let t = cpu();
        for &(c, _) in &chunks {
            let mut open = 0;
            for v in (c * 128..c * 128 + 128).step_by(step) {
                link.sender.send(&store.export_piece(c, v..v + step as u32).unwrap());
                open += 1;
                if open == 3 {
                    link.receiver.recv::<()>().await.unwrap();
                    open -= 1;
                }
            }
            for _ in 0..open {
                link.receiver.recv::<()>().await.unwrap();
            }
            tokio::time::sleep(std::time::Duration::from_millis(1200)).await;
        }
        cpu() - t
    });
    let (b, bytes) = borrower.join().unwrap();
    println!(
        "step {step}: {:.1} MB a chunk; ns a byte: lender {:.2}, borrower {:.2}",
        bytes as f64 / 1e6 / chunks.len() as f64,
        lender * 1e9 / bytes as f64,
        b * 1e9 / bytes as f64
    );
}
