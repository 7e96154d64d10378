//! The subset of etcd's v3 gRPC API that pinrank uses, and a backend that calls it.

mod backend;
mod config;
mod convert;
mod socket;
pub(crate) mod status;
mod version;
pub(crate) mod wire;

pub(crate) use backend::EtcdConnector;
pub use config::{CatalogConfig, CatalogTls, Credential};
pub use version::check_etcd_version;
