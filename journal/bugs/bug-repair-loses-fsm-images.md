# A repair from the log discarded the FSM images of retention

## How it showed

An independent test of storage, by a model, found it in 0.2.0. It removed a young layer in which a step of retention had stored
its FSM images. `scrub` said `repaired_from: log`. From then on the table's FSM leaf was `unavailable`, `export` failed, and the
database's retention LSN stopped. The damaged object was no longer referenced, so restoring it did not help.

## Cause

Repair assumed that a layer is a function of its range of the log, and that images only save time. Two kinds of image are data. An
FSM page derives from heap history in other shards, which is dropped once the image exists. A key of a copied database derives
from its source, which is no longer read once the copy is materialized. Both kinds lie in young layers, below their range of the
log, and an ordinary image becomes one when retention skips its key.

The repair installed the layer first and then tried to compute the FSM images again, from history that was gone. The rebuild of a
manifest and that of a quarantined key had the same mistake.

## Fix

| Option | Result |
|---|---|
| Refuse whenever a layer can hold such an image | Right, but in a database older than its retention window nearly every young layer does. The repair from the log would hardly ever apply |
| Give these images layers of their own | Their loss stays final, and compaction mixes them with others within minutes |
| Keep the heap history that they derive from | Truncations read other keys at old LSNs, also in retired shards. That is no retention |
| Store them twice | Chosen |

Each flush and merge also encodes these images into `.images` files, which the manifest lists with the layer. They are derived
anew from the output, so no merge has to track them. A repair takes the union of the intact blocks, the log and the duplicate. A
copy that has expired in the oldest layer gets no duplicate, because the log releases that layer's range.

Where no duplicate covers a lost block (both are damaged, the layer is from 0.2.0 or earlier, or the copy has expired),
`repair/required_images` decides. For copies it compares the layer's LSNs with the recorded materializations. For FSM keys it
looks for a key of the candidate layers with a piece, but no image, below the prepared LSN. If an image can be missing, the object
stays for the usual hour. Then the layer is replaced, with a lost range that fails only the reads which need an image: a chain
that ends at a materialized copy barrier, or an FSM piece below the prepared LSN. Copy barriers are kept while such a range
exists.

The siblings:

- The rebuild of a key keeps the images that retention relies on, and is refused if one of them is suspect.
- A manifest is rebuilt from the backup's copy once retention has begun, and its prepared LSN falls to that of the backup, so that the preparation runs again.
- The controller stores the backup before it advances the retention LSN. It did so just afterwards.
- A missing object that nothing can repair now gives `corruption` with its name. It gave `unavailable`, which a client turned into a timeout without a cause.
- An FSM key whose image 0.2.0 has already discarded is skipped after an hour, so that retention continues. This has no test.

The model test with lost objects then found a further loss: a lost range kept a later copy from being materialized, so the copy's
FSM keys got no image before retention passed. They now do. My first guess for those three seeds was another race, in which
retention takes the damage of a layer that has just been repaired for a lost range. I closed that too, but it was not the cause.
Such a copy still holds the shard's cutoff, which costs space.

## Tests

`tests/oracle/test_layer_repair.py` compares repairs with stock recovery. `ImageRepairTest` has the siblings. The model test now
damages objects, once within what is repairable and once beyond it, and detects a repair that ignores the duplicate.
`RetentionRepairTest` does the same in a simulated cluster with copies and truncations. The earlier corruption tests had either a
whole log and no retention, or accepted any refusal, and the simulator's workload has no copies.

## Cost

Manifest version 4. One more object for each layer with an FSM image. The images of a copied database take twice their space until
the copy is merged into the oldest layer, about a day after retention has passed it. One more backup of the metadata for each step
of retention. The effect on speed was not measured.
