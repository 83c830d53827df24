# `--check-config` accepted unusable addresses

Found by an independent test of the log's fixes, by a model. Fixed.

## How it showed

It accepted an etcd endpoint with port 99999 or `ftp://`, an advertised host with a space or a port, `listen=[::0]:13000` without an
advertised host, and an object store URL with port 99999.

## Cause

[The earlier fix](bug-check-config-accepts-invalid-values.md) checked no syntax of hosts and ports, and compared wildcard addresses as text.

## Fix

URLs go through the parser of libcurl, which also sends the requests, so that no second grammar can refuse a working URL. The advertised
host must be an IP address other than the unspecified one, or a name that this parser accepts. No name is resolved.

CLI11 also gave an empty `--etcd=` the next argument as its value. So `--etcd= --check-config`, as after an unset shell variable, started a
server. Any `--NAME=` without a value is now a usage error. Passing the empty value on would silently select the default of options such as
`--config` (`tests/cluster/test_empty_option_values.py`).

## Tests

`tests/cluster/test_invalid_addresses.py`, with valid IPv6 addresses and names as controls.

## Cost

A node with one malformed etcd endpoint among valid ones no longer starts.
