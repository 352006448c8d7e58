from huggingface_hub import CommitOperationCopy as Copy

source, fork, other = f"{USER}/source", f"{USER}/fork", f"{USER}/other"
weights = os.urandom(1 << 20)
api.create_repo(source, private=True)
files = [Add("weights.bin", on_disk(weights)), Add("config.json", b"{}")]
commit = api.create_commit(source, files, commit_message="A").oid

same(api.duplicate_repo(source, fork).repo_id, fork)
same(api.duplicate_repo(source, fork, exist_ok=True).repo_id, fork)
api.create_repo(other, repo_type="dataset")
copies = [Copy(path, f"from/{path}", src_repo_id=source, src_repo_type="model") for path in ["weights.bin", "config.json"]]
api.create_commit(other, copies, commit_message="B", repo_type="dataset")
api.delete_repo(source)

same(read(fork, "weights.bin", revision=commit), weights)
same(read(other, "from/weights.bin", repo_type="dataset"), weights)
same(read(other, "from/config.json", repo_type="dataset"), b"{}")

with raises(RepositoryNotFoundError):
    api.auth_check(fork, token=False)
api.update_repo_settings(fork, private=False)
same(read(fork, "weights.bin", token=False), weights)
with raises(status=400, saying="gated"):
    api.update_repo_settings(fork, gated="manual")
with raises(status=400, saying="pull requests"):
    api.upload_file(path_or_fileobj=b"x", path_in_repo="x", repo_id=fork, create_pr=True)
