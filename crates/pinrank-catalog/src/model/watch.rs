//! Change notifications.

use futures::stream::BoxStream;

use super::{KeyValue, Revision};

/// A change to one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The key was written.
    Put(KeyValue),
    /// The key was deleted, or its lease ended.
    Delete {
        /// The full key.
        key: String,
        /// The revision that deleted it.
        revision: Revision,
    },
}

impl Event {
    /// Returns the full key.
    pub fn key(&self) -> &str {
        match self {
            Self::Put(KeyValue { key, .. }) | Self::Delete { key, .. } => key,
        }
    }

    /// Returns the revision of the change.
    pub fn revision(&self) -> Revision {
        match self {
            Self::Put(entry) => entry.mod_revision,
            Self::Delete { revision, .. } => *revision,
        }
    }
}

/// One item of a [`WatchStream`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WatchUpdate {
    /// The events of one or more whole revisions, in revision order. Never empty.
    Events(Vec<Event>),
    /// The next events are no longer retained or are damaged, and the stream ends. List and watch
    /// again.
    Compacted,
}

/// Yields each change exactly once. It ends only after [`WatchUpdate::Compacted`].
pub type WatchStream = BoxStream<'static, WatchUpdate>;
