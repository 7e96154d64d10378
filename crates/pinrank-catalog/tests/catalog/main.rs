//! Tests of the catalog through its public API.

mod conformance;
mod damaged_file;
mod embedded;
mod etcd;
mod measurements;
mod proxy;
mod servers;
mod services;
