//! Which repositories a write may mean, if its path names none.
//!
//! We do not know the route, so its query and body are read as a row of words, whether they are JSON, a
//! form or anything else. To find too many costs a few reads, and to find too few a write.

use std::collections::BTreeSet;

use percent_encoding::percent_decode;
use tessera_gateway::Error;
use tessera_hub::{Kind, RepositoryName};

use crate::Result;

const MOST_MENTIONS: usize = 512;
const OWNER_FIELDS: [&str; 5] = ["owner", "org", "namespace", "author", "user"];
const NAME_FIELDS: [&str; 4] = ["name", "repo", "model", "dataset"];
/// These say where a browser goes afterwards, as when it has logged in.
const LINK_FIELDS: [&str; 3] = ["next", "redirect", "return"];

/// What may stand for a repository.
#[derive(Debug, Default)]
pub(crate) struct Mentions {
    pub(crate) names: BTreeSet<RepositoryName>,
    /// Each may be the legacy hub's `_id` for one.
    pub(crate) ids: BTreeSet<String>,
}

impl Mentions {
    /// A name without an owner may be one of the `sender`'s.
    pub(crate) fn of(query: &str, body: &[u8], sender: &str) -> Result<Self> {
        // This undoes JSON's escapes.
        let json = serde_json::from_slice::<serde_json::Value>(body).map(|it| it.to_string());
        let text = [query.as_bytes(), b" ", json.as_ref().map_or(body, String::as_bytes)].concat();
        let text = percent_decode(&text).decode_utf8_lossy();
        let words = text.split(|it: char| !it.is_ascii_alphanumeric() && !"-_./".contains(it));
        let (mut found, mut field) = (Self::default(), String::new());
        let (mut owners, mut names) = (BTreeSet::from([sender]), BTreeSet::new());
        for word in words.filter(|word| !word.is_empty()) {
            let is_one_of = |fields: &[&str]| fields.iter().any(|it| field.contains(it));
            if !is_one_of(&LINK_FIELDS) {
                for (owner, name) in word.split('/').zip(word.split('/').skip(1)) {
                    found.add(owner, name)?;
                }
            } else if word.starts_with("http") {
                continue;
            }
            owners.extend(is_one_of(&OWNER_FIELDS).then_some(word));
            names.extend(is_one_of(&NAME_FIELDS).then_some(word));
            if matches!(&*field, "id" | "_id") || field.ends_with("id") && is_one_of(&NAME_FIELDS) {
                found.ids.extend((word.len() <= 64).then(|| word.to_owned()));
            }
            require_few(found.ids.len() + owners.len() * names.len())?;
            field = word.to_ascii_lowercase();
        }
        for owner in owners {
            names.iter().try_for_each(|name| found.add(owner, name))?;
        }
        Ok(found)
    }

    fn add(&mut self, owner: &str, name: &str) -> Result<()> {
        let name = name.strip_suffix(".git").unwrap_or(name);
        self.names
            .extend(Kind::ALL.into_iter().flat_map(|it| RepositoryName::new(it, owner, name)));
        require_few(self.names.len())
    }
}

fn require_few(count: usize) -> Result<()> {
    let refusal = || Error::too_large("this request may name too many repositories: split it");
    (count <= MOST_MENTIONS).then_some(()).ok_or_else(refusal)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finds(query: &str, body: &str) -> bool {
        let found = Mentions::of(query, body.as_bytes(), "ada").unwrap();
        found.names.contains(&"lab/code".parse().unwrap())
    }

    #[test]
    fn a_name_is_found_however_it_is_sent() {
        for body in [
            r#"{"target": "l\u0061b\/code"}"#,
            r#"{"name": "code", "organization": "lab"}"#,
            r#"["https://hub.example/lab/code.git"]"#,
            "csrf=1&what=lab%2Fcode",
            "--x\r\nContent-Disposition: form-data; name=\"r\"\r\n\r\nlab/code\r\n--x--",
        ] {
            assert!(finds("", body), "{body}");
        }
        assert!(finds("owner=lab&repo=code", ""));
        let found = Mentions::of("", br#"{"repoId": "5f", "name": "own"}"#, "ada").unwrap();
        assert!(found.ids.contains("5f") && found.names.contains(&"ada/own".parse().unwrap()));
    }

    #[test]
    fn the_page_to_return_to_is_no_mention() {
        for body in ["next=%2Flab%2Fcode", "redirect_to=https://hub.example/lab/code"] {
            assert!(!finds("", body), "{body}");
        }
    }

    #[test]
    fn too_many_names_are_refused() {
        let body = String::from_iter((0..MOST_MENTIONS).map(|it| format!("lab/{it} ")));
        assert!(Mentions::of("", body.as_bytes(), "ada").is_err());
    }
}
