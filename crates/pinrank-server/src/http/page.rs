//! The web page's files. They hold no data, so they need no token.

use axum::Router;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const POLICY: &str = "default-src 'self'; img-src 'self' data:; \
    base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// The path, the media type and the content of each file.
const ASSETS: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/page.css", "text/css", include_str!("assets/page.css")),
    ("/page.js", "text/javascript", include_str!("assets/page.js")),
    ("/api.js", "text/javascript", include_str!("assets/api.js")),
    ("/phrases.js", "text/javascript", include_str!("assets/phrases.js")),
    ("/query.js", "text/javascript", include_str!("assets/query.js")),
    ("/rows.js", "text/javascript", include_str!("assets/rows.js")),
    ("/session.js", "text/javascript", include_str!("assets/session.js")),
    ("/status.js", "text/javascript", include_str!("assets/status.js")),
    ("/view.js", "text/javascript", include_str!("assets/view.js")),
];

pub(super) fn create_asset_routes() -> Router {
    ASSETS.into_iter().fold(Router::new(), |routes, (path, content_type, body)| {
        routes.route(
            path,
            get(([(CONTENT_TYPE, content_type), (CONTENT_SECURITY_POLICY, POLICY)], body)),
        )
    })
}
