# An edited copy of the charter undid a later revocation

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** The organiser copied the charter, revoked an analyst, changed one rule in the copy and ran `cofit charter amend --from` with it.
The coordinator served that analyst again at once.

**Cause.** The command took the copy's newest edition, and ignored its history.

**Fix.** It refuses a copy with fewer editions. It also refuses one that gives a key a right that an edition has taken away: to be listed, to be
current or to approve. That covers an old copy which was amended by commands. An analyst whose key is new is compared by name, since a second test
brought back an approver by rotating their key in the copy. Fingerprints are not compared, since a new name is often put in throughout a copy.

**Cost.** A new option, `--allow-old-copy`. The steps that enter a former charter of 0.1.0 need it, because that file cannot be told from an edited copy of the first edition.
So does a copy that adds a removed analyst again with a new key, which `cofit charter add` does without it.

**A second fix.** An old copy that was amended until it had as many editions could still undo a rule or a new member. Its contents cannot be told
from those of a new copy in which somebody went back by hand. So a file now gives, in a comment, the fingerprint with which it was written.
A copy with another one may undo no change. An outside test got past that by removing the comment, and by renaming a site throughout. So the comment must now equal the
original's, and each clause's changes are counted. Files of 0.3.0 needed [a third fix](earlier-releases-copy-undoes-rule.md).

**Test.** `tests/operating/test_old_copies.py`.
