//! Compares the versions that readers saw with the writers' acknowledgments.

use std::time::Duration;

use itertools::Itertools;

use super::ProgressBounds;
use crate::clock::Timestamp;
use crate::record::{RunOutput, WriteRecord};
use crate::workload::{Progress, Writer};

/// The writes of all machines in one run.
pub struct History<'a> {
    outputs: &'a [RunOutput],
    initial_progress: Progress,
    /// Each writer's records in step order.
    writes: [Vec<&'a WriteRecord>; 2],
}

impl<'a> History<'a> {
    pub fn new(outputs: &'a [RunOutput]) -> Self {
        let find_initial =
            |writer| outputs.iter().map(|output| output.initial_progress[writer as usize]).min();
        let list_writes = |writer| {
            let writes = outputs
                .iter()
                .flat_map(|output| &output.writes)
                .filter(|write| write.step.writer == writer);
            // A step that one process left unacknowledged may have been repeated by its successor.
            let sorted =
                writes.sorted_by_key(|write| (write.step.index, write.acknowledgment.is_none()));
            sorted.dedup_by(|left, right| left.step == right.step).collect()
        };
        let initial_progress = Writer::ALL.map(|writer| find_initial(writer).unwrap_or(0));
        Self { outputs, initial_progress, writes: Writer::ALL.map(list_writes) }
    }

    /// Returns the steps that `version` includes. Only an unacknowledged write leaves a choice.
    pub fn get_bounds(&self, version: u64) -> ProgressBounds {
        let mut bounds = ProgressBounds::from(self.initial_progress);
        for (writer, writes) in self.writes.iter().enumerate() {
            let count = writes.partition_point(|write| {
                write.acknowledgment.is_some_and(|(_, first)| first <= version)
            });
            let is_next_unknown =
                writes.get(count).is_some_and(|write| write.acknowledgment.is_none());
            bounds.minimum[writer] += count as u64;
            bounds.maximum[writer] += count as u64 + u64::from(is_next_unknown);
        }
        bounds
    }

    /// Lists the violations. Clocks of different machines may differ by `clock_tolerance`.
    pub fn find_violations(&self, clock_tolerance: Duration) -> Vec<String> {
        let mut violations = self.find_write_violations();
        let all_versions = list_visible_versions(self.outputs);
        for output in self.outputs {
            let (name, own_versions) =
                (&output.name, list_visible_versions(std::slice::from_ref(output)));
            for (&version, observation) in &output.versions {
                let (actual, expected) = (observation.bounds, self.get_bounds(version));
                if actual.intersect(expected).is_empty() {
                    violations.push(format!(
                        "{name}: wrong snapshot: the rows of version {version} need {actual}, but it has {expected}"
                    ));
                }
                let send_time = observation.last_send_time;
                let required_version = find_visible_version(&own_versions, send_time).max(
                    find_visible_version(&all_versions, send_time.saturating_sub(clock_tolerance)),
                );
                if version < required_version {
                    violations.push(format!(
                        "{name}: stale read: a search sent at {send_time:?} read version {version} after version {required_version} was visible"
                    ));
                }
            }
        }
        violations
    }

    fn find_write_violations(&self) -> Vec<String> {
        let mut violations = Vec::new();
        for (writes, first_index) in self.writes.iter().zip(self.initial_progress) {
            if let Some((write, index)) =
                writes.iter().zip(first_index..).find(|(write, index)| write.step.index != *index)
            {
                violations.push(format!("the outputs have {:?} but lack step {index}", write.step));
            }
            let versions =
                writes.iter().filter_map(|write| Some((write.step, write.acknowledgment?.1)));
            for ((_, previous), (step, version)) in versions.tuple_windows() {
                if version <= previous {
                    violations.push(format!(
                        "{step:?} has version {version}, but its predecessor has version {previous}"
                    ));
                }
            }
        }
        violations
    }
}

/// Returns the newest version that any client had been told of, at each time that one was told.
fn list_visible_versions(outputs: &[RunOutput]) -> Vec<(Timestamp, u64)> {
    let acknowledged =
        outputs.iter().flat_map(|output| &output.writes).filter_map(|write| write.acknowledgment);
    let observations = outputs.iter().flat_map(|output| &output.versions);
    let read = observations.map(|(&version, observation)| (observation.first_reply_time, version));
    let mut newest_version = 0;
    let accumulate = |(time, version): (Timestamp, u64)| {
        newest_version = version.max(newest_version);
        (time, newest_version)
    };
    acknowledged.chain(read).sorted().map(accumulate).collect()
}

fn find_visible_version(versions: &[(Timestamp, u64)], time: Timestamp) -> u64 {
    let count = versions.partition_point(|&(visible_time, _)| visible_time < time);
    versions[..count].last().map_or(0, |&(_, version)| version)
}
