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
    use super::*;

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
