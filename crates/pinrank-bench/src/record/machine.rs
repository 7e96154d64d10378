//! The processor, the events and the metrics of a machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::MachineLoad;
use crate::clock::Timestamp;
use crate::timeline::{Event, Role};

/// The share of its peak scan rate that a core has without AVX-512 VNNI.
const WEIGHT_WITHOUT_VNNI: f64 = 0.4;

/// The record of one `machine` process. The maps are keyed by Unix time in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineOutput {
    /// The machine's address.
    pub name: String,
    pub roles: Vec<Role>,
    pub processor: Processor,
    /// The largest possible difference from the first machine's clock.
    pub clock_error: Duration,
    /// The share of the time for which the node was stopped throughout the run.
    pub slowdown: f64,
    /// The events that took place on this machine.
    pub events: BTreeMap<u64, Event>,
    /// `None` if the machine loaded no rows before this run.
    pub load_times: Option<LoadTimes>,
    /// Covers the table's load too, if the run followed it.
    pub loads: BTreeMap<u64, MachineLoad>,
    /// The increase of each of the node's counters in each window.
    pub counters: BTreeMap<u64, BTreeMap<String, f64>>,
}

impl MachineOutput {
    /// Returns the increase of the counter `name` in the windows that start within `seconds`.
    pub fn sum_counter(&self, name: &str, seconds: Range<u64>) -> f64 {
        let increases = self.counters.range(seconds).filter_map(|(_, counters)| counters.get(name));
        increases.fold(0.0, |total, increase| total + increase)
    }
}

/// When one process loaded its shard of the rows, and then applied its part of the rights feed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadTimes {
    pub start_time: Timestamp,
    pub rows_end_time: Timestamp,
    pub end_time: Timestamp,
}

/// The CPU of a machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Processor {
    pub family: String,
    pub core_count: usize,
    pub has_avx512_vnni: bool,
}

impl Processor {
    pub fn detect() -> Self {
        let text = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        Self::parse(&text, std::thread::available_parallelism().map_or(1, usize::from))
    }

    pub fn parse(text: &str, core_count: usize) -> Self {
        let get_field = |name| {
            let mut fields = text.lines().filter_map(|line| line.split_once(':'));
            fields.find(|(key, _)| key.trim() == name).map_or("?", |(_, value)| value.trim())
        };
        let [name, family, model, flags] =
            ["model name", "cpu family", "model", "flags"].map(get_field);
        let has_avx512_vnni = flags.split(' ').any(|flag| flag == "avx512_vnni");
        Self {
            family: format!("{name} (family {family}, model {model})"),
            core_count,
            has_avx512_vnni,
        }
    }

    /// Returns the cores as the target counts them.
    pub fn count_weighted_cores(&self) -> f64 {
        self.core_count as f64 * if self.has_avx512_vnni { 1.0 } else { WEIGHT_WITHOUT_VNNI }
    }
}
