//! Immutable files: placement, replicas, repair and object stores.
