# A `read` token gets the secrets of imports by 0.2.1 or earlier

**Found by** a review of the known limits, by a model. **Fixed in version 9.**

**Symptom.** Those releases stored configuration files, scripts and server logs almost whole. Every restore, mount and compute had them, and used the stored `pg_hba.conf` even if it was inactive.

**Cause.** [The allowlist](../imported-configuration.md) applied only at the import.

**Fix for restores, mounts and computes.** They stage the stored files, and pass them through the import's own reader. A new import stores an empty marker file, and is copied unchanged, because
its source may have answered questions that the files cannot. The reader understands the output of 0.3.0: its comments on omitted settings, and its rules under the default name.

**First attempts.** `page get` and the log still gave the raw pages to a `read` token. A prototype of the first design refused `GetPagesRequest` for the stored files to database tokens. The expected failure
then passed, but `restore` and `verify` with a `read` token failed, `restore` also for a new database, and `ReadLogRequest` was still allowed. It was discarded. No code was written for the others.

| Design | Obstacle |
|---|---|
| The servers refuse those pages and log entries to database tokens | Restores, computes and `verify` of 0.3.0 read them, and must work with these nodes. No record tells an earlier import from a clean one |
| The servers redact them | The role of a file follows from the includes of other files, which are on other shards and in other log entries. `verify` needs equal results from both |
| A filtered version is appended | An import has one LSN, and the log takes no imported page after its end. The old version would stay for the retention window, and in branches |

**Fix for raw pages.** All three designs tried to keep such a database readable with its own token, which needs a new request for filtered files. Without that goal, a flag suffices.
Once version 9 is active, the controller stages the stored files of each earlier import in its `TMPDIR`, and runs the import's reader on them. If a stored line is not in the result, the record says so, and shards and logs refuse every page and entry to tokens of that database.
A comment counts, since it can be a secret. That covers nearly every import of 0.2.1 or earlier, and those of 0.3.0 only if today's filter omits more. Branches and recovered databases inherit the flag, or are checked themselves.

Refusing only the stored files would keep other pages readable. But restores, mounts and computes need those files, and the log's entries would still need a check of their content.
The pass reuses the validator's pacing, 100 databases a second, so it adds no limiter. An import whose validation is unfinished is checked after that. A new import gets the result at its creation.

**Tests.** `StoredConfigurationTest` and `tests/compatibility/test_unfiltered_configuration.py`.

**Cost.** Copies of earlier imports lose their comments, other files and the text settings of unknown extensions. An existing mount keeps its files.
The activation wakes every earlier database with a base backup once. The computes of a flagged database need a token for all databases until it is imported again.
