"""What operators do: the guide, keys, `cofit doctor`, monitoring, Slurm and systemd."""
