//! Has the allocator return freed memory to the system at once, while a worker is near its limit.
//!
//! The allocator usually keeps freed pages for some seconds, which saves their page faults. A hard limit counts
//! them too, and they can be as many as those in use.

use std::ffi::c_long;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use mimalloc::sys::mi_option_purge_delay;

/// A worker that needs less than one part in this many of its memory is not worth a look before each step.
const CALM_PARTS: usize = 8;

/// Chooses how soon the allocator purges. That changes only the resident memory and the speed.
pub(crate) struct Purging {
    memory_bytes: usize,
    status: Option<File>,
    usual_delay: c_long,
    is_immediate: AtomicBool,
}

impl Purging {
    /// Starts with the allocator's own delay, for a worker that has `memory_bytes`.
    pub(crate) fn new(memory_bytes: usize) -> Self {
        Self {
            memory_bytes,
            status: File::open("/proc/self/status").ok(),
            usual_delay: mimalloc::option_get(mi_option_purge_delay),
            is_immediate: false.into(),
        }
    }

    /// Makes purging immediate if the work that has just been admitted needs that.
    pub(crate) fn prepare_for(&self, allocated_bytes: usize, reserved_bytes: usize) {
        let is_calm = allocated_bytes + reserved_bytes < self.memory_bytes / CALM_PARTS;
        if !is_calm && !self.is_immediate.load(Relaxed) {
            self.review(reserved_bytes);
        }
    }

    /// Chooses again. Work that grows its buffers frees as much as it has reserved.
    pub(crate) fn review(&self, reserved_bytes: usize) {
        let is_near =
            self.resident_bytes().is_none_or(|it| it + 2 * reserved_bytes > self.memory_bytes);
        if self.is_immediate.swap(is_near, Relaxed) != is_near {
            mimalloc::option_set(mi_option_purge_delay, if is_near { 0 } else { self.usual_delay });
            mimalloc::collect(is_near);
        }
    }

    fn resident_bytes(&self) -> Option<usize> {
        let mut text = [0; 4096];
        let length = self.status.as_ref()?.read_at(&mut text, 0).ok()?;
        let rest = str::from_utf8(&text[..length]).ok()?.split_once("VmRSS:")?.1;
        Some(rest.split_whitespace().next()?.parse::<usize>().ok()? << 10)
    }
}
