//! TLS configuration from PEM files.

use std::fmt::Display;
use std::io;
use std::path::Path;
use std::sync::Arc;

use pinrank_core::{Error, Result};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{AlertDescription, ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Stream;
use crate::handshake::create_foreign_peer_error;

/// The ALPN name of the native protocol.
pub(crate) const NATIVE_PROTOCOL: &[u8] = b"pinrank";
pub(crate) const HTTP2_PROTOCOL: &[u8] = b"h2";

/// The certificate authorities that a client trusts.
#[derive(Clone, Debug)]
pub struct ClientTls {
    roots: Arc<RootCertStore>,
}

impl ClientTls {
    /// Trusts the authorities in the PEM file `ca_path`, or else those of the operating system.
    pub fn load(ca_path: Option<&Path>) -> Result<Self> {
        let certificates = match ca_path {
            Some(path) => load_certificates(path)?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        Ok(Self { roots: Arc::new(roots) })
    }

    pub(crate) async fn connect(
        &self,
        address: &str,
        protocol: &[u8],
        socket: TcpStream,
    ) -> io::Result<Stream> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let mut config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .map_err(io::Error::other)?
            .with_root_certificates(self.roots.clone())
            .with_no_client_auth();
        config.alpn_protocols = vec![protocol.to_vec()];
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect(name.map_err(io::Error::other)?, socket).await;
        let refusal = rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol);
        let stream = stream.map_err(|error| {
            let cause = error.get_ref().and_then(|cause| cause.downcast_ref());
            match protocol == NATIVE_PROTOCOL && cause == Some(&refusal) {
                true => create_foreign_peer_error(),
                false => error,
            }
        })?;
        Ok(Stream::Right(Box::new(stream.into())))
    }
}

/// A node's certificate and private key.
#[derive(Clone)]
pub struct ServerTls {
    acceptor: TlsAcceptor,
}

impl ServerTls {
    /// Loads a certificate chain and its key from PEM files.
    pub fn load(certificate_path: &Path, key_path: &Path) -> Result<Self> {
        let key = PrivateKeyDer::from_pem_file(key_path)
            .map_err(|error| describe_file_error(key_path, error))?;
        let mut config = ServerConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()
            .map_err(Error::internal)?
            .with_no_client_auth()
            .with_single_cert(load_certificates(certificate_path)?, key)
            .map_err(|error| describe_file_error(certificate_path, error))?;
        config.alpn_protocols =
            [NATIVE_PROTOCOL, HTTP2_PROTOCOL, b"http/1.1"].map(Vec::from).into();
        Ok(Self { acceptor: Arc::new(config).into() })
    }

    /// Performs the server's side of the handshake.
    pub async fn accept(&self, socket: TcpStream) -> io::Result<Stream> {
        Ok(Stream::Right(Box::new(self.acceptor.accept(socket).await?.into())))
    }
}

fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    match CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(certificates) if certificates.is_empty() => {
            Err(describe_file_error(path, "no PEM certificate"))
        }
        outcome => outcome.map_err(|error| describe_file_error(path, error)),
    }
}

fn describe_file_error(path: &Path, cause: impl Display) -> Error {
    Error::invalid_argument(format!("TLS file {}: {cause}", path.display()))
}
