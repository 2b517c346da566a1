# Repeated rounds hid a hung site after another site's restart

**Status.** Fixed.

**Found by.** The simulation, with seed 9005736.

**How it showed.** A site's workers hung, and another site restarted. The hung site was lost 68 s after that restart, with a
timeout of 30 s.

**Cause.** After a restart the window grows back over a minute, so the unfinished jobs start again one by one. The hung site's
gateway answered the first rounds of each from the sums that it had kept. Every reply to the scan ended the site's silence,
although the oldest reply was still owed.

**Fix.** A round that the site has answered in an earlier attempt ends a silence only if it is the oldest reply that is owed, or
is ahead of that. A slow site's new replies count as before, and so do its repeated ones in their order.

**Cost.** A site is lost if it leaves its oldest reply unsent for the timeout and only repeats later jobs' rounds meanwhile. A
coordinator that restarts does not know which rounds are repeats, but it starts with a full window.

**Test.** `a_hung_site_times_out_although_it_repeats_rounds_from_kept_sums` in `testing/simulation`, and
`a_repeated_round_counts_only_if_it_is_ahead` in `crates/coordinator`.
