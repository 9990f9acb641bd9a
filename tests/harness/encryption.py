"""The formats of docs/using/encryption.md on OpenSSL, which shares no code with the program."""

import base64
import hashlib
import hmac
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from cryptography.hazmat.primitives.keywrap import aes_key_unwrap

BLOCK_SIZE = 4096


def unwrap_data_key(key_file: Path, tenant: str, wrapped_key: str) -> bytes:
    _, version, _, ciphertext = wrapped_key.split(":")
    keys = map(bytes.fromhex, key_file.read_text().split())
    (key,) = (key for key in keys if hashlib.sha256(key).hexdigest().startswith(version))
    return aes_key_unwrap(hmac.digest(key, tenant.encode(), "sha256"), base64.b64decode(ciphertext))


def decrypt_image(data_key: bytes, image: bytes) -> bytes:
    blocks = []
    for offset in range(0, len(image), BLOCK_SIZE):
        block = image[offset:offset + BLOCK_SIZE]
        tweak = (offset // 512).to_bytes(16, "little")
        decryptor = Cipher(algorithms.AES(data_key), modes.XTS(tweak)).decryptor()
        blocks.append(block if block == bytes(BLOCK_SIZE) else decryptor.update(block))
    return b"".join(blocks)
