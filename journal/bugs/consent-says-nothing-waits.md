# `history consent` says that nothing waits, after a rebuild has asked for it

**Status.** Fixed.

**Found by.** A newcomer's trial, in the [unreleased work](../../experiments/unreleased-work/README.md) that
followed 0.2.0.

**How it showed.** A rebuild told a site's operator to consent. The command that lists requests then said that
nothing waited for the site's consent.

**Cause.** Only scans and freezes leave a request.

**Fix.** The message says which requests it knows of, and how to consent to changed files.

**Cost.** None.

**Test.** `test_a_rebuild_accepts_only_the_files_to_which_an_operator_has_consented`.
