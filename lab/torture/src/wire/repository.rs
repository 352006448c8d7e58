//! The hub's API: repositories, refs, commits and listings.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use reqwest::Method;
use serde_json::{Value, json};

use super::{File, Step, Wire, id, json, list, send, text};
use crate::history::{Answer, Id, MAIN};

impl Wire {
    pub(crate) async fn user(&self) -> Step<String> {
        let url = format!("{}/api/whoami-v2", self.server);
        Ok(text(&json(self.request(Method::GET, &url)).await?["name"])?.to_owned())
    }

    pub(crate) async fn create_repository(&self, private: bool) -> Step<Answer> {
        let mut body = self.name_in_parts();
        body["private"] = private.into();
        let url = format!("{}/api/repos/create", self.server);
        created(send(self.request(Method::POST, &url).json(&body)).await.map(drop))
    }

    pub(crate) async fn delete_repository(&self) -> Step<Answer> {
        let url = format!("{}/api/repos/delete", self.server);
        send(self.request(Method::DELETE, &url).json(&self.name_in_parts())).await?;
        Ok(Answer::Done)
    }

    fn name_in_parts(&self) -> Value {
        let parts: Vec<&str> = self.repository.split('/').collect();
        json!({ "type": parts[0].trim_end_matches('s'), "organization": parts[1], "name": parts[2] })
    }

    /// Creates a ref, whose `kind` is `branch` or `tag`.
    pub(crate) async fn create_ref(&self, kind: &str, name: &str, target: &str) -> Step<Answer> {
        let (route, body) = match kind {
            "tag" => (format!("tag/{target}"), json!({ "tag": name })),
            _ => (format!("branch/{name}"), json!({ "startingPoint": target })),
        };
        created(send(self.api(Method::POST, &route).json(&body)).await.map(drop))
    }

    pub(crate) async fn delete_ref(&self, kind: &str, name: &str) -> Step<Answer> {
        send(self.api(Method::DELETE, &format!("{kind}/{name}"))).await?;
        Ok(Answer::Done)
    }

    /// Returns the new commit's id in full.
    pub(crate) async fn commit(
        &self,
        branch: &str,
        title: Id,
        parent: Option<&str>,
        changes: &[(String, Option<File>)],
    ) -> Step<String> {
        let mut header = json!({ "summary": title, "description": "" });
        if let Some(parent) = parent {
            header["parentCommit"] = parent.into();
        }
        let mut body = format!("{}\n", json!({ "key": "header", "value": header }));
        for (path, file) in changes {
            let (key, value) = match file {
                None => ("deletedFile", json!({ "path": path })),
                Some(file) if file.inline => {
                    let content = BASE64_STANDARD.encode(file.bytes());
                    ("file", json!({ "path": path, "encoding": "base64", "content": content }))
                }
                Some(File { sha256, recipe, .. }) => {
                    let (oid, size) = (sha256.to_string(), recipe.size());
                    ("lfsFile", json!({ "path": path, "algo": "sha256", "oid": oid, "size": size }))
                }
            };
            body += &format!("{}\n", json!({ "key": key, "value": value }));
        }
        let request = self.api(Method::POST, &format!("commit/{branch}"));
        let reply = json(request.header("content-type", "application/x-ndjson").body(body)).await?;
        Ok(text(&reply["commitOid"])?.to_owned())
    }

    pub(crate) async fn preupload(&self, branch: &str, path: &str, size: u64) -> Step<Answer> {
        let body = json!({ "files": [{ "path": path, "size": size, "sample": "AAAA" }] });
        let reply =
            json(self.api(Method::POST, &format!("preupload/{branch}")).json(&body)).await?;
        // Leaving the hash out is always allowed, and says nothing about the path.
        Ok(match reply["files"][0]["oid"].as_str() {
            Some(hash) => Answer::File { commit: None, content: id(hash)? },
            None => Answer::Done,
        })
    }

    pub(crate) async fn tree(&self, branch: &str) -> Step<Answer> {
        let reply = json(self.api(Method::GET, &format!("revision/{branch}?blobs=true"))).await?;
        let file = |entry: &Value| {
            let hash = entry["lfs"].get("sha256").unwrap_or(&entry["blobId"]);
            Ok((text(&entry["rfilename"])?.to_owned(), id(text(hash)?)?))
        };
        let files = list(&reply["siblings"])?.iter().map(file).collect::<Step<_>>()?;
        Ok(Answer::Tree { commit: id(text(&reply["sha"])?)?, files })
    }

    pub(crate) async fn refs(&self) -> Step<Answer> {
        let reply = json(self.api(Method::GET, "refs")).await?;
        let entries = list(&reply["branches"])?.iter().chain(list(&reply["tags"])?);
        let parse = |entry: &Value| {
            Ok((text(&entry["name"])?.to_owned(), id(text(&entry["targetCommit"])?)?))
        };
        entries.map(parse).collect::<Step<_>>().map(Answer::Refs)
    }

    /// The commits of `main`, oldest first: each one's id in full, and its title if it is ours.
    pub(crate) async fn log(&self) -> Step<Vec<(String, Option<Id>)>> {
        // Pages of a branch are no snapshot, but those of a commit are.
        let head = json(self.api(Method::GET, &format!("revision/{MAIN}"))).await?;
        let mut request = self.api(Method::GET, &format!("commits/{}", text(&head["sha"])?));
        let mut log = Vec::new();
        loop {
            let reply = send(request).await?;
            for entry in list(&reply.json()?)? {
                let commit = text(&entry["id"])?;
                id(commit)?;
                log.push((commit.to_owned(), Id::parse(text(&entry["title"])?)));
            }
            let next = reply.header("link").and_then(|link| link.split(['<', '>']).nth(1));
            let Some(next) = next else { break };
            request = self.request(Method::GET, next);
        }
        log.reverse();
        Ok(log)
    }
}

fn created(outcome: Step<()>) -> Step<Answer> {
    match outcome {
        Err(Answer::Refused { status: 409, .. }) => Ok(Answer::Exists),
        outcome => outcome.map(|()| Answer::Done),
    }
}
