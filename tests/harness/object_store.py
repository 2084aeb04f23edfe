"""An S3-compatible store on loopback, and a proxy that injects faults into its requests."""

import http.client
import http.server
import itertools
import json
import os
import socket
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

import psycopg
import pyarrow.fs  # type: ignore[import-untyped]
from psycopg.rows import TupleRow

from harness.paths import REPOSITORY_DIRECTORY
from harness.ports import PortReservation
from harness.waiting import wait_until

HOST = "127.0.0.1"
ACCESS_KEY_ID = "TESTACCESSKEY1234567"
SECRET_ACCESS_KEY = "test/secret+key0123456789abcdefghijklmno"
BUCKET = "lake"

server_numbers = itertools.count()


def isolate_aws_environment() -> None:
    """Keeps a developer's keys from the servers, and pyarrow from instance metadata."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(
        AWS_EC2_METADATA_DISABLED="true",
        AWS_CONFIG_FILE=os.devnull,
        AWS_SHARED_CREDENTIALS_FILE=os.devnull,
    )


def get_store_environment(endpoint: str) -> dict[str, str]:
    return {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
        "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
    }


def create_server(connection: psycopg.Connection[TupleRow], endpoint: str) -> str:
    """Creates a foreign server with a user mapping for all roles, and returns its name."""
    name = f"store_{next(server_numbers)}"
    connection.execute(
        f"""CREATE SERVER {name} FOREIGN DATA WRAPPER mpp_s3 OPTIONS (endpoint '{endpoint}');
        CREATE USER MAPPING FOR PUBLIC SERVER {name} OPTIONS (
            access_key_id '{ACCESS_KEY_ID}', secret_access_key '{SECRET_ACCESS_KEY}')"""
    )
    return name


class ObjectStore:
    """SeaweedFS with one bucket. It binds only to loopback, and sends no telemetry."""

    def __init__(self, directory: Path) -> None:
        self._ports = PortReservation(8)
        self._prefix_numbers = itertools.count()
        self.port = self._ports.first_port
        self.endpoint = f"http://{HOST}:{self.port}"
        keys = {"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}
        identity = {"name": "test", "credentials": [keys], "actions": ["Admin"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        options: dict[str, object] = {
            "dir": directory,
            "ip": HOST,
            "ip.bind": HOST,
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 1024,
            "volume.max": 100,
            "volume.minFreeSpace": "10MiB",
            "filer.localSocket": "filer.sock",
            "s3": "true",
            "s3.config": directory / "s3.json",
            "s3.ip.bind": HOST,
            "s3.localSocket": "s3.sock",
            "s3.port.iceberg": 0,
        }
        for index, service in enumerate(("s3", "master", "volume", "filer")):
            options[f"{service}.port"] = self.port + 2 * index
            options[f"{service}.port.grpc"] = self.port + 2 * index + 1
        with (directory / "weed.log").open("wb") as log:
            self._process = subprocess.Popen(
                [
                    REPOSITORY_DIRECTORY / ".env/bin/weed",
                    "-logtostderr=true",
                    "server",
                    *(f"-{name}={value}" for name, value in options.items()),
                ],
                cwd=directory,
                env={"HOME": str(directory), "GOMAXPROCS": "4"},
                stdout=log,
                stderr=log,
            )
        self.files = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY_ID,
            secret_key=SECRET_ACCESS_KEY,
            region="us-east-1",
            endpoint_override=self.endpoint,
            allow_bucket_creation=True,
            allow_delayed_open=True,
            request_timeout=60,
        )

    def wait_until_ready(self) -> None:
        def write_first_object() -> bool:
            assert self._process.poll() is None, "SeaweedFS has exited; see weed.log"
            socket.create_connection((HOST, self.port)).close()
            self.files.create_dir(BUCKET)
            self.write_object(f"s3://{BUCKET}/ready", b"ready")
            return True

        wait_until(write_first_object, ignored_errors=(OSError,))

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        for port in range(self.port + 1, self.port + 8, 2):
            for path in Path("/tmp").glob(f"seaweedfs-*-grpc-{port}.sock"):
                path.unlink()
        self._ports.release()

    def make_prefix(self) -> str:
        """Returns a URL, without a final slash, below which there is no object."""
        return f"s3://{BUCKET}/test{next(self._prefix_numbers)}"

    def write_object(self, url: str, content: bytes) -> None:
        with self.files.open_output_stream(url.removeprefix("s3://"), compression=None) as stream:
            stream.write(content)

    def read_object(self, url: str) -> bytes:
        with self.files.open_input_file(url.removeprefix("s3://")) as stream:
            return bytes(stream.read())

    def delete_object(self, url: str) -> None:
        self.files.delete_file(url.removeprefix("s3://"))

    def list_objects(self, url: str) -> dict[str, int]:
        """Returns the byte count of each object below `url`, by its URL."""
        selector = pyarrow.fs.FileSelector(url.removeprefix("s3://"), True, recursive=True)
        entries = self.files.get_file_info(selector)
        return {f"s3://{entry.path}": entry.size for entry in entries if entry.is_file}


class StoreProxy(http.server.ThreadingHTTPServer):
    """Calls `choose_fault(method, path)` before each request.

    That returns None to pass it on, "throttle" for status 503, "deny" for status 403, or "cut" to
    pass it on and break the connection within the response.
    """

    request_queue_size = 256

    def __init__(self, store: ObjectStore) -> None:
        super().__init__((HOST, 0), ProxyHandler)
        self.store_port = store.port
        self.endpoint = f"http://{HOST}:{self.server_port}"
        self.choose_fault: Callable[[str, str], str | None] = lambda method, path: None
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def close(self) -> None:
        self.shutdown()
        self.socket.close()

    def handle_error(self, request: object, client_address: object) -> None:
        """Clients that a test kills or cancels break their connections."""


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: StoreProxy

    def read_body(self) -> bytes:
        if self.headers.get("Transfer-Encoding") != "chunked":
            byte_count = int(self.headers.get("Content-Length", 0))
            if len(body := self.rfile.read(byte_count)) < byte_count:
                raise ConnectionError("the request is truncated")
            return body
        chunks = []
        while byte_count := int(self.rfile.readline(), 16):
            chunks.append(self.rfile.read(byte_count + 2)[:-2])
        self.rfile.readline()
        # The header is signed, so the upstream request has one chunk.
        body = b"".join(chunks)
        return (b"%x\r\n%b\r\n" % (len(body), body) if body else b"") + b"0\r\n\r\n"

    def forward_request(self) -> None:
        body = self.read_body()
        fault = self.server.choose_fault(self.command, self.path)
        if fault in ("throttle", "deny"):
            status, code = (503, "SlowDown") if fault == "throttle" else (403, "AccessDenied")
            content = f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()
            headers = [("Content-Length", str(len(content)))]
        else:
            upstream = http.client.HTTPConnection(HOST, self.server.store_port)
            upstream.request(self.command, self.path, body, dict(self.headers))
            response = upstream.getresponse()
            status, content = response.status, response.read()
            upstream.close()
            length = response.getheader("Content-Length", str(len(content)))
            framing = ("content-length", "transfer-encoding", "connection")
            headers = [item for item in response.getheaders() if item[0].lower() not in framing]
            headers.append(("Content-Length", length))
        if fault == "cut":
            self.close_connection = True
            content = content[: len(content) // 2]
            if not content:
                return
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request  # noqa: N815
