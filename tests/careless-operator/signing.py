"""Signs entries for the base ledger as a venue's archives do. docs/reference/ledger-entries.md gives the bytes."""

import hashlib
import json
import subprocess
import tempfile
from pathlib import Path

MAGIC, SIGNATURE_BYTES = b"KEEL\3", 64
# What precedes the seed in an Ed25519 key in PKCS #8.
KEY_PREFIX = bytes.fromhex("302e020100300506032b657004220420")
# The first generation's entry with no header and no body, whose watermarks are those of an empty ledger.
EMPTY_ENTRY = MAGIC + bytes(SIGNATURE_BYTES + 16 + 1 + 43)


def signed_anew(entry: bytes, parent: bytes, plan: Path, corrections: int = 0) -> bytes:
    """The same entry as the child of `parent`, under the key of the venue that has this plan.json."""
    store_key = bytes.fromhex(json.loads(plan.read_text())["store_key"])
    contents = entry[len(MAGIC) + SIGNATURE_BYTES :]
    with tempfile.TemporaryDirectory() as folder:
        key, message = Path(folder, "key"), Path(folder, "message")
        key.write_bytes(KEY_PREFIX + hashlib.sha256(b"keelhaul ledger signing key" + store_key).digest())
        prefix = b"CORRECTED" + corrections.to_bytes(8, "little") if corrections else b""
        message.write_bytes(prefix + MAGIC + parent + contents)
        command = ["openssl", "pkeyutl", "-sign", "-rawin", "-keyform", "DER", "-inkey", key, "-in", message]
        return MAGIC + subprocess.run(command, capture_output=True, check=True).stdout + contents
