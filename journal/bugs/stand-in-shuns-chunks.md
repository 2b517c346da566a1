# After a read error, a stand-in was never given some chunks

**Status.** Fixed.

**Found by.** An outside test of scheduling.

**How it showed.** One shard was dead, and the genotype file was briefly away. The scan then stalled as "slow or hung".

**Cause.** A worker avoided a chunk on which it had failed more than those that store it, even if nobody stored it.

**Fix.** It avoids a chunk only if another worker answers, can read it, and has failed less.

**Test.** `a_stand_in_gets_the_chunks_again_on_which_it_has_failed`.
