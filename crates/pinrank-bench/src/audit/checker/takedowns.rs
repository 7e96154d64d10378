//! Checks that a token below role admin receives no row of a takedown from an older version.

use std::collections::HashMap;

use super::Checker;
use super::Guarantee::Takedown;
use super::writes::Commit;
use crate::audit::model::Mutation;
use crate::audit::operation::{Call, Target};
use crate::clock::Timestamp;

impl Checker<'_> {
    /// `commits` are in serial order.
    pub(super) fn check_restricted_reads(&mut self, commits: &[Commit]) {
        // For each ID, the version of each takedown and the time at which its lifting was sent.
        let mut bars = HashMap::<i64, Vec<(u64, Timestamp)>>::new();
        for Commit { acknowledgment, mutation, first_attempt, .. } in commits {
            match mutation.split_base_version().1 {
                Mutation::TakeDown(ids) => {
                    ids.iter().for_each(|&id| {
                        bars.entry(id).or_default().push((acknowledgment.version, Timestamp::MAX))
                    });
                }
                Mutation::LiftTakedown(ids) => {
                    for id in ids {
                        let open_bars = bars
                            .get_mut(id)
                            .into_iter()
                            .flatten()
                            .filter(|bar| bar.1 == Timestamp::MAX);
                        open_bars.for_each(|bar| bar.1 = first_attempt.start_time);
                    }
                }
                _ => {}
            }
        }
        for operation in self.operations {
            let Call::Read { target: Target::RestrictedVersion(_), answer: Some(answer), .. } =
                &operation.call
            else {
                continue;
            };
            let floor = self.get_version_floor(operation.start_time);
            let is_barred = |id: &i64| {
                bars.get(id).into_iter().flatten().any(|&(version, lifting_time)| {
                    version <= floor && lifting_time > operation.end_time
                })
            };
            if let Some(id) = answer.rows.iter().map(|result| result.row.id).find(is_barred) {
                self.report_violation(
                    Takedown,
                    operation,
                    format!("version {} returned the barred ID {id}", answer.version),
                );
            }
        }
    }
}
