# Moving a Debian server in dropped its configuration

Found by an independent test that followed the manual, by a model. Fixed by a refusal.

**Symptom.** After the three steps of the manual, `default_text_search_config` was `simple` instead of `english`, and only peer authentication remained. Nothing said so.

**Cause.** Debian keeps `postgresql.conf` and `pg_hba.conf` in `/etc`, so no base backup has them. A restore generates them, and so did the compute.

**Fix.** The first compute of an import fails before it writes, if `postgresql.conf` is generated and no `config_file` replaces it. The error names the option.
A branch is a copy, and starts as before.

Reading the files from the source was rejected. It needs a superuser, does not work for a backup directory, and the files name certificates and sockets of the source's machine.
Refusing every later start without the option was rejected too, because it would stop the computes that run on such imports today. So the operator must keep the option.

**Test.** `test_move_of_a_debian_server_needs_a_choice_of_its_configuration` in `tests/compute/test_move_in.py`.

**Cost.** The first compute of an import evaluates its configuration once more, as a successor does.
