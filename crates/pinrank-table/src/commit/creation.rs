//! Creates a table. Nothing precedes version 1, so this write needs neither a rebase nor the queue.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::Stream;
use pinrank_catalog::Transaction;
use pinrank_core::api::{Acknowledgment, Retention};
use pinrank_core::{Error, ErrorCode, Result, TableSchema};

use super::Readiness;
use super::execution::MAX_CONFIRMATION_AGE;
use super::fence::convert_unfenced_error;
use super::placement::SegmentPlacement;
use super::request_log::{RequestId, RequestKey, RequestRecord, mark_outcome_unknown};
use super::{TableWriter, metrics};
use crate::LogEntry;
use crate::fingerprint::Fingerprint;
use crate::ingest::{InputReader, stage_rows};
use crate::patch::ValueKey;

impl TableWriter {
    /// Creates table `name`, with the rows of `batches` as version 1.
    pub async fn create_table(
        &self,
        name: &str,
        schema: Arc<TableSchema>,
        retention: Retention,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        request_id: Option<String>,
    ) -> Result<Acknowledgment> {
        let creation = self.commit_creation(name, schema, retention, batches, request_id);
        creation.await.map_err(convert_unfenced_error)
    }

    async fn commit_creation(
        &self,
        name: &str,
        schema: Arc<TableSchema>,
        retention: Retention,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        request_id: Option<String>,
    ) -> Result<Acknowledgment> {
        let tables = &self.context.tables;
        let request_id = RequestId::new(request_id)?;
        let mut fingerprint = hash_definition(&schema);
        let mut input = InputReader::new(schema.clone(), None, batches);
        if let Some(record) = self.find_creation(name, &request_id).await? {
            fingerprint += input.hash_remaining_rows().await?;
            return record.acknowledge_repeat(fingerprint);
        }
        let upload = tables.storage().begin_upload().await?;
        let staged = stage_rows(&upload, &mut input).await?;
        fingerprint += input.finish().await?.fingerprint;
        let _timer = metrics::COMMIT_SECONDS.with_label_values(&["create"]).start_timer();
        let mut entry = LogEntry {
            schema: Some(schema),
            added_segments: staged.iter().map(|staged| staged.segment).collect(),
            value_key: Some(ValueKey::generate(&upload).await?.file),
            ..LogEntry::new("create")
        };
        let preloader = &*self.context.preloader;
        preloader.locate_shards().await;
        SegmentPlacement::default().place_segments(&mut entry, None, preloader);
        let creation = tables.prepare_create(name, retention, entry).await?;
        let snapshot = creation.snapshot();
        let (table_id, segments) = (snapshot.id.table_id, snapshot.list_segments());
        preloader.check_capacity(table_id, &snapshot.schema, &[], &segments).await?;
        preloader
            .preload_segments(table_id, &snapshot.schema, &segments, Readiness::OneReplica)
            .await;

        let acknowledgment = Acknowledgment {
            version: 1,
            sequence: 0,
            row_count: snapshot.summary.row_count,
            ..Acknowledgment::default()
        };
        let record = RequestKey::new(snapshot.id.table_id, &request_id).put_record(
            &acknowledgment,
            fingerprint,
            tables.clock().now_ms(),
        );
        let ticket = upload.create_ticket();
        for ticket in creation.create_ticket().iter().chain([&ticket]) {
            tables.storage().confirm_replicas(ticket, MAX_CONFIRMATION_AGE).await?;
        }
        let transaction = Transaction::new(
            [creation.compares(), ticket.compares()].concat(),
            [creation.operations(), ticket.operations(), vec![record]].concat(),
        );
        if tables.catalog().transact_idempotent(transaction).await?.succeeded {
            upload.mark_committed();
            tables.publish(creation);
            return Ok(acknowledgment);
        }
        // An earlier attempt of the transaction may have succeeded, or could once the name is free.
        upload.discard().await.map_err(mark_outcome_unknown)?;
        match self.find_creation(name, &request_id).await {
            Ok(Some(record)) => record.acknowledge_repeat(fingerprint),
            Err(error) if error.code == ErrorCode::AlreadyExists => Err(error),
            Err(error) => Err(mark_outcome_unknown(error)),
            Ok(None) => Err(Error::commit_unknown(format!(
                "table '{name}' was dropped concurrently, or the upload expired; repeat the write"
            ))),
        }
    }

    /// Returns the record of `request_id` in table `name`, `None` if there is no such
    /// table, and otherwise `ALREADY_EXISTS`.
    async fn find_creation(
        &self,
        name: &str,
        request_id: &RequestId,
    ) -> Result<Option<RequestRecord>> {
        let tables = &self.context.tables;
        let head = match tables.read_head(name).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
            result => result?,
        };
        let recorded =
            RequestKey::new(head.table_id, request_id).read_record(tables.catalog()).await?;
        recorded
            .map(Some)
            .ok_or_else(|| Error::already_exists(format!("table '{name}' already exists")))
    }
}

/// Hashes what `create_table` declares.
fn hash_definition(schema: &TableSchema) -> Fingerprint {
    let mut fingerprint = Fingerprint::default();
    fingerprint.add_parameter("metric", &schema.metric());
    for (index, field) in schema.arrow_schema().fields().iter().enumerate() {
        let roles = [
            schema.id_column() == index,
            schema.vector_column() == index,
            schema.blob_columns().contains(&index),
        ];
        fingerprint.add_parameter("column", &(field.name(), field.data_type().to_string(), roles));
    }
    for name in schema.list_reference_columns() {
        fingerprint.add_parameter("reference column", &name);
    }
    fingerprint
}
