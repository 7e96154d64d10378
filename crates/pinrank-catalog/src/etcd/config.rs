//! Connection settings.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pinrank_core::{Error, Result};
use tonic::codegen::http::uri::Authority;
use tonic::transport::{Certificate, ClientTlsConfig, Identity};

/// The settings of [`Catalog::connect`](crate::Catalog::connect).
#[derive(Clone, Debug)]
pub struct CatalogConfig {
    /// The `HOST:PORT` of the embedded server, or of etcd members. The client also uses the addresses
    /// that the other members advertise.
    pub endpoints: Vec<String>,
    /// The user to authenticate as.
    pub credential: Option<Credential>,
    /// Enables TLS.
    pub tls: Option<CatalogTls>,
    /// How long this node stays a member without reaching the catalog. An idle node calls the
    /// catalog three to four times in this period.
    pub member_ttl: Duration,
    /// Whether an endpoint may be a gRPC proxy, which hides a restore of etcd behind an open
    /// connection. A node then reads etcd's status after each reply.
    pub may_use_proxy: bool,
}

/// A catalog user. Its `Debug` output omits the password.
#[derive(Clone)]
pub struct Credential {
    /// The user name.
    pub user: String,
    /// The password.
    pub password: String,
}

/// The PEM files of a TLS connection to etcd.
#[derive(Clone, Debug)]
pub struct CatalogTls {
    /// The certificate authority that signed the members' certificates.
    pub ca_path: PathBuf,
    /// The client certificate, if etcd requires one.
    pub certificate_path: Option<PathBuf>,
    /// The private key of the client certificate.
    pub key_path: Option<PathBuf>,
}

impl CatalogConfig {
    /// The default of [`Self::member_ttl`].
    pub const DEFAULT_MEMBER_TTL: Duration = Duration::from_secs(3);

    /// Parses `etcd://HOST:PORT,HOST:PORT,...` into settings without a credential or TLS.
    pub fn parse_url(url: &str) -> Result<Self> {
        if url.contains('@') {
            return Err(Error::invalid_argument("the catalog URL must not contain a credential"));
        }
        let parse_endpoint = |text: &str| {
            let authority = text.parse::<Authority>().ok()?;
            (!authority.host().is_empty() && authority.port().is_some()).then(|| text.to_owned())
        };
        let endpoints = url
            .strip_prefix("etcd://")
            .and_then(|list| list.trim_end_matches('/').split(',').map(parse_endpoint).collect())
            .ok_or_else(|| {
                Error::invalid_argument(format!(
                    "catalog URL '{url}' does not have the form etcd://HOST:PORT[,HOST:PORT...]"
                ))
            })?;
        Ok(Self {
            endpoints,
            credential: None,
            tls: None,
            member_ttl: Self::DEFAULT_MEMBER_TTL,
            may_use_proxy: true,
        })
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("Credential").field("user", &self.user).finish_non_exhaustive()
    }
}

impl CatalogTls {
    /// Reads the files into the settings of a gRPC channel.
    pub fn load_files(&self) -> Result<ClientTlsConfig> {
        let authority = Certificate::from_pem(read_pem(&self.ca_path)?);
        let config = ClientTlsConfig::new().ca_certificate(authority);
        match (&self.certificate_path, &self.key_path) {
            (None, None) => Ok(config),
            (Some(certificate), Some(key)) => {
                Ok(config.identity(Identity::from_pem(read_pem(certificate)?, read_pem(key)?)))
            }
            _ => Err(Error::invalid_argument(
                "the catalog's client certificate and its key must be given together",
            )),
        }
    }
}

fn read_pem(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).map_err(|error| {
        Error::invalid_argument(format!("cannot read TLS file '{}': {error}", path.display()))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_endpoint_lists() {
        let config = CatalogConfig::parse_url("etcd://localhost:1,[::1]:2379/").unwrap();
        assert_eq!(config.endpoints, ["localhost:1", "[::1]:2379"]);
        for url in ["", "etcd://", "http://a:1", "etcd://a", "etcd://a:1,", "etcd://:1"] {
            assert!(CatalogConfig::parse_url(url).is_err(), "{url}");
        }
    }

    #[test]
    fn never_displays_a_password() {
        let error = CatalogConfig::parse_url("etcd://root:secret@localhost:1").unwrap_err();
        let credential = Credential { user: "root".into(), password: "secret".into() };
        assert!(!format!("{error} {credential:?}").contains("secret"));
    }
}
