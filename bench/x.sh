#!/bin/bash
python3 bench/storage_timeline.py --interval ${I:-10} -- build/pagestore bench --workload bench/workloads/${W:-larger_than_memory}.toml --seed 90417 --json "$@" 2>/tmp/x.$$ | python3 bench/summary.py --timeline | head -3
tr -s ' ' < /tmp/x.$$; rm /tmp/x.$$
