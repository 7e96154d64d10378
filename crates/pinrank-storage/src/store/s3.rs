//! Configuration of the S3 client.

use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::{BackoffConfig, RetryConfig};
use pinrank_core::{Error, Result};

use super::interruption::ObservingConnector;
use crate::StorageConfig;

/// The library's default of 180 s would hide an outage from callers for too long.
const RETRY_TIMEOUT: Duration = Duration::from_secs(40);
/// Only [`RETRY_TIMEOUT`] ends the retries, because throttling lasts for seconds.
const MAX_RETRY_COUNT: usize = 1000;
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(2);

/// Iterates over the recognized S3 settings of `config`.
pub(super) fn parse_settings(
    config: &StorageConfig,
) -> impl Iterator<Item = (AmazonS3ConfigKey, &str)> {
    let variables = config.s3_variables.iter();
    variables
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, &value[..])))
}

/// Returns a client for the whole bucket. `prefix` is for error messages.
pub(super) fn create_bucket_client(
    bucket: &str,
    prefix: &str,
    config: &StorageConfig,
) -> Result<AmazonS3> {
    let builder = parse_settings(config)
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value));
    // Without static keys, `object_store` would contact the instance metadata address.
    let has_static_keys = [AmazonS3ConfigKey::AccessKeyId, AmazonS3ConfigKey::SecretAccessKey]
        .iter()
        .all(|key| builder.get_config_value(key).is_some());
    if !has_static_keys && !config.allow_instance_credentials {
        return Err(Error::invalid_argument(format!(
            "s3://{bucket}/{prefix} needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, \
             or an explicit opt-in to instance credentials"
        )));
    }
    let retry = RetryConfig {
        max_retries: MAX_RETRY_COUNT,
        retry_timeout: RETRY_TIMEOUT,
        backoff: BackoffConfig { max_backoff: MAX_BACKOFF, ..BackoffConfig::default() },
    };
    let builder = builder.with_http_connector(ObservingConnector);
    builder.with_bucket_name(bucket).with_retry(retry).build().map_err(Error::invalid_argument)
}

#[cfg(test)]
mod tests {

    use super::*;

    /// Creating a client sends no request, so this test contacts nothing even if it fails.
    #[test]
    fn missing_credentials_are_refused() {
        let mut config = StorageConfig::new("".into(), "s3://photos".parse().unwrap());
        config.s3_variables.clear();
        let error = create_bucket_client("photos", "", &config).unwrap_err();
        assert!(error.message.contains("AWS_ACCESS_KEY_ID"), "{error}");
    }
}
