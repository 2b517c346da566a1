# The simulation counted a scan's planning as a site's hang

**Status.** Fixed.

**Found by.** The simulation, with seed 7002490. Seeds 7007719 and 7007796 failed the same check, and pass with the same
correction.

**How it showed.** The checker of timeouts failed a scan that ended 61 s after a site's reads began to hang, with a
timeout of 30 s and an allowance of 30 s.

**Cause.** The program was right. The site answered every round of the admission and the plan, which read no genotypes,
for 8 s. It was lost 30.6 s after the first batch was sent, and the rerun then worked for 25 s. The checker counted from
the beginning of the fault.

**Fix.** For a site whose reads hang, the checker counts from the scan's first batch, but at most 10 s later than
before. A second reader asked for that cap, without which a stalled plan would have passed. Another had it apply only to a
scan whose rerun has begun by the former deadline. The timeout and the allowance are unchanged.

**Cost.** A scan must give up on a hung site as soon as before. Its rerun has up to 10 s more to finish in.

**Test.** Those seeds pass, and `each_checker_catches_an_injected_bug` still catches a timeout that is too long.
