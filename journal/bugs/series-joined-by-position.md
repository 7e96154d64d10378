# Series in different orders were joined by position

**Found by:** An independent model that tested the clients.

**Symptom:** A merge of `{"id": feed["id"], "caption": feed["caption"].sort_values()}` gave rows the captions of other
rows.

**Cause:** A mapping's columns are joined by position, as in pyarrow, where `pandas.DataFrame` joins them by label.

**Fix:** Two series that have a label at different positions are refused. Joining by label was rejected, because it
would silently change a program that means positions.

**Tests:** `test_series_whose_labels_are_in_different_orders_are_refused`.

**Cost:** Such a program must pass arrays.
