//! Switches between the designs that journal/fetch-trade-offs.md compares.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

/// A departure from the chosen design.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug)]
pub enum Variant {
    FlightHop,
    RankRange,
    FetchOnce,
    RandomReplica,
    AlwaysSendfile,
    NeverSendfile,
    AlwaysPrefetch,
    TonicGet,
    UnbufferedTls,
    LateBlock,
    LargeRequests,
    SmallInFlight,
    SmallMessages,
    LargeMessages,
}

static ENABLED: AtomicU32 = AtomicU32::new(0);

fn load_variants() {
    use Variant::*;
    let path = std::env::var("PINRANK_VARIANT_FILE").unwrap_or_default();
    let names = std::fs::read_to_string(path).unwrap_or_default();
    let variants = [
        FlightHop,
        RankRange,
        FetchOnce,
        RandomReplica,
        AlwaysSendfile,
        NeverSendfile,
        AlwaysPrefetch,
        TonicGet,
        UnbufferedTls,
        LateBlock,
        LargeRequests,
        SmallInFlight,
        SmallMessages,
        LargeMessages,
    ];
    let enabled = variants.into_iter().filter(|variant| names.contains(&format!("{variant:?}")));
    ENABLED.store(enabled.map(|variant| 1 << variant as u32).sum(), Ordering::Relaxed);
}

impl Variant {
    /// Returns whether the file `PINRANK_VARIANT_FILE` names the variant. The file is read every
    /// 100 ms, so that variants can alternate on one cluster.
    pub fn is_enabled(self) -> bool {
        static WATCHER: LazyLock<()> = LazyLock::new(|| {
            load_variants();
            std::thread::spawn(|| {
                loop {
                    std::thread::sleep(Duration::from_millis(100));
                    load_variants();
                }
            });
        });
        LazyLock::force(&WATCHER);
        ENABLED.load(Ordering::Relaxed) & (1 << self as u32) != 0
    }
}
