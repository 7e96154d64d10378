//! The catalog: an etcd client with failover and an embedded server.
