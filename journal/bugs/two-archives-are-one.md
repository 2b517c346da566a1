# Two archives can be one disk, or one file

**Status.** Fixed.

**Found by.** An outside test on real file systems.

**How it showed.** With one folder mounted twice, `retire` reported two files and wrote one. Two subvolumes of one btrfs file system passed too.

**Cause.** Different device numbers were taken for different disks.

**Fix.** A probe that is written in one archive must not show in the other. The table of mounts and `/sys` must also show no common file system, disk, pool, share or source folder. Two shares or virtual disks on one physical disk cannot be told apart, which is why the keepers have archives too.

**Test.** `subvolumes_datasets_and_repeated_mounts_share_their_storage` and `the_partitions_under_a_logical_volume_lead_to_their_disk` in `crates/archive`. ZFS, NFS and logical volumes were tried only as such tables.
