//! The files in which a search node keeps what it has derived from segments.
//!
//! They are only a cache, so they are never synced, and every byte is verified when it is read. A
//! file is its body, a postcard trailer, and the trailer's length and checksum. The trailer names
//! every input of the file. Column types are not among them: a restore changes those, so files take
//! them from the segment and never from a schema.

use std::fs::{self, File};
use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use pinrank_core::{Error, FileId, Result, TableSchema, VectorColumn, compute_checksum};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::cache_file::CacheFile;
use crate::LocalDirectory;

/// Change this with the layout of any file. A file of another version is rebuilt.
const FORMAT_VERSION: u32 = 5;
/// The files of a segment that is not loaded stay this long, for a restart or a move back.
const UNUSED_FILE_RETENTION: Duration = Duration::from_secs(600);
/// With less space than this, a few large compactions could fill the disk.
const LOW_DISK_BYTES: u64 = 2 << 30;
const FOOTER_BYTES: u64 = 8;
pub(crate) const WRITE_BUFFER_BYTES: usize = 1 << 20;

impl LocalDirectory {
    /// Returns the free bytes that files may use.
    fn measure_available_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::statvfs(&self.path).map_err(Error::unavailable)?;
        let reserved_bytes =
            self.reserved_bytes.min(statistics.f_blocks * statistics.f_frsize / 10);
        Ok((statistics.f_bavail * statistics.f_frsize).saturating_sub(2 * reserved_bytes))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FileKind {
    /// The scan structures.
    Index,
    /// The vectors and the other columns.
    Rows,
}

/// How urgently files must be deleted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskSpace {
    Sufficient,
    Low,
    Full,
}

/// The files of all segments.
pub(crate) struct LocalFiles {
    directory: Arc<LocalDirectory>,
    /// Each segment's files, with the last time that it was seen loaded or owned.
    segments: Mutex<HashMap<FileId, (Arc<SegmentFiles>, Instant)>>,
    /// The unusable files of an earlier process, until their deletion is durable.
    obsolete_paths: Mutex<Vec<PathBuf>>,
}

impl LocalFiles {
    /// Lists the files of an earlier process, and deletes those that it did not complete. Index files
    /// of other formats go too: up to format 3, they reveal queries, and so the vectors of erased rows.
    pub fn open(directory: LocalDirectory) -> Result<Self> {
        let (segments, obsolete_paths) = Default::default();
        let files = Self { directory: Arc::new(directory), segments, obsolete_paths };
        let list_files = || {
            fs::create_dir_all(&files.directory.path)?;
            for entry in fs::read_dir(&files.directory.path)? {
                let path = entry?.path();
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                match name.split_once('.').map(|(id, extension)| (id.parse(), extension)) {
                    Some((Ok(id), "rows")) => files.get_files(id).set_usable(FileKind::Rows, true),
                    Some((Ok(id), "index")) if has_current_format(&path) => {
                        files.get_files(id).set_usable(FileKind::Index, true);
                    }
                    Some((Ok(_), _)) => files.obsolete_paths.lock().push(path),
                    _ => {}
                }
            }
            Ok(())
        };
        list_files().map_err(|error| convert_io_error(&files.directory.path, error))?;
        if let Err(error) = files.remove_segments(&[]) {
            tracing::warn!(%error, "deleting obsolete search files failed");
        }
        Ok(files)
    }

    pub fn has_row_file(&self, id: FileId) -> bool {
        self.segments.lock().get(&id).is_some_and(|(files, _)| files.is_usable(FileKind::Rows))
    }

    /// Returns the files of segment `id`. They are kept while the result is alive.
    pub fn get_files(&self, id: FileId) -> Arc<SegmentFiles> {
        let create_files = || {
            let (directory, (is_removed, is_usable)) = (self.directory.clone(), Default::default());
            (Arc::new(SegmentFiles { id, directory, is_removed, is_usable }), Instant::now())
        };
        self.segments.lock().entry(id).or_insert_with(create_files).0.clone()
    }

    pub fn list_segments(&self) -> Vec<FileId> {
        self.segments.lock().keys().copied().collect()
    }

    /// Durably deletes the files of `ids`, including those that are being written, and the obsolete ones.
    pub fn remove_segments(&self, ids: &[FileId]) -> Result<()> {
        let find_files = |id| Some(self.segments.lock().get(id)?.0.clone());
        let removed = Vec::from_iter(ids.iter().filter_map(find_files));
        let obsolete_paths = self.obsolete_paths.lock().clone();
        if removed.is_empty() && obsolete_paths.is_empty() {
            return Ok(());
        }
        obsolete_paths.iter().try_for_each(|path| remove_path(path))?;
        removed.iter().try_for_each(|files| files.remove_all_files())?;
        let path = &self.directory.path;
        File::open(path)
            .and_then(|file| file.sync_all())
            .or_else(ignore_absence)
            .map_err(|error| convert_io_error(path, error))?;
        // Until here, a failure leaves the segments listed, so the deletion is repeated.
        removed.iter().for_each(|files| drop(self.segments.lock().remove(&files.id)));
        self.obsolete_paths.lock().clear();
        Ok(())
    }

    /// Returns 0 if the measurement fails, because every write of a file then fails too.
    pub fn measure_available_bytes(&self) -> u64 {
        self.directory.measure_available_bytes().unwrap_or(0)
    }

    pub fn measure_disk_space(&self) -> Result<DiskSpace> {
        Ok(match self.directory.measure_available_bytes()? {
            0 => DiskSpace::Full,
            1..LOW_DISK_BYTES => DiskSpace::Low,
            _ => DiskSpace::Sufficient,
        })
    }

    /// Deletes the files of segments that have long been neither loaded nor in `owned_ids`, or at once
    /// with low `space`. With none, it also deletes all scan structures, which need no disk to rebuild.
    pub fn remove_unused_files(&self, space: DiskSpace, owned_ids: &HashSet<FileId>) -> Result<()> {
        let is_disk_full = space == DiskSpace::Full;
        let (mut used, mut unused) = (Vec::new(), Vec::new());
        for (&id, (files, last_use_time)) in self.segments.lock().iter_mut() {
            if Arc::strong_count(files) > 1 || owned_ids.contains(&id) {
                *last_use_time = Instant::now();
                used.extend(is_disk_full.then(|| files.clone()));
            } else if space != DiskSpace::Sufficient
                || last_use_time.elapsed() >= UNUSED_FILE_RETENTION
            {
                unused.push(id);
            }
        }
        used.iter().for_each(|files| files.remove_file(FileKind::Index));
        self.remove_segments(&unused)
    }
}

/// The files of one segment.
pub(crate) struct SegmentFiles {
    pub id: FileId,
    directory: Arc<LocalDirectory>,
    /// A file is created or renamed only under this lock, and only while it is false.
    is_removed: Mutex<bool>,
    /// For each [`FileKind`], whether it exists and was not discarded. A read-only file system keeps
    /// a discarded file.
    is_usable: [AtomicBool; 2],
}

impl SegmentFiles {
    fn is_usable(&self, kind: FileKind) -> bool {
        self.is_usable[kind as usize].load(Ordering::Relaxed)
    }

    fn set_usable(&self, kind: FileKind, is_usable: bool) {
        self.is_usable[kind as usize].store(is_usable, Ordering::Relaxed);
    }

    /// Writes a file of about `expected_bytes`, whose body and trailer come from `write_body`.
    pub fn write_file<T: Serialize>(
        &self,
        kind: FileKind,
        schema: &TableSchema,
        expected_bytes: usize,
        write_body: impl FnOnce(&mut dyn Write) -> Result<T>,
    ) -> Result<()> {
        self.check_disk_space(expected_bytes)?;
        let path = self.get_path(kind, ".partial");
        let file = self.change_directory(|| self.create_file(&path))?;
        let write = || {
            let mut writer = BufWriter::with_capacity(
                WRITE_BUFFER_BYTES,
                SpaceCheckedFile { file, files: self },
            );
            let trailer = (self.format_identity(schema), write_body(&mut writer)?);
            let trailer = postcard::to_stdvec(&trailer).map_err(Error::internal)?;
            let footer = [trailer.len() as u32, compute_checksum(&trailer)].map(u32::to_le_bytes);
            (writer.write_all(&trailer))
                .and_then(|()| writer.write_all(footer.as_flattened()))
                .and_then(|()| writer.flush())
                .map_err(|error| convert_io_error(&path, error))?;
            self.change_directory(|| fs::rename(&path, self.get_path(kind, "")))?;
            self.set_usable(kind, true);
            Ok(())
        };
        write().inspect_err(|_| drop(fs::remove_file(&path)))
    }

    /// Creates a file without a name for about `expected_bytes`. Closing it frees its space.
    pub fn create_unnamed_file(&self, expected_bytes: usize) -> Result<CacheFile> {
        self.check_disk_space(expected_bytes)?;
        let path = self.directory.path.join(format!("{}.unnamed", self.id));
        self.change_directory(|| {
            let file = File::create_new(&path)?;
            fs::remove_file(&path)?;
            CacheFile::create(file, self.directory.cache_key.as_ref())
        })
    }

    fn create_file(&self, path: &Path) -> std::io::Result<CacheFile> {
        let file = CacheFile::create(File::create_new(path)?, self.directory.cache_key.as_ref());
        file.inspect_err(|_| drop(fs::remove_file(path)))
    }

    /// Fails with `OVERLOADED` unless `expected_bytes` fit.
    fn check_disk_space(&self, expected_bytes: usize) -> Result<()> {
        let available_bytes = self.directory.measure_available_bytes()?;
        if expected_bytes as u64 <= available_bytes {
            return Ok(());
        }
        Err(Error::overloaded(format!(
            "the disk is full: {expected_bytes} bytes do not fit in the {available_bytes} bytes that \
             {} may use",
            self.directory.path.display()
        )))
    }

    /// Passes a file, the length of its body and its trailer to `read_body`. If the file is missing
    /// or anything fails, it is deleted and the result is `None`.
    pub fn read_file<T: DeserializeOwned, R>(
        &self,
        kind: FileKind,
        schema: &TableSchema,
        read_body: impl FnOnce(CacheFile, u64, T) -> Result<R>,
    ) -> Option<R> {
        if !self.is_usable(kind) {
            return None;
        }
        let file = File::open(self.get_path(kind, ""));
        if file.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
            self.set_usable(kind, false);
        }
        let file = file.ok()?;
        let read = || {
            let file = CacheFile::open(file, self.directory.cache_key.as_ref())
                .map_err(Error::data_corrupted)?;
            let (body_length, bytes) = read_trailer(&file).map_err(Error::data_corrupted)?;
            let (identity, rest): (&str, _) =
                postcard::take_from_bytes(&bytes).map_err(Error::data_corrupted)?;
            if identity != self.format_identity(schema) {
                return Err(Error::data_corrupted(format!("it was written for '{identity}'")));
            }
            read_body(file, body_length, postcard::from_bytes(rest).map_err(Error::data_corrupted)?)
        };
        read().inspect_err(|error| self.discard_file(kind, error)).ok()
    }

    /// Deletes a file that cannot be used because of `error`.
    pub fn discard_file(&self, kind: FileKind, error: &Error) {
        tracing::warn!(segment = %self.id, ?kind, %error, "discarding a local search file");
        self.remove_file(kind);
    }

    pub fn remove_file(&self, kind: FileKind) {
        self.set_usable(kind, false);
        // The segment stays listed, so a file that remains is deleted with it.
        let _ = fs::remove_file(self.get_path(kind, ""));
    }

    fn remove_all_files(&self) -> Result<()> {
        *self.is_removed.lock() = true;
        for (kind, suffix) in
            itertools::iproduct!([FileKind::Index, FileKind::Rows], ["", ".partial"])
        {
            remove_path(&self.get_path(kind, suffix))?;
        }
        Ok(())
    }

    fn change_directory<T>(&self, change: impl FnOnce() -> std::io::Result<T>) -> Result<T> {
        let is_removed = self.is_removed.lock();
        if *is_removed {
            return Err(Error::conflict(format!("the files of segment {} were deleted", self.id)));
        }
        change().map_err(|error| convert_io_error(&self.directory.path, error))
    }

    fn get_path(&self, kind: FileKind, suffix: &str) -> PathBuf {
        let extension = if kind == FileKind::Index { "index" } else { "rows" };
        self.directory.path.join(format!("{}.{extension}{suffix}", self.id))
    }

    /// Arrow's row format and the meaning of scan codes may change with any release.
    fn format_identity(&self, schema: &TableSchema) -> String {
        let (release, arrow) = (env!("CARGO_PKG_VERSION"), arrow::ARROW_VERSION);
        // Unlike the default, the first vector column is that of every version.
        let VectorColumn { index, dimension, metric } = schema.stored_vector_columns()[0];
        format!(
            "segment {}, ID column {}, vector column {index}, dimension {dimension}, metric {metric}, \
             format {FORMAT_VERSION}, pinrank {release}, arrow {arrow}",
            self.id,
            schema.id_column(),
        )
    }
}

/// Checks the disk space before each write, because a file can be far larger than expected.
struct SpaceCheckedFile<'a> {
    file: CacheFile,
    files: &'a SegmentFiles,
}

impl Write for SpaceCheckedFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.files.check_disk_space(bytes.len()).map_err(std::io::Error::other)?;
        self.file.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.file.flush()
    }
}

/// Returns the length of the body, and the verified trailer.
fn read_trailer(file: &CacheFile) -> std::io::Result<(u64, Vec<u8>)> {
    let create_error = || std::io::Error::other("the trailer is damaged");
    let footer_offset = file.get_length()?.checked_sub(FOOTER_BYTES).ok_or_else(create_error)?;
    let mut footer = [[0; 4]; 2];
    file.read_exact_at(footer.as_flattened_mut(), footer_offset)?;
    let [length, checksum] = footer.map(u32::from_le_bytes);
    let offset = footer_offset.checked_sub(length.into()).ok_or_else(create_error)?;
    let mut trailer = vec![0; length as usize];
    file.read_exact_at(&mut trailer, offset)?;
    (compute_checksum(&trailer) == checksum).then_some((offset, trailer)).ok_or_else(create_error)
}

/// Returns whether the identity in the file's trailer names [`FORMAT_VERSION`].
fn has_current_format(path: &Path) -> bool {
    File::open(path).and_then(|file| read_trailer(&CacheFile::open(file, None)?)).is_ok_and(
        |(_, trailer)| {
            postcard::from_bytes::<&str>(&trailer)
                .is_ok_and(|identity| identity.contains(&format!(", format {FORMAT_VERSION},")))
        },
    )
}

fn remove_path(path: &Path) -> Result<()> {
    fs::remove_file(path).or_else(ignore_absence).map_err(|error| convert_io_error(path, error))
}

fn ignore_absence(error: std::io::Error) -> std::io::Result<()> {
    if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) }
}

fn convert_io_error(path: &Path, error: std::io::Error) -> Error {
    Error::unavailable(format!("{}: {error}", path.display()))
}

#[cfg(test)]
pub(crate) mod tests {
    use arrow::datatypes::{DataType, Field, Schema};
    use pinrank_core::{ErrorCode, Metric};
    use tempfile::TempDir;

    use super::*;

    const ID: FileId = FileId([7; 16]);

    pub fn open_files(directory: &TempDir) -> (LocalFiles, Arc<SegmentFiles>) {
        let path = directory.path().to_owned();
        let local_files =
            LocalFiles::open(LocalDirectory { path, reserved_bytes: 0, cache_key: None }).unwrap();
        let files = local_files.get_files(ID);
        (local_files, files)
    }

    pub fn create_schema(metric: Metric) -> TableSchema {
        let schema = Schema::new(vec![
            Field::new("id", DataType::Int64, false),
            Field::new("vector", DataType::new_fixed_size_list(DataType::Float32, 4, true), false),
        ]);
        TableSchema::new(&schema, "id", "vector", None, metric, &[]).unwrap()
    }

    #[test]
    fn file_of_other_inputs_is_discarded() {
        let directory = TempDir::new().unwrap();
        let (_local_files, files) = open_files(&directory);
        files.write_file(FileKind::Index, &create_schema(Metric::Dot), 0, |_| Ok(())).unwrap();
        let schema = create_schema(Metric::L2);
        assert_eq!(files.read_file(FileKind::Index, &schema, |_, _, ()| Ok(())), None);
        assert_eq!(count_files(&directory), 0);
    }

    fn count_files(directory: &TempDir) -> usize {
        fs::read_dir(directory).unwrap().count()
    }

    #[test]
    fn removal_covers_earlier_processes_and_writes_in_progress() {
        let (directory, schema) = (TempDir::new().unwrap(), create_schema(Metric::Dot));
        open_files(&directory).1.write_file(FileKind::Index, &schema, 0, |_| Ok(1)).unwrap();
        fs::write(directory.path().join(format!("{ID}.rows.partial")), "interrupted").unwrap();
        let (local_files, files) = open_files(&directory);
        assert_eq!((local_files.list_segments(), count_files(&directory)), (vec![ID], 1));
        assert_eq!(
            files.read_file(FileKind::Index, &schema, |_, _, value: i32| Ok(value)),
            Some(1)
        );

        let remove_while_writing = |_: &mut dyn Write| {
            local_files.remove_segments(&[ID]).map(|()| assert_eq!(count_files(&directory), 0))
        };
        assert!(files.write_file(FileKind::Rows, &schema, 0, remove_while_writing).is_err());
        assert!(files.write_file(FileKind::Index, &schema, 0, |_| Ok(2)).is_err());
        assert_eq!((local_files.list_segments(), count_files(&directory)), (vec![], 0));
    }

    #[test]
    fn low_disk_space_removes_the_files_that_are_neither_loaded_nor_owned() {
        let (directory, schema) = (TempDir::new().unwrap(), create_schema(Metric::Dot));
        let (local_files, _loaded) = open_files(&directory);
        let (owned_id, replaced_id) = (FileId([8; 16]), FileId([9; 16]));
        for id in [ID, owned_id, replaced_id] {
            local_files.get_files(id).write_file(FileKind::Rows, &schema, 0, |_| Ok(())).unwrap();
        }
        for (space, expected_count) in
            [(DiskSpace::Sufficient, 3), (DiskSpace::Low, 2), (DiskSpace::Full, 2)]
        {
            local_files.remove_unused_files(space, &HashSet::from_iter([owned_id])).unwrap();
            assert_eq!(count_files(&directory), expected_count);
            assert_eq!(local_files.list_segments().contains(&replaced_id), expected_count == 3);
        }
    }

    #[test]
    fn discarded_file_that_remains_is_not_read_again() {
        let (directory, schema) = (TempDir::new().unwrap(), create_schema(Metric::Dot));
        let (_local_files, files) = open_files(&directory);
        let read_value = || files.read_file(FileKind::Rows, &schema, |_, _, value: i32| Ok(value));
        files.write_file(FileKind::Rows, &schema, 0, |_| Ok(1)).unwrap();
        let path = files.get_path(FileKind::Rows, "");
        let contents = fs::read(&path).unwrap();
        files.discard_file(FileKind::Rows, &Error::data_corrupted("a record is damaged"));
        // A read-only file system keeps the file.
        fs::write(&path, contents).unwrap();
        assert_eq!(read_value(), None);
        files.write_file(FileKind::Rows, &schema, 0, |_| Ok(2)).unwrap();
        assert_eq!(read_value(), Some(2));
    }

    #[test]
    fn index_file_of_format_3_is_deleted_at_the_start() {
        let directory = TempDir::new().unwrap();
        let identity = format!(
            "segment {ID}, ID column 0, vector column 1, dimension 4, metric dot, format 3, \
             pinrank 0.1.0, arrow {}",
            arrow::ARROW_VERSION
        );
        let trailer = postcard::to_stdvec(&(identity, (0_u32, vec![0.5_f32; 4]))).unwrap();
        let footer = [trailer.len() as u32, compute_checksum(&trailer)].map(u32::to_le_bytes);
        let contents = [&trailer, footer.as_flattened()].concat();
        fs::write(directory.path().join(format!("{ID}.index")), contents).unwrap();
        open_files(&directory);
        assert_eq!(count_files(&directory), 0);
    }

    #[test]
    fn obsolete_file_that_cannot_be_deleted_blocks_deletions_but_not_the_start() {
        let directory = TempDir::new().unwrap();
        // Even root cannot unlink a directory.
        let path = directory.path().join(format!("{ID}.index.partial"));
        fs::create_dir(&path).unwrap();
        let (local_files, _) = open_files(&directory);
        assert!(local_files.remove_segments(&[]).is_err());
        fs::remove_dir(&path).unwrap();
        local_files.remove_segments(&[]).unwrap();
    }

    #[test]
    fn failed_write_leaves_no_file() {
        let (directory, schema) = (TempDir::new().unwrap(), create_schema(Metric::Dot));
        let (_local_files, files) = open_files(&directory);
        let error = files.write_file(FileKind::Rows, &schema, usize::MAX, |_| Ok(())).unwrap_err();
        assert_eq!(error.code, ErrorCode::Overloaded);
        let fail = |_: &mut dyn Write| Err::<(), _>(Error::unavailable("no space left on device"));
        assert!(files.write_file(FileKind::Rows, &schema, 0, fail).is_err());
        assert_eq!(count_files(&directory), 0);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn write_fails_once_the_available_space_is_used() {
        let directory = tempfile::TempDir::new().unwrap();
        let path = directory.path().join("link");
        std::os::unix::fs::symlink(directory.path(), &path).unwrap();
        let local_files = LocalFiles::open(LocalDirectory {
            path: path.clone(),
            reserved_bytes: 0,
            cache_key: None,
        });
        let files = local_files.unwrap().get_files(FileId([1; 16]));
        let outcome = files.write_file(FileKind::Rows, &create_schema(Metric::Dot), 1, |writer| {
            // That file system reports no free space.
            fs::remove_file(&path).unwrap();
            std::os::unix::fs::symlink("/proc", &path).unwrap();
            writer.write_all(&vec![0; 2 * WRITE_BUFFER_BYTES]).map_err(Error::unavailable)
        });
        assert!(outcome.unwrap_err().message.contains("the disk is full"));
    }
}
