# Two ordinary scans gave one control's genotypes

**Status.** Fixed.

**Found by.** An outside test of the disclosure rules.

**How it showed.** A disease was scanned, and then a level in its controls, which one of them lacked. The two exports gave 300 of that person's 300 genotypes. So did a filter that dropped many cases and one control.

**Cause.** A binary trait's row gives the allele counts of its cases and of its controls. Those were compared as sets of people only with `--case-freq`.

**Fix.** The pair check compares the cases and the controls of every trait of zeros and ones with every set of analysed people, and with those of other traits. They must differ in nobody, or in ten people at three sites.
The sites derive both from the stored columns, so earlier scans count too. Entering them as sets would have put them through the share check, in which a site with under five cases weighs nothing.
They are compared in pairs, so [combinations of three](few-people-in-other-differences.md) remain.
They are also compared [among the people who have calls](few-people-with-calls.md).

**Cost.** See [the measurements](../unknown-means-held.md#combinations-and-controls).

**Test.** `crates/disclosure/tests/checks/controls.rs`.
