"""What the Python scenarios share. It follows the prelude that defines `hub` and `api`."""

import contextlib
import os
import tempfile

from huggingface_hub import CommitOperationAdd as Add
from huggingface_hub.utils import (
    EntryNotFoundError,
    HfHubHTTPError,
    RepositoryNotFoundError,
    RevisionNotFoundError,
)

VERSION = tuple(int(part) for part in hub.__version__.split(".")[:2])
USER = arguments["user"]


def same(got, expected):
    assert got == expected, f"got {got!r:.300}, not {expected!r:.300}"


@contextlib.contextmanager
def raises(kind=HfHubHTTPError, status=None, saying=""):
    try:
        yield
    except kind as error:
        assert status is None or error.response.status_code == status, error
        assert saying in str(error), error
    else:
        raise AssertionError(f"{kind.__name__} was not raised")


def read(repository, path, **options):
    """Downloads with an empty cache, because a full one hides failures."""
    with tempfile.TemporaryDirectory() as cache:
        with open(hub.hf_hub_download(repository, path, cache_dir=cache, **options), "rb") as file:
            return file.read()


def on_disk(content):
    """Only files on disk go through hf_xet in every release."""
    with tempfile.NamedTemporaryFile(dir=os.environ["HOME"], delete=False) as file:
        file.write(content)
    return file.name

