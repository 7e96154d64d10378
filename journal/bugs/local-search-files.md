# Row files on a read-only or a full disk

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| An independent model that tested searches | A read of a damaged row hung, and reloaded its segment 2,381 times | The file could not be deleted, and its intact trailer let it be opened again | The node remembers which files are usable, and a request gives up after three damaged reads of a segment | `discarded_file_that_remains_is_not_read_again` |
| The same, from reading | A leftover partial file that could not be deleted prevented the start | The error was fatal | It blocks erasures instead | `obsolete_file_that_cannot_be_deleted_blocks_deletions_but_not_the_start` |
| An independent model that tested the operator tools | A node that restarted on a full disk refused every search | It deleted the row files that it had not opened yet, and could not write them again | It deletes nothing before it knows its shards, and never an owned row file. Rows that have a file need no memory, even on a full disk | `full_disk_keeps_the_row_files_of_segments_that_may_be_owned` |
