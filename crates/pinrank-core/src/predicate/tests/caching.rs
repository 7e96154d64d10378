//! Compares evaluations that share a cache with a row-by-row evaluator.

use arrow::array::{Int32Array, ListBuilder, StringArray, StringBuilder, new_null_array};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

/// More than one step, and not a whole number of words.
const ROW_COUNT: usize = 40_001;

fn get_status(row: usize) -> Option<&'static str> {
    [Some("cleared"), Some("revoked"), None, Some(""), Some("cleared")][row % 5]
}

fn get_fee(row: usize) -> Option<i32> {
    (!row.is_multiple_of(11)).then_some((row * 7919 % 1000) as i32 - 100)
}

fn list_tags(row: usize) -> Option<Vec<Option<String>>> {
    let format_tag = |index| (index != 1).then(|| format!("tag{}", (row * 31 + index) % 300));
    (!row.is_multiple_of(7)).then(|| (0..row % 4).map(format_tag).collect())
}

fn create_rows() -> RecordBatch {
    let mut tags = ListBuilder::new(StringBuilder::new());
    tags.extend((0..ROW_COUNT).map(list_tags));
    let captions = (0..ROW_COUNT).map(|row| format!("Photo {row}"));
    create_batch(&[
        ("id", new_null_array(&"Int64".parse().unwrap(), ROW_COUNT)),
        ("vector", new_null_array(&"List(Float32)".parse().unwrap(), ROW_COUNT)),
        ("status", Arc::new(StringArray::from_iter((0..ROW_COUNT).map(get_status)))),
        ("fee", Arc::new(Int32Array::from_iter((0..ROW_COUNT).map(get_fee)))),
        ("caption", Arc::new(StringArray::from_iter_values(captions))),
        ("tags", Arc::new(tags.finish())),
    ])
}

/// Returns a condition, and for each row 0 if it is false, 1 if it is unknown and 2 if it is true.
fn generate_condition(random: &mut StdRng, depth: usize) -> (String, Vec<u8>) {
    let create = |text: &str, evaluate: &dyn Fn(usize) -> Option<bool>| {
        let values = (0..ROW_COUNT).map(|row| evaluate(row).map_or(1, |value| 2 * u8::from(value)));
        (text.to_owned(), values.collect())
    };
    let (digit, limit) =
        (random.random_range(0..3), [-99, -80, 400, 890][random.random_range(0..4)]);
    match random.random_range(0..if depth == 0 { 7 } else { 12 }) {
        0 => create("status = 'cleared'", &|row| Some(get_status(row)? == "cleared")),
        1 => create("status IN ('', 'cleared', 'x')", &|row| Some(get_status(row)? != "revoked")),
        2 => create(&format!("fee < {limit}"), &|row| Some(get_fee(row)? < limit)),
        3 => create("fee IN (-7, 0, 90)", &|row| Some([-7, 0, 90].contains(&get_fee(row)?))),
        4 => create(&format!("caption ILIKE 'p%{digit}'"), &|row| Some(row % 10 == digit)),
        5 => create("status > caption", &|row| Some(!get_status(row)?.is_empty())),
        6 => create(&format!("array_has(tags, 'tag{digit}')"), &|row| {
            Some(list_tags(row)?.contains(&Some(format!("tag{digit}"))))
        }),
        kind => {
            let [(left, lefts), (right, rights)] =
                [(); 2].map(|()| generate_condition(random, depth - 1));
            let (text, combine): (_, fn(u8, u8) -> u8) = match kind {
                7 => (format!("(NOT {left})"), |left, _| 2 - left),
                8 => (format!("(({left}) IS UNKNOWN)"), |left, _| 2 * u8::from(left == 1)),
                9 => (format!("({left} OR {right})"), |left, right| left.max(right)),
                _ => (format!("({left} AND {right})"), |left, right| left.min(right)),
            };
            (
                text,
                lefts.into_iter().zip(rights).map(|(left, right)| combine(left, right)).collect(),
            )
        }
    }
}

/// Returns the matches of `text`, and the number of steps.
fn evaluate_with_cache(
    batch: &RecordBatch,
    cache: &EvaluationCache,
    text: &str,
) -> (BooleanBuffer, usize) {
    let predicate = Predicate::parse(text, &create_schema(batch).unwrap()).unwrap();
    let mut evaluation = pin!(predicate.evaluate_in_steps(batch, Some(cache)));
    let mut step_count = 0;
    loop {
        match evaluation.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(matches) => return (matches.unwrap(), step_count),
            Poll::Pending => step_count += 1,
        }
    }
}

#[test]
fn cached_evaluations_equal_the_naive_evaluator() {
    let (batch, cache, random) =
        (create_rows(), EvaluationCache::default(), &mut StdRng::seed_from_u64(1));
    for _ in 0..150 {
        let [(left, lefts), (right, rights)] =
            [0, 3].map(|depth| generate_condition(random, depth));
        let text = format!("{left} AND {right}");
        let expected = BooleanBuffer::collect_bool(ROW_COUNT, |row| lefts[row] + rights[row] == 4);
        assert!(evaluate_with_cache(&batch, &cache, &text).0 == expected, "{text}");
    }
}

#[test]
fn expensive_conjuncts_run_only_on_untested_survivors() {
    let (batch, cache) = (create_rows(), EvaluationCache::default());
    let count_steps = |text| evaluate_with_cache(&batch, &cache, text).1;
    // Each visited expression takes one step, and each 16,384 tested rows another.
    let (full_pass, sparse_pass) = (1 + 3, 1 + 1);
    assert_eq!(count_steps("caption ILIKE '%1%' AND fee < -90"), full_pass + sparse_pass);
    assert_eq!(count_steps("fee < -95 and CAPTION ilike '%1%'"), full_pass);
    assert_eq!(count_steps("caption ILIKE '%1%'"), full_pass);
    assert_eq!(count_steps("caption ILIKE '%1%' AND fee < 500"), full_pass);
    assert_eq!(count_steps("caption ILIKE '%2%' AND fee > 5000"), full_pass);
    assert_eq!(count_steps("caption ILIKE '%2%' OR fee IS NULL OR fee < 5000"), 2 + full_pass);
}
