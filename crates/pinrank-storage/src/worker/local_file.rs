//! A pack that is open for serving.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use pinrank_core::{Error, FileId, GroupId, Result};

use super::Worker;
use crate::FileCipher;
use crate::context::Context;
use crate::disk::{OpenFile, ReadThreads};
use crate::store::Store;

/// A pack that this worker can serve. Hold it only for one request: an open file keeps the bytes
/// of a deleted pack on the disk.
#[derive(Clone)]
pub struct LocalFile {
    file_id: FileId,
    source: Source,
}

#[derive(Clone)]
enum Source {
    File(Arc<OpenFile>, ReadThreads, Option<Arc<FileCipher>>),
    Store(Store),
}

impl LocalFile {
    pub(crate) async fn open(context: &Context, file_id: FileId, group: GroupId) -> Result<Self> {
        if let Some(worker) = &context.worker
            && let Some(file) = Self::open_on_disk(worker, file_id).await
        {
            return Ok(file);
        }
        let store = context.store.as_ref().ok_or_else(|| create_missing_error(context, file_id))?;
        if let Some(worker) = &context.worker {
            worker.cache_queue.offer_item((file_id, group));
        }
        let source = match &store.directory {
            Some(directory) => {
                let file = directory.open_file(file_id).await;
                let file = file.inspect_err(|_| store.report_damage(file_id, 0, Vec::new()))?;
                Source::File(file, directory.read_threads.clone(), None)
            }
            None => Source::Store(store.clone()),
        };
        Ok(Self { file_id, source })
    }

    /// Returns `None` if the worker's disk has no readable copy.
    pub(crate) async fn open_on_disk(worker: &Worker, file_id: FileId) -> Option<Self> {
        let file = worker.disk.open_file(file_id).await.unwrap_or_else(|_| {
            worker.schedule_verification(file_id);
            None
        });
        let cipher = worker.cache_key.as_ref().map(|key| Arc::new(key.derive_cipher(&file_id.0)));
        Some(Self {
            file_id,
            source: Source::File(file?, worker.disk.read_threads.clone(), cipher),
        })
    }

    /// Returns the open file for `sendfile`, or `None` if the pack is encrypted or only in the store.
    pub fn as_file(&self) -> Option<&Arc<OpenFile>> {
        match &self.source {
            Source::File(file, _, None) => Some(file),
            _ => None,
        }
    }

    /// Reads exactly `length` bytes at `offset`, without verifying them.
    pub async fn read_range(&self, offset: u64, length: usize) -> Result<Bytes> {
        let (file, threads, cipher) = match &self.source {
            Source::File(file, threads, cipher) => (file.clone(), threads, cipher.clone()),
            Source::Store(store) => return store.read_range(self.file_id, offset, length).await,
        };
        let outcome = threads.run_blocking(move || {
            let mut bytes = vec![0; length];
            let outcome = file.read_exact_at(&mut bytes, offset);
            cipher.iter().for_each(|cipher| cipher.apply_keystream(offset, &mut bytes));
            Ok(outcome.map(|()| bytes.into()))
        });
        outcome.await?.map_err(|error| {
            Error::data_corrupted(format!(
                "cannot read {length} bytes at offset {offset} of file {}: {error}",
                self.file_id
            ))
        })
    }
}

pub(super) fn create_missing_error(context: &Context, file_id: FileId) -> Error {
    Error::unavailable(format!("node {} has no copy of file {file_id}", context.node_id))
}
