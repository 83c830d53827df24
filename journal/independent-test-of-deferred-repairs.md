# Independent test of deferred repairs and of append admission

A model that had written none of this code ran these tests, on six cores of an overloaded machine.

## Failed

[A shard server that was down delayed the repair of logs](bugs/bug-deferred-repair-leaves-log-degraded.md). Fixed.
