# PostgreSQL could not create its socket in a mount

Found by an independent test of restore and mount, by a model. Fixed.

## Symptom

With `unix_socket_directories = '.'`, the start failed with "Function not implemented".

## Cause

The mount had no `mknod`.

## Fix

It creates sockets and FIFOs in the overlay, and refuses devices. As for a symbolic link, it first makes the path independent
of the store.

## Tests

`test_server_has_its_socket_in_the_data_directory` in `tests/mount/test_file_system.py`.

## Cost

None.
