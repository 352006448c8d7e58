//! Asks git's own transport which branch is the default. The API does not say, and not every hub
//! has that transport.

use tessera_catalog::RepositoryName;

use super::{HttpHub, transport};
use crate::{Absent, Credential, Error, Result};

/// Git says this after its first ref. The others may be very many, and are not read.
const START_BYTES: usize = 8 << 10;
const HEAD_IS: &str = "symref=HEAD:refs/heads/";

impl HttpHub {
    pub(super) async fn head_in_git(&self, repository: &RepositoryName) -> Result<Option<String>> {
        let mut url = self.web(repository, ".git", &["info", "refs"]);
        url.set_query(Some("service=git-upload-pack"));
        let silence = self.deadlines.silence;
        let start = transport::repeat(self.deadlines, || async {
            let request = self.clients.content.get(url.clone());
            let mut reply = self.send(&Credential::Operator, request, silence).await?;
            let mut start = Vec::new();
            while start.len() < START_BYTES
                && let Some(piece) = transport::piece(&mut reply, silence).await?
            {
                start.extend_from_slice(&piece);
            }
            Ok(start)
        });
        match start.await {
            Ok(start) => Ok(head_in(&String::from_utf8_lossy(&start))),
            // The hub may say this of any route that it lacks. If it means it, so will another route.
            Err(error) if error.absent() == Some(Absent::Repository) => {
                self.describe(repository).await.map(|_| None)
            }
            Err(Error::Refused(_) | Error::OperatorRejected) => Ok(None),
            Err(error) => Err(error),
        }
    }
}

fn head_in(advertisement: &str) -> Option<String> {
    let capabilities = advertisement.split_once('\0')?.1.split_once('\n')?.0;
    capabilities.split(' ').find_map(|word| word.strip_prefix(HEAD_IS)).map(str::to_owned)
}
