//! The etcd releases whose reads are linearizable.

use pinrank_core::{Error, Result};

/// The first release of each series that never answers a read from an old state after a pause
/// (etcd issue 20418). Later series have the fix from their first release.
const FIRST_FIXED_RELEASES: [[u32; 3]; 3] = [[3, 4, 42], [3, 5, 28], [3, 6, 9]];

/// Refuses the etcd release `version`, such as `3.5.16`, if it can return stale reads, or if
/// `version` does not have the form `MAJOR.MINOR.PATCH[-PRERELEASE][+BUILD]`.
pub fn check_etcd_version(version: &str) -> Result<()> {
    if has_linearizable_reads(version) == Some(true) {
        return Ok(());
    }
    Err(Error::invalid_argument(format!(
        "etcd version '{version}' is not supported, because it can return stale reads; install \
         3.4.42, 3.5.28, 3.6.9 or a later patch release"
    )))
}

fn has_linearizable_reads(version: &str) -> Option<bool> {
    let version = version.split('+').next()?;
    let numbers = version.split('-').next()?.split('.').map(|number| number.parse().ok());
    let release: [u32; 3] = numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let [.., last_fixed_release] = FIRST_FIXED_RELEASES;
    let series_fix = FIRST_FIXED_RELEASES.into_iter().find(|fixed| fixed[..2] == release[..2]);
    let fixed_release = series_fix.unwrap_or(last_fixed_release);
    // A prerelease precedes the release that has its numbers.
    Some(release > fixed_release || (release == fixed_release && !version.contains('-')))
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use tonic::body::Body;
    use tonic::codegen::http;
    use tonic::server::Grpc;
    use tonic::transport::Server;
    use tonic::transport::server::TcpIncoming;
    use tonic::{Response, Status};
    use tonic_prost::ProstCodec;
    use tower::service_fn;

    use super::*;
    use crate::etcd::wire;
    use crate::{Catalog, CatalogConfig};

    /// Starts a server that reports `version`, and returns its address. Only its status is useful.
    async fn start_member(version: &'static str) -> String {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let service = service_fn(move |request: http::Request<Body>| async move {
            let version = if request.uri().path() == wire::STATUS_PATH { version } else { "" };
            let handler = service_fn(move |_: tonic::Request<()>| async move {
                let status = wire::StatusResponse { version: version.into(), ..Default::default() };
                Ok::<_, Status>(Response::new(status))
            });
            Ok::<_, Infallible>(Grpc::new(ProstCodec::default()).unary(handler, request).await)
        });
        tokio::spawn(Server::builder().serve_with_incoming(service, TcpIncoming::from(listener)));
        address
    }

    #[tokio::test]
    async fn a_client_uses_only_members_with_linearizable_reads() {
        let (old_member, new_member) = (start_member("3.5.16").await, start_member("3.5.28").await);
        let connect = |url: String| Catalog::connect(CatalogConfig::parse_url(&url).unwrap());
        let error = connect(format!("etcd://{old_member}")).await.err().unwrap();
        assert!(error.message.contains(&format!("{old_member}: etcd version '3.5.16'")), "{error}");
        for _ in 0..8 {
            connect(format!("etcd://{old_member},{new_member}")).await.unwrap();
        }
    }

    #[test]
    fn accepts_only_releases_with_linearizable_reads() {
        for version in ["3.4.42", "3.5.28", "3.5.100", "3.6.9+git-1", "3.7.0-rc.0", "4.0.0"] {
            assert_eq!(check_etcd_version(version), Ok(()));
        }
        for version in ["3.3.99", "3.4.41", "3.5.3", "3.5.27", "3.6.8", "3.6.9-rc.1", "3.7", ""] {
            assert!(check_etcd_version(version).unwrap_err().message.contains(version));
        }
    }
}
