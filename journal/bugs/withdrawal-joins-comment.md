# The guide's command could add a withdrawal to a comment

**Status.** Fixed in the guide.

**Found by.** An outside test of the operator's tools.

**How it showed.** The list ended in a comment with no line break. `echo "$IID" >> withdrawn.txt` made the id a part of that
comment, and the person was analysed.

**Cause.** The command relied on a line break at the end of the file.

**Fix.** The guide's command writes a line break first. The program cannot tell an id at the end of a comment from the comment's
own text, so check the count that `cofit doctor` prints.

**Cost.** None.

**Test.** `tests/operating/test_guide.py` runs the guide's commands. No test has a list that ends in such a comment.
