# The Python package

**Problem.** Analysts work in notebooks and workflows, and every site had to compile cofit.

**Choice.** The package runs the `cofit` program and reads its JSON output. Native bindings were not tried: they would
be a second interface to keep equal to the command line. Results pass through a temporary Parquet export, so the
tables have the export's column types.

`Scan.wait` leaves the outcome to `cofit scan wait`, which already continues through restarts. It polls
`cofit scan status` only to move the progress bar, so a failed poll cannot end the wait.

**The wheel's builder.** Maturin came first. It always runs Cargo itself, so a test of the wheel cost a second build of 3 to 5 minutes, and the suite had none.
Hatchling with a short hook takes any finished program: the suite's own, one that the hook compiles for an install from git, or a release's.
The price is that pip no longer fetches a missing Rust, but says how to. `pyproject.toml` is at the root, so that a git URL needs no `#subdirectory`.

Zig links a release's program, which needs no container with an old glibc. The wheel's `manylinux` tag is read from the program's symbol versions.

**Not checked.** The program has not run on a system with glibc 2.17. The container image has not been built,
because no container engine was available, and the release workflow has not run.
