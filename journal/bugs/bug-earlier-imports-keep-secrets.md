# A `read` token gets the secrets of imports by 0.2.1 or earlier

**Found by** a review of the known limits, by a model. **Partly fixed.**

**Symptom.** Those releases stored configuration files, scripts and server logs almost whole. Every restore, mount and compute had them, and used the stored `pg_hba.conf` even if it was inactive.

**Cause.** [The allowlist](../imported-configuration.md) applied only at the import.

**Fix for restores, mounts and computes.** They stage the stored files, and pass them through the import's own reader. A new import stores an empty marker file, and is copied unchanged, because
its source may have answered questions that the files cannot. The reader understands the output of 0.3.0: its comments on omitted settings, and its rules under the default name.

**Open.** `page get` and the log still give the raw pages to a `read` token. A prototype of the first design refused `GetPagesRequest` for the stored files to database tokens. The expected failure
then passed, but `restore` and `verify` with a `read` token failed, `restore` also for a new database, and `ReadLogRequest` was still allowed. It was discarded. No code was written for the others.

| Design | Obstacle |
|---|---|
| The servers refuse those pages and log entries to database tokens | Restores, computes and `verify` of 0.3.0 read them, and must work with these nodes. No record tells an earlier import from a clean one |
| The servers redact them | The role of a file follows from the includes of other files, which are on other shards and in other log entries. `verify` needs equal results from both |
| A filtered version is appended | An import has one LSN, and the log takes no imported page after its end. The old version would stay for the retention window, and in branches |

A fix needs a flag in the database's record that validation sets, a request for the filtered files, and a release whose predecessor uses that request.

**Tests.** `StoredConfigurationTest` and `tests/compatibility/test_unfiltered_configuration.py`, whose `test_read_token_gets_no_unfiltered_page` is expected to fail.

**Cost.** Copies of earlier imports lose their comments, other files and the text settings of unknown extensions. An existing mount keeps its files.
