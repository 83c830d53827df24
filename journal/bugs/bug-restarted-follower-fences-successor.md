# A follower that the service restarted fenced its successor

**Found by** a model that read the code, and then reproduced.

**Symptom.** The service's follower reached a wrong server, and `wal follow` took over. Once the address was right, the service fenced that command.

**Cause.** Each restart had a new start time, and so was the latest in the [order of followers](bug-idle-follower-fences-successor.md).

**Fix.** A restart keeps the follower's ID and start time. That alone would leave a database without any follower after a temporary `wal follow`, because the
leader remembered a successor forever. So the leader ignores one that has been silent for 10 s, and the service repeats a restart that has found a successor.

**Test.** `tests/oracle/test_restarted_follower.py`.

**Cost.** The service resumes about 12 s after its successor has stopped. A follower without a writer takes over from a successor that is paused for 10 s.
