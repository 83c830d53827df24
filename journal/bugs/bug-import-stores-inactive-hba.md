# An import stored an inactive `pg_hba.conf`

**Found by** a review of the known limits, and reproduced by an independent test, by a model. Fixed.

**Symptom.** The source's `hba_file` was a file named `pg_hba.conf` outside the data directory, and required a password. The restore admitted a superuser
without it.

**Cause.** `find_rule_file` in `src/postgres/state/imported_configuration.cc` took the data directory's file of the same name for the active one.
That file often has the `trust` rules of `initdb`.

**Fix.** The rules take effect only if `hba_file` and `ident_file` are known to select files of the backup. `--source` asks the server, which also shows values of its command line.
Otherwise the files must show it. They do not if a path is set without `data_directory`, or if the backup lacks `postgresql.conf` or a file that it includes.
The same holds for rules with an `include_if_exists` that leaves the backup. `pg_hba.conf` then admits only local peers, and the probable rules are kept in
`pg_hba.unconfirmed.conf`. [Earlier imports](bug-earlier-imports-keep-secrets.md) get the same decision when they are read.

**Regression.** An independent test of this fix, by a model, started a source through a symbolic link to its `data_directory`. The server then reports an `hba_file` outside that
directory, and the import stored neither the rules nor the mappings. They stay withheld, because nothing proves the link, but are now kept as the probable ones
(`test_source_with_a_linked_data_directory_keeps_its_probable_rules`).

**Not taken.** Looking at the path on the importing machine: another cluster can be there. Trusting a match of two or more components, or of an unusual name: a stale copy matches too.

**Tests.** `test_restore_refuses_a_client_that_the_external_hba_file_refuses` in `tests/compute/test_authentication_rules.py`,
`test_rules_that_the_source_may_not_read_are_withheld` and `test_import_asks_the_source_for_its_rule_files` in `tests/oracle/test_imported_configuration.py`, and `StoredConfigurationTest`.

**Cost.** A source that sets an absolute `hba_file` inside its data directory without `data_directory` needs a confirmation, unless the role of `--source` may read the
settings. A role that may not leaves one `permission denied` in the source's log.

**Remainder.** A backup directory has no trace of `hba_file` or `config_file` on the source's command line, nor of a link in an `include_dir`, which `pg_basebackup` skips.
Such a backup equals that of a default server, so only withholding the rules of every backup closes this. [That is now the rule](bug-copy-applies-outdated-rules.md), and the decision above only selects the file to review.
