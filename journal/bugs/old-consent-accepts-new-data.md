# An old consent let a rebuild accept other data

**Status.** Fixed.

**Found by.** Two outside tests, of privacy and of upkeep.

**How it showed.** A site consented to its files once, and later changed one person's offset. A rebuild accepted that,
and two scans gave the person's genotype at 40 of 40 variants.

**Cause.** The consent named a digest of the phenotype files and of the withdrawal list's present bytes. It left out the
offsets, and entries that had been taken off the list. No consent was ever removed, so one to earlier files or genotypes
applied again if they came back.

**Fix.** The digest covers every list of offsets with its files, and every withdrawal that the site remembers. It is
checked again after the rebuild has read the files. A consent to `changes` or `freeze` replaces the one before it, and
is removed when it has taken effect.

**Cost.** A site that does not delegate its consent hashes its files of offsets up to twice in each rebuild, which was
not measured. A consent to `changes` that was given to 0.2.0 must be given again.

**Test.** The four tests of consents in `tests/disclosure/test_coverage.py`.
