# `metadata recover` advised abandoning an intact database, and accepted any name as lost

Found by an independent test of the operator's tools, by a model.

## How it showed

For a backup whose record has a later version, the error advised `--abandon`, which drops the log.
`--lost` ignored an unknown name, and marked a running shard server as lost.

## Cause

Every error of a database's plan got the same advice. The names were compared only with the log servers that had reported.

## Fix

The error now names the later release as the remedy. `--lost` refuses a started node of another role. While a report is missing, the progress message
and the timeout's error list each name that is neither a log or shard server nor a voter of any copy.

The first version refused such a name. But no backup lists the controllers, so it refused a lost controller's name, which earlier releases accept. Three simulated seeds failed.

## Tests

`tests/faults/test_recovery_refusals.py`, and `test_log_server_with_an_unreadable_journal_can_be_declared_lost`.

## Second fix

A misspelled name was still ignored if all log servers had reported. Since 0.3.0 it is refused, and so is a controller's name: the option is
for log servers, and a list of controllers in the backup would serve only to ignore them. The test is `test_lost_option_refuses_a_misspelled_name`.
