# A preloaded library ran with defaults in place of its omitted settings

**Found by** a review of the known limits, by a model. Fixed.

**Symptom.** An import omits the text settings of unknown extensions, because they can be secrets. The restore preloaded the same library without them, and admitted the
source's clients. A library that restricts roles by such a setting then restricts nobody. The test shows the configuration; no such library was run.

**Cause.** Nothing connected the omission with the access rules.

**Fix.** If a setting of an extension is omitted while a `*_preload_libraries` setting names an unknown library, the rules are
[withheld](bug-import-stores-inactive-hba.md) until the operator has supplied the settings. The prefix of a setting cannot be matched with its library: `pg_cron` reads `cron.*`.

**Not a bug.** Without a library, an omitted setting has no default: `current_setting` fails, or returns NULL if its caller has asked for that. By reading, `ssl = off` admits no
further client: a client of the source can decline SSL, and then meets the same rules.

**Tests.** `test_rules_are_withheld_if_a_preloaded_library_can_lack_a_setting` in `tests/oracle/test_imported_configuration.py`, and `StoredConfigurationTest`.

**Cost.** Copies of a server with such a library need a confirmation, also if the omitted setting is harmless.
