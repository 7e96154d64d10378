//! How a machine spent its CPU time, and what it moved through its network and disks.

use std::fs::{read_dir, read_to_string};

use serde::{Deserialize, Serialize};

/// The names of the programs whose CPU time is the system's own.
const OWN_PROGRAMS: [&str; 3] = ["(pinrank)", "(pinrank-bench)", "(etcd)"];

/// Times are clock ticks of all cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineLoad {
    total_ticks: u64,
    idle_ticks: u64,
    io_wait_ticks: u64,
    steal_ticks: u64,
    own_user_ticks: u64,
    own_system_ticks: u64,
    /// The TCP segments that were sent again.
    pub retransmit_count: u64,
    pub received_bytes: u64,
    pub sent_bytes: u64,
    pub disk_read_bytes: u64,
    pub disk_written_bytes: u64,
}

impl MachineLoad {
    /// Returns the totals since the boot, or `None` on a system without Linux's /proc.
    pub fn read_totals() -> Option<Self> {
        let read_file = |name| read_to_string(format!("/proc/{name}")).ok();
        let mut load = Self::parse(&read_file("stat")?, &read_file("net/snmp")?)?;
        load.add_transfers(&read_file("net/dev")?, &read_file("vmstat")?);
        let names = read_dir("/proc").ok()?.flatten().map(|entry| entry.file_name());
        let process_ids = names.filter_map(|name| name.to_str()?.parse::<u32>().ok());
        // A process may have ended.
        let texts = process_ids.flat_map(|id| read_to_string(format!("/proc/{id}/stat")));
        texts.for_each(|text| load.add_process(&text));
        Some(load)
    }

    fn parse(cpu_text: &str, network_text: &str) -> Option<Self> {
        let ticks = Vec::from_iter(parse_numbers(cpu_text).take(8));
        let &[.., idle_ticks, io_wait_ticks, _, _, steal_ticks] = &ticks[..] else { return None };
        let mut lines = network_text.lines().filter(|line| line.starts_with("Tcp:"));
        let mut counters = lines.next()?.split(' ').zip(lines.next()?.split(' '));
        let retransmit_count = counters.find(|(name, _)| *name == "RetransSegs")?.1.parse().ok()?;
        let total_ticks = ticks.iter().sum();
        Some(Self {
            total_ticks,
            idle_ticks,
            io_wait_ticks,
            steal_ticks,
            retransmit_count,
            ..Self::default()
        })
    }

    /// Counts only the busiest interface, because a tunnel's bytes pass through two.
    fn add_transfers(&mut self, interface_text: &str, memory_text: &str) {
        let interfaces = interface_text.lines().filter_map(|line| line.split_once(':'));
        for (_, counters) in interfaces.filter(|(name, _)| name.trim() != "lo") {
            let get_counter = |index| parse_numbers(counters).nth(index).unwrap_or(0);
            self.received_bytes = self.received_bytes.max(get_counter(0));
            self.sent_bytes = self.sent_bytes.max(get_counter(8));
        }
        [self.disk_read_bytes, self.disk_written_bytes] = ["pgpgin ", "pgpgout "].map(|name| {
            let kibibytes = memory_text.lines().filter_map(|line| line.strip_prefix(name));
            1024 * kibibytes.flat_map(parse_numbers).sum::<u64>()
        });
    }

    fn add_process(&mut self, text: &str) {
        let fields = Vec::from_iter(text.split(' '));
        if fields.get(1).is_some_and(|name| OWN_PROGRAMS.contains(name)) {
            self.own_user_ticks += fields[13].parse().unwrap_or(0);
            self.own_system_ticks += fields[14].parse().unwrap_or(0);
        }
    }

    /// Applies `operation` to each pair of fields.
    pub fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            total_ticks: operation(self.total_ticks, other.total_ticks),
            idle_ticks: operation(self.idle_ticks, other.idle_ticks),
            io_wait_ticks: operation(self.io_wait_ticks, other.io_wait_ticks),
            steal_ticks: operation(self.steal_ticks, other.steal_ticks),
            own_user_ticks: operation(self.own_user_ticks, other.own_user_ticks),
            own_system_ticks: operation(self.own_system_ticks, other.own_system_ticks),
            retransmit_count: operation(self.retransmit_count, other.retransmit_count),
            received_bytes: operation(self.received_bytes, other.received_bytes),
            sent_bytes: operation(self.sent_bytes, other.sent_bytes),
            disk_read_bytes: operation(self.disk_read_bytes, other.disk_read_bytes),
            disk_written_bytes: operation(self.disk_written_bytes, other.disk_written_bytes),
        }
    }

    pub fn sum_loads<'a>(loads: impl Iterator<Item = (&'a u64, &'a Self)>) -> Self {
        loads.fold(Self::default(), |total, (_, &load)| total.combine(load, u64::saturating_add))
    }

    /// Returns the percentage of CPU time that the host gave to other virtual machines.
    pub fn get_steal_percent(self) -> f64 {
        self.to_percent(self.steal_ticks)
    }

    /// Stolen time counts as busy.
    pub fn get_busy_percent(self) -> f64 {
        100.0 - self.to_percent(self.idle_ticks + self.io_wait_ticks)
    }

    /// Divides the CPU time into percentages. `other` is that of interrupts and of other programs.
    pub fn list_time_shares(self) -> [(&'static str, f64); 6] {
        let [user, system, disk, steal, idle] = [
            self.own_user_ticks,
            self.own_system_ticks,
            self.io_wait_ticks,
            self.steal_ticks,
            self.idle_ticks,
        ]
        .map(|ticks| self.to_percent(ticks));
        let other = (100.0 - user - system - disk - steal - idle).max(0.0);
        [
            ("user", user),
            ("system", system),
            ("other", other),
            ("disk", disk),
            ("steal", steal),
            ("idle", idle),
        ]
    }

    fn to_percent(self, ticks: u64) -> f64 {
        100.0 * ticks as f64 / self.total_ticks as f64
    }
}

fn parse_numbers(text: &str) -> impl Iterator<Item = u64> {
    text.split_whitespace().filter_map(|field| field.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_read_from_the_kernel_counters() {
        let network_text = "Ip: Forwarding\nIp: 2\nTcp: OutSegs RetransSegs InErrs\nTcp: 900 7 0\n";
        let mut load =
            MachineLoad::parse("cpu  80 0 10 44 6 0 10 50 3 0\ncpu0 1", network_text).unwrap();
        assert_eq!((load.get_steal_percent(), load.get_busy_percent()), (25.0, 75.0));
        assert_eq!(load.retransmit_count, 7);

        for name in ["pinrank", "tunnel"] {
            load.add_process(&format!("7 ({name}) S 1 7 7 0 -1 4 9 0 0 0 60 8 0 0 20"));
        }
        assert_eq!(load.list_time_shares().map(|(_, share)| share), [30., 4., 16., 3., 25., 22.]);

        let interface_text = "face |bytes\n lo: 90 0 0 0 0 0 0 0 90\n eth0: 12 0 0 0 0 0 0 0 34\n\
                              tun0: 10 0 0 0 0 0 0 0 30";
        load.add_transfers(interface_text, "pgfault 9\npgpgin 1\npgpgout 2\n");
        assert_eq!((load.received_bytes, load.sent_bytes), (12, 34));
        assert_eq!((load.disk_read_bytes, load.disk_written_bytes), (1024, 2048));
    }
}
