# Open Flight streams could not reserve memory for a large row

An independent model that tested the fixes of reads found two cases. Each hung for 60 s and failed with `UNAVAILABLE`.

## Streams that waited for each other

Streams filled the 1 GiB of their token, and all reached a large blob. Each kept its memory while it waited for more.

An open stream may reserve what its token's limit refuses from the limit on all reads, which is 256 MiB higher. That covers one
stream with the largest blob, so they pass in turn. The excess has a separate owner, so the token's small searches keep their headroom.
The cost is that other tokens lack that memory until the row is sent, or the stream stalls and is evicted.

Tests: `test_streams_that_fill_the_limit_of_their_token_all_pass_a_large_blob`, `one_open_stream_grows_beyond_the_limit_of_its_token`.

Several tokens can fill the limit on all reads too: 30 of 48 streams of three tokens failed at a blob of 90 MB. So the excess may take
192 MiB of the headroom, which leaves 64 MiB to small reads. Then none failed at 90 or 100 MB.
Test: `excess_of_several_tokens_leaves_part_of_the_headroom`.

The largest blob would need the whole headroom: 36 of 72 streams of three tokens failed at 128 MiB. With 48 streams none did, because no new
ones took the memory of the closed cursors. The cause was that a waiting stream kept memory that it did not use.

A refused stream that has sent all its rows is idle. Small reads and the excess may use its memory, and it continues only once that is free.
Releasing the memory was rejected, because new streams would take it. The excess also shrinks when the large row has been sent, so that
the next stream need not wait for this one's end. Then none of the 72 failed, in two runs.
Tests: `one_open_stream_grows_when_several_tokens_fill_the_budget`, `idle_stream_gets_no_block_while_its_memory_is_in_use`.

**Still open.** While running streams keep the budget full and fewer than three others are idle, a row with over 96 MiB of blobs may not fit
(`stream_passes_the_largest_blob_while_running_streams_fill_the_budget`, expected to fail). By reading, a row that is large without its blobs
may not either, because its take gets no excess.

## A stream that waited for itself

After one row with 140 MiB of text, a stream reserved five such blocks. Taking the next large row needed 2.5 more, which exceeded 1 GiB.

The assembler requests no block while the waiting rows exceed its buffer, so it and its consumer hold at most three large blocks.
The margin of a take is at most 2 MiB a row. Five rows of 192 MiB fit. The cost is less read-ahead for such rows.

Test: `test_flight_stream_returns_several_rows_near_the_size_limit`.
