//! `huggingface_hub` sends files that a branch has already, or has had.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use lab_scenarios::old_purges::purge_as_of_old;
use lab_scenarios::{Deployment, Kind, RealClient};
use lab_tools::python::{HUB_0_25, Release, XET_1_2, XET_1_5, XET_1_8, XET_1_9};
use serde_json::json;

const SKIPPING: [Release; 5] = [HUB_0_25, XET_1_2, XET_1_5, XET_1_8, XET_1_9];
const RETRYING: [Release; 3] = [XET_1_5, XET_1_8, XET_1_9];

const PRELUDE: &str = "\
import pathlib, subprocess, sys, tempfile
from huggingface_hub import CommitOperationAdd as Add, CommitOperationDelete as Delete
id = arguments['id']
commit = lambda *steps: api.create_commit(id, list(steps), commit_message='Save').oid
read = lambda path: open(hub.hf_hub_download(id, path), 'rb').read()
";

/// `upload(files, meanwhile)` loses the reply to its commit, and calls `meanwhile()` before its retry.
const LOSSY_UPLOAD: &str = "\
def upload(files, meanwhile, suffix='txt'):
    folder = pathlib.Path(tempfile.mkdtemp(dir=pathlib.Path.home()))
    for number in range(files):
        (folder / f'{number:02}.{suffix}').write_text(f'draft of {files}')
    client = type(hub.utils.get_session())
    send, errors = client.send, sys.modules[client.__module__.split('.')[0]]
    def lose_reply(self, request, **options):
        if '/commit/' not in request.url.path:
            return send(self, request, **options)
        client.send, cookies = send, type(self.cookies)(self.cookies)
        send(self, request, **options).raise_for_status()
        self.cookies = cookies
        meanwhile()
        raise errors.ReadError('the reply was lost')
    client.send = lose_reply
    return api.upload_folder(repo_id=id, folder_path=folder)
";

async fn run_in(releases: &[Release], on: &Deployment, program: &str) -> Result<()> {
    run_with(releases, on, program, false).await
}

async fn run_with(
    releases: &[Release],
    on: &Deployment,
    program: &str,
    has_old_purge: bool,
) -> Result<()> {
    let runs = releases.iter().map(async |release| {
        let (kind, user) = (Kind::Python(*release), on.user().await?);
        let id = user.create_repository("model").await?;
        if has_old_purge {
            let model = lab_driver::Client::new(&user.endpoint).token(&user.token).model(&id);
            let other = model
                .push(lab_driver::Protocol::WholeFile, "main", "other.bin", vec![0; 1000])
                .await?;
            purge_as_of_old(on.node().context("no node")?, &model, &other.pointer.sha256).await?;
        }
        let arguments = json!({ "id": id });
        let client = RealClient::new(kind, &user)?;
        client.python(&format!("{PRELUDE}{program}"), arguments).await.context(kind)
    });
    try_join_all(runs).await.map(drop)
}

pub(crate) async fn a_replaced_folder_keeps_its_unchanged_files(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = "\
files = lambda step: [Add('run/config.json', b'same'), Add('run/step.txt', step)]
commit(*files(b'1'))
commit(Delete('run/'), *files(b'2'))
assert (read('run/config.json'), read('run/step.txt')) == (b'same', b'2')
";
    run_in(&SKIPPING, on, PROGRAM).await
}

#[tokio::test]
async fn a_replaced_folder_keeps_a_file_that_is_copied_onto_itself() -> Result<()> {
    const PROGRAM: &str = "\
Copy = hub.CommitOperationCopy
first = commit(Add('run/weights.bin', bytes(1000)), Add('run/step.txt', b'1'))
commit(Add('run/step.txt', b'2'))
paths = ('run/weights.bin', 'run/step.txt')
for deleted, source in ((['run/'], first), (['run/'], None), (paths, first)):
    try:
        commit(*map(Delete, deleted), *(Copy(it, it, source) for it in paths))
    except hub.errors.HfHubHTTPError as error:
        assert 'delete only the files that are to go' in str(error), error
    assert api.file_exists(id, 'run/weights.bin'), 'it was deleted'
commit(Add('note.txt', b''))
# A folder can still be moved, in one commit or in two, after a look at its files.
api.get_paths_info(id, 'run/weights.bin')
commit(Copy('run/weights.bin', 'old/weights.bin'), Delete('run/'))
commit(Copy('old/weights.bin', 'new/weights.bin'))
hub.HfFileSystem().info(f'{id}/old/weights.bin')
api.delete_folder('old', id)
assert api.list_repo_files(id) == ['new/weights.bin', 'note.txt']
# Or be deleted once another repository or branch has its files.
api.create_repo(id + '-archive')
api.create_branch(id, branch='keep')
archive = lambda: api.copy_files(f'hf://{id}/new/weights.bin', f'hf://{id}-archive/weights.bin')
keep = lambda: api.create_commit(id, [Copy('new/weights.bin', 'new/weights.bin', 'main')], revision='keep', commit_message='Keep')
look = lambda: [api.get_paths_info(id, 'new/weights.bin') for _ in range(2)]
for number, (before, title) in enumerate(((archive, 'Tidy'), (keep, 'Tidy up'), (look, None))):
    before()
    api.delete_folder('new', id, commit_message=title)
    api.create_commit(id, [Copy('new/weights.bin', 'new/weights.bin', 'keep')], commit_message=f'Back {number}')
";
    run_in(&RETRYING, &Deployment::embedded().await?, PROGRAM).await
}

/// A known issue, and expected to fail: `journal/bugs/replaced_folder_loses_unchanged_file.md`.
#[tokio::test]
#[should_panic = "AssertionError: it was deleted"]
async fn known_issue_a_replaced_folder_loses_an_unchanged_copy_from_another_path() {
    const PROGRAM: &str = "\
commit(Add('run/weights.bin', bytes(1000)), Add('best/weights.bin', bytes(1000)))
commit(Delete('best/'), hub.CommitOperationCopy('run/weights.bin', 'best/weights.bin'))
assert api.file_exists(id, 'best/weights.bin'), 'it was deleted'
";
    run_in(&[XET_1_5], &Deployment::embedded().await.unwrap(), PROGRAM).await.unwrap();
}

#[tokio::test]
async fn a_deletion_that_a_proxy_repeats_does_not_take_a_later_push() -> Result<()> {
    const PROGRAM: &str = "\
client = type(hub.utils.get_session())
send = client.send
def send_twice(self, request, **options):
    if request.method != 'DELETE':
        return send(self, request, **options)
    client.send = send
    first = send(self, request, **options)
    api.create_repo(id)
    commit(Add('later.txt', b'later'))
    # As a proxy has it, which is after the library has given it an id.
    assert self._transport.handle_request(request).status_code == 503
    return first
client.send = send_twice
api.delete_repo(id)
assert read('later.txt') == b'later'
for _ in range(2):
    api.delete_repo(id)
    api.create_repo(id)
# A stranger's request leaves no memo.
stranger = {'Authorization': 'Bearer junk', 'User-Agent': 'hf_hub/1.0', 'X-Amzn-Trace-Id': '123e4567-e89b-42d3-a456-426614174000'}
for _ in range(2):
    assert hub.utils.get_session().put(f'{api.endpoint}/api/models/{id}/settings', json={'private': True}, headers=stranger).status_code == 401
# One id may serve a whole job.
for trace, settings in (('Root=1-2-3', [True, True]), ('123e4567-e89b-42d3-a456-426614174000', [True, False])):
    for is_private in settings:
        hub.HfApi(headers={'X-Amzn-Trace-Id': trace}).update_repo_settings(id, private=is_private)
";
    run_in(&RETRYING, &Deployment::embedded().await?, PROGRAM).await
}

pub(crate) async fn an_upload_that_changes_nothing_makes_no_commit(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = "\
save = lambda: commit(Add('config.json', b'same'), Add('weights.bin', bytes(1000)))
assert save() == save() == api.repo_info(id).sha
";
    run_in(&SKIPPING, on, PROGRAM).await
}

#[tokio::test]
async fn a_commit_has_an_unchanged_file_that_was_overwritten_during_its_upload() -> Result<()> {
    const PROGRAM: &str = "\
commit(Add('config.json', b'mine'))
client = type(hub.utils.get_session())
send = client.send
def overwrite_first(self, request, **options):
    if '/commit/' in request.url.path:
        client.send = send
        api.upload_file(path_or_fileobj=b'theirs', path_in_repo='config.json', repo_id=id)
    return send(self, request, **options)
client.send = overwrite_first
commit(Add('config.json', b'mine'), Add('step.txt', b'2'))
assert read('config.json') == b'mine', 'it was left out'
";
    run_in(&RETRYING, &Deployment::embedded().await?, PROGRAM).await
}

/// These releases leave out all files or none, and so can safely be told what the branch has.
#[tokio::test]
async fn an_older_release_need_not_send_an_unchanged_folder() -> Result<()> {
    const PROGRAM: &str = "\
commit(Add('config.json', b'same'))
hub.hf_api._prepare_commit_payload = None
commit(Add('config.json', b'same'))
";
    run_in(&[HUB_0_25, XET_1_2], &Deployment::embedded().await?, PROGRAM).await
}

/// The library sends 60 files again in parts, and forgets its cookies if it cannot connect.
pub(crate) async fn a_retried_upload_never_undoes_a_later_commit(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = "\
for files, forgets in (1, False), (2, True), (60, False):
    path = f'{files - 1:02}.txt'
    def correct():
        call = f'upload_file(path_or_fileobj=b\"corrected\", path_in_repo={path!r}, repo_id={id!r})'
        subprocess.check_call([sys.executable, '-c', f'import huggingface_hub as hub; hub.{call}'])
        if forgets:
            hub.utils.get_session().cookies.clear()
    try:
        upload(files, correct)
    except Exception as error:
        assert 'made already' in str(error), error
    assert read(path) == b'corrected', f'it was undone by {files} files'
";
    run_in(&RETRYING, on, &format!("{LOSSY_UPLOAD}{PROGRAM}")).await
}

pub(crate) async fn nor_does_it_if_its_process_has_begun_another_upload(
    on: &Deployment,
) -> Result<()> {
    const PROGRAM: &str = "\
try:
    upload(1, lambda: commit(Add('00.txt', b'corrected')))
except Exception as error:
    assert 'made already' in str(error), error
assert read('00.txt') == b'corrected', 'it was undone'
";
    run_in(&RETRYING, on, &format!("{LOSSY_UPLOAD}{PROGRAM}")).await
}

pub(crate) async fn a_retried_upload_that_nobody_overtook_is_made_once(
    on: &Deployment,
) -> Result<()> {
    const PROGRAM: &str = "\
heads = []
assert [upload(2, lambda: heads.append(api.repo_info(id).sha)).oid] == heads
";
    run_in(&RETRYING, on, &format!("{LOSSY_UPLOAD}{PROGRAM}")).await
}

/// The legacy hub's dates are whole seconds, so most commits seem older than their own uploads.
#[tokio::test]
async fn it_is_made_once_before_the_switch_although_another_file_was_purged() -> Result<()> {
    const PROGRAM: &str = "\
for files in range(1, 7):
    heads = []
    made = upload(files, lambda: heads.append(api.repo_info(id).sha), suffix='bin')
    assert [made.oid] == heads, 'it was made twice'
";
    let on = Deployment::before_migration().await?;
    run_with(&RETRYING, &on, &format!("{LOSSY_UPLOAD}{PROGRAM}"), true).await
}

#[tokio::test]
async fn it_is_made_once_although_the_migration_has_imported_its_first_try() -> Result<()> {
    const PROGRAM: &str = "\
import time
heads = []
def let_it_be_imported():
    heads.append(api.repo_info(id).sha)
    time.sleep(1.5)
    for words in ['start', '--no-switch'], ['wait']:
        subprocess.run([tessera, 'migrate', *words], env=operator, check=True)
assert [upload(2, let_it_be_imported).oid] == heads, 'it was made twice'
";
    let on = Deployment::before_migration().await?;
    let (tessera, operator) = (json!(lab_cluster::binary("tessera")?), &on.operator);
    let operator =
        json!({ "TESSERA_ADMIN_URL": operator.admin_url, "TESSERA_ADMIN_TOKEN": operator.token });
    let program = format!("tessera, operator = {tessera}, {operator}\n{LOSSY_UPLOAD}{PROGRAM}");
    run_with(&[XET_1_8], &on, &program, true).await
}

pub(crate) async fn a_repeat_that_has_lost_its_cookies_is_told_to_name_a_parent_or_another_title(
    on: &Deployment,
) -> Result<()> {
    const PROGRAM: &str = "\
import itertools
client = type(hub.utils.get_session())
send = client.send
def without_cookies(self, request, **options):
    request.headers.pop('cookie', None)
    return send(self, request, **options)
client.send = without_cookies
on, off, gone = lambda: Add('state.txt', b'on'), lambda: Add('state.txt', b'off'), lambda: Delete('state.txt')
titles = (f'Save {number}' for number in itertools.count())
retitled = lambda step: api.create_commit(id, [step], commit_message=next(titles))
with_parent = lambda step: api.create_commit(id, [step], commit_message='Save', parent_commit=api.repo_info(id).sha)
for step in on, gone, off:
    commit(step())
for way_out in retitled, with_parent:
    for step, state in (gone, None), (on, b'on'), (off, b'off'):
        try:
            commit(step())
        except hub.utils.HfHubHTTPError as error:
            assert 'another commit message' in str(error) and 'parent_commit' in str(error), error
        else:
            raise AssertionError(f'{state} was taken for new')
        way_out(step())
        assert state == (read('state.txt') if api.file_exists(id, 'state.txt') else None)
";
    run_in(&RETRYING, on, PROGRAM).await
}

#[tokio::test]
async fn a_repeat_on_purpose_is_made() -> Result<()> {
    const PROGRAM: &str = "\
for state in b'on', b'no', b'on', b'no', b'on':
    commit(Add('state.txt', state), Add('weights.bin', state * 2000))
    assert (read('state.txt'), read('weights.bin')) == (state, state * 2000)
for state in b'on', b'no', b'on':
    folder = pathlib.Path(tempfile.mkdtemp(dir=pathlib.Path.home()))
    (folder / 'model.bin').write_bytes(state * 3000)
    (folder / 'config.json').write_bytes(state)
    api.upload_folder(repo_id=id, folder_path=folder)
    assert (read('config.json'), read('model.bin')) == (state, state * 3000)
";
    run_in(&RETRYING, &Deployment::embedded().await?, PROGRAM).await
}

/// The later uploads announce the same path and size, and the last has got no further than that.
#[tokio::test]
async fn a_retry_is_not_excused_by_the_preupload_of_another_checkpoint() -> Result<()> {
    const PROGRAM: &str = "\
def meanwhile():
    commit(Add('00.bin', b'draft of 2'))
    api.preupload_lfs_files(id, [Add('00.bin', b'draft of 3')])
try:
    upload(1, meanwhile, suffix='bin')
except Exception as error:
    assert 'made already' in str(error), error
assert read('00.bin') == b'draft of 2', 'it was undone'
";
    run_in(&RETRYING, &Deployment::embedded().await?, &format!("{LOSSY_UPLOAD}{PROGRAM}")).await
}

pub(crate) async fn a_commit_with_one_new_file_is_no_repeat(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = "\
for step, state in enumerate([b'on', b'off', b'on']):
    commit(Add('state.txt', state), Add('step.txt', b'%d' % step))
    assert read('state.txt') == state
";
    run_in(&RETRYING, on, PROGRAM).await
}

pub(crate) async fn a_first_deletion_is_not_taken_for_a_repeat(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = "\
for path in 'first.txt', 'second.txt', 'third.txt':
    commit(Add(path, b'text'))
commit(Delete('third.txt'))
";
    run_in(&RETRYING, on, PROGRAM).await
}

pub(crate) async fn nor_is_the_upload_of_a_single_file(on: &Deployment) -> Result<()> {
    const PROGRAM: &str = "\
for state in b'on', b'off', b'on':
    api.upload_file(path_or_fileobj=state, path_in_repo='state.txt', repo_id=id)
";
    run_in(&RETRYING, on, PROGRAM).await
}

#[tokio::test]
async fn a_purged_file_that_is_uploaded_again_gets_one_new_commit() -> Result<()> {
    const PROGRAM: &str = "\
save = lambda: commit(Add('config.json', b'same'), Add('weights.bin', bytes(1000)))
first = save()
api.permanently_delete_lfs_files(id, api.list_lfs_files(id))
assert first != save() == save()
";
    run_in(&RETRYING, &Deployment::embedded().await?, PROGRAM).await
}

#[tokio::test]
async fn it_gets_one_although_a_commit_with_its_title_lands_before_its_bytes() -> Result<()> {
    const PROGRAM: &str = "\
folder = pathlib.Path(tempfile.mkdtemp(dir=pathlib.Path.home()))
(folder / 'weights.bin').write_bytes(bytes(1000))
save = lambda: api.upload_folder(repo_id=id, folder_path=folder, commit_message='Save').oid
save()
api.permanently_delete_lfs_files(id, api.list_lfs_files(id))
client, heads = type(hub.utils.get_session()), []
send = client.send
def commit_meanwhile(self, request, **options):
    answer = send(self, request, **options)
    if '/preupload/' in request.url.path:
        client.send = send
        other = f'import huggingface_hub as hub; hub.upload_file(path_or_fileobj=b\"1\", \
path_in_repo=\"log.txt\", repo_id={id!r}, commit_message=\"Save\")'
        subprocess.run([sys.executable, '-c', other], check=True)
        heads.append(api.repo_info(id).sha)
    return answer
client.send = commit_meanwhile
assert [save()] != heads and heads, 'readers of that commit will never see the file'
";
    run_in(&RETRYING, &Deployment::embedded().await?, PROGRAM).await
}
