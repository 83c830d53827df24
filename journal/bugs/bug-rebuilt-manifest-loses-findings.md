# A manifest that was rebuilt from the log lost the findings of audits

Suspected from the code in an independent test, by a model.

## How it showed

After an audit had quarantined a page, its shard's manifest and the duplicate were damaged. The shard repaired itself and served the page again.

## Cause and fix

The rebuild repeats the checks of images, but a finding is an entry of the log, of which it took only the pieces. It now also reads the findings.
My first version looked for them in the entries of that replay, but `ReadLog` hides them for the sake of released clients. It uses the nodes' own request.

## Test and cost

`test_manifest_that_is_rebuilt_from_the_log_has_the_findings_of_audits`. Such a rebuild reads its part of the log twice.
