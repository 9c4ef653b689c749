#!/usr/bin/env python3
"""A `read` token can compute page tokens. Each one with a negative partition takes a part of the node's budget for good.

Steps, on one node with the default heap:
1. A token with the scope `read` gets `cluster_id` from GET /v1/cluster. The key of a page token is derived from it alone.
2. It requests GET /v1/failures up to 20,000 times, one at a time, with a page token of partition -2 and a key of 11,000 bytes.
3. 15 s later, with no request in flight, the root token appends an event of 20 kB.

Expected: the append gets 200.
Without the trigger, the page token has partition 11.
"""
import http.client
import json
import subprocess
import time

import access_support
from access_support import support

SOURCE = """
import dev.surety.protocol.*;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import javax.crypto.Cipher;
import javax.crypto.spec.*;

public class PageTokenEncoder {
  public static void main(String[] arguments) throws Exception {
    String query = PartitionRequest.newBuilder().setListFailures(ListFailuresRequest.newBuilder().setLimit(1)).toString();
    byte[] key = MessageDigest.getInstance("SHA-256").digest(String.join("\\n", arguments[0], query, "").getBytes());
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"), new GCMParameterSpec(128, new byte[12]));
    byte[] encrypted = cipher.doFinal(ByteBuffer.allocate(11_004).putInt(Integer.parseInt(arguments[1])).array());
    System.out.print(Base64.getUrlEncoder().withoutPadding().encodeToString(
        ByteBuffer.allocate(12 + encrypted.length).put(new byte[12]).put(encrypted).array()));
  }
}
"""

with support.create_deployment() as deployment:
    access_support.start_nodes(deployment)
    token = access_support.create_token(deployment, "viewer", ["read"])
    cluster_id = json.loads(access_support.send_request("GET", "/v1/cluster", token)[1])["cluster_id"]
    page_token = subprocess.check_output(
        [
            support.find_java_tool("java"),
            "-cp",
            f"{deployment.compile_class(SOURCE)}:{support.get_class_path()}",
            "PageTokenEncoder",
            cluster_id,
            "-2" if access_support.HAS_TRIGGER else "11",
        ],
        text=True,
        stderr=subprocess.DEVNULL,
    )
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=30)
    deadline = time.monotonic() + 110
    request_count, status = 0, 0
    while request_count < 20_000 and status != 429 and time.monotonic() < deadline:
        connection.request("GET", f"/v1/failures?page_token={page_token}", headers={"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        response.read()
        request_count, status = request_count + 1, response.status
    connection.close()
    time.sleep(15)
    status, body = access_support.send_request(
        "POST", "/v1/streams/project-1/events", deployment.token, {"id": "1", "type": "t", "data": "x" * 20_000}
    )
    is_ready = support.is_ready(deployment.nodes[0])
access_support.finish_check(
    status == 200,
    "the append gets 200",
    f"{status} {json.loads(body).get('detail', '') if status else ''} after {request_count} listings, ready: {is_ready}",
)
