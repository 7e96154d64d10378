//! Merges the tests of one column for equality into one test of a set.

use foldhash::HashSet;

use super::column::Column;
use super::expression::Expression;
use super::matcher::Matcher;

/// Fewer tests of numbers run as ranges on filter codes, which unlike a set need no dictionary.
const MIN_MERGED_KEY_TEST_COUNT: usize = 9;

/// The values that a test for equality accepts.
pub(super) enum Constants {
    Keys(HashSet<i128>),
    Bytes(HashSet<Vec<u8>>),
}

impl Constants {
    /// Returns them as the terms of list items.
    pub fn into_terms(self) -> Vec<Vec<u8>> {
        match self {
            Self::Keys(keys) => keys.into_iter().map(|key| key.to_le_bytes().into()).collect(),
            Self::Bytes(values) => values.into_iter().collect(),
        }
    }

    fn extend(&mut self, other: Self) {
        match (self, other) {
            (Self::Keys(keys), Self::Keys(other)) => keys.extend(other),
            (Self::Bytes(values), Self::Bytes(other)) => values.extend(other),
            _ => unreachable!("the constants of one column have one type"),
        }
    }
}

/// The tests of one column in a chain.
struct ColumnTests {
    column: Column,
    tests_items: bool,
    constants: Constants,
    operands: Vec<Expression>,
}

/// Returns the `OR` of `operands`. `a = 1 OR a = 2` becomes `a IN (1, 2)`.
pub(super) fn create_disjunction(operands: Vec<Expression>) -> Expression {
    let mut flat_operands = Vec::with_capacity(operands.len());
    for operand in operands {
        match operand {
            Expression::Or(nested) => flat_operands.extend(nested),
            operand => flat_operands.push(operand),
        }
    }
    Expression::Or(merge_tests(flat_operands, false))
}

/// Returns the `AND` of `operands`. `a <> 1 AND a <> 2` becomes `a NOT IN (1, 2)`.
pub(super) fn create_conjunction(operands: Vec<Expression>) -> Expression {
    Expression::And(merge_tests(operands, true))
}

/// Merges the tests for equality among `operands`, or their negations if `is_negated`. All tests of a
/// column are unknown in the same rows, so the truth values stay the same.
fn merge_tests(operands: Vec<Expression>, is_negated: bool) -> Vec<Expression> {
    let (mut merged, mut columns) = (Vec::new(), Vec::<ColumnTests>::new());
    for operand in operands {
        let Some((column, tests_items, constants)) = find_test(&operand, is_negated) else {
            merged.push(operand);
            continue;
        };
        match columns.iter_mut().find(|tests| tests.column.path == column.path) {
            Some(tests) => {
                tests.constants.extend(constants);
                tests.operands.push(operand);
            }
            None => {
                let column = column.clone();
                columns.push(ColumnTests {
                    column,
                    tests_items,
                    constants,
                    operands: vec![operand],
                });
            }
        }
    }
    for ColumnTests { column, tests_items, constants, operands } in columns {
        let are_ranges = matches!(constants, Constants::Keys(_)) && !tests_items;
        if operands.len() < if are_ranges { MIN_MERGED_KEY_TEST_COUNT } else { 2 } {
            merged.extend(operands);
            continue;
        }
        let matcher = match constants {
            Constants::Keys(keys) => Matcher::from_keys(keys),
            Constants::Bytes(values) => Matcher::BytesSet(values),
        };
        let matcher = if tests_items { Matcher::AnyItem(Box::new(matcher)) } else { matcher };
        merged.push(Expression::Match(column, matcher).negate_if(is_negated));
    }
    merged
}

/// Returns the column of a test for equality, whether it tests the items of lists, and its constants.
fn find_test(expression: &Expression, is_negated: bool) -> Option<(&Column, bool, Constants)> {
    match (expression, is_negated) {
        (Expression::Not(operand), true) => find_test(operand, false),
        (Expression::Or(operands), false) if operands.len() == 1 => find_test(&operands[0], false),
        (Expression::Match(column, Matcher::AnyItem(matcher)), false) => {
            Some((column, true, matcher.list_constants()?))
        }
        (Expression::Match(column, matcher), false) => {
            Some((column, false, matcher.list_constants()?))
        }
        _ => None,
    }
}
