//! A write-ahead log of the chunks of unfinished imports into one table.
//!
//! A chunk's rows and request ID are durable before it is sent, and its outcome is appended
//! afterwards. A later run skips committed chunks and repeats the others with the same request ID,
//! so no row is written twice, which would undo a takedown that happened in between. The cluster
//! keeps the record of each request ID until the import has finished.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{File, TryLockError};
use std::io::{Read, Write};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use parking_lot::Mutex;
use pinrank_core::api::{IMPORT_REQUEST_ID_PREFIX, TableDescription};
use pinrank_core::{CommitId, TableId};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::commands::input::InputFile;

/// Version 1 has no [`Event::Replace`], `content_hash`, `value_options` or
/// [`IMPORT_REQUEST_ID_PREFIX`]. Both headers have the same length.
const FORMAT_VERSION: u32 = 2;
/// The hour for which a cluster knows a request ID of format version 1, minus time for retries.
const REQUEST_ID_LIFETIME: Duration = Duration::from_secs(55 * 60);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct ChunkRecord {
    fingerprint: String,
    /// A file can be replaced without a change of its size or time.
    content_hash: Option<String>,
    value_options: Option<String>,
    pub rows: Range<u64>,
    pub request_id: String,
    /// The Unix time at which the chunk was first sent.
    start_seconds: u64,
    #[serde(skip)]
    pub is_committed: bool,
    /// The version that committed the chunk. Release 0.1.0 did not record it.
    #[serde(skip)]
    pub version: Option<u64>,
}

impl ChunkRecord {
    /// Returns whether the cluster keeps the record of `request_id` until the import releases it.
    fn has_durable_record(&self) -> bool {
        self.request_id.starts_with(IMPORT_REQUEST_ID_PREFIX)
    }

    /// Returns whether the cluster may have discarded `request_id`.
    pub fn is_expired(&self) -> bool {
        !self.has_durable_record()
            && get_unix_seconds().abs_diff(self.start_seconds) > REQUEST_ID_LIFETIME.as_secs()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event {
    Start { path: String, chunk: ChunkRecord },
    Finish { path: String, first_row: u64, is_committed: bool, version: Option<u64> },
    Remove { paths: Vec<String> },
    Replace { fingerprints: HashMap<String, String> },
}

/// Holds an exclusive lock. Dropping it deletes the file if no chunk is recorded.
pub(super) struct ProgressFile {
    path: PathBuf,
    _locked_file: File,
    /// Appended to each file's fingerprint. It covers the other files on which its rows depend.
    shared_fingerprint: String,
    content_hashes: HashMap<PathBuf, String>,
    /// The command's options that determine the values of rows.
    value_options: String,
    /// By input path and first row.
    chunks: Mutex<HashMap<String, BTreeMap<u64, ChunkRecord>>>,
    /// The fingerprints, by input path, of the files whose rows `--restart` has allowed to replace.
    replacing_files: Mutex<HashMap<String, String>>,
    /// The request ID of every chunk with a durable record, including those that were removed.
    request_ids: Mutex<HashSet<String>>,
    /// After a failed write, the file may end with a partial line that nothing may follow.
    has_failed: Mutex<bool>,
}

impl ProgressFile {
    pub fn open(
        path: &Path,
        table_id: TableId,
        shared_fingerprint: String,
        content_hashes: HashMap<PathBuf, String>,
        value_options: String,
    ) -> Result<Self> {
        let path = std::path::absolute(path)?;
        let mut file = File::options().read(true).append(true).create(true).open(&path)?;
        match file.try_lock() {
            Ok(()) if file.metadata()?.nlink() > 0 => {}
            Err(TryLockError::Error(error)) => return Err(error.into()),
            _ => bail!(
                "another import is using it; give each concurrent import its own --progress-file"
            ),
        }
        let [previous_header, header] = [1, FORMAT_VERSION].map(|version| {
            format!("{}\n", json!({"format_version": version, "table_id": table_id}))
        });
        let mut bytes = Vec::new();
        if file.read_to_end(&mut bytes)? == 0 {
            bytes.extend(header.as_bytes());
            file.write_all(&bytes)?;
            file.sync_data()?;
            File::open(path.parent().context("it has no parent directory")?)?.sync_all()?;
        }
        if bytes.starts_with(previous_header.as_bytes()) {
            bytes[..header.len()].copy_from_slice(header.as_bytes());
            File::options().write(true).open(&path)?.write_all(header.as_bytes())?;
        }
        let body = bytes.strip_prefix(header.as_bytes()).with_context(|| {
            format!(
                "it is not a progress file of format version {FORMAT_VERSION} for table {table_id}"
            )
        })?;
        let mut lines = body.split(|&byte| byte == b'\n');
        // A crash can leave a partial last line, on which no run has acted.
        let partial_line = lines.next_back().unwrap_or_default();
        let events = lines.map(serde_json::from_slice).collect::<Result<Vec<_>, _>>()?;
        file.set_len((bytes.len() - partial_line.len()) as u64)?;
        let progress = Self {
            path,
            _locked_file: file,
            shared_fingerprint,
            content_hashes,
            value_options,
            chunks: Mutex::default(),
            replacing_files: Mutex::default(),
            request_ids: Mutex::default(),
            has_failed: false.into(),
        };
        events.into_iter().for_each(|event| progress.apply_event(event));
        Ok(progress)
    }

    pub fn has_chunks(&self, file: &InputFile) -> bool {
        self.find_chunk(file, 0..u64::MAX).is_some()
    }

    /// Returns the first recorded chunk that starts within `rows`.
    pub fn find_chunk(&self, file: &InputFile, rows: Range<u64>) -> Option<ChunkRecord> {
        self.chunks.lock().get(&get_key(file))?.range(rows).next().map(|(_, chunk)| chunk.clone())
    }

    /// Fails if one of `files` or `value_options` has changed since a chunk of it was sent.
    pub fn count_committed_rows(&self, files: &[Arc<InputFile>]) -> Result<u64> {
        let (chunks, mut row_count) = (self.chunks.lock(), 0);
        for file in files {
            for chunk in chunks.get(&get_key(file)).into_iter().flat_map(BTreeMap::values) {
                ensure!(
                    chunk.fingerprint == self.get_fingerprint(file)
                        && chunk
                            .content_hash
                            .iter()
                            .all(|hash| *hash == self.content_hashes[&file.path]),
                    "{}, its vectors or its first ID changed since an unfinished import; --restart writes all rows again",
                    file.path.display()
                );
                if let Some(options) = &chunk.value_options {
                    ensure!(
                        *options == self.value_options,
                        "an unfinished import read {} with the options [{options}], not [{}]; resume \
                         it with those, or pass --restart to write all rows again",
                        file.path.display(),
                        self.value_options
                    );
                }
                row_count += if chunk.is_committed { chunk.rows.end - chunk.rows.start } else { 0 };
            }
        }
        Ok(row_count)
    }

    /// Records that `rows` are about to be sent, and returns their request ID.
    pub fn start_chunk(&self, file: &InputFile, rows: Range<u64>) -> Result<String> {
        let request_id = format!("{IMPORT_REQUEST_ID_PREFIX}{}", CommitId::generate());
        let chunk = ChunkRecord {
            fingerprint: self.get_fingerprint(file),
            content_hash: Some(self.content_hashes[&file.path].clone()),
            value_options: Some(self.value_options.clone()),
            rows,
            request_id: request_id.clone(),
            start_seconds: get_unix_seconds(),
            is_committed: false,
            version: None,
        };
        self.append_event(Event::Start { path: get_key(file), chunk }).and(Ok(request_id))
    }

    /// Records that a chunk was committed as `version`, or else that it certainly was not.
    pub fn finish_chunk(
        &self,
        file: &InputFile,
        first_row: u64,
        version: Option<u64>,
    ) -> Result<()> {
        self.append_event(Event::Finish {
            path: get_key(file),
            first_row,
            is_committed: version.is_some(),
            version,
        })
    }

    /// Returns the committed chunks of `files`.
    fn list_committed_chunks<'a>(
        &self,
        files: &'a [Arc<InputFile>],
    ) -> Vec<(&'a Arc<InputFile>, ChunkRecord)> {
        let chunks = self.chunks.lock();
        let records = files.iter().flat_map(|file| {
            let chunks = chunks.get(&get_key(file)).into_iter().flat_map(BTreeMap::values);
            chunks.filter(|chunk| chunk.is_committed).map(move |chunk| (file, chunk.clone()))
        });
        records.collect()
    }

    /// Returns the request IDs of the chunks of `files` for which the cluster must have a record.
    pub fn list_committed_request_ids(&self, files: &[Arc<InputFile>]) -> Vec<String> {
        let chunks = self.list_committed_chunks(files).into_iter().map(|(_, chunk)| chunk);
        chunks.filter(ChunkRecord::has_durable_record).map(|chunk| chunk.request_id).collect()
    }

    /// Returns the request IDs whose records no import needs once that of `files` has finished.
    pub fn list_releasable_request_ids(&self, files: &[Arc<InputFile>]) -> Vec<String> {
        let keys: HashSet<_> = files.iter().map(|file| get_key(file)).collect();
        let mut request_ids = self.request_ids.lock().clone();
        for (_, chunks) in self.chunks.lock().iter().filter(|(key, _)| !keys.contains(*key)) {
            for chunk in chunks.values() {
                request_ids.remove(&chunk.request_id);
            }
        }
        request_ids.into_iter().collect()
    }

    /// Fails if the table's `recorded_request_ids` or its `head_version` show that it lacks a committed
    /// chunk. The chunks stay, because they may be true for the cluster of which this one is a copy.
    pub fn check_history(
        &self,
        files: &[Arc<InputFile>],
        recorded_request_ids: &HashSet<String>,
        head_version: u64,
    ) -> Result<()> {
        for (file, chunk) in self.list_committed_chunks(files) {
            let Some(version) = chunk.version else { continue };
            let lacks_record =
                chunk.has_durable_record() && !recorded_request_ids.contains(&chunk.request_id);
            ensure!(
                !lacks_record && version <= head_version,
                "{}: rows {} to {} were committed as version {version}, but the table lacks that \
                 commit, as after a restore of the cluster from a copy; --restart writes all rows again",
                file.path.display(),
                chunk.rows.start,
                chunk.rows.end - 1
            );
        }
        Ok(())
    }

    /// Returns the newest committed chunk of `files`, unless it has a durable record.
    pub fn find_unverified_chunk<'a>(
        &self,
        files: &'a [Arc<InputFile>],
    ) -> Option<(&'a Arc<InputFile>, ChunkRecord)> {
        let chunks = self.list_committed_chunks(files).into_iter();
        chunks
            .max_by_key(|(_, chunk)| (chunk.version, chunk.start_seconds, chunk.rows.start))
            .filter(|(_, chunk)| !chunk.has_durable_record())
    }

    /// Fails if chunks of one of `files` seem to be recorded under another path. They cannot be
    /// skipped either, because its directories and referenced files may give a row other values.
    pub fn check_not_moved(&self, files: &[Arc<InputFile>]) -> Result<()> {
        if let Some((key, file)) = self.list_moved_files(files).first() {
            bail!(
                "{} seems to be the file that an unfinished import read as {key}; resume it at that \
                 path, or pass --restart to write all rows again; if it is another file, pass another \
                 --progress-file",
                file.path.display()
            );
        }
        Ok(())
    }

    /// Returns each recorded path outside `files`, with one of `files` that has no chunks and has its
    /// size, its first ID, and its hash or, if none is recorded, its modification time.
    fn list_moved_files<'a>(&self, files: &'a [Arc<InputFile>]) -> Vec<(String, &'a InputFile)> {
        let create_signature = |fingerprint: &str, hash: Option<&str>| {
            let (size, time, first_id) = fingerprint.split('/').next_tuple().unwrap_or_default();
            let own_hash = hash.and_then(|hash| hash.split('/').next());
            format!("{size}/{}/{first_id}", own_hash.unwrap_or(time))
        };
        let mut new_files = HashMap::new();
        for file in files.iter().filter(|file| !self.has_chunks(file)) {
            let hashes = [Some(&*self.content_hashes[&file.path]), None];
            new_files
                .extend(hashes.map(|hash| (create_signature(&file.fingerprint, hash), &**file)));
        }
        let keys: HashSet<_> = files.iter().map(|file| get_key(file)).collect();
        let chunks = self.chunks.lock();
        let moved_files =
            chunks.iter().filter(|(key, _)| !keys.contains(*key)).filter_map(|(key, chunks)| {
                let chunk = chunks.values().next()?;
                let signature = create_signature(&chunk.fingerprint, chunk.content_hash.as_deref());
                Some((key.clone(), *new_files.get(&signature)?))
            });
        moved_files.collect()
    }

    /// Removes the chunks of `files` that a restore of `table` has undone, and counts their rows.
    pub fn remove_rolled_back(
        &self,
        files: &[Arc<InputFile>],
        table: &TableDescription,
    ) -> Result<u64> {
        let mut row_count = 0;
        for file in files.iter().filter(|_| !table.restores.is_empty()) {
            let chunks = self.chunks.lock().get(&get_key(file)).cloned().unwrap_or_default();
            for chunk in chunks.values().filter(|chunk| chunk.is_committed) {
                let version = chunk.version.context(
                    "the table was restored, and the unfinished import is too old to tell which rows that undid; --restart writes all rows again",
                )?;
                if table.is_rolled_back(version) {
                    self.finish_chunk(file, chunk.rows.start, None)?;
                    row_count += chunk.rows.end - chunk.rows.start;
                }
            }
        }
        Ok(row_count)
    }

    /// Removes the chunks of `files`, so that their next import starts from the first row.
    pub fn remove_files(&self, files: &[Arc<InputFile>]) -> Result<()> {
        self.append_event(Event::Remove { paths: files.iter().map(|file| get_key(file)).collect() })
    }

    /// Like [`Self::remove_files`], also for the chunks under the files' earlier paths.
    pub fn restart_files(&self, files: &[Arc<InputFile>]) -> Result<()> {
        let paths = self.list_moved_files(files).into_iter().map(|(key, _)| key).collect();
        self.append_event(Event::Remove { paths })?;
        self.remove_files(files)
    }

    /// Records that `files` may replace rows until they are removed.
    pub fn allow_replacement(&self, files: &[Arc<InputFile>]) -> Result<()> {
        let entries = files.iter().map(|file| (get_key(file), self.get_fingerprint(file)));
        self.append_event(Event::Replace { fingerprints: entries.collect() })
    }

    pub fn is_replacement_allowed(&self, file: &InputFile) -> bool {
        self.replacing_files.lock().get(&get_key(file)) == Some(&self.get_fingerprint(file))
    }

    fn get_fingerprint(&self, file: &InputFile) -> String {
        format!("{}{}", file.fingerprint, self.shared_fingerprint)
    }

    /// Concurrent calls overlap their fsyncs, each of which may wait behind the cluster's writes.
    /// Each has its own descriptor, because a descriptor reports a writeback error only once.
    fn append_event(&self, event: Event) -> Result<()> {
        let line = serde_json::to_string(&event)? + "\n";
        let mut has_failed = self.has_failed.lock();
        ensure!(!*has_failed, "an earlier write to {} failed", self.path.display());
        let written_file = (File::options().append(true).open(&self.path))
            .and_then(|mut file| file.write_all(line.as_bytes()).and(Ok(file)));
        *has_failed = written_file.is_err();
        drop(has_failed);
        written_file
            .and_then(|file| file.sync_data())
            .inspect_err(|_| *self.has_failed.lock() = true)
            .with_context(|| format!("cannot write {}", self.path.display()))?;
        self.apply_event(event);
        Ok(())
    }

    fn apply_event(&self, event: Event) {
        let mut chunks = self.chunks.lock();
        match event {
            Event::Start { path, chunk } => {
                if chunk.has_durable_record() {
                    self.request_ids.lock().insert(chunk.request_id.clone());
                }
                drop(chunks.entry(path).or_default().insert(chunk.rows.start, chunk))
            }
            Event::Finish { path, first_row, is_committed, version } => {
                let chunks = chunks.entry(path).or_default();
                if let Some(chunk) = chunks.remove(&first_row).filter(|_| is_committed) {
                    chunks.insert(first_row, ChunkRecord { is_committed, version, ..chunk });
                }
            }
            Event::Remove { paths } => {
                for path in paths {
                    chunks.remove(&path);
                    self.replacing_files.lock().remove(&path);
                }
            }
            Event::Replace { fingerprints } => self.replacing_files.lock().extend(fingerprints),
        }
    }
}

impl Drop for ProgressFile {
    fn drop(&mut self) {
        if self.chunks.get_mut().values().all(BTreeMap::is_empty) {
            let _ = std::fs::remove_file(&self.path);
        }
    }
}

/// Escapes the path, which need not be UTF-8.
fn get_key(file: &InputFile) -> String {
    file.path.as_os_str().as_encoded_bytes().escape_ascii().to_string()
}

fn get_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
