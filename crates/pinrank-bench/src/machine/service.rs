//! Runs this machine's node or etcd member, and stops, slows and kills it.

use std::ffi::OsString;
use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use parking_lot::Mutex;
use tokio::process::{Child, Command};

/// A slow process is stopped for a part of each period, as when a host gives its cores to others.
const THROTTLE_PERIOD: Duration = Duration::from_millis(10);

/// A process group, which is killed when this is dropped.
pub struct Service {
    /// The pinrank binary and the options of `host start`.
    command: Vec<OsString>,
    log_path: PathBuf,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    child: Option<Child>,
    /// The share of the time for which the processes are stopped.
    slowdown: f64,
}

impl State {
    /// The child is reaped only after it is removed from the state, so its ID is never reused here.
    fn send_signal(&self, signal: Signal) {
        if let Some(pid) = self.child.as_ref().and_then(Child::id) {
            let _ = killpg(Pid::from_raw(pid as i32), signal);
        }
    }
}

impl Service {
    pub fn new(command: Vec<OsString>, log_path: PathBuf) -> Self {
        let state = Arc::default();
        let weak_state = Arc::downgrade(&state);
        std::thread::spawn(move || throttle_processes(&weak_state));
        Self { command, log_path, state }
    }

    pub fn start(&self, extra_arguments: &[&str]) -> Result<()> {
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let child = Command::new(&self.command[0])
            .args(["host", "start"])
            .args(extra_arguments)
            .args(&self.command[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot run {}", self.command[0].display()))?;
        self.state.lock().child = Some(child);
        Ok(())
    }

    pub fn kill(&self) {
        let mut state = self.state.lock();
        state.send_signal(Signal::SIGKILL);
        state.child = None;
    }

    /// Stops the processes for this share of the time, and returns the previous share.
    pub fn replace_slowdown(&self, slowdown: f64) -> f64 {
        std::mem::replace(&mut self.state.lock().slowdown, slowdown)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.kill();
    }
}

fn throttle_processes(state: &Weak<Mutex<State>>) {
    let mut is_stopped = false;
    while let Some(state) = state.upgrade() {
        let slowdown = state.lock().slowdown;
        for (should_stop, share) in [(true, slowdown), (false, 1.0 - slowdown)] {
            if share > 0.0 && std::mem::replace(&mut is_stopped, should_stop) != should_stop {
                state.lock().send_signal(if should_stop {
                    Signal::SIGSTOP
                } else {
                    Signal::SIGCONT
                });
            }
            std::thread::sleep(THROTTLE_PERIOD.mul_f64(share));
        }
    }
}
