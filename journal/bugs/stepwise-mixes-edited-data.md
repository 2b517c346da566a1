# `--stepwise` mixes a scan with conditional scans of edited data

**Status.** Fixed.

**Found by.** An outside test of the further analyses.

**How it showed.** The sites changed a trait's unit after its scan. The search then gave one of three signals, with no notice.

**Cause.** Each step was a new scan of the present files, and only its numbers of people and cases were compared. The web page compared nothing.

**Fix.** A step's request carries its source scan's digest and pins. Each site computes that pin from its present inputs, and the step fails unless all are the same. Only the number of sites that differ is opened. The page accepts only steps with those pins.

An unconditioned control scan in each round was considered. It would add scans, and miss an edit that is undone between a step and its control.

**Cost.** A step's plan reads its columns once more and takes one more round, which was not timed. Earlier steps are not reused, and scans without pins cannot be searched. A site's new key also counts as a change.

**Test.** `tests/e2e/test_stepwise_inputs.py`.
