//! Exact top-K search over int8 scan codes.
