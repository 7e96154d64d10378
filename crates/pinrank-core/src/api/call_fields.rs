//! The fields that bind all attempts of one call together, where a body's type has no such field:
//! the `table_id` of an action, and the `call_id` of a create.

use std::borrow::Cow;
use std::fmt;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

use super::encoding::parse_json_with_seed;
use crate::Result;

/// Like [`parse_json_with_limit`](super::parse_json_with_limit), for an object that may have the
/// field `name` besides those of `T`. Returns that field's value too.
pub fn parse_json_with_field<T: DeserializeOwned, V: DeserializeOwned>(
    subject: &str,
    bytes: &[u8],
    max_bytes: usize,
    name: &'static str,
) -> Result<(T, Option<V>)> {
    parse_json_with_seed(subject, bytes, max_bytes, BodyVisitor { name, output: PhantomData })
}

struct BodyVisitor<T, V> {
    name: &'static str,
    output: PhantomData<(T, V)>,
}

impl<'de, T: Deserialize<'de>, V: Deserialize<'de>> DeserializeSeed<'de> for BodyVisitor<T, V> {
    type Value = (T, Option<V>);

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de, T: Deserialize<'de>, V: Deserialize<'de>> Visitor<'de> for BodyVisitor<T, V> {
    type Value = (T, Option<V>);

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<Self::Value, A::Error> {
        let mut fields = FieldFilter { entries, name: self.name, value: None };
        let body = T::deserialize(MapAccessDeserializer::new(&mut fields))?;
        Ok((body, fields.value.flatten()))
    }
}

/// Yields all of `entries` but the one with key `name`, whose value it keeps.
struct FieldFilter<A, V> {
    entries: A,
    name: &'static str,
    value: Option<V>,
}

impl<'de, A: MapAccess<'de>, V: Deserialize<'de>> MapAccess<'de> for FieldFilter<A, V> {
    type Error = A::Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, A::Error> {
        while let Some(key) = self.entries.next_key::<Cow<str>>()? {
            if key != self.name {
                return seed.deserialize(key.into_deserializer()).map(Some);
            }
            if self.value.replace(self.entries.next_value()?).is_some() {
                return Err(de::Error::duplicate_field(self.name));
            }
        }
        Ok(None)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, A::Error> {
        self.entries.next_value_seed(seed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::DeleteTag;

    #[test]
    fn only_the_named_field_is_added_to_those_of_the_body() {
        let parse_fields = |fields: &str| {
            let text = format!(r#"{{"table": "photos", {fields} "tag": "release"}}"#);
            parse_json_with_field::<DeleteTag, u64>("body", text.as_bytes(), 100, "extra")
                .map(|(body, value)| (body.tag, value))
        };
        for (fields, expected) in
            [("", None), (r#""extra": null,"#, None), (r#""extra": 7,"#, Some(7))]
        {
            assert_eq!(parse_fields(fields), Ok(("release".to_owned(), expected)));
        }
        for (fields, fragment) in [
            (r#""other": 7,"#, "unknown field `other`"),
            (r#""extra": 7, "extra": 8,"#, "duplicate field `extra`"),
            (r#""extra": "7","#, "invalid type"),
        ] {
            assert!(parse_fields(fields).unwrap_err().message.contains(fragment), "{fields}");
        }
    }
}
