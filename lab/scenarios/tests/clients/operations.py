"""A repository's whole life, as a model and as a dataset."""

import hashlib
import pathlib

from huggingface_hub import CommitOperationCopy as Copy
from huggingface_hub import CommitOperationDelete as Delete


def field(value, name):
    """Early releases give dictionaries where later ones give objects."""
    return value[name] if isinstance(value, dict) else getattr(value, name)


class Life:
    def __init__(self, kind):
        self.kind = kind
        self.id = f"{USER}/life"
        self.first, self.second = os.urandom(300_000), os.urandom(200_000)

    def call(self, function, *positional, **options):
        return function(self.id, *positional, repo_type=self.kind, **options)

    def commit(self, title, *operations, **options):
        return self.call(api.create_commit, list(operations), commit_message=title, **options).oid

    def read(self, path, **options):
        return self.call(read, path, **options)

    def paths(self, **options):
        return sorted(set(self.call(api.list_repo_files, **options)) - {".gitattributes"})

    def listed(self, **options):
        listing = api.list_models if self.kind == "model" else api.list_datasets
        return sorted(found.id for found in listing(author=USER, **options))

    def create(self):
        same(self.call(api.create_repo, private=True).repo_id, self.id)
        same(self.call(api.create_repo, private=True, exist_ok=True).repo_id, self.id)
        api.create_repo("open", repo_type=self.kind, private=False)
        same(self.listed(), [self.id, f"{USER}/open"])
        same(self.listed(token=False), [f"{USER}/open"])
        same(self.call(api.repo_info).private, True)
        same(self.paths(), [])

    def write(self):
        self.one = self.commit(
            "One",
            Add("README.md", b"---\nlicense: mit\n---\n# Life\n"),
            Add("config.json", b'{"step": 1}'),
            Add("weights/model.bin", on_disk(self.first)),
            Add("weights/deep/notes.txt", b"notes"),
        )
        self.two = self.commit(
            "Two",
            Add("config.json", b'{"step": 2}'),
            Add("weights/model.bin", on_disk(self.second)),
            Copy("weights/model.bin", "kept.bin", src_revision=self.one),
            parent_commit=self.one,
            commit_description="More words",
        )
        same(self.read("config.json"), b'{"step": 2}')
        same(self.read("weights/model.bin"), self.second)
        same(self.read("kept.bin"), self.first)
        same(self.read("config.json", revision=self.one), b'{"step": 1}')
        same(self.read("weights/model.bin", revision=self.one), self.first)

    def describe(self):
        history = self.call(api.list_repo_commits)
        same([commit.commit_id for commit in history[:2]], [self.two, self.one])
        same((history[0].title, history[0].message, history[0].authors), ("Two", "More words", [USER]))

        sha256 = hashlib.sha256(self.second).hexdigest()
        blob = hashlib.sha1(b'blob 11\0{"step": 2}').hexdigest()
        info = self.call(api.repo_info, files_metadata=True)
        siblings = {sibling.rfilename: sibling for sibling in info.siblings}
        same(info.sha, self.two)
        same(field(siblings["weights/model.bin"].lfs, "sha256"), sha256)
        same((siblings["config.json"].blob_id, siblings["config.json"].lfs), (blob, None))
        for path, etag, size in [("weights/model.bin", sha256, 200_000), ("config.json", blob, 11)]:
            head = hub.get_hf_file_metadata(self.call(hub.hf_hub_url, path))
            same((head.commit_hash, head.etag, head.size), (self.two, etag, size))

        prefix = "datasets/" if self.kind == "dataset" else ""
        same(hub.HfFileSystem().modified(f"{prefix}{self.id}/config.json"), history[0].created_at)

        if VERSION < (0, 25):
            found = self.call(api.list_files_info, ["weights"])
            same(sorted(file.rfilename for file in found), ["weights/deep/notes.txt", "weights/model.bin"])
            return
        folder = {entry.path: type(entry).__name__ for entry in self.call(api.list_repo_tree, "weights")}
        same(folder, {"weights/deep": "RepoFolder", "weights/model.bin": "RepoFile"})
        found = self.call(api.get_paths_info, ["kept.bin", "absent", "weights"])
        same(sorted(entry.path for entry in found), ["kept.bin", "weights"])
        same([self.call(api.file_exists, path) for path in ["kept.bin", "absent"]], [True, False])
        same([self.call(api.revision_exists, name) for name in ["main", "absent"]], [True, False])

    def branch_and_tag(self):
        self.call(api.create_branch, branch="try/this", revision=self.one)
        self.call(api.create_branch, branch="try/this", exist_ok=True)
        aside = self.commit("Aside", Add("aside.bin", on_disk(b"\0aside")), revision="try/this")
        self.call(api.create_tag, tag="v1.0", revision=self.one, tag_message="First")
        refs = self.call(api.list_repo_refs)
        same({ref.name: ref.target_commit for ref in refs.branches}, {"main": self.two, "try/this": aside})
        same({ref.name: ref.target_commit for ref in refs.tags}, {"v1.0": self.one})
        same(self.read("aside.bin", revision="try/this"), b"\0aside")
        same(self.read("weights/model.bin", revision="v1.0"), self.first)
        assert "aside.bin" not in self.paths()

        self.call(api.delete_branch, branch="try/this")
        self.call(api.delete_tag, tag="v1.0")
        refs = self.call(api.list_repo_refs)
        same(([ref.name for ref in refs.branches], refs.tags), (["main"], []))

    def remove_paths(self):
        self.commit("Three", Delete("weights/"), Delete("config.json"), parent_commit=self.two[:8])
        same(self.paths(), ["README.md", "kept.bin"])
        same(self.read("weights/deep/notes.txt", revision=self.two), b"notes")

    def move_folders(self):
        files = {f"part-{n}/{n}.json": str(n).encode() for n in range(12)} | {"big.bin": os.urandom(99_000)}
        uploads = [lambda **options: api.upload_folder(**options)]
        if hasattr(api, "upload_large_folder"):
            uploads.append(lambda **options: api.upload_large_folder(print_report=False, **options))
        for index, upload in enumerate(uploads):
            source = pathlib.Path(tempfile.mkdtemp(dir=os.environ["HOME"]))
            files["big.bin"] += bytes([index])
            for path, content in files.items():
                (source / path).parent.mkdir(exist_ok=True)
                (source / path).write_bytes(content)
            upload(repo_id=self.id, repo_type=self.kind, folder_path=source)
            snapshot = pathlib.Path(self.call(hub.snapshot_download))
            same({path: (snapshot / path).read_bytes() for path in files}, files)

    def purge(self):
        sha256 = hashlib.sha256(self.first).hexdigest()
        stored = {file.file_oid: file for file in self.call(api.list_lfs_files)}
        same(stored[sha256].size, len(self.first))
        assert stored[sha256].filename in ("kept.bin", "weights/model.bin"), stored[sha256]
        if not arguments["can_purge"]:
            return
        self.call(api.permanently_delete_lfs_files, [stored.pop(sha256)])
        same({file.file_oid for file in self.call(api.list_lfs_files)}, set(stored))
        for path, revision in [("kept.bin", "main"), ("weights/model.bin", self.one)]:
            with raises(EntryNotFoundError):
                self.read(path, revision=revision)
        same(self.read("weights/model.bin", revision=self.two), self.second)
        self.commit("Again", Add("again.bin", on_disk(self.first)))
        same(self.read("again.bin"), self.first)

    def share(self):
        shared = f"{USER}/open"
        api.create_commit(shared, [Add("a.bin", on_disk(self.second))], commit_message="A", repo_type=self.kind)
        same(read(shared, "a.bin", repo_type=self.kind, token=False), self.second)
        with raises(RepositoryNotFoundError):
            self.read("README.md", token=False)

    def delete(self):
        self.call(api.delete_repo)
        same(self.listed(), [f"{USER}/open"])
        with raises(RepositoryNotFoundError):
            self.call(api.repo_info)
        self.call(api.create_repo)
        same(self.paths(), [])
        with raises(RevisionNotFoundError):
            self.read("config.json", revision=self.two)


same(api.whoami()["name"], USER)
for kind in ["model", "dataset"]:
    life = Life(kind)
    life.create()
    life.write()
    life.describe()
    life.branch_and_tag()
    life.remove_paths()
    life.move_folders()
    if hasattr(api, "list_lfs_files"):
        life.purge()
    life.share()
    life.delete()
