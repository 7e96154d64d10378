//! Mutual TLS between the supervisors of etcd members.

use std::sync::Arc;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::credentials::Credentials;

const HANDSHAKE_BUFFER_BYTES: usize = 1 << 20;

pub struct MutualTls {
    pub client: ClientConfig,
    pub acceptor: TlsAcceptor,
}

impl MutualTls {
    /// Loads `credentials`, and verifies that other hosts will accept them for the name `host`.
    pub async fn load(credentials: &Credentials, host: &str) -> Result<Self> {
        let Credentials { ca_path, certificate_path, key_path } = credentials;
        let [authority, certificate, key] = [ca_path, certificate_path, key_path].map(|path| {
            std::fs::read(path).with_context(|| {
                format!(
                    "cannot read {}; run create-credentials, or pass --insecure",
                    path.display()
                )
            })
        });
        let (authority, certificate, key) = (authority?, certificate?, key?);
        let create_verified = async {
            let tls = Self::from_pem(&authority, &certificate, &key)?;
            let (client_stream, server_stream) = tokio::io::duplex(HANDSHAKE_BUFFER_BYTES);
            let connector = TlsConnector::from(Arc::new(tls.client.clone()));
            let connection =
                connector.connect(ServerName::try_from(host.to_owned())?, client_stream);
            tokio::try_join!(connection, tls.acceptor.accept(server_stream))?;
            anyhow::Ok(tls)
        };
        create_verified.await.with_context(|| {
            format!("{} is not a valid certificate of host {host}", certificate_path.display())
        })
    }

    fn from_pem(authority: &[u8], certificate: &[u8], key: &[u8]) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        for root in CertificateDer::pem_slice_iter(authority) {
            roots.add(root?)?;
        }
        let chain: Vec<_> =
            CertificateDer::pem_slice_iter(certificate).collect::<Result<_, _>>()?;
        let key = PrivateKeyDer::from_pem_slice(key)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(Arc::new(roots.clone()), provider.clone())
                .build()?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let client = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self { client, acceptor: Arc::new(server).into() })
    }
}
