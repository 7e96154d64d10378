//! Recognizes table formats, whose data files do not hold the table's rows by themselves.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use arrow::datatypes::{DataType, Field, FieldRef, Fields};

const LANCE_BLOB_KEY: &str = "lance-encoding:blob";
/// A format's name, a subdirectory of its tables, and part of a file name in that subdirectory.
const MARKERS: &[(&str, &str, &str)] = &[
    ("Delta Lake", "_delta_log", ""),
    ("Iceberg", "metadata", ".metadata.json"),
    ("Hudi", ".hoodie", ""),
    ("Lance", "_versions", ".manifest"),
    ("Paimon", "snapshot", "snapshot-"),
    ("Spark streaming", "_spark_metadata", ""),
];

/// Fails if `directory` is such a table. Its files also hold deleted, replaced and uncommitted rows.
/// `has_name` returns whether a directory has an entry whose name contains a text.
pub(super) fn check_not_table(
    directory: &Path,
    has_name: impl Fn(&Path, &str) -> bool,
) -> Result<()> {
    for (format, subdirectory, name_part) in MARKERS {
        // `snapshot` alone is too common a name.
        if has_name(&directory.join(subdirectory), name_part)
            && (*format != "Paimon" || has_name(&directory.join("manifest"), ""))
        {
            bail!(
                "{} is a table in {format} format, whose files also hold deleted and replaced rows; \
                 read it with that format's library, and pass the rows to upsert() in Python or save them as plain Parquet",
                directory.display()
            );
        }
    }
    Ok(())
}

/// Release 0.1.0 accepted such columns. Its tables and their exports must still be importable.
pub fn remove_descriptor_marks(fields: &Fields) -> Fields {
    let remove_mark = |field: &FieldRef| {
        let mut field = Field::clone(field);
        field.metadata_mut().remove(LANCE_BLOB_KEY);
        field
    };
    fields.iter().map(remove_mark).collect()
}

/// Fails if a column was copied from a Lance blob column without its bytes.
pub(super) fn check_no_descriptors(fields: &Fields) -> Result<()> {
    for field in fields {
        if let DataType::Struct(children) = field.data_type() {
            ensure!(
                !field.metadata().contains_key(LANCE_BLOB_KEY),
                "column '{}' holds the positions of Lance blobs, not their bytes; scan the dataset with blob_handling='all_binary'",
                field.name()
            );
            check_no_descriptors(children)?;
        }
    }
    Ok(())
}
