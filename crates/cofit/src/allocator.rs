//! Tunes the GNU C library's allocator for a gateway. With another C library it does nothing.
//!
//! A gateway plans scans on many short-lived threads. By default each gets an arena of its own, and
//! what is freed in one arena is neither reused by the others nor returned to the system.
//! `journal/planning-cost.md` has the measurements.

// The allocator's settings have no safe interface.
#![allow(unsafe_code)]

/// Makes all threads share a few arenas, and starts a thread that returns their free pages to the
/// system. It must be called before the process starts other threads.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub(crate) fn limit_retained_memory() {
    /// The most arenas. Tuned: there is one for each of a gateway's usual runtime threads.
    const MAX_ARENAS: libc::c_int = 4;
    /// A busy gateway keeps its free pages up to this size, which is half of what it may need. Returning
    /// them and faulting them in again took a sixth of its time.
    const MAX_UNTRIMMED_BYTES: usize = 1 << 30;
    /// How often free pages are returned, if they are.
    const TRIM_INTERVAL: std::time::Duration = std::time::Duration::from_secs(5);

    /// Smaller blocks come from the arenas, whose free pages only that thread returns. A batch takes and
    /// frees megabytes in each round, and would otherwise fault them in each time.
    const MIN_MAPPED_BYTES: libc::c_int = 32 << 20;

    // SAFETY: the calls take no pointers, and no other thread is allocating yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, MAX_ARENAS);
        libc::mallopt(libc::M_MMAP_THRESHOLD, MIN_MAPPED_BYTES);
        libc::mallopt(libc::M_TOP_PAD, 2 * MIN_MAPPED_BYTES);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 2 * MIN_MAPPED_BYTES);
    }
    std::thread::spawn(|| {
        loop {
            let before = cpu_time();
            std::thread::sleep(TRIM_INTERVAL);
            let is_idle = cpu_time() - before < TRIM_INTERVAL / 20;
            if is_idle || resident_bytes().is_none_or(|bytes| bytes > MAX_UNTRIMMED_BYTES) {
                // SAFETY: the call takes no pointers, and locks each arena while it works on it.
                unsafe { libc::malloc_trim(0) };
            }
        }
    });
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn cpu_time() -> std::time::Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.try_into().unwrap_or_default()
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

/// Does nothing, because other allocators have no such settings.
#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub(crate) fn limit_retained_memory() {}
