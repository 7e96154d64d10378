# Each message of a view column carried the whole column

**Found by:** An independent model that tested the clients.

**Symptom:** 39 MiB of rows from a Polars frame were sent as 5.9 GiB, and one row of a frame of 2.2 GB was refused.

**Cause:** A write is sliced into messages, and Arrow's IPC writer sends all data buffers of a sliced view array.

**Fix:** The client copies each slice that has views at any depth, with only the values in use (`batch_copy.rs`), and
measures list views by their rows. The node's share of the bug is a separate fix.

**Tests:** `message_of_a_view_column_has_only_the_values_of_its_rows`.

**Cost:** One copy of such a batch.
