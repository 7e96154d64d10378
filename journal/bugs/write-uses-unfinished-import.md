# The first writes of several threads raised AttributeError

**Found by** an independent model that tested the Python client.

**How it showed.** With pandas installed but not imported, 6 or 7 of 8 threads got "partially initialized module 'pandas'".

**Cause.** pyarrow imports pandas in the first thread that needs it. Our type checks took the unfinished module from `sys.modules`.
The check of series' indexes had made that likely.

**Fix.** One function looks up every optional module, and waits for its import.

**Test.** `test_write_waits_for_the_import_of_pandas`.

**Cost.** A write can wait for another thread's import.

**Wrong guess.** We took an entry in `sys.modules` for a finished import.
