# Some tables had no backup that restores

**Found.** An independent model that tested export, import and upgrades found that a `date64` with a time of day could
not be imported, that the largest `timestamp[s]` could not be exported, and that pyarrow refused an export with 100 MB
of takedowns. Later, an independent model that tested the operator tools made a backup unrestorable with the caption
`PAR1PAR1`, and with a Lance column of release 0.1.0.

**Cause.** Exports cast seconds and `date64` to milliseconds, and the import applied a write's stricter cast. All
takedowns were one footer string. The checks for concatenated files and for Lance descriptors also ran on exports, and
the first one searched the footer's statistics.

**Fix.** Export format 3 keeps a column in seconds if a first scan finds a value that overflows, so all files have one
schema. It stores the takedowns before the first row group. The import reinterprets `date64` values, also those of
format 2, exempts exports from both checks, and searches no footer or column index.

**Tests.** `python/tests/imports/test_import_backups.py`, `test_export_round_trips`,
`test_values_in_a_footer_are_no_boundary_of_concatenated_files`, and the fixtures of formats 2 and 3.

**Cost.** An export scans its columns in seconds twice. Earlier releases refuse format 3.
