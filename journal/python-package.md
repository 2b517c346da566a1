# The Python package

**Problem.** Analysts work in notebooks and workflows, and every site had to compile cofit.

**Choice.** The package runs the `cofit` program and reads its JSON output. Native bindings were not tried: they would
be a second interface to keep equal to the command line. Results pass through a temporary Parquet export, so the
tables have the export's column types.

`Scan.wait` leaves the outcome to `cofit scan wait`, which already continues through restarts. It polls
`cofit scan status` only to move the progress bar, so a failed poll cannot end the wait.

Maturin builds the wheel and Zig links it, which needs no container with an old glibc. `objdump -T` shows no symbol
newer than glibc 2.17. The tarball takes its program from the wheel, so there is one build to check.

**Not checked.** The program has not run on a system with glibc 2.17. The container image has not been built,
because no container engine was available. The tests do not build the wheel, which took 3 min 25 s on a busy machine.
