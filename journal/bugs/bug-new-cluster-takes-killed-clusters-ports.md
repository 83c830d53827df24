# A new local cluster took the ports of a killed one

**Found by** one failure of `test_split_survives_fault_at_each_step[all-kill]`, whose checker made no progress for 120 s.

**Cause.** I first suspected the new elections. The logs showed that all nodes had restarted on other ports: while they were down,
something else had taken a port of their block, and the checker knew only the old addresses. I infer that it was a concurrent test's
new cluster, since the allocator took any block without a listener.

**Fix.** It avoids blocks that the registry of local clusters lists, which `cluster down` clears, unless it finds no other.

**Test.** `test_new_cluster_avoids_the_ports_of_a_killed_one` in `tests/cluster/test_copied_cluster.py`. No cost.

The same run failed `test_announced_frames_of_one_database_share_a_budget`, which assumed that a busy server reads the first of 20
connections first. It still requires 19 refusals, of any of them.
