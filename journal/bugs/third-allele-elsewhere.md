# A third allele was counted beside a record without ALT, or in an unsorted file

**Status.** Fixed. [One in another file](third-allele-in-another-file.md) is still counted.

**Found by.** An outside test of the clients.

**How it showed.** The list had REF last, as `G>A`. A site had `A .` beside `A>T`, or had `A>G` and `A>T` apart in a file that was not sorted. Copies of T
counted as A, without a notice.

**Cause.** Third alleles were sought only among consecutive records of one file that have both alleles.

**Fix.** A record with one allele is judged as the listed variant that it supplies. The records of its position elsewhere in an unsorted file
are judged as its neighbours are. [The same cases remain](third-allele-beside-indel.md) as among consecutive records.

**Cost.** The files concerned are listed a second time. The time was not measured.

**Test.** `a_third_allele_is_subtracted_beside_a_record_without_alt` and `a_third_allele_is_subtracted_from_elsewhere_in_an_unsorted_file` in
`crates/genotypes/tests/genotypes/shared_positions.rs`, and `tests/e2e/test_shared_positions.py`.
