//! Tells the identity object of a store from a copy of it, which has the same content.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use object_store::ObjectMeta;
use serde::{Deserialize, Serialize};

/// The attributes of an object that a copying tool cannot set.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Fingerprint {
    /// Seconds and nanoseconds: the ctime of a file, or the `Last-Modified` of an S3 object.
    change_time: (i64, i64),
    /// The inode number of a file and, if its file system has one, the birth time.
    inode: Option<(u64, Option<Duration>)>,
}

impl Fingerprint {
    pub fn from_file(metadata: &Metadata) -> Self {
        let birth_time =
            metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self {
            change_time: (metadata.ctime(), metadata.ctime_nsec()),
            inode: Some((metadata.ino(), birth_time)),
        }
    }

    pub fn from_object(object: &ObjectMeta) -> Self {
        Self { change_time: (object.last_modified.timestamp(), 0), inode: None }
    }

    /// A copy differs in both attributes. `chown` and `link` change only the ctime, and the remount
    /// of some network file systems changes only the inode number.
    pub fn is_same_object(&self, other: &Self) -> bool {
        self.change_time == other.change_time || self.inode.is_some() && self.inode == other.inode
    }
}
