//! The redirects that the driver follows when it passes for `huggingface_hub`.

use anyhow::Result;
use axum::Router;
use axum::http::StatusCode;
use axum::routing::head;
use lab_driver::{Client, Program, Resolved};

const ELSEWHERE: &str = "http://127.0.0.1:1/bytes";

/// Resolves a file at a gateway that first asks for more time, and then gives these headers.
async fn after_a_round(headers: [(&'static str, &'static str); 4]) -> Result<Resolved> {
    let (path, again) = ("/ada/model/resolve/main/file", "/~/1/ada/model/resolve/main/file");
    let gateway = Router::new()
        .route(path, head(async move || (StatusCode::TEMPORARY_REDIRECT, [("location", again)])))
        .route(again, head(async move || (StatusCode::FOUND, headers)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
    let model = Client::new(&format!("http://{}", listener.local_addr()?)).model("ada/model");
    tokio::spawn(axum::serve(listener, gateway).into_future());
    let library = Program::Library { hub: (0, 25), xet: None };
    Ok(model.resolve_as(library, "main", "file", None).await?)
}

#[tokio::test]
async fn a_gateways_redirect_to_itself_is_followed_and_one_to_the_bytes_is_not() -> Result<()> {
    let file = after_a_round([
        ("location", ELSEWHERE),
        ("x-repo-commit", "abc"),
        ("x-linked-etag", "def"),
        ("x-linked-size", "7"),
    ]);
    let file = file.await?;
    assert_eq!((&*file.commit, file.size, &*file.url), ("abc", 7, ELSEWHERE));
    Ok(())
}

#[tokio::test]
async fn a_redirect_that_cannot_be_followed_fails_with_the_gateways_reason() {
    let reason = ("x-error-message", "etcd is away");
    let failed = after_a_round([("location", "http://["), reason, ("a", ""), ("b", "")]).await;
    assert!(failed.unwrap_err().to_string().contains("etcd is away"));
}
