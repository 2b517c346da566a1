"""Breaks a running consortium, and checks from outside that the promises held.

Three parts meet only in a `record` folder. The `client` drives scans through the command line and
writes down all that it sent and got. The `nemesis` draws faults for a local cluster, the `rig`.
The `checker` reads the record and the input data, and nothing else. docs/promises.md says what it
checks, and `test_checker.py` shows that each check catches an error planted in a true record.

For a cluster on other machines, draw the data with `faults.cohorts`, and lay it out with
`deploy/lay_out.py --groups most --rule min_carriers=20 --rule min_group_size=3
--rule require_site_intercepts=false`.
Strike it by your own means while the client runs. List the faults in `RECORD/faults.jsonl`, and copy
the logs as `record.py` and `audit.py` say.

    python3 -m faults.client analyst.toml RECORD --seconds 490 --analysts 4 --together --seed 1
    python -m faults.checker DATA RECORD
    python -m faults.audit DATA RECORD
"""
