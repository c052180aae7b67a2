//! The console's files, from `console/` at the top of the repository. They hold no secret, so they need no
//! key. The page asks for one, and then calls the API like any other client.

use axum::{Router, http::header, routing::get};

/// The page runs only its own scripts, talks only to where it came from, and cannot be framed.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => { [$(($name, include_str!(concat!("../../../../console/", $name)))),*] };
}

const FILES: &[(&str, &str)] = &files![
    "index.html",
    "icon.svg",
    "style.css",
    "accounts.js",
    "api.js",
    "assets.js",
    "day.js",
    "recent.js",
    "statement.js",
    "figures.js",
    "main.js",
    "nodes.js",
    "open-items.js",
    "records.js",
    "page.js",
    "panels.js",
    "plot.js",
    "unsettled.js",
    "usage.js",
    "search.js"
];

/// Serves them.
pub fn routes() -> Router {
    FILES.iter().fold(Router::new(), |routes, &(name, text)| {
        let (path, media_type) = match name.rsplit_once('.') {
            Some((_, "html")) => ("", "text/html; charset=utf-8"),
            Some((_, "css")) => (name, "text/css; charset=utf-8"),
            Some((_, "svg")) => (name, "image/svg+xml"),
            _ => (name, "text/javascript; charset=utf-8"),
        };
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes.route(&format!("/{path}"), get(async move || (headers, text)))
    })
}
