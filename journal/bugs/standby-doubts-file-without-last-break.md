# A standby called a whole file half copied if its last line had no break

**Status.** Fixed.

**Found by.** An outside test of the standby gateway, before any release had it.

**How it showed.** A file that never ends its last line gained a column, and the primary died. The standby waited for a confirmation, although the primary accepts that file.

**Cause.** The description of the accepted files allowed only the very same open end.

**Fix.** The description has keyed digests of an open end's place and length, and both gateways judge an end by one function.

**Cost.** The description grows by 96 bytes for each such file.

**Test.** `both_gateways_judge_a_last_line_without_a_break_alike` in `crates/phenotypes/tests/standby.rs`.
