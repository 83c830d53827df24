# A silent first address of a host name hid its other addresses

A lead of [an independent test of the core](../independent-test-of-core-3.md), by a model. Fixed.

## How it showed

The controllers' name had two addresses, and packets to the first were dropped. `node list` failed after 30 s.

## Cause

`TcpConnection::connect` tried the next address only after an error. A call's timeout closed the connection before the kernel gave up,
and the next connection started at the first address again.

## Fix

The next address is also tried after 250 ms, while the earlier attempts continue. The first that accepts is used.
A timeout for each address would have refused a first address that is only slow.

## Tests and cost

`test_second_address_of_a_name_is_used_while_the_first_is_silent` in `tests/faults/test_connection_faults.py`.
Each silent address still delays a new connection by 250 ms. An address that accepts and then answers nothing still hides the later ones.
