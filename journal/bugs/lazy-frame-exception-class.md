# A Polars `LazyFrame`'s exception became `OSError`

**Found by:** An independent model that tested the clients.

**Symptom:** A write whose query raised `KeyError` raised `OSError`. Nothing was committed.

**Cause:** The batches were read through Arrow's C stream, which carries only a message.

**Fix:** Python iterates over them.

**Tests:** `test_exception_of_a_lazy_frame_keeps_its_class`.

**Cost:** None.
