# A new panel is missed if the array is briefly away

**Status.** Open.

**Found by.** An outside test of imputation.

**How it showed.** The array was away for three seconds while a new panel was pinned. Every freeze was then told to wait for an imputation that never began.

**Cause.** `keep_store` takes an irreplaceable store for a finished import.

**Fix.** None has been tried in the program. It should retry until the store has the pinned model.

## Known issue: Hangs and dead ends, rank 55

**A site never imputes from a new panel if its array was unreadable just when that was pinned,** and every freeze is told to wait.

**Meanwhile.** Restart the gateway.

**Shown by.** none yet
