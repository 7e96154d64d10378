//! The files in which a search node keeps rows and scan structures on its local disk.

pub(crate) mod cache_file;
pub(crate) mod index_file;
pub(crate) mod local_files;
pub(crate) mod records;
pub(crate) mod row_file;
pub(crate) mod segment_download;
pub(crate) mod value_file;
pub(crate) mod vector_records;
