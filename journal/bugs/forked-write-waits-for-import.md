# A child forked during another thread's import hung in a write

**Found by** an independent model that tested the clients.

**How it showed.** A thread imported Polars, the process forked, and the child's write of a pyarrow table never returned.

**Cause.** [An earlier fix](write-uses-unfinished-import.md) made every write wait for unfinished imports of optional modules.
In the child, the thread that holds the module's lock does not exist.

**Fix.** A write uses a module only if it defines the data's class or a base of it. Other data neither waits for it nor reads its attributes.

**Test.** `test_forked_child_does_not_wait_for_an_unrelated_import`.

**Cost.** Each lookup reads the base classes' module names.

**Still open.** `pyarrow.array([1])` itself imports pandas, and hangs in a child that was forked during that import. So does a write of
Python objects. Importing pandas with pinrank would slow every program's start, and a fork hook that waits for the import could deadlock.
`test_forked_child_converts_objects_during_the_import_of_pandas` is an expected failure.
