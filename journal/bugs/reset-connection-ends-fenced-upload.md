# A rejecting firewall ended the blocker of a fenced upload

**Found by:** A model that reviewed the design, and an independent one that reproduced it.

**Symptom:** An erasure finished, and the cut-off coordinator then wrote the erased blob to the store.

**Cause:** A refused connection, or another node at the address, was taken for the end of the process.

**Fix:** Only the owner's own answer, or its drain, ends the blocker. `status` names the owner.

**Test:** `refused_connections_and_a_reused_address_do_not_end_a_fenced_upload`. A test that required the old inference
now restarts the owner.

**Cost:** A writer that dies during an upload blocks erasures until it restarts or is drained.
