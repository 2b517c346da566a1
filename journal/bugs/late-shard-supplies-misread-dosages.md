# After an upgrade, a shard that joins late supplies dosages that were misread

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** A scan was planned while one shard was away. That shard then gave X as 0.3.0 had halved it, and 256 of 256 `OK` rows were wrong.

**Cause.** The gateway's remembered list of shards, as 0.3.0 wrote it, had no mark of an unconfirmed import.

**Fix.** Such a list is read as unconfirmed, so the site declines until every shard has joined once.

**Test.** `the_shards_that_an_earlier_release_remembered_are_unconfirmed` in `crates/site`.
