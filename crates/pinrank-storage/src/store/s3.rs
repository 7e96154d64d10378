//! Configuration of the S3 client.

use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, RetryConfig};
use pinrank_core::{Error, Result};

use super::gate::{Gated, StoreGate};
use super::interruption::ObservingConnector;
use crate::StorageConfig;

/// The library's default of 180 s would hide an outage from callers for too long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(40);
/// Only [`RETRY_TIMEOUT`] ends the retries, because throttling lasts for seconds.
const MAX_RETRY_COUNT: usize = 1000;
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Each complete set gives `object_store` a source of credentials. Without one, it would contact the
/// instance metadata address.
const CREDENTIAL_SOURCES: [&[AmazonS3ConfigKey]; 4] = {
    use AmazonS3ConfigKey::*;
    [
        &[AccessKeyId, SecretAccessKey],
        &[WebIdentityTokenFile, RoleArn],
        &[ContainerCredentialsRelativeUri],
        &[ContainerCredentialsFullUri, ContainerAuthorizationTokenFile],
    ]
};

/// Iterates over the recognized S3 settings of `config`.
pub(super) fn parse_settings(
    config: &StorageConfig,
) -> impl Iterator<Item = (AmazonS3ConfigKey, &str)> {
    let variables = config.s3_variables.iter();
    variables
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, &value[..])))
}

/// Returns a client for the whole bucket, with the S3 settings of `config`. It sends no request.
/// `prefix` is for error messages.
pub fn open_bucket(bucket: &str, prefix: &str, config: &StorageConfig) -> Result<AmazonS3> {
    create_bucket_client(bucket, prefix, config, &StoreGate::default())
}

/// Like [`open_bucket`], for requests that pass `gate`.
pub(super) fn create_bucket_client(
    bucket: &str,
    prefix: &str,
    config: &StorageConfig,
    gate: &StoreGate,
) -> Result<AmazonS3> {
    let builder = parse_settings(config)
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value));
    let is_set = |key| builder.get_config_value(key).is_some();
    let has_credentials = CREDENTIAL_SOURCES.iter().any(|keys| keys.iter().all(is_set));
    if !has_credentials && !config.allow_instance_credentials {
        return Err(Error::invalid_argument(format!(
            "s3://{bucket}/{prefix} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
             AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN, AWS_CONTAINER_CREDENTIALS_RELATIVE_URI, \
             AWS_CONTAINER_CREDENTIALS_FULL_URI and AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE, or an \
             explicit opt-in to instance credentials"
        )));
    }
    let retry = RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        retry_timeout: RETRY_TIMEOUT,
        backoff: BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() },
    };
    let builder = builder.with_http_connector(Gated(ObservingConnector, gate.clone()));
    builder.with_bucket_name(bucket).with_retry(retry).build().map_err(Error::invalid_argument)
}

#[cfg(test)]
mod tests {

    use super::*;

    /// Creating a client sends no request, so this test contacts nothing even if it fails.
    #[test]
    fn missing_and_incomplete_credentials_are_refused() {
        let mut config = StorageConfig::new("".into(), "s3://photos".parse().unwrap());
        let mut create_client = |names: &[&str]| {
            let create_variable = |name| (format!("AWS_{name}"), "http://127.0.0.1:1".to_owned());
            config.s3_variables = names.iter().map(create_variable).collect();
            create_bucket_client("photos", "", &config, &StoreGate::default())
        };
        assert!(create_client(&[]).unwrap_err().message.contains("AWS_ACCESS_KEY_ID"));
        for names in [
            ["ACCESS_KEY_ID", "SECRET_ACCESS_KEY"],
            ["WEB_IDENTITY_TOKEN_FILE", "ROLE_ARN"],
            ["CONTAINER_CREDENTIALS_FULL_URI", "CONTAINER_AUTHORIZATION_TOKEN_FILE"],
        ] {
            assert!(create_client(&names).is_ok(), "{names:?}");
            assert!(create_client(&names[..1]).is_err() && create_client(&names[1..]).is_err());
        }
    }
}
