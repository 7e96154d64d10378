//! The JSON schemas that cannot be derived.

use std::borrow::Cow;

use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};

use super::Role;
use super::id_syntax::MIN_INEXACT_ID;
use crate::{IdType, RowId, RowIds};

/// An action as an OpenAPI document describes it.
pub struct ActionSchema {
    /// See [`Action::NAME`](super::Action::NAME).
    pub name: &'static str,
    /// What it does.
    pub description: &'static str,
    /// The least role that may call it.
    pub role: Role,
    /// The schema of its body.
    pub body: Schema,
    /// The schema of its result.
    pub result: Schema,
}

impl JsonSchema for RowId {
    fn schema_name() -> Cow<'static, str> {
        "RowId".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        let maximum = MIN_INEXACT_ID as i64 - 1;
        json_schema!({
            "type": ["string", "integer"],
            "description": "An ID of the table's id_type: an int64, a string of 1 to 256 bytes, or a hyphenated UUID. From a magnitude of 2^53 on, an int64 must be a string.",
            "minimum": -maximum,
            "maximum": maximum,
        })
    }
}

impl JsonSchema for RowIds {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "RowIds".into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        Vec::<RowId>::json_schema(generator)
    }
}

/// Describes the field that [`add_id_type`](super::id_lists::add_id_type) adds.
pub(super) fn add_id_type_property(schema: &mut Schema) {
    if let Some(fields) = schema.get_mut("properties") {
        fields["id_type"] = IdType::json_schema(&mut SchemaGenerator::default()).into();
    }
}
