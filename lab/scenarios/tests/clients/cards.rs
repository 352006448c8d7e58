//! What a repository's description takes from its card.

use anyhow::Result;
use lab_scenarios::{Deployment, Kind, RealClient};
use serde_json::json;

pub(crate) async fn tags_are_those_of_the_card(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = r"
def describe(card):
    return api.upload_file(path_or_fileobj=card, path_in_repo='README.md', repo_id=arguments).oid
tags = lambda **options: api.model_info(arguments, **options).tags
assert tags() == []
for card in b'', b'# A model':
    describe(card)
    assert tags() == []
first = describe(b'---\nlicense: mit\ntags: [keep]\n---\n')
assert tags() == tags(expand=['tags']) == ['keep', 'license:mit']
describe(b'---\ntags: [scratch]\n---\n')
assert (tags(), tags(revision=first)) == (['scratch'], ['keep', 'license:mit'])
describe(b'---\na: &id001 [x]\nb:\n' + b'- *id001\n' * 150 + b'tags: [keep]\n---\n')
assert tags() == ['keep']
describe(b'---\ntags: [keep, 12e4567]\n---\n' + b'Text. ' * 200_000)
assert 'keep' in tags()
describe(b'---\nresults:\n' + b'- 0.123456\n' * 100_000 + b'tags: [keep]\n---\n')
assert tags() is None
";
    let user = on.user().await?;
    let repository = user.create_repository("model").await?;
    RealClient::new(Kind::NEW, &user)?.python(PROGRAM, json!(repository)).await.map(drop)
}
