# Large blobs were outside the coordinator's budget

**Found by** an independent model that tested the interfaces. 40 readers of one 100 MiB blob took 3.8 GiB, over Flight and
over HTTP.

**Cause.** A Flight stream reserved 32 KiB a row, but its window admits one row of any size. A download reserved its blob only
after reading it.

**Fix.** A handle has its blob's length. A download reserves that first. A stream's assembler gets a plan block only after the
reservation has grown to twice the block's largest row: one is sent while the next is fetched. Large narrow values count too.

**Test.** `test_lookup_reserves_the_size_of_its_row`.

**Cost.** The readers that do not fit get `OVERLOADED`.
