//! The objects that a token may store references to, and so read.

use pinrank_core::{Error, Result};

/// The objects that a write may reference, among those under the nodes' prefixes.
#[derive(Clone, Debug, PartialEq)]
pub enum ReferenceGrant {
    /// Every object.
    All,
    /// The objects under these prefixes, each of which ends with a slash.
    Prefixes(Vec<String>),
}

impl Default for ReferenceGrant {
    /// Grants no object.
    fn default() -> Self {
        Self::Prefixes(Vec::new())
    }
}

impl ReferenceGrant {
    /// Returns the shortest granted prefix of `uri`, which is empty for [`Self::All`].
    pub fn find_prefix(&self, uri: &str) -> Result<&str> {
        let Self::Prefixes(prefixes) = self else { return Ok("") };
        let matches = prefixes.iter().filter(|prefix| uri.starts_with(*prefix));
        matches.min_by_key(|prefix| prefix.len()).map(String::as_str).ok_or_else(|| {
            Error::permission_denied(format!(
                "'{uri}' is not under the token's reference prefixes {prefixes:?}. A token that is \
                 limited to some tables references only the objects that `pinrank token create \
                 --reference-prefix` granted it"
            ))
        })
    }
}

/// Returns `prefix` with one final slash, so that it matches only whole path segments.
pub(crate) fn normalize_prefix(prefix: &str) -> Result<String> {
    let normalized = format!("{}/", prefix.strip_suffix('/').unwrap_or(prefix));
    let bucket_path = normalized.strip_prefix("s3://").filter(|path| !path.is_empty());
    let path = bucket_path.or(normalized.strip_prefix('/')).filter(|_| !prefix.is_empty());
    let is_valid_segment = |segment| !matches!(segment, "" | "." | "..");
    if !path.is_some_and(|path| path.split_terminator('/').all(is_valid_segment)) {
        return Err(Error::invalid_argument(format!(
            "reference prefix '{prefix:.255}' must be s3://BUCKET/PREFIX or an absolute path, \
             without a segment that is empty, '.' or '..'"
        )));
    }
    Ok(normalized)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_matches_whole_segments() {
        let prefixes = ["s3://archive/agency/2027/", "s3://archive/agency", "/mnt/scans"];
        let grant = ReferenceGrant::Prefixes(prefixes.map(|p| normalize_prefix(p).unwrap()).into());
        assert_eq!(grant.find_prefix("s3://archive/agency/2027/1.jpg"), Ok("s3://archive/agency/"));
        assert_eq!(grant.find_prefix("/mnt/scans/1.tif"), Ok("/mnt/scans/"));
        for uri in ["s3://archive/agency-2/1.jpg", "s3://archive/agency", "/mnt/1.tif"] {
            assert!(grant.find_prefix(uri).is_err(), "{uri}");
        }
        assert!(ReferenceGrant::default().find_prefix("/mnt/scans/1.tif").is_err());
    }

    #[test]
    fn invalid_prefix_is_refused() {
        for prefix in ["", "scans", "s3://", "s3:///a", "/mnt/../etc", "/mnt//scans", "file:///a"] {
            assert!(normalize_prefix(prefix).is_err(), "{prefix}");
        }
        assert_eq!(normalize_prefix("/").unwrap(), "/");
    }
}
