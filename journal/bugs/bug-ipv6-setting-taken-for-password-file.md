# An import omitted a configuration file that starts with an IPv6 address

Suspected in an independent test of the connectors, by a model, and reproduced by another model.

## How it showed

The first setting of an included file was `listen_addresses='2001:470:1:2::3'`. Restores lacked that file, and so its other settings.

## Cause

The filter for password files takes a line for `host:port:database:user:password` if it has five fields, of which the second is a number.
It excluded settings only by the spaces around their `=`, which are optional.

## Fix

A host has no `=` or `'`, unless it is the absolute path of a socket directory. Earlier imports still lack such a file.

## Test

`test_import_keeps_a_configuration_that_starts_with_an_ipv6_address`.

## Cost

None.

A test of the upgrade would need a stored cluster of a commit with the faulty filter, which release 0.2.0 does not have. That cluster lacks the file's content, so no later release could restore it.
