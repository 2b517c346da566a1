//! The entry point of the `cofit` program. All of its code is in the library of the same name.

use cofit_core::allocation::CountingAllocator;
use mimalloc::MiMalloc;

/// A batch takes and frees thousands of buffers of many sizes, on several threads. With the C library's
/// allocator that took a third of a gateway's time: see `journal/row-cost.md`.
#[global_allocator]
static ALLOCATOR: CountingAllocator<MiMalloc> = CountingAllocator(MiMalloc);

fn main() -> std::process::ExitCode {
    cofit::main()
}
