# A fix that is written but not merged

`bounded-replies.patch` bounds a worker's requests and replies by their bytes, and mends the stand-in that shuns chunks and the lost polygenic query.
Those bugs are still [known issues](../../docs/known-issues.md), whatever the patch says. Apply it with `git apply --3way`, finish it, and delete this folder.

Its own test fails, since a worker peaks at 174 MiB with `memory_mb = 150`. In the case of 48 large scans no link dropped, but no scan had a row after 172 s on a busy machine.
Its rule for a task that keeps killing workers is untested, and the lints, the simulation and the attack tests have not run.
