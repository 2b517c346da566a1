"""Breaks a running consortium, and checks from outside that the promises held. See docs/developers/faults.md.

Three parts meet only in a `record` folder. The `client` drives scans through the command line and
writes down all that it sent and got. The `nemesis` draws faults for a local cluster, the `rig`.
The `checker` reads the record and the input data, and nothing else.
"""
