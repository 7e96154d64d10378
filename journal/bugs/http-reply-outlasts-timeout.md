# An HTTP reply outlasted its timeout

A model that compared the docs with the last release noticed that `timeout_ms` limited a search only until its reply started.
A large page is encoded while it is sent, so neither its encoding nor its consumer's time counted.

The same timer also aborts the reply. The status has been sent by then, so the client sees a truncated body instead of
`DEADLINE_EXCEEDED`. The cost is that a client that takes over 60 s to download a page must raise `timeout_ms`.

Test: `test_page_is_cut_off_at_its_timeout`.
