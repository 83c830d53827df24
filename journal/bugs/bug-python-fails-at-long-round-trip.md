# The Python client failed if all nodes were distant

Found by an independent test of the clients, by a model.

## How it showed

With six seeds, each call took 18 s at a round trip of 0.4 s, and failed after 30 s at 0.7 s.

## Cause

Every call started with a silence limit of 0.25 s, whose expiry closed the working connection. The refresh before each retry then waited for
every seed in turn, before the limit grew by half.

## Fix

The pool keeps the longest wait of each address's last exchange, and allows 1.5 times that. Each exchange replaces the value, so one pause
delays the detection of only the next. A refresh before a retry asks no further seed after three times the silence limit. A higher first limit
would delay every failover from a paused node.

## Tests and cost

`test_python_client_keeps_its_connection_if_all_nodes_are_distant` in `tests/clients/test_slow_links.py`. The first call to each distant node still
takes several attempts, and by calculation exceeds 30 s at round trips near 2 s with many seeds.
