# Exporting, verifying and plotting nine million rows

The target was under a minute and 2 GB for each. Hard variants are published late, so rows do not
arrive in genome order. Merging sorted runs on disk would bound memory; but a slot of 40 bytes per
variant is 360 MB beside the variant list's 250, and lets every output be a plain loop. We chose the
slots. At 50 million variants they would need about 3.5 GB (projected).

## Measured

A real scan of 9,000,000 variants at 6 sites, through the commands, so fetching and checking signatures
are included. Files went to a memory disk. The 32-core machine was very busy (load 28-180). The first
three columns are runs on all cores, and the last is held to two. Wall seconds:

| | 1 | 2 | 3 | two cores | peak MB | file |
|---|---|---|---|---|---|---|
| export TSV | 8.3 | 13.5 | 16.8 | 11.6 | 659 | 1.51 GB |
| export GWAS-SSF | 11.3 | 23.7 | 22.0 | 19.4 | 715 | 0.40 GB |
| export Parquet | 15.0 | 31.1 | 24.9 | 18.1 | 799 | 0.32 GB |
| verify TSV | 12.9 | 26.4 | 17.2 | 13.4 | 662 | |
| verify GWAS-SSF | 14.4 | 23.4 | 22.0 | 18.6 | 669 | |
| verify Parquet | 10.3 | 23.7 | 11.0 | 14.1 | 662 | |
| report, HTML and PNG | 9.0 | 13.9 | 7.0 | 9.8 | 752 | |

More sites mean more signatures per batch; that was not measured. `cargo run --release --example exports
-p cofit-report` times the same work without a cluster. There, summarising and drawing took 1.1 s, and
the HTML file was 343 kB.

## Decisions

- **One layout for writing and checking.** A layout turns a variant into cells, and `verify` compares a
  file's cells with those, numbers by value. A new column is then checked without anyone remembering to,
  and a file that Arrow has written again still passes.
- **Forged refusals.** At first a bare `REFUSED` row always passed, since an old export may hold one for a
  variant published since. That let anyone hide a result. It now passes only if the scan has ever been
  incomplete, and is counted aloud.
- **BGZF in stretches.** The library's threaded writer gives no offsets for an index. Stretches of 16,384
  variants are compressed apart, and their offsets shifted afterwards.
- **Tiny p-values** are written as text from -log10 p (`3.4e-442`), since the Catalog rejects 0.
- **Damaged Parquet.** Flipping bytes made the library's decoder panic. That is caught and reported as damage.
- **Thinning** keeps the most significant variant in each cell smaller than a dot, rather than a random
  sample or a p-value cut-off, so the picture keeps its texture and every peak.
- **One drawing.** PNG is rendered from the SVG, with a built-in font, since servers often have none.
