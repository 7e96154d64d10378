# A run-end encoded or nested categorical period is stored as its ordinal (open)

**Found by** an independent model that tested the last fixes.

**Symptom.** The year 2024 became 54 in an integer column. A plain period is refused.

**Cause,** by reading. The Python package decodes only top-level dictionaries of extension types. No fix was tried.

**Test.** `test_run_end_encoded_period_is_refused_by_an_integer_column`, an expected failure.
