//! Prints the hardware limits and the rates that `Scanner::rank` achieves, and checks results.
//!
//! `cargo run --release -p pinrank-index --example scan_benchmark -- 500x1000 1x50 16x50:mixed`

mod dataset;
mod driver;
mod new_filters;
mod open_loop;
mod roofline;
mod traffic;
mod workload;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use pinrank_index::{Kernel, ScanQuery, ScanTarget, Scanner};

use self::dataset::{Dataset, DatasetOptions};
use self::driver::{Driver, StaggeredDriver};
use self::workload::{Queries, Workload};

/// The allocator of the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Options {
    #[command(flatten)]
    dataset: DatasetOptions,
    /// The number of scan threads [default: one for each available core]
    #[arg(long)]
    threads: Option<usize>,
    /// Spread each call's queries over one cycle of the segments, on one thread, as on a loaded node.
    #[arg(long, conflicts_with = "threads")]
    staggered: bool,
    /// Instead of calls, send this many single queries a second at random times, and print their latencies.
    #[arg(long, conflicts_with_all = ["staggered", "lockstep"])]
    rate: Option<f64>,
    /// The minimum measuring time for each workload.
    #[arg(long, default_value_t = 1.0)]
    seconds: f64,
    /// Instead, read workload indexes from standard input, and print the seconds of each one's next
    /// call. benchmarks/compare_scanners.py uses this.
    #[arg(long)]
    lockstep: bool,
    /// QUERIESxK, optionally followed by :filter=RATE, :deleted=RATE, :mixed (filters of 100%,
    /// 5%, 50%, 1%, 85% and 15% in turn), :editors (40 filters, of which 32 match over half the
    /// rows), :traffic (the new and recurring filters and deletions of pinrank-bench), :node (the same, but
    /// every sixth query is of a batch), :distant (similar queries, and a filter without their best 10%), :foreign (queries
    /// from another distribution), or :independent=RATE, :near=RATE, :excluded=RATE or :far=RATE (a
    /// new filter for each query: a range, and a list of topics with that relation to the query).
    #[arg(default_values = ["500x1000", "500x50", "16x50", "1x50"])]
    workloads: Vec<Workload>,
}

fn main() -> Result<()> {
    let options = Options::parse();
    let default_count = if options.staggered { 1 } else { rayon::current_num_threads() };
    let thread_count = options.threads.unwrap_or(default_count);
    let create_driver = || match options.staggered {
        true => Driver::Staggered(StaggeredDriver::new()),
        false => Driver::Simultaneous(Scanner::new(thread_count)),
    };
    let dataset = Dataset::create(&options.dataset)?;
    if options.lockstep {
        return run_requested_calls(create_driver, &dataset, &options.workloads);
    }
    println!("kernel {}, {thread_count} threads", Kernel::get_default());
    if let Some(rate) = options.rate {
        let duration = Duration::from_secs_f64(options.seconds);
        let scanner = Scanner::new(thread_count);
        return print_latencies(&scanner, &dataset, &options.workloads, (rate, duration));
    }
    roofline::print_limits(thread_count, &dataset);
    println!("{:<25}ms/call G pairs/s/core    (worst-best)   refined  rescored  retries", "");
    let attributes = Default::default();
    for workload in &options.workloads {
        let duration = Duration::from_secs_f64(options.seconds);
        let queries = workload.create_queries(&dataset, &attributes);
        measure_workload(create_driver(), thread_count, &dataset, (workload, queries), duration)?;
    }
    Ok(())
}

/// Prints, for each workload index on standard input, a call's seconds and a hash of its hits.
fn run_requested_calls(
    create_driver: impl Fn() -> Driver,
    dataset: &Dataset,
    workloads: &[Workload],
) -> Result<()> {
    let attributes = Default::default();
    let queries = workloads.iter().map(|workload| workload.create_queries(dataset, &attributes));
    let (queries, mut calls) = (Vec::from_iter(queries), Vec::new());
    for (queries, workload) in queries.iter().zip(workloads) {
        check_first_query(queries, workload.query_count)?;
        calls.push((create_driver(), queries.iter_calls(workload.query_count)));
    }
    println!("ready");
    for line in std::io::stdin().lines() {
        let (driver, calls) =
            calls.get_mut(line?.parse::<usize>()?).context("no workload has this index")?;
        let (time, results) = driver.run_call(calls.next().expect("calls never end"));
        let (seconds, mut hasher) = (time.as_secs_f64(), DefaultHasher::new());
        results.iter().flatten().for_each(|hit| (hit.id, hit.score.to_bits()).hash(&mut hasher));
        println!("{seconds} {}", hasher.finish());
    }
    Ok(())
}

fn print_latencies(
    scanner: &Scanner,
    dataset: &Dataset,
    workloads: &[Workload],
    (rate, duration): (f64, Duration),
) -> Result<()> {
    println!("{:<22}    p50 ms    p90 ms    p99 ms    max ms", "");
    let attributes = Default::default();
    for workload in workloads {
        let queries = workload.create_queries(dataset, &attributes);
        check_first_query(&queries, workload.query_count)?;
        let queries = queries.iter_calls(1).flatten();
        let latencies = open_loop::measure_latencies(scanner, queries, rate, duration);
        print!("{:<22}", workload.name);
        for percentile in [50, 90, 99, 100] {
            let latency = latencies[(latencies.len() - 1) * percentile / 100];
            print!("{:>10.2}", latency.as_secs_f64() * 1e3);
        }
        println!();
    }
    Ok(())
}

fn check_first_query(queries: &Queries, query_count: usize) -> Result<()> {
    let first_call = queries.iter_calls(query_count).next().expect("calls never end");
    let ids =
        Vec::from_iter(Scanner::rank_on_current_thread(&first_call)[0].iter().map(|hit| hit.id));
    ensure!(ids == queries.expected_ids, "query 0 differs from brute force");
    Ok(())
}

fn measure_workload(
    mut driver: Driver,
    thread_count: usize,
    dataset: &Dataset,
    (workload, queries): (&Workload, Queries),
    duration: Duration,
) -> Result<()> {
    check_first_query(&queries, workload.query_count)?;
    let counter_names = ["refined_rows", "rescored_rows", "threshold_retries"];
    let initial_counts = counter_names.map(read_counter);
    let (start, mut seconds) = (Instant::now(), Vec::new());
    for batch in queries.iter_calls(workload.query_count) {
        seconds.push(driver.run_call(batch).0.as_secs_f64());
        if seconds.len() >= 3 && start.elapsed() >= duration {
            break;
        }
    }
    seconds.sort_by(f64::total_cmp);
    let [refined, rescored, retries] =
        std::array::from_fn(|index| read_counter(counter_names[index]) - initial_counts[index]);
    let total_queries = (seconds.len() * workload.query_count) as f64;
    let pairs = (dataset.row_count() * workload.query_count) as f64 / 1e9 / thread_count as f64;
    let mean = seconds.iter().sum::<f64>() / seconds.len() as f64;
    println!(
        "{:<22} {:>9.2} {:>14.3} ({:>6.3}-{:>6.3}) {:>9.0} {:>9.0} {retries:>8}",
        workload.name,
        mean * 1e3,
        pairs / mean,
        pairs / seconds[seconds.len() - 1],
        pairs / seconds[0],
        refined / total_queries,
        rescored / total_queries,
    );
    if let Driver::Simultaneous(scanner) = &driver
        && queries.has_new_filters()
    {
        let ratio = compare_with_unfiltered(scanner, &queries, workload.query_count);
        println!("  {ratio:.2} times the same calls without filters");
    }
    Ok(())
}

/// Returns the median ratio of alternating calls, which a change in the machine's speed hardly affects.
fn compare_with_unfiltered(scanner: &Scanner, queries: &Queries, query_count: usize) -> f64 {
    let measure_seconds = |call: &[ScanQuery]| {
        let start = Instant::now();
        scanner.rank(call);
        start.elapsed().as_secs_f64()
    };
    let compare_call = |mut call: Vec<ScanQuery>| {
        let filtered_seconds = measure_seconds(&call);
        let targets: Arc<[_]> =
            call[0].targets.iter().map(|target| ScanTarget::new(target.index.clone())).collect();
        call.iter_mut().for_each(|query| query.targets = targets.clone());
        filtered_seconds / measure_seconds(&call)
    };
    let mut ratios = Vec::from_iter(queries.iter_calls(query_count).take(11).map(compare_call));
    ratios.sort_by(f64::total_cmp);
    ratios[ratios.len() / 2]
}

fn read_counter(name: &str) -> f64 {
    let name = format!("pinrank_scan_{name}_total");
    let family = prometheus::gather().into_iter().find(|family| family.name() == name);
    family.map_or(0.0, |family| family.get_metric()[0].get_counter().get_value())
}
