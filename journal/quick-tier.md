# A quick tier of the tests

## Problem

The only check was the whole `.ci/run`: 30 minutes on 32 cores, with the formatters last. Two C++ test programs set CTest's time, `cluster_simulation_test`
with 130 s and `storage_test` with 109 s, on a loaded machine.

## Changes

| Change | Effect on 32 idle cores, one run |
|---|---|
| clang-format, ruff and mypy run first | A formatting error fails after 9 s. The first was a Python example in the manual, which ruff also formats |
| Those two programs and the 1,000 seeds run in eight processes each | All C++ tests take 46 s |
| Three pytest workers for eight cores, instead of two | 1,580 cases take 19.4 minutes. The former count was not timed with these cases |
| `make check`: the first two rows and `tests/quick_tier.txt` | Its Python tests, without the compute's, took 171 s with five workers on a loaded machine |

`.ci/run` is still above its target of 20 minutes. Most Python tests wait for timeouts and leases, and clang-tidy takes over five minutes more.

## Not done

- **Precompiled headers.** In one traced file of the controller, headers were 7.8 of 19.5 s. A precompiled header contains absolute paths, so checkouts would
  probably stop sharing a compiler cache. That was not tried.
- **clang-tidy beside pytest.** It would hide clang-tidy's time, but several fault tests have failed at a load above 100.

`-DPAGESTORE_LINE_TABLES=OFF` took 59 CPU-minutes for a full build, against 73 with line tables (one run each, loaded machine).
