# A withdrawal that joined a comment, a header or a note was ignored

**Status.** Fixed.

**Found by.** Outside tests of the operator's tools and of the guards.

**How it showed.** The list's last line had no line break, and `echo "$IID" >> withdrawn.txt` added the id to it. If that line was a comment, the header
`FID IID DATE` or an entry with a date, the person was analysed with no doubt or notice.

**Cause.** The parser discarded such text unread. A first fix only had the guide's command write a line break first.

**Fix.** A line is in doubt if any word of its discarded text is, or ends in, the id of somebody who would be analysed. The doubt ends once that person
is listed, or the operator confirms the line. Leaving the person out unasked was rejected, since an entry is remembered for good and a comment may name a relative.

**Cost.** Where ids are short numbers, a date ends in one, so each line with a date outside parentheses needs a confirmation. An id that is both joined and mistyped is still missed.

**Test.** `the_site_waits_while_discarded_text_has_the_id_of_somebody_who_is_analysed` in `crates/phenotypes/tests/withdrawals.rs`.
