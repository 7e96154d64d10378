//! Versioned tables: formats, snapshots, commits, leases, compaction and garbage collection.
