# A second header with another order exchanges traits

**Status.** Fixed.

**Found by.** An outside test of the tables.

**How it showed.** A site concatenated a table of `IID t2d cad` and one of `IID cad t2d`. Of 220 rows, 207 were off, by up to 0.097.

**Cause.** The second header counted as a person without genotypes, whose cells are not read.

**Fix.** A line whose IID is `IID` or `FID` must repeat the header. In a table of sexes it must have `SEX` in the same place.

**Test.** `a_second_header_must_repeat_the_first` in `crates/phenotypes`, and `a_second_header_in_a_table_of_sexes_must_repeat_the_first` in `crates/genotypes`.
