# An exome makes up calls outside its targets

**Status.** Open if the exome has over a third of the variants that it is judged by. Otherwise fixed.

**Found by.** A newcomer's trial of the manual, with an imputed file and an exome of the same people.

**How it showed.** 4,881 listed variants that the imputation had dropped became homozygous REF for everybody. The vote on alleles caught the 40 whose ALT is nearly fixed. The others had a wrong `ALT_FREQ` and `N_CALLED`, and without site intercepts a wrong `BETA`.

**Cause.** `absent = "ref"` covered each whole chromosome of which the file had a record.

**Fix.** A file that lacks two thirds of the variants that its people must carry is an exome, and fills only the genes' units and the annotated variants. Filling only those for every file would make a genome's missing variants show which it carries.

A site's only file, under a list without frequencies, has no such variants. Its import stops if it lacks two thirds of twenty or more variants outside genes. Taking it for an exome would expose a small site's genome under a list of rare variants.
Judging by the share of its records that are coding would need annotations, which a list without genes lacks. We built neither.
The first version trusted any frequencies. A reviewer still got made-up calls from a list whose frequencies were all under 5%, or that had one common variant, so a genome must now be shown by twenty outside genes.

**Cost.** A sound genome under a list of mostly rare variants now needs that list's frequencies.

**Test.** `an_exome_beside_an_imputed_file_is_homozygous_only_in_genes` and `a_lone_file_that_may_be_an_exome_makes_up_no_calls` in `crates/genotypes`.

**What is left.** A reviewer's file that lacked 14 of 30 listed variants passed as a genome, and those rows counted its people. By reading, so does an exome under a list whose common variants are over a third coding.
Judging only by the variants outside genes would fix the second, and was not tried.

## Known issue: Wrong answers, rank 90

**An exome that declares `absent = "ref"` is taken for a genome if it has over a third of the list's common variants,** as under a list that is mostly coding. Outside its targets its people are then homozygous REF, so `ALT_FREQ` and `N_CALLED` are wrong there, and without site intercepts so is `BETA`.

**Meanwhile.** Under such a list, `exclude` the variants outside the targets.

**Shown by.** none yet
