//! `LIKE` and `ILIKE`.

use arrow::array::{Array, ArrayRef, AsArray, GenericStringArray, OffsetSizeTrait, Scalar};
use arrow::buffer::{BooleanBuffer, OffsetBuffer};
use arrow::compute::{ilike, like};

use crate::Result;

/// The Kelvin sign and the long s: all characters beyond ASCII that fold to an ASCII letter.
const ASCII_FOLDING_CHARACTERS: [char; 2] = ['\u{212A}', '\u{17F}'];

/// Returns the `values` that match `pattern`, which is one string of their type.
pub(super) fn match_pattern(
    values: &ArrayRef,
    pattern: &ArrayRef,
    ignores_case: bool,
) -> Result<BooleanBuffer> {
    let matches = match (ignores_case, values.as_string_opt::<i32>()) {
        (false, _) => like(values, &Scalar::new(pattern))?,
        (true, Some(values)) => return match_any_case(values, pattern.as_string()),
        (true, None) => return match_any_case(values.as_string::<i64>(), pattern.as_string()),
    };
    Ok(matches.into_parts().0)
}

/// Arrow's `ilike` compiles a Unicode regular expression in each call, which takes as long as
/// testing thousands of values. An ASCII pattern needs only `like` on lowercase copies.
fn match_any_case<O: OffsetSizeTrait>(
    values: &GenericStringArray<O>,
    pattern: &GenericStringArray<O>,
) -> Result<BooleanBuffer> {
    let lowercase = pattern.is_ascii().then(|| convert_to_lowercase(values)).flatten();
    let matches = match lowercase.zip(convert_to_lowercase(pattern)) {
        Some((values, pattern)) => like(&values, &Scalar::new(pattern))?,
        None => ilike(values, &Scalar::new(pattern))?,
    };
    Ok(matches.into_parts().0)
}

/// Lowers the ASCII letters, or returns `None` if other characters also fold to ASCII.
fn convert_to_lowercase<O: OffsetSizeTrait>(
    values: &GenericStringArray<O>,
) -> Option<GenericStringArray<O>> {
    let offsets = values.value_offsets();
    let bytes = &values.value_data()[offsets[0].as_usize()..offsets[values.len()].as_usize()];
    let text = str::from_utf8(bytes).ok()?;
    if ASCII_FOLDING_CHARACTERS.iter().any(|&character| text.contains(character)) {
        return None;
    }
    let offsets = OffsetBuffer::new(offsets.iter().map(|&offset| offset - offsets[0]).collect());
    GenericStringArray::try_new(offsets, text.to_ascii_lowercase().into_bytes().into(), None).ok()
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;

    #[test]
    fn ascii_patterns_match_exactly_as_in_arrow() {
        let characters = ('\0'..='\u{FFFF}').map(|character| format!("A{character}b"));
        let all_values = StringArray::from_iter_values(characters);
        for letter in ('a'..='z').chain(['K', 'S', '_', '%', '0']) {
            let pattern = StringArray::from(vec![format!("a{letter}B")]);
            let expected = ilike(&all_values, &Scalar::new(&pattern)).unwrap().into_parts().0;
            for start in (0..all_values.len()).step_by(64) {
                let matches = match_any_case(&all_values.slice(start, 64), &pattern).unwrap();
                assert_eq!(matches, expected.slice(start, 64), "{letter} at {start}");
            }
        }
    }
}
