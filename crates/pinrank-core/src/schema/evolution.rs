//! Changes of a table's columns. A column keeps its index for good, also once it is dropped, so that
//! no change has to rewrite a segment or a patch. See journal/vector-columns.md.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef};

use super::types::{
    create_blob_field, create_narrow_field, create_reference_field, create_vector_field,
};
use super::{Roles, VectorColumn, add_column_context, validate_names};
use crate::api::VectorColumnDefinition;
use crate::{Error, Result, TableSchema};

/// Each one costs a search node its own scan structures.
pub const MAX_VECTOR_COLUMN_COUNT: usize = 8;

/// The metadata of a dropped field: the version that dropped it, a space, and its former name.
const DROP_KEY: &str = "pinrank.dropped";

impl TableSchema {
    /// Returns this schema with `fields` appended as narrow columns. They must be nullable.
    pub fn add_columns(&self, fields: &[Field]) -> Result<Self> {
        self.add_columns_with_blobs(fields, &[], &[])
    }

    /// Like [`Self::add_columns`]. The fields that the lists name become blob or reference columns.
    pub fn add_columns_with_blobs(
        &self,
        fields: &[Field],
        blob_columns: &[String],
        reference_columns: &[String],
    ) -> Result<Self> {
        if fields.is_empty() {
            return Err(Error::invalid_argument("the list of columns to add is empty"));
        }
        let (mut all_fields, mut roles) = self.copy_parts();
        for field in fields {
            let is_reference = reference_columns.contains(field.name());
            let is_blob = is_reference || blob_columns.contains(field.name());
            let added = match (field.is_nullable(), is_reference, is_blob) {
                (false, ..) => Err(Error::invalid_argument("an added column must be nullable")),
                (_, true, _) => create_reference_field(field),
                (_, _, true) => create_blob_field(field),
                _ => create_narrow_field(field),
            };
            roles.blob_columns.extend(is_blob.then_some(all_fields.len()));
            all_fields.push(added.map_err(|error| add_column_context(error, field))?.into());
        }
        validate_names(&all_fields)?;
        Self::from_fields(all_fields, roles)
    }

    /// Returns this schema with a nullable vector column appended.
    pub fn add_vector_column(&self, column: &VectorColumnDefinition) -> Result<Self> {
        let field = Field::new(&column.name, DataType::new_list(DataType::Float32, true), true);
        self.add_columns(&[field])?.declare_vector_column(column)
    }

    /// Makes narrow list columns nullable vector columns. No segment may have them yet.
    pub fn with_vector_columns(self, columns: &[VectorColumnDefinition]) -> Result<Self> {
        columns.iter().try_fold(self, |schema, column| schema.declare_vector_column(column))
    }

    /// Returns the definitions of [`Self::list_vector_columns`].
    pub fn describe_vector_columns(&self) -> Vec<VectorColumnDefinition> {
        let describe = |VectorColumn { index, dimension, metric }| VectorColumnDefinition {
            name: self.get_column_name(index).to_owned(),
            dimension,
            metric,
        };
        self.list_vector_columns().map(describe).collect()
    }

    fn declare_vector_column(&self, column: &VectorColumnDefinition) -> Result<Self> {
        let VectorColumnDefinition { ref name, dimension, metric } = *column;
        let (index, (mut fields, mut roles)) = (self.find_column(name)?, self.copy_parts());
        let field = if !self.is_narrow_column(index) {
            Err(Error::invalid_argument("it is an ID, vector or blob column already"))
        } else if self.list_vector_columns().count() == MAX_VECTOR_COLUMN_COUNT {
            Err(Error::invalid_argument(format!(
                "a table may have {MAX_VECTOR_COLUMN_COUNT} vector columns; drop one first"
            )))
        } else {
            create_vector_field(&fields[index], Some(dimension))
        };
        let field = field.map_err(|error| add_column_context(error, &fields[index]))?;
        roles.vector_columns.push(VectorColumn::from_field(index, &field, metric)?);
        roles.vector_columns.sort_by_key(|column| column.index);
        fields[index] = field.with_nullable(true).into();
        Self::from_fields(fields, roles)
    }

    /// Returns this schema with another default vector column. The previous one becomes optional. The
    /// field of the new one stays nullable, because deleted rows may lack its vector.
    pub fn set_default_vector_column(&self, name: &str) -> Result<Self> {
        let (index, previous) = (self.find_vector_column(Some(name))?.index, self.vector_column());
        let (mut fields, roles) = self.copy_parts();
        if index != previous {
            fields[previous] = Field::clone(&fields[previous]).with_nullable(true).into();
        }
        Self::from_fields(fields, Roles { default_vector_column: index, ..roles })
    }

    /// Returns the schema of `version`, which drops the columns `names` and frees those names. They read as
    /// the type `Null`, except that a blob column keeps its handles, by which an erasure finds the blobs.
    pub fn drop_columns(&self, names: &[String], version: u64) -> Result<Self> {
        if names.is_empty() {
            return Err(Error::invalid_argument("the list of columns to drop is empty"));
        }
        let (mut fields, mut roles) = self.copy_parts();
        for name in names {
            let index = self.find_column(name)?;
            let reason = if index == self.id_column {
                "the ID column cannot be dropped"
            } else if index == self.vector_column() {
                "it is the default vector column; call set_default_vector_column with another first"
            } else if roles.dropped_columns.contains(&index) {
                "the name is repeated"
            } else {
                fields[index] = self.create_dropped_field(index, &fields, version);
                roles.dropped_columns.push(index);
                continue;
            };
            let field = self.arrow_schema.field(index);
            return Err(add_column_context(Error::invalid_argument(reason), field));
        }
        roles.dropped_columns.sort_unstable();
        Self::from_fields(fields, roles)
    }

    fn create_dropped_field(&self, index: usize, fields: &[FieldRef], version: u64) -> FieldRef {
        let mut name = format!("_dropped_{index}");
        while fields.iter().any(|field| *field.name() == name) {
            name.push('_');
        }
        let mut field = match self.blob_columns.contains(&index) {
            true => Field::clone(&fields[index]).with_name(name).with_nullable(true),
            false => Field::new(name, DataType::Null, true),
        };
        let drop = format!("{version} {}", fields[index].name());
        field.metadata_mut().insert(DROP_KEY.to_owned(), drop);
        Arc::new(field)
    }

    /// Iterates over the fields of the dropped columns. Each names its index and the version of its drop.
    pub fn iter_dropped_fields(&self) -> impl Iterator<Item = &Field> {
        self.dropped_columns.iter().map(|&index| self.arrow_schema.field(index))
    }

    /// Returns the last version that has dropped a column called `name`.
    pub fn find_drop_version(&self, name: &str) -> Option<u64> {
        let drops = self.dropped_columns.iter().filter_map(|&index| self.parse_drop(index));
        drops.filter(|&(_, dropped_name)| dropped_name == name).map(|(version, _)| version).max()
    }

    /// Returns whether the column at `index` is certainly among the first `drop_count` that were dropped.
    pub fn is_among_first_drops(&self, index: usize, drop_count: usize) -> bool {
        if !self.is_dropped(index) || drop_count >= self.dropped_columns.len() {
            return self.is_dropped(index);
        }
        let Some((version, _)) = self.parse_drop(index) else { return false };
        let is_later =
            |&&other: &&usize| self.parse_drop(other).is_some_and(|drop| drop.0 > version);
        self.dropped_columns.iter().filter(is_later).count()
            >= self.dropped_columns.len() - drop_count
    }

    /// Returns the version that has dropped the column at `index`, and the name that it had.
    fn parse_drop(&self, index: usize) -> Option<(u64, &str)> {
        let drop = self.arrow_schema.field(index).metadata().get(DROP_KEY)?;
        let (version, name) = drop.split_once(' ')?;
        Some((version.parse().ok()?, name))
    }

    /// Returns whether this schema differs from `base` only by appended columns. Rows that are valid
    /// under `base` are then valid here.
    pub fn is_extension_of(&self, base: &Self) -> bool {
        let column_count = base.arrow_schema.fields().len();
        let shared = self.vector_columns.iter().filter(|column| column.index < column_count);
        self.arrow_schema.fields().starts_with(base.arrow_schema.fields())
            && self.stored_schema.fields().starts_with(base.stored_schema.fields())
            && self.default_vector_column == base.default_vector_column
            && shared.eq(&base.vector_columns)
    }

    pub(super) fn copy_parts(&self) -> (Vec<FieldRef>, Roles) {
        let roles = Roles {
            id_column: self.id_column,
            default_vector_column: self.vector_column(),
            vector_columns: self.vector_columns.clone(),
            blob_columns: self.blob_columns.clone(),
            dropped_columns: self.dropped_columns.clone(),
            word_folding: self.word_folding,
        };
        (self.arrow_schema.fields().to_vec(), roles)
    }
}
