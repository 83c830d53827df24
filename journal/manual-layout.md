# The layout of the manual

**Problem.** The manual had 31 pages and 55,000 words, ordered by component. An operator's procedures stood between thresholds of internals and figures of
three releases. Measured figures stood on twelve pages. The package had only `docs/`, so each link to `src/`, `deploy/` or the journal was dead in it.

| Option | Result |
|---|---|
| Delete the details | Loses limits, reasons and formats that still hold |
| Concatenate the pages | Nine pages with the same words |
| **Procedures in `docs/`, details beside the code, past runs in the journal** | Nine pages of 16,400 words by `wc -w`, which also counts the bars of tables. The known issues and the stored formats are appendices |

The promises, the fault model and the limits kept their words. The details moved by line ranges, and a script listed each line that had moved nowhere, so that it
could be checked against its paraphrase. One range was off by one line and put a row into the wrong table; a check for tables without a header found it.
The table of metrics, 2,000 words, is beside the alert rules in `deploy/`. Its tests are unchanged.

**Links in the package.** Rewriting the links at packaging needs a public address of the repository, which does not exist. The package instead has every
Markdown file in the layout of the source tree: 4.1 MB installed. `tests/package` checks the manual's links there, and `tests/design` that the manual links only such files.

**Following it.** The package was built from a clone and installed with `apt` in a private mount namespace. The README's recipes, `make demo`, a deployment with
TLS to etcd, a drain, a recovery of etcd and a key rotation were run as written. systemd and S3 were not. Two recipes failed:

| Recipe | Cause |
|---|---|
| The README's mount | The preceding recipe had stopped its cluster, and left a server on its port. The recipe is now only in the manual |
| `pg_receivewal` | Its directory did not exist |
