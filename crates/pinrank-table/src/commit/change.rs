//! The state of one write between its first evaluation and its commit.

use std::collections::HashSet;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field};
use pinrank_catalog::{Compare, Operation, encode_value};
use pinrank_core::api::{ColumnDefinition, RowSelector, parse_json};
use pinrank_core::{Assignments, Error, FileId, Predicate, Result, TableSchema};
use pinrank_storage::UploadTicket;

use super::copies::RowCopies;
use super::matches::RowMatches;
use super::queue::{Proposal, check_table_id};
use super::request::WriteRequest;
use super::rewrite::Transform;
use super::{Mutation, TableWriter};
use crate::keys::TableKeys;
use crate::{LogEntry, Pin, SegmentRef, Snapshot, SnapshotSelector};

/// Bounds the recursion of Arrow's type parser.
const MAX_TYPE_BYTES: usize = 1024;

/// A write, resolved against the snapshot of its last [`Self::rebase`]. Its proposal has exactly
/// the effect of executing the write on that snapshot, whatever earlier snapshots it has seen.
pub(super) struct Change<'a> {
    writer: &'a TableWriter,
    mutation: &'a Mutation,
    /// The schema at the last rebase.
    schema: Option<Arc<TableSchema>>,
    matches: RowMatches,
    copies: RowCopies,
    /// The version that a restore returns to.
    restored: Option<Pin>,
    /// Holds while the files of `restored` exist.
    restored_guard: Option<Compare>,
    /// The result of `add_columns`.
    extended_schema: Option<Arc<TableSchema>>,
    preloaded_segments: HashSet<FileId>,
}

impl<'a> Change<'a> {
    pub async fn new(writer: &'a TableWriter, request: &'a WriteRequest) -> Result<Self> {
        let mut restored = None;
        if let Mutation::Restore { version } = request.mutation {
            let pin = writer
                .context
                .tables
                .pin(&request.table_name, SnapshotSelector::Version(version))
                .await?;
            check_table_id(pin.snapshot(), &request.table_name, request.table_id)?;
            restored = Some(pin);
        }
        Ok(Self {
            writer,
            mutation: &request.mutation,
            schema: None,
            matches: RowMatches::default(),
            copies: RowCopies::default(),
            restored,
            restored_guard: None,
            extended_schema: None,
            preloaded_segments: HashSet::new(),
        })
    }

    /// Resolves the write against `snapshot`. The I/O is in proportion to what differs from the
    /// snapshot of the previous call.
    pub async fn rebase(&mut self, snapshot: &Snapshot) -> Result<()> {
        self.set_schema(&snapshot.schema)?;
        if let Some(pin) = &self.restored {
            let id = pin.snapshot().id;
            self.restored_guard = Some(
                self.writer.context.tables.create_version_guard(id.table_id, id.version).await?,
            );
        }
        self.matches.rebase(self.mutation, snapshot, &*self.writer.context.row_source).await?;
        let transform = match self.mutation {
            Mutation::Update { values_json, .. } => Transform::Assign {
                assignments: parse_assignments(values_json, &snapshot.schema)?,
                value_bytes: values_json.len() as u64,
            },
            Mutation::Compact { packs, .. } => Transform::MoveBlobs { packs },
            _ => return Ok(()),
        };
        // After a failure the upload may hold files that nothing lists, so all of it is dropped.
        let mut copies = std::mem::take(&mut self.copies);
        copies.rebase(self.writer, snapshot, &self.matches, &transform).await?;
        self.copies = copies;
        Ok(())
    }

    /// Returns whether a rebase onto `snapshot` would search a segment.
    pub fn needs_rows(&self, snapshot: &Snapshot) -> bool {
        self.matches.has_unsearched_segment(self.mutation, snapshot)
    }

    fn set_schema(&mut self, schema: &Arc<TableSchema>) -> Result<()> {
        if self.schema.as_ref() == Some(schema) {
            return Ok(());
        }
        validate_mutation(self.mutation, schema)?;
        if let Mutation::AddColumns { columns } = self.mutation {
            let fields: Vec<Field> = columns.iter().map(parse_field).collect::<Result<_>>()?;
            self.extended_schema =
                Some(Arc::new(schema.add_columns(&fields)?)).filter(|extended| extended != schema);
        }
        // A restore can remove columns, and their indexes can then be used for other columns.
        if self.schema.replace(schema.clone()).is_some_and(|previous| !is_prefix(&previous, schema))
        {
            (self.matches, self.copies) = Default::default();
        }
        Ok(())
    }

    /// Returns the effect on `snapshot`, which must be that of the last rebase.
    pub fn create_proposal(&self, snapshot: &Snapshot) -> Proposal {
        let mut entry = LogEntry::new(self.mutation.get_name());
        entry.schema = self.extended_schema.clone();
        entry.added_segments = self.list_added_segments();
        entry.deleted_rows = self.copies.list_obsolete_rows(&self.matches);
        for matches in self.matches.iter() {
            let segment_id = matches.entry.segment.file.id;
            if self.is_compaction() {
                entry.removed_segments.push(segment_id);
            } else if !matches.positions.is_empty() {
                entry.deleted_rows.push((segment_id, matches.positions.clone()));
            }
        }
        let mut row_count = self.matches.count_rows();
        if let Mutation::Upsert { segments, .. } = self.mutation {
            row_count = segments.iter().map(|segment| u64::from(segment.row_count)).sum();
        }
        let mut operations = self.copies.create_tombstones(self.writer.context.tables.storage());
        if let Some(pin) = &self.restored {
            // A restore starts its group, so `snapshot` is a committed version.
            let key = TableKeys(snapshot.id.table_id).restore_key(snapshot.id.version);
            operations.push(Operation::put(key, encode_value(&pin.snapshot().id.version)));
            entry = LogEntry::restore(snapshot, pin.snapshot());
            row_count = pin.snapshot().summary.row_count;
        }
        operations.extend(self.get_ticket().iter().flat_map(UploadTicket::operations));
        let mut preconditions = self.list_upload_compares();
        preconditions.extend(self.restored_guard.clone());
        Proposal { entry, row_count, preconditions, operations }
    }

    /// Returns the conditions that hold while the write's upload, if it has one, is open.
    pub fn list_upload_compares(&self) -> Vec<Compare> {
        self.get_ticket().iter().flat_map(UploadTicket::compares).collect()
    }

    /// Confirms the replicas of the write's upload, unless that was done within `max_age`.
    pub async fn confirm_replicas(&self, max_age: Duration) -> Result<()> {
        let Some(ticket) = self.get_ticket() else { return Ok(()) };
        self.writer.context.tables.storage().confirm_replicas(&ticket, max_age).await
    }

    /// Records that the last proposal was committed.
    pub fn mark_committed(&self) {
        self.copies.mark_committed();
    }

    /// Returns the new segments that no earlier call returned.
    pub fn take_segments_to_preload(&mut self, snapshot: &Snapshot) -> Vec<SegmentRef> {
        let mut segments = self.list_added_segments();
        let restored_entries = self.restored.iter().flat_map(|pin| &pin.snapshot().segments);
        segments.extend(restored_entries.map(|entry| entry.segment));
        segments.retain(|segment| {
            snapshot.find_segment(segment.file.id).is_none()
                && self.preloaded_segments.insert(segment.file.id)
        });
        segments
    }

    /// Returns the segments of `snapshot` that the write does not remove.
    pub fn list_retained_segments(&self, snapshot: &Snapshot) -> Vec<SegmentRef> {
        let is_retained = |segment: &SegmentRef| match &self.restored {
            Some(pin) => pin.snapshot().find_segment(segment.file.id).is_some(),
            None => !self.is_compaction() || self.matches.get_positions(segment.file.id).is_none(),
        };
        snapshot.segments.iter().map(|entry| entry.segment).filter(is_retained).collect()
    }

    fn is_compaction(&self) -> bool {
        matches!(self.mutation, Mutation::Compact { .. })
    }

    fn list_added_segments(&self) -> Vec<SegmentRef> {
        match self.mutation {
            Mutation::Upsert { segments, .. } => segments.clone(),
            _ => self.copies.list_segments(),
        }
    }

    fn get_ticket(&self) -> Option<UploadTicket> {
        match self.mutation {
            Mutation::Upsert { ticket, .. } => Some(ticket.clone()),
            _ => self.copies.create_ticket(),
        }
    }
}

/// Checks a write against `schema`, so that it is refused even if it matches no row.
pub(super) fn validate_mutation(mutation: &Mutation, schema: &TableSchema) -> Result<()> {
    if let Some(RowSelector::Predicate(text)) = mutation.get_selector() {
        Predicate::parse(text, schema)?;
    }
    match mutation {
        Mutation::Update { values_json, .. } => parse_assignments(values_json, schema).map(drop),
        Mutation::Upsert { schema: staged_schema, .. } if !is_prefix(staged_schema, schema) => {
            Err(Error::conflict("a concurrent restore_version removed columns of the upsert"))
        }
        _ => Ok(()),
    }
}

fn parse_assignments(values_json: &str, schema: &TableSchema) -> Result<Assignments> {
    Assignments::parse(&parse_json("values", values_json.as_bytes())?, schema)
}

fn parse_field(column: &ColumnDefinition) -> Result<Field> {
    let create_error = |cause: String| {
        Error::invalid_argument(format!("type of column '{:.64}': {cause}", column.name))
    };
    if column.data_type.len() > MAX_TYPE_BYTES {
        return Err(create_error(format!("the text is longer than {MAX_TYPE_BYTES} bytes")));
    }
    let data_type =
        DataType::from_str(&column.data_type).map_err(|error| create_error(error.to_string()))?;
    Ok(Field::new(&column.name, data_type, true))
}

/// Returns whether segments written with `earlier` can be read with `later`.
fn is_prefix(earlier: &TableSchema, later: &TableSchema) -> bool {
    later.stored_schema().fields().starts_with(earlier.stored_schema().fields())
}
