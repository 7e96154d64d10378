//! The local file of a segment's scan structures, which saves building them again. It also
//! has synthetic queries like those to which they were fitted, so that a restart causes no refit.

use std::os::unix::fs::FileExt;

use arrow::buffer::ScalarBuffer;
use pinrank_core::{Error, Result, TableSchema, compute_checksum, extend_checksum};
use pinrank_index::{QuerySample, SegmentIndex, VectorSource};

use super::local_files::{FileKind, SegmentFiles};

pub(super) fn write_index_file(
    files: &SegmentFiles,
    schema: &TableSchema,
    index: &SegmentIndex,
    sample: &QuerySample,
) -> Result<()> {
    files.write_file(FileKind::Index, schema, index.memory_bytes(), |writer| {
        let mut checksum = compute_checksum(&[]);
        let write = index.write_structures(&mut |bytes| {
            checksum = extend_checksum(checksum, bytes);
            writer.write_all(bytes)
        });
        write.map(|()| (checksum, sample.export_profile())).map_err(Error::unavailable)
    })
}

/// Returns `None` if the file is missing or unusable. Its queries go to `sample`.
pub(super) fn read_index_file(
    files: &SegmentFiles,
    schema: &TableSchema,
    vectors: VectorSource,
    ids: ScalarBuffer<i64>,
    sample: &QuerySample,
) -> Option<SegmentIndex> {
    files.read_file(
        FileKind::Index,
        schema,
        |file, length, (checksum, profile): (u32, Vec<f32>)| {
            let mut bytes = vec![0; length as usize];
            file.read_exact_at(&mut bytes, 0).map_err(Error::data_corrupted)?;
            if compute_checksum(&bytes) != checksum {
                return Err(Error::data_corrupted(
                    "the scan structures do not match their checksum",
                ));
            }
            sample.import_profile(schema.metric(), schema.dimension(), &profile);
            SegmentIndex::from_structures(schema.metric(), schema.dimension(), vectors, ids, &bytes)
        },
    )
}
