//! JSON encodings that differ from serde's defaults. Binary encodings use the defaults.

use serde::de::DeserializeOwned;

use super::MAX_REQUEST_BYTES;
use crate::{Error, Result};

/// Parses a request body. `subject` names it in the error.
pub fn parse_json<T: DeserializeOwned>(subject: &str, bytes: &[u8]) -> Result<T> {
    if bytes.len() > MAX_REQUEST_BYTES {
        return Err(Error::invalid_argument(format!(
            "{subject} has {} bytes; the limit is {MAX_REQUEST_BYTES}",
            bytes.len()
        )));
    }
    // The parser's message can quote the input, and an error must fit in a gRPC header.
    serde_json::from_slice(bytes)
        .map_err(|error| Error::invalid_argument(format!("{subject}: {:.500}", error.to_string())))
}

/// Row IDs are read from numbers or strings, because JavaScript rounds large integers.
pub(super) mod row_ids {
    use serde::de::Error as _;
    use serde::{Deserialize, Deserializer};
    use serde_json::Value;

    struct RowId(i64);

    impl<'de> Deserialize<'de> for RowId {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            let value = Value::deserialize(deserializer)?;
            let id = value.as_i64().or_else(|| value.as_str()?.parse().ok());
            id.map(Self).ok_or_else(|| D::Error::custom(format!("row ID {value} is not an int64")))
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Vec<i64>>, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer);
        }
        let ids = Option::<Vec<RowId>>::deserialize(deserializer)?;
        Ok(ids.map(|ids| ids.into_iter().map(|id| id.0).collect()))
    }
}

/// A JSON number denotes an `f64`, which is then rounded to `f32`. Rounding the decimal text
/// directly would give other bits than a client's own conversion for some values.
pub(super) mod vectors {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    type Vectors<T> = Option<Vec<Vec<T>>>;

    fn convert_components<S: Copy, T>(vectors: &Vectors<S>, convert: fn(S) -> T) -> Vectors<T> {
        let vectors = vectors.as_ref()?.iter();
        Some(vectors.map(|vector| vector.iter().copied().map(convert).collect()).collect())
    }

    pub fn serialize<S: Serializer>(
        vectors: &Vectors<f32>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return vectors.serialize(serializer);
        }
        convert_components(vectors, f64::from).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vectors<f32>, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer);
        }
        Ok(convert_components(&Vectors::<f64>::deserialize(deserializer)?, |value| value as f32))
    }
}
