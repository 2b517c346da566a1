//! Works out how much memory a node may use, from the machine, its cgroups and its Slurm job.

use std::num::NonZeroU32;
use std::path::Path;

/// The memory that is assumed if the system reports none.
const UNKNOWN_MACHINE_BYTES: usize = 16_000_000_000;
/// A worker's default is not lower while the process may use this much. It holds a large site's week.
const MIN_WORKER_BYTES: usize = 4_000_000_000;

/// Returns the memory budget for one peer. The default is half of what the process may use.
pub(crate) fn peer_memory_bytes(setting_mb: Option<NonZeroU32>) -> usize {
    setting_mb.map_or_else(|| Resources::of_this_process().usable_bytes() / 2, to_bytes)
}

/// Returns a worker's limit on memory. Scans fill it, and a machine may have several workers, so the
/// default is the share that its `threads` have.
pub(crate) fn worker_memory_bytes(setting_mb: Option<NonZeroU32>, threads: usize) -> usize {
    setting_mb.map_or_else(|| Resources::of_this_process().worker_bytes(threads), to_bytes)
}

fn to_bytes(megabytes: NonZeroU32) -> usize {
    megabytes.get() as usize * 1_000_000
}

/// What the machine has, and how much of that this process was given.
struct Resources {
    machine_bytes: usize,
    machine_cores: usize,
    /// The lowest limit of the process's cgroups and its Slurm job, if that is below the machine's.
    allotted_bytes: Option<usize>,
    allotted_cores: usize,
}

impl Resources {
    fn of_this_process() -> Self {
        let file = |path: &Path| std::fs::read_to_string(path).ok();
        Self::read(file, |name| std::env::var(name).ok(), crate::cores())
    }

    fn read(
        file: impl Fn(&Path) -> Option<String>,
        variable: impl Fn(&str) -> Option<String>,
        allotted_cores: usize,
    ) -> Self {
        let text = |path: &str| file(Path::new(path)).unwrap_or_default();
        let machine_bytes = total_bytes(&text("/proc/meminfo")).unwrap_or(UNKNOWN_MACHINE_BYTES);
        let is_core = |line: &&str| line.starts_with("cpu") && !line.starts_with("cpu ");
        let machine_cores = text("/proc/stat").lines().filter(is_core).count().max(allotted_cores);
        let groups = text("/proc/self/cgroup");
        let limits = groups.lines().filter_map(|line| cgroup_limit_bytes(line, &file));
        let allotted_bytes =
            limits.chain(slurm_limit_bytes(variable)).filter(|&it| it < machine_bytes).min();
        Self { machine_bytes, machine_cores, allotted_bytes, allotted_cores }
    }

    fn usable_bytes(&self) -> usize {
        self.allotted_bytes.unwrap_or(self.machine_bytes)
    }

    /// Divides the machine's memory by the machine's cores, and an allotment by the allotted ones.
    fn worker_bytes(&self, threads: usize) -> usize {
        let of_allotment = self.allotted_bytes.unwrap_or(0) / self.allotted_cores;
        let per_core = (self.machine_bytes / self.machine_cores).max(of_allotment);
        per_core.saturating_mul(threads).max(MIN_WORKER_BYTES).min(self.usable_bytes())
    }
}

fn total_bytes(meminfo: &str) -> Option<usize> {
    let kibibytes = meminfo.strip_prefix("MemTotal:")?.split_whitespace().next()?;
    kibibytes.parse::<usize>().ok()?.checked_mul(1 << 10)
}

/// Returns the lowest limit on the cgroup in a line of `/proc/self/cgroup`, or on one above it. In a
/// container only the top one may be visible.
fn cgroup_limit_bytes(line: &str, file: impl Fn(&Path) -> Option<String>) -> Option<usize> {
    let (controllers, own) = line.split_once(':')?.1.split_once(":/")?;
    // Version 2 has one hierarchy. Version 1 mounts each under the names of its controllers.
    let name = match controllers {
        "" => "memory.max",
        _ if controllers.split(',').any(|it| it == "memory") => "memory.limit_in_bytes",
        _ => return None,
    };
    let top = Path::new("/sys/fs/cgroup").join(controllers);
    let limit = |group| file(&top.join(group).join(name))?.trim().parse().ok();
    Path::new(own).ancestors().filter_map(limit).min()
}

/// Returns the memory that a Slurm job has asked for on this machine. Slurm may enforce that without
/// a cgroup, by killing the job. Zero stands for the whole machine.
fn slurm_limit_bytes(variable: impl Fn(&str) -> Option<String>) -> Option<usize> {
    let number = |name| variable(name)?.parse::<usize>().ok();
    let by_cores = || number("SLURM_MEM_PER_CPU")?.checked_mul(number("SLURM_CPUS_ON_NODE")?);
    let mebibytes = number("SLURM_MEM_PER_NODE").or_else(by_cores).filter(|&it| it > 0)?;
    mebibytes.checked_mul(1 << 20)
}

#[cfg(test)]
mod tests {
    use super::*;

    const GIB: usize = 1 << 30;

    /// A process with 8 of a machine's 64 cores, which have 128 GiB.
    fn process(texts: &[(&str, &str)]) -> Resources {
        let given = |name: &str| texts.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
        let file = |path: &Path| match path.to_str()? {
            "/proc/meminfo" => Some("MemTotal:    134217728 kB\nMemFree:    10 kB\n".into()),
            "/proc/stat" => Some(format!("cpu  1\n{}intr 1\n", "cpu7 1\n".repeat(64))),
            path => given(path),
        };
        Resources::read(file, given, 8)
    }

    #[test]
    fn the_tightest_cgroup_of_either_version_bounds_the_memory() {
        let unlimited = "9223372036854771712\n";
        for (groups, limit, other) in [
            ("0::/slice/unit\n", "slice/memory.max", ("slice/unit/memory.max", "max\n")),
            (
                "5:cpu,cpuacct:/\n4:memory:/job/step\n0::/\n",
                "memory/job/memory.limit_in_bytes",
                ("memory/job/step/memory.limit_in_bytes", unlimited),
            ),
            ("4:memory:/docker/1f\n", "memory/memory.limit_in_bytes", ("memory.max", "1")),
        ] {
            let [limit, path] = [limit, other.0].map(|it| format!("/sys/fs/cgroup/{it}"));
            let texts = [("/proc/self/cgroup", groups), (&path, other.1), (&limit, "4096\n")];
            assert_eq!(process(&texts).worker_bytes(8), 4096, "{groups}");
            assert_eq!(process(&texts[..2]).usable_bytes(), 128 * GIB, "{groups}");
        }
    }

    #[test]
    fn confined_cores_get_their_share_of_the_machine_or_their_jobs_memory() {
        assert_eq!(process(&[]).worker_bytes(8), 16 * GIB);
        assert_eq!(process(&[]).worker_bytes(1), MIN_WORKER_BYTES);
        for (job, bytes) in [("8192", 8 * GIB), ("65536", 64 * GIB), ("0", 16 * GIB)] {
            assert_eq!(process(&[("SLURM_MEM_PER_NODE", job)]).worker_bytes(8), bytes);
        }
        let by_cores = [("SLURM_MEM_PER_CPU", "1024"), ("SLURM_CPUS_ON_NODE", "8")];
        assert_eq!(process(&by_cores).worker_bytes(8), 8 * GIB);
    }
}
