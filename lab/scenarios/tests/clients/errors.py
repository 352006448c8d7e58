"""Each mistake raises the exception that programs catch, says why, and changes nothing."""

from huggingface_hub import CommitOperationDelete as Delete

repository = api.create_repo("errors", private=True).repo_id


def commit(*operations, **options):
    return api.create_commit(repository, list(operations), commit_message="Try", **options).oid


stale = commit(Add("a.txt", b"1"))
head = commit(Add("a.txt", b"2"), Add("folder/b.txt", b"3"))
api.create_tag(repository, tag="v1")

with raises(RepositoryNotFoundError):
    read(f"{USER}/absent", "a.txt")
with raises(RepositoryNotFoundError):
    api.create_commit(f"{USER}/absent", [Add("a.txt", b"1")], commit_message="Try")
with raises(RevisionNotFoundError):
    read(repository, "a.txt", revision="absent")
with raises(RevisionNotFoundError):
    commit(Add("a.txt", b"4"), revision="absent")
with raises(EntryNotFoundError):
    read(repository, "absent.txt")
with raises(EntryNotFoundError):
    read(repository, "folder")
with raises(status=404, saying="absent.txt"):
    commit(Add("a.txt", b"4"), Delete("absent.txt"))
with raises(status=412):
    commit(Add("a.txt", b"4"), parent_commit=stale)
with raises(status=409):
    api.create_repo("errors")
with raises(status=409):
    api.create_branch(repository, branch="main")
with raises(status=409):
    api.create_tag(repository, tag="v1", revision=stale)
with raises(status=403):
    api.create_repo("someone-else/errors")
with raises(Exception, saying="token"):
    api.whoami(token="hf_not_a_token")

# The client checks paths itself, but only as it builds the operation.
climbing = Add("a.txt", b"4")
climbing.path_in_repo = "folder/../../a.txt"
with raises(Exception, saying="folder/../../a.txt"):
    commit(climbing)

# A false SHA-256 is only a claim, in either protocol.
lying = Add("lie.bin", on_disk(os.urandom(100_000)))
lying.upload_info.sha256 = os.urandom(32)
with raises(Exception):
    commit(lying)

same(api.repo_info(repository).sha, head)
same(read(repository, "a.txt", revision="v1"), b"2")
