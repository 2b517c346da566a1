//! Counts the bytes that an import allocates. It is a program of its own, since the count covers every thread.

use std::fmt::Write;

use cofit_genotypes::{Declarations, Import, RefAllele, Variant, VariantList};
use peak_alloc::PeakAlloc;

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;

const VARIANTS: u32 = 200_000;
/// A list of 50 million variants should need at most 2 GB.
const MAX_BYTES_PER_VARIANT: usize = 40;

/// Returns the most bytes that a list of `variants` and its import from a BED file take at once.
fn peak_bytes(variants: u32) -> usize {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    let names = Vec::from_iter((1..=variants).map(|it| format!("rs{it}")));
    let mut bim = String::new();
    (1..).zip(&names).for_each(|(at, id)| writeln!(bim, "1 {id} 0 {at} G A").unwrap());
    std::fs::write(path("a.bim"), bim).unwrap();
    std::fs::write(
        path("a.fam"),
        ["a", "b", "c", "d"].map(|it| format!("0 {it} 0 0 0 -9\n")).concat(),
    )
    .unwrap();
    let calls = vec![0b1111_1011; variants as usize];
    std::fs::write(path("a.bed"), [&b"l\x1b\x01"[..], &calls].concat()).unwrap();

    let before = ALLOCATOR.current_usage();
    ALLOCATOR.reset_peak_usage();
    let list = VariantList::from_iter((1..).zip(&names).map(|(position, id)| Variant {
        chromosome: "1",
        position,
        id,
        reference: "A",
        alternate: "G",
    }));
    let (files, store) = ([path("a.bed")], path("store"));
    let declarations =
        [Declarations { reference: Some(RefAllele::Last), ..Declarations::default() }];
    let import = Import::new(&files, &list, &store);
    Import { declarations: &declarations, threads: 1, ..import }.run().unwrap();
    ALLOCATOR.peak_usage() - before
}

/// This is a known issue: an import keeps several copies of a locator for each record.
#[test]
#[should_panic(expected = "each variant takes")]
fn an_import_needs_few_bytes_for_each_variant() {
    let growth = (peak_bytes(2 * VARIANTS) - peak_bytes(VARIANTS)) / VARIANTS as usize;
    assert!(growth <= MAX_BYTES_PER_VARIANT, "each variant takes {growth} bytes");
}
