# Errors of addresses, durations and replaced databases named no cause, or a wrong one

Found by an independent test that followed the manual, by a model. Fixed.

**Symptom.** `--controller HOST` was retried as `unavailable`. The HTTP port gave `protocol_version=21576`. `--retention 1w` named no unit. After `--from-archive`, a compute said that its database had been deleted. A credentials file with upper-case keys was said to lack them.

**Cause.** The address was first parsed by the connection. 21576 is `HT`. The error came from the parser of integers. A client cannot tell a replaced database from a deleted one, since neither has its name and ID.

**Fix.** The address is a usage error, the other errors name their causes, and keys have any letter case.

**Test.** `tests/cluster/test_commands.py` and `tests/faults/test_s3_credentials.py`. The text for a replaced database has none.
