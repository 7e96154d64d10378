//! Chooses the size of a thread's next block, and whether it uses the prefilter.

use super::MAX_BLOCK_TILES;

/// Retrying a prefilter that never pays adds about this fraction to the cost of a long scan.
const MAX_RETRY_OVERHEAD: f64 = 0.05;

/// Blocks start small, so that few rows are scanned before the thresholds take effect. A prefilter
/// that discards too few rows is bypassed, and retried on small blocks as the thresholds rise.
#[derive(Default)]
pub struct BlockSchedule {
    scanned_tiles: usize,
    prefiltered_block_tiles: usize,
    tiles_to_bypass: usize,
}

impl BlockSchedule {
    /// Prepares for a pass with a query that has scanned only `tile_count` tiles.
    pub fn limit_progress(&mut self, tile_count: usize) {
        self.scanned_tiles = self.scanned_tiles.min(tile_count);
        self.prefiltered_block_tiles = self.prefiltered_block_tiles.min(tile_count);
        self.tiles_to_bypass = self.tiles_to_bypass.min(tile_count / 4);
    }

    pub fn is_prefilter_due(&self) -> bool {
        self.tiles_to_bypass == 0
    }

    pub fn choose_tile_count(&self, uses_prefilter: bool) -> usize {
        let tile_count =
            if uses_prefilter { self.prefiltered_block_tiles } else { self.scanned_tiles };
        tile_count.clamp(1, MAX_BLOCK_TILES)
    }

    /// Records a block. If it used a prefilter, `relative_cost` is its cost over that of a bypass.
    pub fn record_block(&mut self, tile_count: usize, relative_cost: Option<f64>) {
        self.scanned_tiles += tile_count;
        match relative_cost {
            None => self.tiles_to_bypass = self.tiles_to_bypass.saturating_sub(tile_count),
            Some(..=1.0) => self.prefiltered_block_tiles = 2 * tile_count,
            Some(cost) => {
                let wasted_tiles = tile_count as f64 * (cost - 1.0);
                // Thresholds improve with the logarithm of the scanned rows.
                self.tiles_to_bypass =
                    ((wasted_tiles / MAX_RETRY_OVERHEAD) as usize).min(self.scanned_tiles / 4);
                self.prefiltered_block_tiles = (tile_count as f64 / (2.0 * cost)) as usize;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_costs_little_more_than_the_best_choice_for_each_tile() {
        const TILE_COUNT: usize = 20_000;
        for (early_cost, late_cost) in [(25.0, 25.0), (1.3, 1.3), (25.0, 0.2), (0.2, 0.2)] {
            let get_cost = |tile_index| if tile_index < 2_000 { early_cost } else { late_cost };
            let (mut schedule, mut total_cost) = (BlockSchedule::default(), 0.0);
            while schedule.scanned_tiles < TILE_COUNT {
                let cost = schedule.is_prefilter_due().then(|| get_cost(schedule.scanned_tiles));
                let tile_count = schedule.choose_tile_count(cost.is_some());
                total_cost += tile_count as f64 * cost.unwrap_or(1.0);
                schedule.record_block(tile_count, cost);
            }
            let best_cost: f64 = (0..TILE_COUNT).map(|index| get_cost(index).min(1.0)).sum();
            assert!(total_cost < 1.25 * best_cost, "{early_cost} {late_cost}: {total_cost}");
        }
    }
}
