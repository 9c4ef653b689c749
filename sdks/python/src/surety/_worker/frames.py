"""The lengths and checksums around the messages of a connection."""

import struct

import google_crc32c

_LENGTH = struct.Struct(">I")
# The checksum field: its tag, the message's length again, and the CRC-32C of the rest.
_CHECKSUM = struct.Struct(">2sII")
_CHECKSUM_TAG = b"\xf9\x7f"
_MAX_MESSAGE_BYTES = 64 << 20


def encode_frame(message: bytes, has_checksum: bool) -> bytes:
    if not has_checksum:
        return _LENGTH.pack(len(message)) + message
    length = _CHECKSUM.size + len(message)
    return _LENGTH.pack(length) + _CHECKSUM.pack(_CHECKSUM_TAG, length, google_crc32c.value(message)) + message


class FrameReader:
    """Splits the bytes of a connection into messages, and verifies their checksums."""

    def __init__(self) -> None:
        self._buffer = bytearray()
        self._requires_checksum = False

    def add_chunk(self, chunk: bytes) -> list[bytes]:
        """Returns the messages that `chunk` completes. Raises ConnectionError if the bytes are damaged."""
        buffer = self._buffer
        buffer += chunk
        messages = []
        while len(buffer) >= _LENGTH.size:
            (length,) = _LENGTH.unpack_from(buffer)
            tag, repeated_length, checksum = b"", 0, 0
            if length >= _CHECKSUM.size and len(buffer) >= _LENGTH.size + _CHECKSUM.size:
                tag, repeated_length, checksum = _CHECKSUM.unpack_from(buffer, _LENGTH.size)
            has_checksum = tag == _CHECKSUM_TAG
            # A damaged length would otherwise make the reader wait, while heartbeats keep the connection open.
            if length > _MAX_MESSAGE_BYTES or (has_checksum and repeated_length != length):
                raise ConnectionError(f"a message has the invalid length {length}")
            end = _LENGTH.size + length
            if len(buffer) < end:
                break
            message = bytes(buffer[_LENGTH.size + has_checksum * _CHECKSUM.size : end])
            del buffer[:end]
            self._requires_checksum |= has_checksum
            if self._requires_checksum and not (has_checksum and checksum == google_crc32c.value(message)):
                raise ConnectionError("a message lacks its checksum, or does not match it")
            messages.append(message)
        return messages
