use std::collections::BTreeSet;

use proptest::prelude::*;
use serde_json::json;

use super::*;
use crate::api::{
    Acknowledgment, MAX_LISTED_ID_BYTES, MAX_LISTED_IDS, TakeDown, count_listed_ids, parse_json,
};

const UUID: &str = "0123abcd-0000-4000-8000-0123456789ef";

/// Long common prefixes, prefixes of each other, and NULs where a sort key has its padding.
fn generate_strings() -> impl Strategy<Value = Vec<String>> {
    prop::collection::vec("(p{40}|p{47}|é)?(\0|ab|\0{8}|q{8}){0,3}[a-c\0]", 0..300)
}

fn generate_lists() -> impl Strategy<Value = [RowIds; 2]> {
    let strings = || generate_strings().prop_map(|ids| ids.iter().map(String::as_str).collect());
    let integers = || prop::collection::vec(-99..99_i64, 0..300).prop_map(RowIds::from);
    let uuids = || {
        let create_uuid = |&id: &i8| (i128::from(id) << 117 | i128::from(id % 3)).to_be_bytes();
        any::<Vec<i8>>()
            .prop_map(move |ids| Vec::from_iter(ids.iter().map(create_uuid)).iter().collect())
    };
    prop_oneof![[strings(), strings()], [integers(), integers()], [uuids(), uuids()]]
}

#[derive(Serialize, Deserialize)]
struct Positional(#[serde(with = "positional_ids")] RowIds, u8);

proptest! {
    #[test]
    fn sorting_and_searching_equal_those_of_sets([left, right] in generate_lists()) {
        let left = left.slice(left.len() / 5..);
        let [left_set, right_set] = [&left, &right].map(|ids| BTreeSet::from_iter(ids.iter()));
        let [sorted_left, sorted_right] = [&left, &right].map(RowIds::sort_unique);
        prop_assert!(sorted_left.iter().eq(left_set.iter().copied()));
        prop_assert!(sorted_left.unite(&sorted_right).iter().eq(&left_set | &right_set));
        prop_assert!(RowIds::concat([&left, &right]).iter().eq(left.iter().chain(right.iter())));

        let (distinct, indexes) = left.sort_and_locate();
        prop_assert_eq!(&distinct, &sorted_left);
        prop_assert_eq!(&distinct.take(indexes.iter().map(|&index| index as usize)), &left);

        let pairs = sorted_left.intersect(&sorted_right).into_iter();
        let shared = pairs.map(|(own, other)| (sorted_left.get_id(own), sorted_right.get_id(other)));
        prop_assert!(shared.eq(left_set.intersection(&right_set).map(|&id| (id, id))));
        for id in right.iter() {
            prop_assert_eq!(sorted_left.contains(id), left_set.contains(&id));
        }

        let list_indexes = |id| Vec::from_iter((0..left.len()).filter(|&at| left.get_id(at) == id));
        let repetition = left_set.iter().find_map(|&id| list_indexes(id).first_chunk().copied());
        prop_assert_eq!(left.find_repetition(), repetition);
    }

    #[test]
    fn every_encoding_preserves_the_ids_and_their_type([ids, _] in generate_lists()) {
        let ids = ids.sort_unique();
        let ids = ids.slice(ids.len() / 5..);
        prop_assert_eq!(&RowIds::from_array(&ids.to_array(ids.get_type())), &ids);
        let bytes = rmp_serde::to_vec_named(&ids)?;
        prop_assert_eq!(&rmp_serde::from_slice::<RowIds>(&bytes)?, &ids);
        let bytes = postcard::to_stdvec(&Positional(ids.clone(), 7))?;
        let Positional(decoded, trailer) = postcard::from_bytes(&bytes)?;
        prop_assert_eq!((&decoded, trailer), (&ids, 7));
        for id in ids.iter().map(RowIdRef::to_id) {
            prop_assert_eq!(&rmp_serde::from_slice::<RowId>(&rmp_serde::to_vec(&id)?)?, &id);
            prop_assert!(RowId::MIN <= id && id <= RowId::create_max());
            prop_assert_eq!(RowId::parse_token(&id.as_ref().format_token()), Some(id));
        }
        let result = Acknowledgment { barred_ids: ids, ..Acknowledgment::default() };
        prop_assert_eq!(&serde_json::from_str::<Acknowledgment>(&json!(result).to_string())?, &result);
    }
}

#[test]
fn integers_keep_the_encodings_of_earlier_releases() {
    let integers = vec![i64::MIN, 0, 7];
    let ids = RowIds::from(integers.clone());
    assert_eq!(rmp_serde::to_vec(&ids).unwrap(), rmp_serde::to_vec(&integers).unwrap());
    assert_eq!(postcard::to_stdvec(&Positional(ids, 1)), postcard::to_stdvec(&(integers, 1_u8)));
}

#[test]
fn a_result_tells_strings_of_digits_from_large_integers() {
    for (ids, id_type) in
        [([i64::MAX].into(), None), (["9223372036854775807"].into(), Some("string"))]
    {
        let result = Acknowledgment { absent_ids: ids, ..Acknowledgment::default() };
        let json = json!(result);
        assert_eq!(json["absent_ids"], json!(["9223372036854775807"]));
        assert_eq!(json["id_type"].as_str(), id_type);
        assert_eq!(serde_json::from_value::<Acknowledgment>(json).unwrap(), result);
    }
}

#[test]
fn a_string_denotes_an_id_of_every_type_and_other_values_only_themselves() {
    let convert = |ids: serde_json::Value, id_type| {
        let body = json!({"table": "photos", "ids": ids}).to_string();
        let ids = parse_json::<TakeDown>("take_down", body.as_bytes())?.ids.convert_to(id_type)?;
        Ok::<_, Error>(Vec::from_iter(ids.iter().map(RowIdRef::format_text)))
    };
    let tagged = json!({"$uuid": UUID});
    assert_eq!(convert(json!(["007", 8, "9"]), IdType::Integer).unwrap(), ["7", "8", "9"]);
    assert_eq!(convert(json!(["007", "\"é\n"]), IdType::String).unwrap(), ["007", "\"é\n"]);
    assert_eq!(convert(json!([UUID.to_uppercase(), tagged]), IdType::Uuid).unwrap(), [UUID; 2]);
    for (ids, id_type, cause) in [
        (json!(["a", 7]), IdType::String, "\"a\" is not an int64"),
        (json!([7]), IdType::String, "row ID 7 has the type integer"),
        (json!([tagged]), IdType::String, "has the type uuid"),
        (json!([tagged, 7]), IdType::Uuid, "has the type uuid"),
        (json!([""]), IdType::String, "has 0 bytes"),
        (json!(["é".repeat(129)]), IdType::String, "has 258 bytes"),
        (json!([UUID.replace('-', "")]), IdType::Uuid, "is not a hyphenated UUID"),
        (json!([null]), IdType::String, "row ID null is not"),
    ] {
        let message = convert(ids, id_type).unwrap_err().message;
        assert!(message.contains(cause), "{message}");
    }
}

#[test]
fn a_listed_result_is_limited_by_count_and_by_size() {
    let long_id = "x".repeat(MAX_ID_BYTES);
    let count_copies = |id| count_listed_ids(std::iter::repeat(id));
    assert_eq!(count_copies(RowIdRef::Integer(1)), MAX_LISTED_IDS);
    assert_eq!(count_copies(RowIdRef::String("x")), MAX_LISTED_IDS);
    assert_eq!(count_copies(RowIdRef::String(&long_id)), MAX_LISTED_ID_BYTES / 260);
}
