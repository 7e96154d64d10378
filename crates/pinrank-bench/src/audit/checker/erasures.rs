//! Checks that a finished erasure leaves nothing that can return its row.

use std::collections::HashMap;

use super::Checker;
use super::Guarantee::Erasure;
use crate::audit::operation::Call;

impl Checker<'_> {
    pub(super) fn check_erasures(&mut self) {
        let finish_times: HashMap<_, _> = (self.operations.iter())
            .filter_map(|operation| match operation.call {
                Call::DescribeErasure { id, is_finished: true } => Some((id, operation.end_time)),
                _ => None,
            })
            .collect();
        for operation in self.operations {
            let Call::Read { answer: Some(answer), .. } = &operation.call else { continue };
            let is_erased =
                |id: &i64| finish_times.get(id).is_some_and(|&time| time < operation.start_time);
            if let Some(id) = answer.rows.iter().map(|result| result.row.id).find(is_erased) {
                let message =
                    format!("version {} returned ID {id} after its erasure", answer.version);
                self.report_violation(Erasure, operation, message);
            }
        }
    }
}
