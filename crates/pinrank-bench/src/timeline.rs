//! The faults and bursts of a run. Each fills one window, and the next window is its recovery.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use serde::{Deserialize, Serialize};

pub const WINDOW_SECONDS: u64 = 10;
pub const EVENT_INTERVAL_SECONDS: u64 = 2 * WINDOW_SECONDS;
pub const OVERLOAD_FACTOR: f64 = 3.0;
const MAX_BURST_FACTOR: f64 = 100.0;

/// What a machine runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Role {
    Etcd,
    Coordinator,
    Search,
    Fetch,
    Editor,
    Batch,
    Writer,
}

impl Role {
    pub const NODE_ROLES: [Self; 3] = [Self::Coordinator, Self::Search, Self::Fetch];
    pub const CLIENT_ROLES: [Self; 3] = [Self::Editor, Self::Batch, Self::Writer];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Fault {
    Pause,
    Kill,
    CutOff,
    /// The process runs at half speed.
    Slow,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Event {
    /// Affects one machine with the role. For etcd, that is the leader.
    Fault(Fault, Role),
    /// Multiplies the editors' rate.
    Burst(f64),
    /// Raises the editors' rate to just above what the cluster answers.
    Capacity,
    /// Sends [`OVERLOAD_FACTOR`] times the capacity that earlier events measured.
    Overload,
}

impl Event {
    /// Returns whether the event changes the editors' rate.
    pub fn is_load(self) -> bool {
        !matches!(self, Self::Fault(..))
    }
}

impl FromStr for Event {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, value) = match text {
            "capacity" => return Ok(Self::Capacity),
            "overload" => return Ok(Self::Overload),
            _ => text
                .split_once(':')
                .context("expected FAULT:ROLE, burst:FACTOR, capacity or overload")?,
        };
        if name == "burst" {
            let factor = value.parse()?;
            ensure!(
                (1.0..=MAX_BURST_FACTOR).contains(&factor),
                "the factor is {factor}; expected 1 to {MAX_BURST_FACTOR}"
            );
            return Ok(Self::Burst(factor));
        }
        let role = parse_name(value)?;
        ensure!(
            !Role::CLIENT_ROLES.contains(&role),
            "a fault cannot affect the client role {value}"
        );
        Ok(Self::Fault(parse_name(name)?, role))
    }
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Fault(fault, role) => {
                write!(formatter, "{}:{}", format_name(fault), format_name(role))
            }
            Self::Burst(factor) => write!(formatter, "burst:{factor}"),
            Self::Capacity => formatter.write_str("capacity"),
            Self::Overload => formatter.write_str("overload"),
        }
    }
}

pub fn parse_name<T: ValueEnum>(name: &str) -> Result<T> {
    T::from_str(name, false).map_err(|_| {
        let names: Vec<_> = T::value_variants().iter().map(format_name).collect();
        anyhow!("`{name}` is not one of {}", names.join(", "))
    })
}

pub fn format_name(value: &impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
