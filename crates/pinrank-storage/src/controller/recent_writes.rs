//! Finds the groups that writers are using.
//!
//! A writer that cannot reach a zone adds groups without it. A move to that zone takes them from the
//! writer, which then adds more. So a group beyond the map's limit is not spread while it is in use.

use std::collections::HashSet;

use pinrank_catalog::Revision;
use pinrank_core::GroupId;
use tokio::time::Instant;

use super::inspection::Inspection;
use crate::context::Context;
use crate::placement::{Epoch, compute_group_limit};

/// A group counts as used for between this many maintenance intervals and twice as many.
const INTERVALS_BETWEEN_SAMPLES: u32 = 30;

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    revision: Revision,
    epoch: Epoch,
}

#[derive(Default)]
pub(super) struct RecentWrites {
    /// The older one is first.
    samples: Option<[Sample; 2]>,
}

impl RecentWrites {
    /// Returns the groups beyond the map's limit that are new or have a new file.
    pub fn list_used_groups(
        &mut self,
        context: &Context,
        inspection: &Inspection,
    ) -> HashSet<GroupId> {
        let (map, revision) = (&inspection.map, inspection.uploads.revision);
        let sample = Sample { time: Instant::now(), revision, epoch: map.epoch };
        let [older, newer] = self.samples.get_or_insert([sample; 2]);
        if newer.time.elapsed() >= context.config.maintenance_interval * INTERVALS_BETWEEN_SAMPLES {
            *older = std::mem::replace(newer, sample);
        }
        let surplus_groups =
            map.groups.iter().skip(compute_group_limit(map, context.replica_count));
        let used_groups = surplus_groups.filter(|(group_id, group)| {
            let files = inspection.live_files.groups.get(group_id);
            group.target.is_none()
                && (group.epoch > older.epoch
                    || files.is_some_and(|files| files.last_upload_revision > older.revision))
        });
        used_groups.map(|(&group_id, _)| group_id).collect()
    }
}
