//! Tests of the catalog through its public API.

mod conformance;
mod embedded;
mod etcd;
mod measurements;
mod servers;
mod services;
