# The manual's way back from 0.4.0 had a step that 0.3.0 refuses

**Status.** Fixed in the manual.

**Found by.** An outside test of the operator's tools.

**How it showed.** After going back to the copies from before the upgrade, `accept-loss` said that the ledger lacks nothing. After a second upgrade, one analyst's first command made the coordinator refuse everybody as rolled back.

**Cause.** Release 0.3.0 shows the coordinator no position from a file that 0.4.0 wrote, and leaves that file in place until the analyst exports. The position is shown after the next upgrade, and the ledger does lack it.

**Fix.** The released program cannot change, and the later alarm is true. The manual no longer asks for that command. It says what going back forgets, and to delete the analysts' positions.

**Test.** None in the suite, which does not run 0.3.0. In the finder's control, where nobody kept a position, results were served after the second upgrade.
