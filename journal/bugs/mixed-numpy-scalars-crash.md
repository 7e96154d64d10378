# A NumPy time before a NumPy number crashed the client

**Found by** an independent model that tested the clients.

**How it showed.** A column `[numpy.datetime64(...), numpy.float32(...)]` ended the process with SIGSEGV.

**Cause.** `pyarrow.array` crashes on that mix, and our check of mixed types ran only on its result.

**Fix.** A NumPy time beside another NumPy type is refused first. So is a list or a mapping beside other values, which could hide such a mix.

**Test.** `test_upsert_refuses_values_that_would_change`.

**Cost.** None known.
