# A watermark that damage had raised published entries that no site had

**Status.** Fixed.

**Found by.** Reading the code.

**How it showed.** A SQLite database with an unpublished tail and a watermark beyond its end may lead, so that the sites get the tail. It also served, until its check found the damage, which takes minutes for a large ledger. Meanwhile each new entry counted as published as soon as it was written.

**Cause.** The coordinator cut the stored watermark down to its head, and believed the result.

**Fix.** A watermark beyond the head now shows nothing. Such a database is not served, and leads only until the sites have all of its entries. It is then set aside and refilled.

**Test.** `test_a_damaged_watermark_publishes_nothing_while_the_check_of_the_database_runs` in `tests/faults/test_setting_aside.py`.
