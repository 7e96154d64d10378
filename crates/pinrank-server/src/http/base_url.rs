//! The URL by which a client has reached this node. Only that client gets it, so its headers need no trust.

use axum::http::HeaderMap;
use axum::http::uri::Authority;
use pinrank_core::{Error, Result};

const HOST_HEADER: &str = "x-forwarded-host";
const SCHEME_HEADER: &str = "x-forwarded-proto";

/// Returns the origin that a proxy has put in `headers`, or else `advertised_url`.
pub(super) fn get_base_url(headers: &HeaderMap, advertised_url: &str) -> Result<String> {
    // Each proxy of a chain may append a value. The first is the client's.
    let get_first_value = |name| {
        let values = String::from_utf8_lossy(headers.get(name)?.as_bytes());
        values.split(',').next().map(|value| value.trim().to_owned())
    };
    let Some(host) = get_first_value(HOST_HEADER) else { return Ok(advertised_url.to_owned()) };
    if host.len() > 261 || host.contains('@') || host.parse::<Authority>().is_err() {
        let message = format!("{HOST_HEADER} '{host:.64}' is not HOST or HOST:PORT");
        return Err(Error::invalid_argument(message));
    }
    let scheme = get_first_value(SCHEME_HEADER);
    match scheme.as_deref().or(advertised_url.split(':').next()).unwrap_or_default() {
        scheme @ ("http" | "https") => Ok(format!("{scheme}://{host}")),
        scheme => Err(Error::invalid_argument(format!(
            "{SCHEME_HEADER} '{scheme:.64}' is not http or https"
        ))),
    }
}
