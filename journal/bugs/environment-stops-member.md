# A proxy or an etcd variable in the shell kept a member of the ledger from returning

**Status.** Fixed.

**Found by.** An outside test of the operator's tools.

**How it showed.** With `https_proxy` or `ETCDCTL_ENDPOINTS` set, `deploy/ledger.sh start` exited 0, but the member never came back. Its log blamed the others and the disk.

**Cause.** The member's programs inherited the environment. etcd then dialled the proxy, and `etcdctl` refused a variable that repeats an option.

**Fix.** A member starts without the proxy variables, `ETCD_*`, `ETCDCTL_*` and `PATRONI_*`, which a second test found to do the same. Only `ETCD_UNSUPPORTED_ARCH` is kept. The installation still uses a proxy.

**Cost.** etcd and Patroni can no longer be tuned through the environment.

**Test.** `test_a_member_inherits_no_proxy_and_no_settings_of_etcd` in `tests/faults/test_ledger_script.py`.
