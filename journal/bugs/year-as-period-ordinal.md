# The year 2024 was stored as the period 3994

**Found by** an independent model that tested the fixes of the clients.

**Symptom.** A merge of pandas' CSV of yearly periods, or of the integer 2024, stored it as an ordinal, which counts from 1970.

**Cause.** Only a source with an extension type was checked against the column's.

**Fix.** An added column [has the storage type](added-extension-is-unreadable.md). A column of yearly periods from
`create_table` refuses plain integers from 1000 to 9999. Other integers remain ordinals, because JSON and CSV results hold
ordinals, and can be written back. pandas writes the text of no other frequency as an integer.

**Test.** `test_year_is_refused_by_a_column_of_yearly_periods`.

**Cost.** A yearly period from 2970 to 11969 must be written with its extension type.
