# Evaluating filters

**Problem.** A mask was cached by its filter's whole text, and every condition ran on every row. On 46
machines with realistic traffic, search nodes made 35,000 segment evaluations a second, 23 for each
search, although only 5% of the searches had a new filter. That took 40% of their CPU. Separately, a
filter of 8,000 `ILIKE`s kept every evaluation thread busy long after its request had timed out.
