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

pub(crate) async fn an_account_lists_its_repositories_with_their_sizes(
    on: &Deployment,
) -> Result<()> {
    const PROGRAM: &str = r"
api.create_repo(arguments + '/model')
api.create_repo(arguments + '/data', repo_type='dataset', private=True)
for size in 1000, 2000:
    api.upload_file(path_or_fileobj=bytes(size), path_in_repo='a.bin', repo_id=arguments + '/model')
for listed in api.list_user_repos(), api.list_user_repos(namespace=arguments):
    found = [(it.id.split('/')[1], it.type, it.visibility, it.storage) for it in listed]
    assert found == [('model', 'model', 'public', 3000), ('data', 'dataset', 'private', 0)], found
";
    let user = on.user().await?;
    RealClient::new(Kind::NEW, &user)?.python(PROGRAM, json!(user.name)).await.map(drop)
}

#[tokio::test]
async fn a_card_gives_its_task_and_is_listed_by_it() -> Result<()> {
    const PROGRAM: &str = r"
cards = {
    'ner': 'pipeline_tag: token-classification\nlibrary_name: transformers\ntags: [keep]',
    'chat': 'pipeline_tag: text-generation\ntags: [keep, token-classification]',
    'bare': None,
}
for name, card in cards.items():
    repository = api.create_repo(f'{arguments}/{name}').repo_id
    if card:
        api.upload_file(path_or_fileobj=f'---\n{card}\n---\n'.encode(), path_in_repo='README.md', repo_id=repository)
info = api.model_info(arguments + '/ner')
assert (info.pipeline_tag, info.library_name) == ('token-classification', 'transformers')
assert api.model_info(arguments + '/chat', expand=['pipeline_tag']).pipeline_tag == 'text-generation'
assert api.model_info(arguments + '/bare').pipeline_tag is None
listed = lambda **conditions: sorted(it.id.split('/')[1] for it in api.list_models(author=arguments, **conditions))
assert listed(pipeline_tag='token-classification') == ['ner']
assert listed(filter='keep') == ['chat', 'ner']
assert listed(filter=['keep', 'transformers']) == ['ner']
assert listed(filter='other') == []
";
    let on = Deployment::embedded().await?;
    let user = on.user().await?;
    RealClient::new(Kind::NEW, &user)?.python(PROGRAM, json!(user.name)).await.map(drop)
}
