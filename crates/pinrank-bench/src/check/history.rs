//! Compares the versions that readers saw with the writers' acknowledgments.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;

use super::CommitBounds;
use crate::clock::Timestamp;
use crate::record::{RunOutput, WriteRecord};
use crate::workload::{Step, StepSet, Writer};

/// The writes of all machines in one run.
pub struct History<'a> {
    outputs: &'a [RunOutput],
    /// The earliest snapshot that a process found when it connected.
    initial_version: u64,
    initial_steps: StepSet,
    /// What the writers know of each step that they sent.
    commits: BTreeMap<Step, CommitBounds>,
}

impl<'a> History<'a> {
    pub fn new(outputs: &'a [RunOutput]) -> Self {
        let first_output = outputs.iter().min_by_key(|output| output.initial_version);
        let (initial_version, initial_steps) = first_output
            .map(|output| (output.initial_version, output.initial_steps.clone()))
            .unwrap_or_default();
        let mut commits = BTreeMap::new();
        for output in outputs {
            let own_versions = list_visible_versions(std::slice::from_ref(output));
            for write in &output.writes {
                let (step, previous) =
                    (write.step, find_visible_version(&own_versions, write.send_time));
                if let Some((_, version)) = write.acknowledgment {
                    commits.insert(step, CommitBounds { minimum: version, maximum: Some(version) });
                } else {
                    // A later process may have repeated the step, and received its acknowledgment.
                    commits.entry(step).or_insert(CommitBounds::from_observation(previous, false));
                }
            }
        }
        Self { outputs, initial_version, initial_steps, commits }
    }

    /// Returns the steps that `version` includes, and the unacknowledged ones that it may include.
    pub fn list_steps(&self, version: u64) -> (StepSet, Vec<Step>) {
        let (mut applied_steps, mut uncertain_steps) = (self.initial_steps.clone(), Vec::new());
        for (&step, bounds) in &self.commits {
            match bounds
                .is_applied(version)
                .or_else(|| self.merge_evidence(step).is_applied(version))
            {
                Some(true) => applied_steps.insert(step),
                Some(false) => {}
                None => uncertain_steps.push(step),
            }
        }
        (applied_steps, uncertain_steps)
    }

    /// Lists the violations. Clocks of different machines may differ by `clock_tolerance`.
    pub fn find_violations(&self, clock_tolerance: Duration) -> Vec<String> {
        let mut violations = self.list_gaps();
        violations.extend(self.outputs.iter().filter_map(|output| self.find_unsent_step(output)));
        for &step in self.outputs.iter().flat_map(|output| output.steps.keys()).unique() {
            let (actual, expected) = (self.merge_evidence(step), self.get_commit_bounds(step));
            if actual.intersect(expected).is_empty() {
                violations.push(format!(
                    "wrong snapshot: the rows need {step:?} to be committed in {actual}, but it was in {expected}"
                ));
            }
        }
        let all_versions = list_visible_versions(self.outputs);
        for output in self.outputs {
            let (name, own_versions) =
                (&output.name, list_visible_versions(std::slice::from_ref(output)));
            let find_required_version = |send_time: Timestamp| {
                find_visible_version(&own_versions, send_time).max(find_visible_version(
                    &all_versions,
                    send_time.saturating_sub(clock_tolerance),
                ))
            };
            for &WriteRecord { step, send_time, acknowledgment } in &output.writes {
                let previous = find_required_version(send_time);
                if let Some((_, version)) =
                    acknowledgment.filter(|&(_, version)| version <= previous)
                {
                    violations.push(format!(
                        "{name}: {step:?} has version {version}, but was sent after version {previous} was visible"
                    ));
                }
            }
            for (&version, observation) in &output.versions {
                let send_time = observation.last_send_time;
                let required_version = find_required_version(send_time);
                if version < required_version {
                    violations.push(format!(
                        "{name}: stale read: a search sent at {send_time:?} read version {version} after version {required_version} was visible"
                    ));
                }
            }
        }
        violations
    }

    /// Writers send their steps in order, and an earlier run waited for all its acknowledgments. So
    /// rows that are absent beyond a gap were lost, although a later takedown names them.
    fn list_gaps(&self) -> Vec<String> {
        let mut sent_steps = self.initial_steps.clone();
        sent_steps.extend(self.commits.keys().copied());
        let describe_gap = |subject: &str, steps: &StepSet| {
            let (missing, later) = steps.find_gap()?;
            Some(format!("gap in the writes: {subject} {later:?}, but not {missing:?}"))
        };
        let subject =
            "rows were lost or an earlier run was killed; the table began with the effect of";
        let gap = describe_gap(subject, &self.initial_steps);
        Vec::from_iter(gap.or_else(|| describe_gap("the outputs have", &sent_steps)))
    }

    /// Rows that were lost between two runs can look like the next deletes.
    fn find_unsent_step(&self, output: &RunOutput) -> Option<String> {
        let list_steps = |writer| {
            let indexes = 0..output.initial_steps.get_end_index(writer);
            indexes.map(move |index| Step { writer, index })
        };
        let step = Writer::ALL.into_iter().flat_map(list_steps).find(|&step| {
            output.initial_steps.contains(step)
                && !self.initial_steps.contains(step)
                && !self.commits.contains_key(&step)
        })?;
        Some(format!(
            "{}: the table began with the effect of {step:?}, which no output has sent",
            output.name
        ))
    }

    fn get_commit_bounds(&self, step: Step) -> CommitBounds {
        if self.initial_steps.contains(step) {
            return CommitBounds::from_observation(self.initial_version, true);
        }
        self.commits.get(&step).copied().unwrap_or(CommitBounds::NEVER)
    }

    fn merge_evidence(&self, step: Step) -> CommitBounds {
        let evidence = self.outputs.iter().filter_map(|output| output.steps.get(&step).copied());
        evidence.fold(CommitBounds::ANY, CommitBounds::intersect)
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
