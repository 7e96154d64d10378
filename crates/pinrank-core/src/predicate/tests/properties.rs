//! Compares random predicates with a row-by-row evaluator.

use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::RngSeed;

use super::*;

/// The name, type and step of each column. All values are exact in `f64`.
const COLUMNS: [(&str, &str, f64); 5] = [
    ("a", "Int8", 1.0),
    ("b", "Int64", 1.0),
    ("c", "Float32", 0.25),
    ("d", "Float64", 0.5),
    ("e", "Decimal128(9, 2)", 0.25),
];

#[derive(Clone, Debug)]
enum Term {
    Column(usize),
    Literal(Option<f64>),
}

#[derive(Clone, Debug)]
enum Condition {
    Compare(Term, &'static str, Term),
    Between(Term, Term, Term),
    NotIn(Term, Vec<Term>),
    IsNull(Term),
    Not(Box<Condition>),
    And(Box<Condition>, Box<Condition>),
    Or(Box<Condition>, Box<Condition>),
}

/// In this order, `AND` is the minimum and `OR` is the maximum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Truth {
    False,
    Unknown,
    True,
}

impl Term {
    fn to_sql(&self) -> String {
        match self {
            Self::Column(index) => COLUMNS[*index].0.to_owned(),
            Self::Literal(value) => value.map_or("NULL".to_owned(), |value| value.to_string()),
        }
    }

    fn evaluate(&self, row: &[Option<f64>]) -> Option<f64> {
        match *self {
            Self::Column(index) => row[index],
            Self::Literal(value) => value,
        }
    }
}

impl Condition {
    fn to_sql(&self) -> String {
        match self {
            Self::Compare(left, operator, right) => {
                format!("{}{operator}{}", left.to_sql(), right.to_sql())
            }
            Self::Between(term, low, high) => {
                format!("{} BETWEEN {} AND {}", term.to_sql(), low.to_sql(), high.to_sql())
            }
            Self::NotIn(term, items) => format!(
                "{} NOT IN ({})",
                term.to_sql(),
                Vec::from_iter(items.iter().map(Term::to_sql)).join(",")
            ),
            Self::IsNull(term) => format!("{} IS NULL", term.to_sql()),
            Self::Not(condition) => format!("NOT {}", condition.to_sql()),
            Self::And(left, right) => format!("({} AND {})", left.to_sql(), right.to_sql()),
            Self::Or(left, right) => format!("({} OR {})", left.to_sql(), right.to_sql()),
        }
    }

    /// Returns whether a column is tested for equality with a literal that its type lacks.
    fn is_invalid(&self) -> bool {
        let is_mismatch = |left: &Term, right: &Term| match (left, right) {
            (&Term::Column(index), &Term::Literal(Some(value)))
            | (&Term::Literal(Some(value)), &Term::Column(index)) => match COLUMNS[index].1 {
                "Int8" => f64::from(value as i8) != value,
                "Int64" => value.fract() != 0.0,
                "Decimal128(9, 2)" => (value * 100.0).fract() != 0.0,
                _ => false,
            },
            _ => false,
        };
        match self {
            Self::Compare(left, "=" | "<>", right) => is_mismatch(left, right),
            Self::NotIn(term, items) => items.iter().any(|item| is_mismatch(term, item)),
            Self::Not(condition) => condition.is_invalid(),
            Self::And(left, right) | Self::Or(left, right) => {
                left.is_invalid() || right.is_invalid()
            }
            _ => false,
        }
    }

    fn evaluate(&self, row: &[Option<f64>]) -> Truth {
        let compare = |left: &Term, operator: &str, right: &Term| {
            let Some((left, right)) = left.evaluate(row).zip(right.evaluate(row)) else {
                return Truth::Unknown;
            };
            let symbol = if left < right {
                '<'
            } else if left > right {
                '>'
            } else {
                '='
            };
            if operator.contains(symbol) { Truth::True } else { Truth::False }
        };
        match self {
            Self::Compare(left, operator, right) => compare(left, operator, right),
            Self::Between(term, low, high) => {
                compare(term, ">=", low).min(compare(term, "<=", high))
            }
            Self::NotIn(term, items) => {
                items.iter().map(|item| compare(term, "<>", item)).min().unwrap()
            }
            Self::IsNull(term) => term.evaluate(row).map_or(Truth::True, |_| Truth::False),
            Self::Not(condition) => {
                [Truth::True, Truth::Unknown, Truth::False][condition.evaluate(row) as usize]
            }
            Self::And(left, right) => left.evaluate(row).min(right.evaluate(row)),
            Self::Or(left, right) => left.evaluate(row).max(right.evaluate(row)),
        }
    }
}

fn generate_term() -> impl Strategy<Value = Term> {
    let literal = (-4..=4, select(&[0.125, 1.0, 100.0][..]))
        .prop_map(|(count, step)| f64::from(count) * step);
    prop_oneof![
        (0..COLUMNS.len()).prop_map(Term::Column),
        option::weighted(0.9, literal).prop_map(Term::Literal)
    ]
}

fn generate_condition() -> impl Strategy<Value = Condition> {
    let column = (0..COLUMNS.len()).prop_map(Term::Column);
    let operator = select(&["=", "<>", "<", "<=", ">", ">="][..]);
    let leaf = prop_oneof![
        (column.clone(), operator.clone(), generate_term())
            .prop_map(|(left, operator, right)| Condition::Compare(left, operator, right)),
        (generate_term(), operator, column.clone())
            .prop_map(|(left, operator, right)| Condition::Compare(left, operator, right)),
        (column.clone(), generate_term(), generate_term())
            .prop_map(|(term, low, high)| Condition::Between(term, low, high)),
        (column, vec(generate_term(), 1..6))
            .prop_map(|(term, items)| Condition::NotIn(term, items)),
        generate_term().prop_map(Condition::IsNull),
    ];
    leaf.prop_recursive(4, 16, 2, |inner| {
        let inner = inner.prop_map(Box::new);
        prop_oneof![
            inner.clone().prop_map(Condition::Not),
            (inner.clone(), inner.clone()).prop_map(|(left, right)| Condition::And(left, right)),
            (inner.clone(), inner).prop_map(|(left, right)| Condition::Or(left, right)),
        ]
    })
}

fn generate_row() -> impl Strategy<Value = [Option<f64>; COLUMNS.len()]> {
    COLUMNS.map(|(_, _, step)| {
        option::weighted(0.8, (-4..=4).prop_map(move |count| f64::from(count) * step))
    })
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 1500,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn matches_equal_the_naive_evaluator(
        condition in generate_condition(),
        rows in vec(generate_row(), 1..100),
    ) {
        let columns = COLUMNS.iter().enumerate().map(|(index, &(name, data_type, _))| {
            (name, create_array(data_type, rows.iter().map(|row| row[index]).collect()))
        });
        let batch = create_batch(&Vec::from_iter(columns)).slice(1, rows.len() - 1);
        let is_match = |row: &usize| condition.evaluate(&rows[row + 1]) == Truth::True;
        let expected = Vec::from_iter((0..batch.num_rows()).filter(is_match));
        let expected =
            if condition.is_invalid() { Err(crate::ErrorCode::InvalidArgument) } else { Ok(expected) };
        let actual = find_matches(&batch, &condition.to_sql()).map_err(|error| error.code);
        prop_assert_eq!(actual, expected);
    }

    #[test]
    fn arbitrary_text_is_evaluated_or_refused(
        text in r"(id|date|price|caption|tags| NOT | I?LIKE | IN | IS |'[-0-9:T%_é\\]{0,20}'|[-(),.=<'1e]){0,6}",
    ) {
        if let Err(error) = find_matches(&create_photos(), &text) {
            prop_assert_eq!(error.code, crate::ErrorCode::InvalidArgument);
        }
    }
}
