//! The metrics that alerts use. A value is 0 for healthy, 1 for degraded and 2 for failing.

pinrank_core::define_metrics! {
    STATE: IntGauge = "pinrank_state",
        "The state of this node and, on a coordinator, of the cluster: 0 healthy, 1 degraded, 2 failing";
    PROBLEM: IntGaugeVec = "pinrank_problem", "The state that each cause implies", &["cause"];
}
