"""A SeaweedFS process on loopback with one bucket. The nodes sign their requests, and the recorder is anonymous."""
import json
import subprocess
import time
import urllib.parse
import urllib.request
from xml.etree import ElementTree

from recording.client import PROGRESS_TIMEOUT_S

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# With these, the nodes' S3 client asks no metadata service for credentials.
NODE_VARIABLES = {"AWS_ACCESS_KEY_ID": "audit", "AWS_SECRET_ACCESS_KEY": "audit", "AWS_EC2_METADATA_DISABLED": "true"}
IDENTITIES = [
    {"name": "nodes", "actions": ["Admin"], "credentials": [{"accessKey": "audit", "secretKey": "audit"}]},
    {"name": "anonymous", "actions": ["Admin"]},
]


class S3Server:
    def __init__(self, executable, directory, first_port):
        directory.mkdir()
        (directory / "s3.json").write_text(json.dumps({"identities": IDENTITIES}))
        self.endpoint = f"http://127.0.0.1:{first_port}"
        self.archive_url = f"s3://archive/audit?region=us-east-1&endpoint={self.endpoint}"
        command = [
            *(executable, "server", f"-dir={directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"),
            *("-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0"),
            *(f"-filer.localSocket={directory}/filer.sock", "-s3", f"-s3.localSocket={directory}/s3.sock"),
            *("-s3.port.iceberg=0", f"-s3.config={directory}/s3.json"),
        ]
        for index, service in enumerate(("s3", "master", "volume", "filer")):
            command += [
                f"-{service}.port={first_port + 2 * index}",
                f"-{service}.port.grpc={first_port + 2 * index + 1}",
            ]
        with open(directory / "server.log", "wb") as log:
            environment = {"HOME": str(directory), "AWS_EC2_METADATA_DISABLED": "true"}
            self.process = subprocess.Popen(command, cwd=directory, env=environment, stdout=log, stderr=log)

    def send_request(self, method, path, body=None):
        request = urllib.request.Request(f"{self.endpoint}/archive{path}", body, method=method)
        with OPENER.open(request, timeout=PROGRESS_TIMEOUT_S) as response:
            return response.read()

    def create_bucket(self):
        deadline = time.monotonic() + PROGRESS_TIMEOUT_S
        while True:
            try:
                return self.send_request("PUT", "")
            except OSError:
                if time.monotonic() > deadline or self.process.poll() is not None:
                    raise
                time.sleep(0.3)

    def read_objects(self):
        """Yields the key and the content of each object."""
        query = {"list-type": 2}
        while query.get("continuation-token", True):
            page = ElementTree.fromstring(self.send_request("GET", f"?{urllib.parse.urlencode(query)}"))
            for key in page.iterfind("{*}Contents/{*}Key"):
                yield key.text, self.send_request("GET", f"/{urllib.parse.quote(key.text)}")
            query["continuation-token"] = page.findtext("{*}NextContinuationToken")
