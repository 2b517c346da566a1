# Joining imputed files loses their warnings

**Status.** Fixed.

**Found by.** An outside test of imputation.

**How it showed.** A site imputed each chromosome and ran `bcftools concat`. Half of one chromosome was on another build, and that warning was gone from the joined file. A second panel model was lost in the same way.

**Cause.** All warnings had one key in the header, and bcftools keeps only the first file's lines of a key.

**Fix.** Each warning and each model is a structured header line with an `ID` of its own. The earlier lines are still read.

**Test.** `test_joined_files_keep_the_warnings_and_the_model_of_each`.

**Cost.** None.
