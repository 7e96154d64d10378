//! Sort keys, and the predicates that bound them.

use super::*;

fn list_keys(batch: &RecordBatch, text: &str) -> Result<(SortOrder, RecordBatch, Vec<Vec<u8>>)> {
    let order = SortOrder::parse(text, &create_schema(batch)?)?;
    let projection = batch.project(order.columns())?;
    let keys = order.encode_keys(&projection)?.iter().map(|key| key.data().to_vec()).collect();
    Ok((order, projection, keys))
}

#[test]
fn keys_and_bounds_follow_the_order() {
    let batch = create_photos();
    for (text, expected) in [
        ("caption", [1, 0, 2]),
        ("CAPTION desc", [0, 1, 2]),
        ("views ASC NULLS FIRST", [2, 0, 1]),
        ("rating", [1, 0, 2]),
        ("weight DESC", [0, 1, 2]),
        ("weight, \"File Name\" DESC", [2, 1, 0]),
        ("price", [1, 2, 0]),
        ("exif.iso DESC NULLS FIRST", [2, 1, 0]),
        ("key NULLS FIRST, is_public", [1, 2, 0]),
        ("time, id DESC", [1, 0, 2]),
    ] {
        let (order, projection, keys) = list_keys(&batch, text).unwrap();
        assert!(expected.is_sorted_by(|&left, &right| keys[left] < keys[right]), "{text}");
        for (rank, &row) in expected.iter().enumerate() {
            let bound = order.create_bound(&projection.slice(row, 1)).unwrap();
            let is_match = |row| expected[..=rank].contains(&row);
            assert_eq!(
                bound.evaluate(&batch).unwrap(),
                BooleanBuffer::collect_bool(3, is_match),
                "{text}"
            );
        }
    }
}

/// Nodes of two releases compare each other's keys, so another encoding needs a new format level.
#[test]
fn encoding_of_keys_is_stable() {
    let (_, _, keys) =
        list_keys(&create_photos(), "\"File Name\" DESC, is_public, rating").unwrap();
    let expected = "fd9ea09dfffffffffffc 0100 018000000000000000 018000000000000001";
    assert_eq!(hex::encode(&keys[1]), expected.replace(' ', ""));
}

#[test]
fn invalid_orders_are_refused() {
    for (text, expected_text) in [
        ("", "order_by: expected a column"),
        ("title", "column 'title' does not exist"),
        ("caption descending", "expected ASC, DESC, NULLS"),
        ("caption NULLS", "expected FIRST or LAST"),
        ("caption,", "expected a column"),
        ("tags", "column 'tags' cannot be compared"),
        ("image", "column 'image' cannot be compared"),
        (&["id"; 17].join(","), "the limit of 16"),
    ] {
        assert_refused(list_keys(&create_photos(), text).map(drop), expected_text);
    }
}
