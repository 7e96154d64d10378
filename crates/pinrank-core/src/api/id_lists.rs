//! The lists of row IDs in the JSON of requests and results.

use std::fmt;

use serde::de::{self, IgnoredAny, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;

use super::MAX_K;
use super::id_syntax::{IdSyntax, MIN_INEXACT_ID};
use crate::row_id::{ListVisitor, check_list_length};
use crate::{Error, IdType, Result, RowId, RowIdRef, RowIds, RowIdsBuilder};

/// The length limit of a list of IDs in a result. The catalog stores an acknowledgment for repeats.
pub const MAX_LISTED_IDS: usize = 50_000;
/// The size limit of such a list, which only strings and UUIDs can reach first.
pub const MAX_LISTED_ID_BYTES: usize = MAX_LISTED_IDS * size_of::<i64>();

/// Returns how many of the first `ids` one list of a result may have.
pub fn count_listed_ids<'a>(ids: impl IntoIterator<Item = RowIdRef<'a>>) -> usize {
    let mut byte_count = 0;
    let fits = |id: &RowIdRef| {
        byte_count += id.count_bytes();
        byte_count <= MAX_LISTED_ID_BYTES
    };
    ids.into_iter().take(MAX_LISTED_IDS).take_while(fits).count()
}

/// Returns the first `ids` that one list of a result may have.
pub fn truncate_listed_ids(ids: &RowIds) -> RowIds {
    ids.take(0..count_listed_ids(ids.iter()))
}

pub(super) fn deserialize_read_ids<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<RowIds>, D::Error> {
    Ok(Option::<RequestIds<MAX_K>>::deserialize(deserializer)?.map(|ids| ids.0))
}

pub(super) fn deserialize_write_ids<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<RowIds>, D::Error> {
    Ok(Option::<RequestIds<{ usize::MAX }>>::deserialize(deserializer)?.map(|ids| ids.0))
}

pub(super) fn deserialize_ids<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<RowIds, D::Error> {
    Ok(RequestIds::<{ usize::MAX }>::deserialize(deserializer)?.0)
}

/// Up to `MAX_LENGTH` IDs of a request. In JSON each is a number, a string or `{"$uuid": text}`.
struct RequestIds<const MAX_LENGTH: usize>(RowIds);

impl<'de, const MAX_LENGTH: usize> Deserialize<'de> for RequestIds<MAX_LENGTH> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(match deserializer.is_human_readable() {
            true => deserializer.deserialize_seq(RequestVisitor(MAX_LENGTH))?,
            false => deserializer.deserialize_any(ListVisitor { max_length: MAX_LENGTH })?,
        }))
    }
}

/// Has the length limit.
struct RequestVisitor(usize);

impl<'de> Visitor<'de> for RequestVisitor {
    type Value = RowIds;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a sequence of ids")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<RowIds, A::Error> {
        let (mut ids, mut length) = (MixedIds::default(), 0);
        while length < self.0
            && let Some(json) = sequence.next_element::<Box<RawValue>>()?
        {
            ids.push_json(json.get()).map_err(|error| de::Error::custom(error.message))?;
            length += 1;
        }
        while length >= self.0 && sequence.next_element::<IgnoredAny>()?.is_some() {
            length += 1;
        }
        check_list_length(length, self.0).map(|()| ids.builder.finish())
    }
}

/// Collects strings, and IDs of one other type. Among those, a string denotes one of them.
#[derive(Default)]
struct MixedIds {
    builder: RowIdsBuilder,
    other_type: Option<IdType>,
}

impl MixedIds {
    fn push_json(&mut self, json: &str) -> Result<()> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct TaggedUuid {
            #[serde(rename = "$uuid")]
            text: String,
        }

        if json.starts_with('"') {
            let text: String = serde_json::from_str(json).map_err(Error::invalid_argument)?;
            return self.push_id(RowIdRef::String(&text));
        }
        if let Ok(id) = json.parse() {
            IdSyntax::get_active().check_number(id)?;
            return self.push_id(RowIdRef::Integer(id));
        }
        let TaggedUuid { text } = (json.starts_with('{').then(|| serde_json::from_str(json).ok()))
            .flatten()
            .ok_or_else(|| {
                Error::invalid_argument(format!("row ID {json:.64} is not an int64 or a string"))
            })?;
        self.set_type(IdType::Uuid)?;
        self.push_id(RowIdRef::String(&text))
    }

    fn push_id(&mut self, id: RowIdRef<'_>) -> Result<()> {
        if let RowIdRef::String(text) = id {
            return self.other_type.unwrap_or(IdType::String).parse_id(text, &mut self.builder);
        }
        self.set_type(id.get_type())?;
        self.builder.push(id);
        Ok(())
    }

    fn set_type(&mut self, id_type: IdType) -> Result<()> {
        if self.other_type.replace(id_type) != Some(id_type) {
            let ids = std::mem::take(&mut self.builder).finish().convert_to(id_type)?;
            self.builder.append(&ids);
        }
        Ok(())
    }
}

/// In JSON, a large integer is a string, because JavaScript would round a number.
pub(super) fn serialize_result_ids<S: Serializer>(
    ids: &RowIds,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let convert_id = |&id: &i64| match id.unsigned_abs() < MIN_INEXACT_ID {
        true => RowId::Integer(id),
        false => RowId::String(id.to_string().into()),
    };
    match ids.as_integers().filter(|_| serializer.is_human_readable()) {
        Some(ids) => serializer.collect_seq(ids.iter().map(convert_id)),
        None => ids.serialize(serializer),
    }
}

pub(super) fn deserialize_result_ids<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<RowIds, D::Error> {
    if !deserializer.is_human_readable() {
        return RowIds::deserialize(deserializer);
    }
    let mut ids = MixedIds::default();
    for id in Vec::<RowId>::deserialize(deserializer)? {
        ids.push_id(id.as_ref()).map_err(|error| de::Error::custom(error.message))?;
    }
    Ok(ids.builder.finish())
}

/// Implements serde for a result with `#[serde(remote = "Self")]` and the ID lists `$field`. Its JSON
/// gains `id_type` unless the IDs are integers, because a string of digits could be either.
macro_rules! add_id_type {
    ($name:ident: $($field:ident),+) => {
        impl Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                #[derive(Serialize)]
                struct Json<'a> {
                    #[serde(flatten, serialize_with = "serialize_fields")]
                    result: &'a $name,
                    id_type: $crate::IdType,
                }

                fn serialize_fields<S: serde::Serializer>(
                    result: &&$name,
                    serializer: S,
                ) -> Result<S::Ok, S::Error> {
                    $name::serialize(result, serializer)
                }

                match [$(&self.$field),+].into_iter().find(|ids| ids.as_integers().is_none()) {
                    Some(ids) if serializer.is_human_readable() => {
                        Json { result: self, id_type: ids.get_type() }.serialize(serializer)
                    }
                    _ => Self::serialize(self, serializer),
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
                #[derive(Deserialize)]
                struct Json {
                    #[serde(flatten, deserialize_with = "deserialize_fields")]
                    result: $name,
                    #[serde(default)]
                    id_type: $crate::IdType,
                }

                fn deserialize_fields<'de, D: serde::Deserializer<'de>>(
                    input: D,
                ) -> Result<$name, D::Error> {
                    $name::deserialize(input)
                }

                if !input.is_human_readable() {
                    return Self::deserialize(input);
                }
                let Json { mut result, id_type } = Json::deserialize(input)?;
                for ids in [$(&mut result.$field),+] {
                    *ids = ids.convert_to(id_type).map_err(serde::de::Error::custom)?;
                }
                Ok(result)
            }
        }
    };
}
pub(super) use add_id_type;
