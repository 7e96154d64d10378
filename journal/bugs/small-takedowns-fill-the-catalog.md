# One token's small takedowns can fill etcd (open)

**Found by:** An independent model's test of the quota of request records.

**Symptom:** About 1,240 takedowns of 1,024 absent IDs of 256 bytes filled a quota of 640 MiB in 45 s, and the takedowns of another table then failed. Before
small takedowns stayed in the catalog, IDs of 58 bytes filled 320 MiB with 2,805 calls.

**Cause:** A log entry and its history record take up to 530 KiB in etcd, for the table's retention time. The quota counts only the ID lists of request records.

**Fix:** None yet. Beyond a token's quota, its entries could be uploaded as before. Such a write must then also leave the class of small writes, or its upload
delays the other tokens' takedowns in an outage of the store. The quota's period must follow the retention.

**Test:** The expected failure `test_takedowns_of_one_token_do_not_fill_the_catalog`.

**Cost:** None.
