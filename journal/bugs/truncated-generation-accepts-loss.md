# A truncated copy of the store accepted its own loss

**Found by:** An independent model that tested storage.

**Symptom:** `cp -a` to a volume that filled up left the later files empty. A node started on that copy, and two of four tables were unreadable.

**Cause:** An empty generation object counted as the operator's acceptance of the loss. An interrupted copy leaves one, and so does a node
whose store is full.

**Fix:** An acceptance has a name that no node writes, `pinrank-generations/N-accept-loss.v1`. It also counts as generation N, and the next
generation deletes it. No object's length has a meaning.

**Test:** `test_truncated_generation_accepts_no_loss`.

**Cost:** None. No release had the empty form.
