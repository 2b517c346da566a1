# Wrong calls of a neighbour took copies from a major indel

**Status.** Fixed. No release had it.

**Found by.** An outside test of the clients.

**How it showed.** The list had REF first and a `##reference` line, and the site a BED with the major allele first. An insertion of 95% had a rare neighbour
with 5 false heterozygotes in 2,000 people. The neighbour was subtracted from the insertion in all its carriers, without a notice.

**Cause.** [Five people](split-indel-weak-evidence.md) refuted the list at a site of any size, and the `##reference` line was ignored.

**Fix.** The people who refute the list must also be over 0.5% of those called. Fewer put the indel in doubt. Under a list with `##reference`, no record
of another indel or of a SNP is subtracted from an indel. The indel is kept, unless so many refute the list, or the file has every SNP the other way round
and one beside it shows REF first. It is then left out with a notice.

**Cost.** A false `##reference` line is now believed where the dosages do not plainly refute it. Of 1,400 simulated split indels, in 500 or 3,000 people
with 0.2% of wrong calls, a BED with the major allele first lost 9 to 15 before. It loses as many without the line, and none with it. Real files lost nothing more.

**Test.** `wrong_calls_of_a_neighbour_take_no_copies_from_a_major_indel` in `crates/genotypes/tests/genotypes/split_indels.rs`.
