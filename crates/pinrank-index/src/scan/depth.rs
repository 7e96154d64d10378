//! Chooses the stage of a PCA prefix with which a thread first bounds each tile.

use crate::codes::MAX_STAGE_COUNT;

/// One tile in this many is also bounded from the next shorter stage, to measure what the stage gains.
const PROBE_INTERVAL_TILES: usize = 64;
const UPDATE_INTERVAL_TILES: usize = 4;
/// The weight that the earlier probes of a stage keep at each new one.
const PROBE_DECAY: f64 = 0.75;
/// Until probes show otherwise, the next shorter stage is assumed to add this many times the cost of
/// the survivors. The assumption has the weight of survivors that cost [`PRIOR_CYCLES`].
const PRIOR_GROWTH: f64 = 2.0;
const PRIOR_CYCLES: f64 = 10.0;
/// A longer stage must promise to save this many times what it adds, because the gains diminish.
const MIN_LONGER_STAGE_GAIN: f64 = 1.3;
/// The stage changes once the excess cost has added up to this many times the cost between stages.
const MAX_EXCESS_COST: f64 = 1.5;

/// Adjacent tiles hold similar rows, so the survivors of the latest tiles predict those of the next.
#[derive(Default)]
pub struct DepthControl {
    stage_index: Option<usize>,
    tile_count: usize,
    /// The cycles of the survivors since the last update.
    recent_cycles: u64,
    /// The cycles that a longer and a shorter stage would have saved lately.
    excess_cycles: [f64; 2],
    /// For each stage, decaying sums over its probes: the cycles of its survivors, and the further
    /// cycles of the shorter stage's survivors.
    probe_cycles: [[f64; 2]; MAX_STAGE_COUNT],
}

impl DepthControl {
    /// Returns the stage for the next tile, which is at most `max_index`.
    #[inline(always)]
    pub fn get_stage_index(&self, max_index: usize) -> usize {
        self.stage_index.map_or(max_index, |index| index.min(max_index))
    }

    /// Returns whether the next tile should also be bounded from the next shorter stage.
    #[inline(always)]
    pub fn is_probe_due(&self) -> bool {
        self.tile_count.is_multiple_of(PROBE_INTERVAL_TILES)
    }

    /// Records the cycles that the survivors of a tile's first bound cost, and for a probe those of
    /// the shorter stage. `stage_cycles` holds the cost of the bound itself for each stage.
    #[inline(always)]
    pub fn record_tile(&mut self, stage_cycles: &[f64], cycles: u64, shorter_cycles: Option<u64>) {
        if let Some(shorter_cycles) = shorter_cycles {
            let index = self.get_stage_index(stage_cycles.len() - 1);
            let [probed_cycles, further_cycles] = &mut self.probe_cycles[index];
            *probed_cycles = PROBE_DECAY * *probed_cycles + cycles as f64;
            *further_cycles =
                PROBE_DECAY * *further_cycles + shorter_cycles.saturating_sub(cycles) as f64;
        }
        self.tile_count += 1;
        self.recent_cycles += cycles;
        if self.tile_count.is_multiple_of(UPDATE_INTERVAL_TILES) {
            let cycles = std::mem::take(&mut self.recent_cycles) as f64;
            self.update_stage(stage_cycles, cycles / UPDATE_INTERVAL_TILES as f64);
        }
    }

    /// Changes the stage if another would have cost less, given the mean `cycles` of recent survivors.
    fn update_stage(&mut self, stage_cycles: &[f64], cycles: f64) {
        let index = self.get_stage_index(stage_cycles.len() - 1);
        let [probed_cycles, further_cycles] = self.probe_cycles[index];
        let mut growth =
            (further_cycles + PRIOR_GROWTH * PRIOR_CYCLES) / (probed_cycles + PRIOR_CYCLES);
        if cycles > stage_cycles[index] {
            // Once nearly every member survives, a shorter stage cannot show that it is worse.
            growth = growth.max(PRIOR_GROWTH);
        }

        let indexes = [(index + 1).min(stage_cycles.len() - 1), index.saturating_sub(1)];
        let steps = indexes.map(|other| (stage_cycles[other] - stage_cycles[index]).abs());
        let savings = [
            cycles * growth / (1.0 + growth) - MIN_LONGER_STAGE_GAIN * steps[0],
            steps[1] - cycles * growth,
        ];
        for direction in 0..2 {
            let excess = &mut self.excess_cycles[direction];
            *excess = (*excess + savings[direction]).max(0.0);
            if indexes[direction] != index && *excess > MAX_EXCESS_COST * steps[direction] {
                (self.stage_index, self.excess_cycles) = (Some(indexes[direction]), [0.0; 2]);
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_costs_little_more_than_the_best_stage_for_each_tile() {
        let stage_cycles = [30.0, 40.0, 50.0, 60.0, 80.0, 100.0, 140.0];
        // The true candidates survive every stage, and must not make the stage longer.
        for candidate_cycles in [0.0, 50.0] {
            let (mut control, mut total_cycles, mut best_cycles) =
                (DepthControl::default(), 0.0, 0.0);
            for tile_index in 0..4_000 {
                // The first tiles need the longest stage, and the last ones the shortest.
                let get_survivor_cycles = |stage_index: usize| {
                    let exponent = 8.0 - f64::from(tile_index) / 500.0 - stage_index as f64;
                    candidate_cycles + 4f64.powf(exponent)
                };
                let get_cycles = |index: usize| stage_cycles[index] + get_survivor_cycles(index);
                let index = control.get_stage_index(stage_cycles.len() - 1);
                let probe = index.checked_sub(1).filter(|_| control.is_probe_due());
                let shorter_cycles = probe.map(|index| get_survivor_cycles(index) as u64);
                control.record_tile(
                    &stage_cycles,
                    get_survivor_cycles(index) as u64,
                    shorter_cycles,
                );
                total_cycles += get_cycles(index);
                best_cycles += (0..stage_cycles.len()).map(get_cycles).fold(f64::MAX, f64::min);
            }
            assert!(total_cycles < 1.1 * best_cycles, "{total_cycles} against {best_cycles}");
        }
    }
}
