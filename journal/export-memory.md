# An export's memory

**The problem.** At 50 million variants an export took 5.9 GB and a gateway 3.0 GB, against a target of 2. An export held 48 bytes for each row, every
signed batch, and the list three times. It then copied the evidence to sign it, to encode it, and twice for base64.

## Options

| option | outcome |
|---|---|
| write each batch's rows as it arrives | not built: batches come in the ledger's order, and a deferred variant's row may come last |
| keep the rows in memory as their decimal digits | not built: 20 bytes a row beside the list's 20 leave no room |
| page every table of results | not built: the web page and the report read rows at random |
| page only the table of an export or a verification, and spool the batches | kept: the checks of signatures, gaps and repeats are the same code as before |

The paged table is a mapped temporary file, of which at most 48 MB is resident. If the temporary folder has no room, the table and the batches stay in memory,
so no export that worked before fails. If that folder is itself in memory, its files count against the machine, though not against the process.

The evidence is hashed and encoded as a stream. The sidecar's list is compressed straight from the freeze's list. A list keeps the offset of every eighth name,
which takes 1 byte a variant instead of 8, and its vectors are reserved once. The changes were measured only together.

## Figures

These are single runs on a busy machine, with the cohort of `bench/many_variants.py`: 3 sites, 150 people, and IDs of up to 10 characters. Both programs exported the
same scan. Each cell is the peak resident memory in MB, and then the CPU seconds.

| command | variants | before | after |
|---|---|---|---|
| export as TSV | 3 million | 641; 5.4 | 314; 4.0 |
| export as GWAS-SSF | 3 million | 742; 7.3 | 393; 6.1 |
| export as Parquet | 3 million | 674; 5.4 | 392; 4.6 |
| export as bgzipped TSV | 10 million | 1,686; 23.0 | 590; 26.6 |
| verify | 3 million | 466; 5.7 | 304; 6.8 |
| verify | 10 million | 1,308; 24.0 | 639; 24.9 |

At 3 million the exports and the index were equal byte for byte. The sidecar's list is now compressed as a stream, so its bytes differ. Each program verified the other's export.

**A wrong guess.** A gateway's 300 MB at 3 million variants had been taken for its list. It holds the list only during a freeze or an import, and most of that figure is the fixed window
of a scan. With 10 million variants, gateways peaked at 353 to 392 MB. Their peak in a freeze was 202 to 210 MB at 3 million before these changes, and 346 to 392 at 10 million after them.

**Projections to 50 million** are straight lines through the two sizes: an export 1.7 GB, a gateway 1.4 GB, and `verify` 2.6 GB. The list's names stay in memory, so each further
character of an ID adds 50 MB, and IDs of the form `CHROM:POS:REF:ALT` would exceed 2 GB.

## At 20 million variants

`verify` now decodes the sidecar's base64 in place, and frees the evidence and the compressed list before it rebuilds the rows. In one run, gateways then peaked at 619 to 668 MB,
the coordinator at 738, the export at 742 and `verify` at 682. In proportion, 50 million would take 1.7, 1.8, 1.9 and 1.7 GB. That size was not run, because it needs over 20 GB of files.
These gateways did not import their stores.

## What is left

- `verify` still reads the whole sidecar into memory.
- An import keeps several copies of a locator for each record. Three at once took 3.2 GB at 10 million variants, which projects to 5 GB each at 50 million. A gateway that imports takes that too.
