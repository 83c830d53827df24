# A link with spare capacity sometimes counts as congested

Found by running the controller's and the cluster simulation's 636 tests in two other traces, with extra random numbers drawn at each `Simulator::add_node`. Open.

## How it showed

`FullLinkTest.SpareLinkGetsNoCompressionAndNoSharing` was the only failure. It passes with its own seed, but failed in 3 of 16 shifted traces, so an unrelated change can make it fail.
Its link has four times the capacity that the replies need. In one such trace 5,807 pages were nevertheless compressed, and the secondary answered reads. That costs CPU time, and changes no answer.

## Cause

Not traced. Both remedies follow the client's `CongestionMeter`, whose verdict lasts a minute, so one false verdict would explain them. The copy for the warm replica, which precedes the measurement, is the first suspect.

## Tests

There is no expected failure, because the failure depends on the trace.
