//! Compares tests of words, list items and sets with a row-by-row evaluator, with and without postings.

use arrow::array::{
    Int32Array, ListArray, ListBuilder, StringArray, StringBuilder, new_null_array,
};
use arrow::datatypes::Int32Type;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const ROW_COUNT: usize = 3001;

/// The numbers of a row's terms. Term 0 is in about half of the rows, and most are in few.
type Row = Option<Vec<i32>>;
/// `None` is unknown.
type Truth = Option<bool>;
type RowTest<'a> = &'a dyn Fn(&Vec<i32>) -> Truth;

fn generate_terms(random: &mut StdRng, max_count: usize) -> Vec<i32> {
    let count = random.random_range(0..=max_count);
    (0..count).map(|_| 400_f64.powf(random.random()) as i32 - 1).collect()
}

fn join_terms(terms: &[i32], separator: &str, format: impl Fn(&i32) -> String) -> String {
    Vec::from_iter(terms.iter().map(format)).join(separator)
}

fn create_rows(rows: &[Row]) -> RecordBatch {
    let format_caption = |terms: &Vec<i32>| {
        join_terms(terms, ", ", |term| format!("{}{term}", ["w", "Ŵ"][terms.len() % 2]))
    };
    let mut tags = ListBuilder::new(StringBuilder::new());
    tags.extend(
        rows.iter().map(|row| {
            Some(row.as_ref()?.iter().map(|term| Some(format!("w{term}"))).chain([None]))
        }),
    );
    let numbers = rows.iter().map(|row| Some(row.as_ref()?.iter().copied().map(Some)));
    let firsts = || rows.iter().map(|row| row.as_ref()?.first().copied());
    let names = firsts().map(|term| Some(format!("w{}", term?)));
    create_batch(&[
        ("id", new_null_array(&"Int64".parse().unwrap(), ROW_COUNT)),
        ("vector", new_null_array(&"List(Float32)".parse().unwrap(), ROW_COUNT)),
        (
            "caption",
            Arc::new(StringArray::from_iter(
                rows.iter().map(|row| row.as_ref().map(format_caption)),
            )),
        ),
        ("tags", Arc::new(tags.finish())),
        ("numbers", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(numbers))),
        ("first", Arc::new(Int32Array::from_iter(firsts()))),
        ("name", Arc::new(StringArray::from_iter(names))),
    ])
}

/// Returns a condition and its truth value for each row.
fn generate_condition(random: &mut StdRng, rows: &[Row]) -> (String, Vec<Truth>) {
    let max_count = [3, 20][random.random_range(0..2)];
    let mut terms = generate_terms(random, max_count);
    let kind = random.random_range(0..10);
    if kind >= 4 && terms.is_empty() {
        terms.push(1);
    }
    let join = |separator, format: fn(&i32) -> String| join_terms(&terms, separator, format);
    let (strings, numbers) = (join(",", |term| format!("'w{term}'")), join(",", i32::to_string));
    let has_any = |row: &Vec<i32>| Some(terms.iter().any(|term| row.contains(term)));
    let has_all = |row: &Vec<i32>| Some(terms.iter().all(|term| row.contains(term)));
    let is_listed = |row: &Vec<i32>| Some(terms.contains(row.first()?));
    let (text, evaluate): (_, RowTest) = match kind {
        0 => (format!("array_has_any(tags, [{strings}])"), &has_any),
        1 => (format!("array_has_all(tags, ARRAY[{strings}])"), &has_all),
        2 => (format!("array_has_any(numbers, [{numbers}])"), &has_any),
        3 => (format!("array_has_all(numbers, [{numbers}])"), &has_all),
        4 => (format!("match(caption, {})", strings.replace("','", " ")), &has_all),
        5 => (format!("match(tags, {})", strings.replace("','", "-")), &has_all),
        6 => (join(" OR ", |term| format!("array_has(tags, 'w{term}')")), &has_any),
        7 => (join(" OR ", |term| format!("first = {term}")), &is_listed),
        8 => (join(" OR ", |term| format!("name IN ('w{term}', 'x')")), &is_listed),
        _ => (format!("NOT ({})", join(" AND ", |term| format!("first <> {term}"))), &is_listed),
    };
    (format!("({text})"), rows.iter().map(|row| evaluate(row.as_ref()?)).collect())
}

fn evaluate_on_postings(batch: &RecordBatch, predicate: &Predicate) -> BooleanBuffer {
    let build_postings = |column: TermColumn| {
        let (values, mut builder) =
            (batch.column(column.column_index()), PostingsBuilder::new(column));
        builder.append_rows(&values.slice(0, 1001)).unwrap();
        // These blocks share bytes of a bitmap, and one has a single row.
        builder.end_block();
        builder.append_rows(&values.slice(1001, 1)).unwrap();
        builder.end_block();
        builder.append_rows(&values.slice(1002, 99)).unwrap();
        builder.append_rows(&values.slice(1101, ROW_COUNT - 1101)).unwrap();
        Arc::new(builder.finish())
    };
    let postings = predicate.list_term_columns().into_iter().map(build_postings).collect();
    let predicate = predicate.attach_postings(postings);
    assert!(predicate.columns().iter().all(|&column| column >= 5));
    let projection = batch.project(predicate.columns()).unwrap();
    predicate.evaluate(&predicate.expand_projection(&projection).unwrap()).unwrap()
}

#[test]
fn term_and_set_tests_equal_the_naive_evaluator() {
    let random = &mut StdRng::seed_from_u64(1);
    let rows = Vec::from_iter(
        (0..ROW_COUNT).map(|_| random.random_bool(0.9).then(|| generate_terms(random, 9))),
    );
    let batch = create_rows(&rows);
    let schema = create_schema(&batch).unwrap();
    for index in 0..300 {
        let [(left, lefts), (right, rights)] = [(); 2].map(|()| generate_condition(random, &rows));
        let (text, is_match): (_, fn(Truth, Truth) -> bool) = match index % 4 {
            0 => (left, |left, _| left == Some(true)),
            1 => (format!("{left} OR {right}"), |left, right| [left, right].contains(&Some(true))),
            2 => (format!("NOT {left} AND NOT {right}"), |left, right| {
                [left, right] == [Some(false); 2]
            }),
            _ => (format!("{left} IS UNKNOWN OR NOT {right}"), |left, right| {
                left.is_none() || right == Some(false)
            }),
        };
        let expected =
            BooleanBuffer::collect_bool(ROW_COUNT, |row| is_match(lefts[row], rights[row]));
        let predicate = Predicate::parse(&text, &schema).unwrap();
        assert!(predicate.evaluate(&batch).unwrap() == expected, "{text}");
        assert!(evaluate_on_postings(&batch, &predicate) == expected, "{text}");
    }
}

#[test]
fn chains_cost_as_much_as_one_set() {
    let schema = create_schema(&create_photos()).unwrap();
    let estimate_cost = |text: &str| Predicate::parse(text, &schema).unwrap().estimate_cost();
    let terms = Vec::from_iter((0..1000).map(|term| term * 3));
    let join = |separator, format: fn(&i32) -> String| join_terms(&terms, separator, format);
    for (chain, set) in [
        (join(" OR ", |term| format!("id = {term}")), "id IN (0, 3, 6)"),
        (join(" AND ", |term| format!("caption <> '{term}'")), "caption NOT IN ('a', 'b')"),
        (
            join(" OR ", |term| format!("array_has(tags, '{term}')")),
            "array_has_any(tags, ['a', 'b'])",
        ),
    ] {
        assert_eq!(estimate_cost(&chain), estimate_cost(set), "{set}");
    }
}

#[test]
fn term_functions_are_found_outside_strings_and_comments() {
    assert_eq!(find_term_function("a AND MATCH /* */ (caption, 'a')"), Some("match"));
    assert_eq!(find_term_function("match = 'match(' -- array_has_any("), None);
}
