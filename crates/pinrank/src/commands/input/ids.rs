//! Reads the IDs of the first pass, so that a repeated one is found before any row is written.

use anyhow::{Result, bail, ensure};
use arrow::array::{Array, ArrayRef};
use arrow::compute::{cast, filter, is_not_null};
use pinrank_core::{IdType, RowIdRef, RowIds, RowIdsBuilder};

use super::Inspection;
use super::ambiguity::{TextOptions, parse_unambiguous_id};
use super::json_types::parse_id;
use super::null_markers::is_null_cell;

const NULL_ID_MESSAGE: &str = "the ID must not be null";

impl Inspection {
    /// Appends the ID of a CSV cell to `ids`.
    pub(super) fn parse_id_cell(
        &self,
        cell: &str,
        is_quoted: bool,
        options: TextOptions,
        ids: &mut RowIdsBuilder,
    ) -> Result<()> {
        if self.id_type == IdType::Integer {
            return self.parse_integer(cell, options, ids);
        }
        ensure!(!is_null_cell(cell, is_quoted, true, options.null_markers), NULL_ID_MESSAGE);
        Ok(self.id_type.parse_id(cell, ids)?)
    }

    /// Appends the ID of a JSON value to `ids`.
    pub(super) fn parse_id_json(
        &self,
        json: &str,
        options: TextOptions,
        ids: &mut RowIdsBuilder,
    ) -> Result<()> {
        if self.id_type == IdType::Integer {
            return self.parse_integer(json, options, ids);
        }
        match serde_json::from_str::<Option<String>>(json) {
            Ok(Some(text)) => Ok(self.id_type.parse_id(&text, ids)?),
            Ok(None) => bail!(NULL_ID_MESSAGE),
            Err(_) => bail!("the IDs have the type {}, but {json:.64} is no string", self.id_type),
        }
    }

    fn parse_integer(
        &self,
        text: &str,
        options: TextOptions,
        ids: &mut RowIdsBuilder,
    ) -> Result<()> {
        let id = parse_unambiguous_id(text, options).map_err(|error| match self.is_new_table {
            true => {
                anyhow::anyhow!("{error:#}; for text IDs, pass --id-type string or --id-type uuid")
            }
            false => error,
        })?;
        ids.push(RowIdRef::Integer(id));
        Ok(())
    }

    /// Returns whether `text` could be the ID cell of a row.
    pub(super) fn is_id(&self, text: &str) -> bool {
        match self.id_type {
            IdType::Integer => parse_id(text).is_ok(),
            id_type => id_type.parse_id(text, &mut RowIdsBuilder::default()).is_ok(),
        }
    }

    /// Returns the IDs of a Parquet or Arrow column. An invalid one is omitted, and is reported when
    /// its row is converted.
    pub(super) fn convert_ids(&self, array: &ArrayRef) -> Result<RowIds> {
        let cast_ids = |id_type: IdType| {
            let ids = cast(array, &id_type.get_data_type())?;
            anyhow::Ok(RowIds::from_array(&filter(&ids, &is_not_null(&ids)?)?))
        };
        let declared_type = IdType::from_declared_type(array.data_type());
        if (self.id_type, declared_type) != (IdType::Uuid, Some(IdType::String)) {
            ensure!(
                declared_type.is_none_or(|id_type| id_type == self.id_type)
                    || array.logical_null_count() == array.len(),
                "column '{}' has the type {}, but the IDs have the type {}",
                self.id_column,
                array.data_type(),
                self.id_type
            );
            return cast_ids(self.id_type);
        }
        let mut ids = RowIdsBuilder::default();
        for text in cast_ids(IdType::String)?.iter() {
            let _ = self.id_type.parse_id(&text.format_text(), &mut ids);
        }
        Ok(ids.finish())
    }
}
