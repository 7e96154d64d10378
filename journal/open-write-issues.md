# Open issues of the write path

Each has a test that is expected to fail. Models that tested or read the code found them.

| Issue | Why it is open | Test |
| --- | --- | --- |
| For an hour after an upgrade from 0.1.0, another write with a request ID of that release is acknowledged as a repeat | The record says nothing about its write, so no node can tell the two apart. Refusing both would make callers apply true repeats twice | `a_request_id_of_format_version_1_refuses_another_write` |
| The hash in a request record confirms a guess of a write's values after their erasure | A key that an erasure destroys would make earlier request IDs unrecognizable within their hour, and so would a replaced cluster secret. No key reaches the records that etcd's files already hold. Not attempted | `a_request_record_does_not_confirm_a_guess_of_its_values` |
| A small update needs a fetch worker if it clears a blob, or if its values exceed 2 KiB as an Arrow stream | Pack lists and the purge take a segment's handles as unpatched, so a patch of a blob would leave erased bytes behind. Every checkpoint holds all inline values. Not attempted | `an_update_that_clears_a_blob_needs_no_fetch_worker` |
| An update or a merge to equal values creates a version | Small updates would have to read their rows, and any patch of those would make them stale | `an_update_to_equal_values_creates_no_version` |
