#!/bin/sh
# One cofit worker: sbatch worker.sbatch /path/to/worker.toml [OPTIONS OF cofit worker]
# Options given to sbatch override these. The job may be cancelled or preempted at any time.
#SBATCH --job-name=cofit-worker
#SBATCH --nodes=1
#SBATCH --ntasks=1
#SBATCH --cpus-per-task=8
#SBATCH --mem=16G
#SBATCH --time=12:00:00
#SBATCH --requeue
#SBATCH --output=cofit-worker-%j.log
#SBATCH --open-mode=append

settings=${1:?give the settings of the worker}
shift
exec "${COFIT:-cofit}" worker --config "$settings" --threads "${SLURM_CPUS_PER_TASK:-1}" --log-json "$@"
