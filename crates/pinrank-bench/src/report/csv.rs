//! The tables for plots.

use itertools::Itertools;

use crate::record::{MachineLoad, Measurement, Second};
use crate::timeline::format_name;

impl Measurement {
    /// Returns one line for each second and request kind. A request belongs to the second in which it
    /// was scheduled, and a byte to the second in which it arrived.
    pub fn format_csv(&self) -> String {
        let mut text =
            String::from("second,unix_time,kind,successes,errors,bytes,p50_ms,p99_ms,max_ms\n");
        let ((start_time, end_time), all_series) =
            (self.get_time_range(), self.merge_traffic().series);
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

    /// Returns one line for each window, machine and value: the load, and each counter's increase.
    pub fn format_machine_csv(&self) -> String {
        let (mut text, start) =
            (String::from("second,machine,name,value\n"), self.get_time_range().0.as_secs());
        for window in self.merge_traffic().windows {
            for machine in &self.machines {
                let load = MachineLoad::sum_loads(machine.loads.range(window.seconds.clone()));
                let roles = machine.roles.iter().map(format_name).join("+");
                let load_values = [
                    ("slowdown_percent", 100.0 * machine.slowdown),
                    ("busy_percent", load.get_busy_percent()),
                    ("steal_percent", load.get_steal_percent()),
                    ("tcp_retransmits", load.retransmit_count as f64),
                    ("has_event", machine.events.contains_key(&window.seconds.start).into()),
                ];
                let counters = machine.counters.get(&window.seconds.start).into_iter().flatten();
                for (name, value) in load_values
                    .into_iter()
                    .chain(load.list_time_shares())
                    .chain(counters.map(|(name, &value)| (&**name, value)))
                {
                    let (second, name) =
                        (window.seconds.start - start, name.replace('"', "").replace(',', " "));
                    text += &format!("{second},{} {roles},{name},{value}\n", machine.name);
                }
            }
        }
        text
    }
}
