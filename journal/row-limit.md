# One limit on a row

## Problem

Parquet converts a whole row at once, and takes about 12 bytes for each list item, even for a boolean. A row of 6 MB with 50 million booleans took over 200 MiB on every node that stored,
loaded or compacted it. Bytes were limited to 192 MiB, and items only by the memory of the node that received the upload. So a large coordinator accepted rows that a small search node could not load,
and the same write succeeded or failed depending on its node. Merges could add one such list after another to a row.

## Options

These were compared by arithmetic. Only the last was built.

| Option | Verdict |
| --- | --- |
| A limit from the smallest node of the cluster | A node can join after the write |
| A limit for each value | Merges need no check, but a row has up to 1,024 values |
| 16 MiB, the size of a row group | The safest, but it refuses 4 times as much of what 0.2.0 accepted, and the memory reservations must stay for stored rows anyway |
| **64 MiB, with 16 bytes added for each list item** | One number. It allows 4 million items, which a row group of ordinary rows may have too, so one row needs no more memory for its items than those |

## Rows that grow

A write is checked twice: its bytes before the conversion, which bounds that allocation, and bytes and items after it. A copied row is checked whole.

A patch does not see the rest of its row, and a list of booleans is small enough for a patch. Copying every row with a large value would have needed no new check, but one long caption would then
copy all 262,144 rows of its chunk. So a write that sets over 128 KiB in a row reads that row. A merge of columns with variable sizes reads its chunks once more to find such values.

Smaller values are unchecked, so that a takedown by update reads nothing and works on any stored row. With 1,024 columns they can add at most 128 MiB.
The check is not repeated in the commit queue, so concurrent patches of different columns can exceed the limit together.

## What it did not end

The reservations of encoders and decoders remain. They bound the sum over concurrent row groups, and rows that earlier releases stored.
