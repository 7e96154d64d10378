# An update to equal values created a version

**Found by** an independent model that tested tables.

**Symptom.** Repeating an update or a feed used up a retention by versions.

**Cause.** Neither read the values that it replaced.

**Fix.** They compare their first row, and the others only if that is equal. The result holds while the rows keep their addresses and patches; otherwise, or if the
read fails, the values are stored. Comparing again instead would let other writes delay a small update without bound.

**Tests.** `commits/updates.rs`.

**Cost and limits.** One more round trip to a search node for each update and merge, of at most 250 ms for a small one. Two tests that counted reads allow exactly that one.
