//! Type-checked expressions, and the order in which their parts are evaluated.

use std::sync::Arc;

use super::column::Column;
use super::comparison::ColumnComparison;
use super::matcher::Matcher;

/// Evaluating a cheaper conjunct again costs about as much as caching its result.
const MIN_CACHEABLE_COST: u64 = 4;

/// An expression that is true, false or unknown for each row.
#[derive(Debug, PartialEq)]
pub(super) enum Expression {
    /// `None` is unknown.
    Constant(Option<bool>),
    And(Vec<Expression>),
    Or(Vec<Expression>),
    Not(Box<Expression>),
    /// `IS TRUE`, `IS FALSE` or `IS UNKNOWN`.
    Is(Box<Expression>, Option<bool>),
    IsNull(Column),
    /// Unknown where the column is null.
    Match(Column, Matcher),
    Compare(Box<ColumnComparison>),
}

/// One of the expressions that must all be true for a row to match.
#[derive(Clone, Debug)]
pub(super) struct Conjunct {
    pub expression: Arc<Expression>,
    pub cost: u64,
    pub is_cacheable: bool,
}

impl Expression {
    pub fn negate_if(self, is_negated: bool) -> Self {
        if is_negated { Self::Not(Box::new(self)) } else { self }
    }

    /// Splits the expression at its outer `AND`s, and orders all operands by cost.
    pub fn into_conjuncts(self, allows_caching: bool) -> Vec<Conjunct> {
        let (mut pending, mut conjuncts) = (vec![self], Vec::new());
        while let Some(mut expression) = pending.pop() {
            if let Self::And(operands) = expression {
                pending.extend(operands.into_iter().rev());
                continue;
            }
            let cost = expression.order_operands();
            let is_cacheable = allows_caching && cost >= MIN_CACHEABLE_COST;
            conjuncts.push(Conjunct { expression: Arc::new(expression), cost, is_cacheable });
        }
        conjuncts.sort_by_key(|conjunct| conjunct.cost);
        conjuncts
    }

    /// Calls `visit` for each column that a condition reads, with the condition's matcher if any.
    pub fn visit_columns(&self, visit: &mut dyn FnMut(&Column, Option<&Matcher>)) {
        match self {
            Self::Constant(_) => {}
            Self::Not(operand) | Self::Is(operand, _) => operand.visit_columns(visit),
            Self::IsNull(column) => visit(column, None),
            Self::Match(column, matcher) => visit(column, Some(matcher)),
            Self::Compare(comparison) => {
                comparison.list_columns().into_iter().for_each(|column| visit(column, None));
            }
            Self::And(operands) | Self::Or(operands) => {
                operands.iter().for_each(|operand| operand.visit_columns(visit));
            }
        }
    }

    /// Moves the cheapest operands of each `AND` and `OR` to the front, and returns the total cost.
    /// No condition can fail on a row, so the order affects only the time.
    fn order_operands(&mut self) -> u64 {
        match self {
            Self::Constant(_) | Self::IsNull(_) => 0,
            Self::Not(operand) | Self::Is(operand, _) => operand.order_operands(),
            Self::Match(_, matcher) => matcher.estimate_cost(),
            Self::Compare(_) => ColumnComparison::COST,
            Self::And(operands) | Self::Or(operands) => {
                let mut costed = Vec::from_iter(
                    operands.drain(..).map(|mut operand| (operand.order_operands(), operand)),
                );
                costed.sort_by_key(|&(cost, _)| cost);
                let total_cost = costed.iter().map(|(cost, _)| cost).sum();
                operands.extend(costed.into_iter().map(|(_, operand)| operand));
                total_cost
            }
        }
    }
}
