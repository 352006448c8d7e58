//! A URL that the hub has handed out, with the headers that must go with it.

use reqwest::{Client, Method, RequestBuilder, Url};

use super::HttpHub;
use super::batch::Action;

#[derive(Clone)]
pub(super) struct Link {
    pub(super) url: Url,
    headers: Vec<(String, String)>,
}

impl From<Url> for Link {
    fn from(url: Url) -> Self {
        Self { url, headers: Vec::new() }
    }
}

impl Link {
    pub(super) fn request(&self, client: &Client, method: Method) -> RequestBuilder {
        let request = client.request(method, self.url.clone());
        self.headers.iter().fold(request, |request, (name, value)| request.header(name, value))
    }
}

impl HttpHub {
    /// `url`, with the headers that an action asks for. Hubs echo the token of the batch there,
    /// and such a header is left out unless the request goes to the hub itself.
    pub(super) fn link(&self, action: &Action, url: Url) -> Link {
        let is_for_the_hub = self.is_the_hub(&url);
        let is_token = |value: &str| value.split(' ').any(|word| word == &*self.operator_token);
        let headers = action.header.keys().filter_map(|it| Some((it.clone(), action.text(it)?)));
        let headers = headers.filter(|(_, value)| is_for_the_hub || !is_token(value));
        Link { url, headers: headers.collect() }
    }
}
