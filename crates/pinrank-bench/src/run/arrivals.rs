//! The rate at which one process's editors search in each second.

use crate::record::Series;
use crate::timeline::{Event, OVERLOAD_FACTOR, WINDOW_SECONDS};

/// The rate of [`Event::Capacity`] over the previous second's answers, before and after saturation.
const RAMP_FACTOR: f64 = 1.6;
const SATURATED_FACTOR: f64 = 1.2;
/// A second that answers less than this share of its searches is saturated.
pub const SATURATED_SHARE: f64 = 0.95;
/// Keeps the Poisson arrivals of [`Event::Overload`] above their minimum.
const OVERLOAD_MARGIN: f64 = 1.03;

/// Returns the searches to send in the second `offset` after `start_second`, given those so far.
/// Each process uses only its own answers, because all have an equal share of the traffic.
pub fn choose_rate(
    base_rate: f64,
    events: &[(u64, Event)],
    series: &Series,
    start_second: u64,
    offset: u64,
) -> f64 {
    let active_event =
        events.iter().find(|(start, _)| (*start..start + WINDOW_SECONDS).contains(&offset));
    let previous =
        series.sum_seconds((start_second + offset).saturating_sub(1)..start_second + offset);
    let rate = match active_event {
        Some((_, Event::Burst(factor))) => base_rate * factor,
        Some((_, Event::Capacity)) => {
            let sent_count = previous.lateness.count_successes() as f64;
            let is_saturated = previous.query_count < SATURATED_SHARE * sent_count;
            previous.query_count * if is_saturated { SATURATED_FACTOR } else { RAMP_FACTOR }
        }
        Some(&(own_start, Event::Overload)) => {
            // The report takes the answers of the overload itself as capacity if they are more.
            let capacity = (events.iter())
                .filter(|(start, event)| *start < own_start && event.is_load())
                .map(|(start, _)| start_second + start)
                .map(|start| series.find_peak_rate(start..start + WINDOW_SECONDS))
                .fold(previous.query_count, f64::max);
            capacity * OVERLOAD_FACTOR * OVERLOAD_MARGIN
        }
        _ => base_rate,
    };
    rate.max(base_rate)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn overload_follows_a_capacity_that_has_risen() {
        let (events, mut series) =
            ([(0, Event::Capacity), (20, Event::Overload)], Series::default());
        for second in 1000..1021 {
            let answer_count = if second < 1020 { 300.0 } else { 400.0 };
            series.record_delivery(Duration::from_secs(second), 0, answer_count);
        }
        assert!(choose_rate(100.0, &events, &series, 1000, 21) > OVERLOAD_FACTOR * 400.0);
    }

    #[test]
    fn overload_is_three_times_the_capacity_that_the_ramp_finds() {
        for capacity in [110.0, 300.0, 1500.0] {
            let (events, mut series) =
                ([(10, Event::Capacity), (30, Event::Overload)], Series::default());
            for offset in 0..50 {
                let rate = choose_rate(100.0, &events, &series, 1000, offset);
                match offset {
                    10..20 => assert!(rate <= RAMP_FACTOR * capacity),
                    30..40 => assert!((3.0..3.1).contains(&(rate / capacity)), "{rate} {capacity}"),
                    _ => assert_eq!(rate, 100.0),
                }
                let time = Duration::from_secs(1000 + offset);
                (0..rate as u64).for_each(|_| series.record_sending(time, time));
                series.record_delivery(time, 0, rate.min(capacity));
            }
        }
    }
}
