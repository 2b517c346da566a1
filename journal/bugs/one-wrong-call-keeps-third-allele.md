# One wrong call ended the doubt about a third allele

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** The list had the major allele first, and the site a BED with REF first. Ten people contradicted the list, so the indel was left out.
With one wrong call of its neighbour it was kept, and the third allele counted as REF, without a notice.

**Cause.** The list stood unless ten times more people contradicted it than contradicted the other reading.

**Fix.** If those against the other reading are few enough to be wrong calls, the indel is in doubt once those against the list are twice as many, and two more.
They must be at most 1% of the people. Without that limit, sound sites of about 100 people lost indels that share haplotypes.

**Cost.** Of 1,400 simulated split indels with 0.2% of wrong calls, such a site loses about 20 more, and has 7 to 9 wrong instead of 26.
[Those remain](third-allele-beside-indel.md). Under a list with REF first and no `##reference` line, an outside test lost 2 more of 900 in 3,000 people.

**Test.** `one_wrong_call_does_not_end_the_doubt_about_a_third_allele` in `crates/genotypes/tests/genotypes/split_indels.rs`.
