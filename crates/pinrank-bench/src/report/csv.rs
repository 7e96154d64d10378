//! The per-second table for plots.

use crate::record::{Measurement, Second};

impl Measurement {
    /// Returns one line for each second and request kind. A request belongs to the second in which it
    /// was scheduled, and a byte to the second in which it arrived.
    pub fn format_csv(&self) -> String {
        let mut text =
            String::from("second,unix_time,kind,successes,errors,bytes,p50_ms,p99_ms,max_ms\n");
        let ((start_time, end_time), all_series) = (self.get_time_range(), self.merge_series());
        let idle_second = Second::default();
        for (index, time) in (start_time.as_secs()..=end_time.as_secs()).enumerate() {
            for (kind, series) in &all_series {
                let Second { latencies, byte_count, .. } =
                    series.seconds.get(&time).unwrap_or(&idle_second);
                let (successes, errors) = (latencies.count_successes(), latencies.count_failures());
                let [p50, p99, max] =
                    [0.5, 0.99, 1.0].map(|quantile| latencies.get_quantile_ms(quantile));
                text += &format!(
                    "{index},{time},{kind},{successes},{errors},{byte_count},{p50:.2},{p99:.2},{max:.2}\n"
                );
            }
        }
        text
    }
}
