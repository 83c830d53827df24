# A shard server with an uppercase letter in its name stays degraded

Found by an independent test of these fixes, by a model. The [fix of the shared probe object](bug-upload-probes-share-one-object.md) has caused it.

## How it shows

The object store is briefly unavailable during an upload of the server `shard-A`. After the outage, the controller moves that server's shard
away, and the server's probe never succeeds. A server named `shard-a` recovers. No answer is wrong.

By the code, any start of a probe suffices, also an attach of over 1 s or a disk operation of over 2 s, and only a restart ends the state.

## Cause

`DependencyMonitor::probe_dependencies` puts the node's name into that of the probe object. A node name can have uppercase letters, and
`validate_object_name` refuses them.

## Fix

The object's name has the node's name in hexadecimal. In lowercase, names that differ only in case would have shared an object again. It costs nothing.

## Test

`tests/faults/test_probe_with_uppercase_name.py`.
