//! `pinrank demo` verifies its result, and leaves no file or process behind.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::Result;
use rustix::process::{Pid, Signal, kill_process_group, test_kill_process_group};

/// Runs the demo, presses Ctrl-C at the line that contains `interrupt_text`, and returns the output.
fn run_demo(arguments: &[&str], interrupt_text: Option<&str>) -> Result<String> {
    let directory = tempfile::tempdir()?;
    let mut child = Command::new(env!("CARGO_BIN_EXE_pinrank"))
        .args(arguments)
        .env("TMPDIR", directory.path())
        .current_dir(&directory)
        .process_group(0)
        .stdout(Stdio::piped())
        .spawn()?;
    let (process_group, mut output) = (Pid::from_child(&child), String::new());
    for line in BufReader::new(child.stdout.take().expect("stdout is piped")).lines() {
        let line = line? + "\n";
        if interrupt_text.is_some_and(|text| line.contains(text)) {
            kill_process_group(process_group, Signal::INT)?;
        }
        output += &line;
    }
    assert!(child.wait()?.success(), "{output}");
    assert!(test_kill_process_group(process_group).is_err(), "a node is still running");
    assert_eq!(directory.path().read_dir()?.count(), 0);
    Ok(output)
}

#[test]
fn demo_verifies_both_searches() -> Result<()> {
    assert_eq!(run_demo(&["demo"], None)?.matches("Verified").count(), 2);
    Ok(())
}

#[test]
fn interrupt_stops_a_paused_worker_too() -> Result<()> {
    let output = run_demo(&["demo", "--serve"], Some("paused worker"))?;
    assert!(output.ends_with("removed its data.\n"), "{output}");
    Ok(())
}

#[test]
fn serve_prints_the_page_url() -> Result<()> {
    assert!(run_demo(&["demo", "--serve"], Some("/#token="))?.contains("&table=photos&like="));
    Ok(())
}
