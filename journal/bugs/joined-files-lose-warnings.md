# Joining imputed files loses their warnings

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** A site imputed each chromosome and ran `bcftools concat`. Half of one chromosome was on another build, and that warning was gone from the joined file. By reading, merged batches lose `##cofit_model` too.

**Cause.** All warnings have one key in the header, and bcftools keeps only the first file's lines of a key.

**Fix.** None has been tried in the program. Each warning should be a structured header line with an `ID` of its own.

## Known issue: Wrong answers, rank 50

**`bcftools concat` drops the warnings of all but one file from `cofit impute`,** so dosages from a faulty array are scanned without a notice.

**Meanwhile.** Import the files as they are, without joining them.

**Shown by.** `test_joined_files_keep_the_warnings_of_each`
