"""An OTLP collector over HTTP, which logs each span."""
import asyncio
import collections
import json
import re
import time


def decode_message(content):
    """Returns the values of a protobuf message by field number."""
    fields, position = collections.defaultdict(list), 0

    def read_varint():
        nonlocal position
        value = shift = 0
        while True:
            value |= (content[position] & 0x7F) << shift
            position, shift = position + 1, shift + 7
            if content[position - 1] < 0x80:
                return value

    while position < len(content):
        number, wire_type = divmod(read_varint(), 8)
        if wire_type == 0:
            fields[number].append(read_varint())
        else:
            size = {1: 8, 5: 4}.get(wire_type) or read_varint()
            fields[number].append(content[position : position + size])
            position += size
    return fields


def list_spans(request):
    """Decodes an ExportTraceServiceRequest whose attributes are strings and integers."""
    for resource in decode_message(request)[1]:
        for scope in decode_message(resource)[2]:
            for span in map(decode_message, decode_message(scope)[2]):
                entry = {
                    name: b"".join(span[number]).hex() for name, number in (("trace", 1), ("id", 2), ("parent", 4))
                }
                for attribute in map(decode_message, span[9]):
                    value = decode_message(attribute[2][0])
                    entry[attribute[1][0].decode()] = value[3][0] if value[3] else b"".join(value[1]).decode()
                yield {"kind": "span", "name": span[5][0].decode(), "arrival": time.time(), **entry}


async def run_collector(directory, port):
    log = open(directory / "spans.jsonl", "w")

    async def read_body(reader):
        head = await reader.readuntil(b"\r\n\r\n")
        if length := re.search(rb"(?i)content-length: *(\d+)", head):
            return await reader.readexactly(int(length[1]))
        body = b""
        while chunk := (await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2))[:-2]:
            body += chunk
        return body

    async def handle_connection(reader, writer):
        try:
            while True:
                log.writelines(json.dumps(span) + "\n" for span in list_spans(await read_body(reader)))
                log.flush()
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/x-protobuf\r\nContent-Length: 0\r\n\r\n")
        except (OSError, EOFError):
            writer.close()

    await (await asyncio.start_server(handle_connection, "127.0.0.1", port)).serve_forever()
