# Ordinary feeds were refused

**Found.** An independent model that tested input files merged a feed with upper-case headers, and one with Excel's
`sep=;` line. Both were refused with advice to pass `--id-column`, which `merge` lacks.

**Cause.** Headers were matched exactly, and the messages were shared with `import`.

**Fix.** A header may differ in case from an existing table's column, if only one of each matches. A new table keeps the
header's own names. `sep=` sets the delimiter, and a symlink's own extension counts. Options for a new table are advised
only for a new table.

**Tests.** `test_feed_as_a_spreadsheet_saves_it_is_merged`,
`test_merge_refuses_unmatched_columns_without_advising_an_option`, `test_symlink_gives_the_extension_of_a_cached_file`.
