"""Files that any process can make again from a short recipe, so that a record need not hold their bytes."""
import functools
import hashlib
import random

FEW_VALUES = bytes(0x3C + b % 4 for b in range(256))


def digest(data):
    return hashlib.sha256(data).hexdigest()


@functools.lru_cache(12)
def base(family, size):
    data = bytearray(random.Random(family).randbytes(size))
    data[1::2] = bytes(data[1::2]).translate(FEW_VALUES)  # compressible, as 16-bit weights are
    return bytes(data)


def make(recipe):
    """[TEXT] is that text, and [TEXT, "large"] the same as a large file.

    [FAMILY, VERSION, SIZE] is the family's bytes with a new end and a stretch that shifts what follows.
    """
    if len(recipe) < 3:
        return recipe[0].encode()
    family, version, size = recipe
    rng, data = random.Random(f"{family}/{version}"), base(family, size)
    at = rng.randrange(size)
    data = rng.randbytes(8) * (rng.random() < .5) + data[:at] + rng.randbytes(min(size // 10, 30_000)) + data[at:]
    return data[:size - 16] + rng.randbytes(16)


def etag(recipe, data):
    """What the hub calls this version: git's id for inline text, and the SHA-256 for the rest."""
    return hashlib.sha1(b"blob %d\0" % len(data) + data).hexdigest() if len(recipe) == 1 else digest(data)
