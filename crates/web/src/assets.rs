//! Serves the page's static files. They hold no data, so they need no authentication.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::get;

macro_rules! file {
    ($name:literal, $kind:literal) => {
        (concat!("/", $name), $kind, include_str!(concat!("../page/", $name)))
    };
}

const FILES: [(&str, &str, &str); 17] = [
    ("/", "text/html", include_str!("../page/index.html")),
    file!("style.css", "text/css"),
    file!("icon.svg", "image/svg+xml"),
    file!("across.js", "text/javascript"),
    file!("api.js", "text/javascript"),
    file!("consortium.js", "text/javascript"),
    file!("drawing.js", "text/javascript"),
    file!("genes.js", "text/javascript"),
    file!("links.js", "text/javascript"),
    file!("main.js", "text/javascript"),
    file!("plot.js", "text/javascript"),
    file!("scan.js", "text/javascript"),
    file!("signals.js", "text/javascript"),
    file!("study.js", "text/javascript"),
    file!("terms.js", "text/javascript"),
    file!("text.js", "text/javascript"),
    file!("traits.js", "text/javascript"),
];

const SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'";

/// Adds the static files to `router`, and the security headers to all its responses.
pub(crate) fn with_page<S: Clone + Send + Sync + 'static>(mut router: Router<S>) -> Router<S> {
    for (path, kind, text) in FILES {
        let kind = [(header::CONTENT_TYPE, format!("{kind}; charset=utf-8"))];
        router = router.route(path, get((kind, text)));
    }
    router.layer(map_response(add_security_headers))
}

async fn add_security_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, SECURITY_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
