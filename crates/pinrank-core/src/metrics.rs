//! The declaration of Prometheus metrics.

/// Declares one static for each metric, and `register_metrics`. A metric joins the default
/// registry on first use. The calling crate must depend on `prometheus`.
///
/// The arguments of a metric are those of the `prometheus::register_*!` macro for its type: the
/// name, the help text, the label names of a vector, and optionally the buckets of a histogram.
#[macro_export]
macro_rules! define_metrics {
    (@register IntCounter $arguments:tt) => { prometheus::register_int_counter! $arguments };
    (@register IntCounterVec $arguments:tt) => { prometheus::register_int_counter_vec! $arguments };
    (@register IntGauge $arguments:tt) => { prometheus::register_int_gauge! $arguments };
    (@register IntGaugeVec $arguments:tt) => { prometheus::register_int_gauge_vec! $arguments };
    (@register Histogram $arguments:tt) => { prometheus::register_histogram! $arguments };
    (@register HistogramVec $arguments:tt) => { prometheus::register_histogram_vec! $arguments };
    ($($name:ident: $kind:ident = $($argument:expr),+;)+) => {
        $(pub(crate) static $name: std::sync::LazyLock<prometheus::$kind> =
            std::sync::LazyLock::new(|| {
                $crate::define_metrics!(@register $kind ($($argument),+))
                    .expect("the metric name is valid and unique")
            });)+

        /// Exports every metric of this module before its first update.
        #[allow(dead_code)]
        pub(crate) fn register_metrics() {
            $(std::sync::LazyLock::force(&$name);)+
        }
    };
}
