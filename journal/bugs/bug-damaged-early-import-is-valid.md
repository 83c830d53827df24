# Some damaged imports of 0.2.0 or earlier count as valid

**Found by** an independent test of [the validation](../database-validation.md), by a model. **Open.**

| Damage | State |
|---|---|
| An import that was killed before its first chunk, a copy that a repair has shortened, mixed histories | [No evidence exists](../database-validation.md#why-three-signs-of-020-stay-manual) in the cluster |
| Findings of audits that a rebuilt manifest has lost | Decidable by `audit` while the log is retained. An automatic audit has not been built |
| A plain backup without a manifest that lacks a tablespace or a database | Decidable by the catalog checks, and not built. PostgreSQL fails on access to the missing files |

The documented upgrade passes through 0.3.0, which has already stored `valid`. Both decidable kinds would therefore need a second validation that can make a readable database unreadable, which routes do not allow.
Their tests would also need a cluster that 0.2.0 has damaged, and no fixture has one.

**Test.** `tests/compatibility/test_import_without_first_chunk.py` is expected to fail. It covers only the first kind.
