"""s3:// locations and temporary credentials, which MinIO issues and a mock on loopback serves."""

import contextlib
import http.server
import json
import threading
import urllib.parse
from pathlib import Path

import pytest

from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import Cluster, fetch_url, wait_until

SIZE_OPTIONS = ("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256")
ROLE_ARN = "arn:aws:iam::1:role/pages"
ROLE_PATH = "/latest/meta-data/iam/security-credentials/"


class RevokingProxy(HttpProxy):
    def __init__(self, target_address):
        self.revoked_tokens = set()
        super().__init__(target_address)

    def refuse_request(self, headers):
        if headers["x-amz-security-token"] in self.revoked_tokens:
            return 400, b"<Error><Code>ExpiredToken</Code></Error>"
        return None


class CredentialHandler(http.server.BaseHTTPRequestHandler):
    def create_response(self, form):
        service = self.server
        fields = service.credentials
        if self.path == "/":
            token = form["WebIdentityToken"]
            if (token, form["RoleArn"]) != (service.token, ROLE_ARN):
                error = f"<Code>InvalidIdentityToken</Code><Message>{token} is invalid</Message>"
                return 400, f"<ErrorResponse><Error>{error}</Error></ErrorResponse>"
            body = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
            for name in ("Credentials", f"{form['Action']}Result", f"{form['Action']}Response"):
                body = f"<{name}>{body}</{name}>"
            return 200, body
        if (self.command, self.path) == ("PUT", "/latest/api/token"):
            return 200, service.token
        header_name = "Authorization" if self.path == "/container" else "X-aws-ec2-metadata-token"
        if self.headers[header_name] != service.token:
            return 401, ""
        if self.path == ROLE_PATH:
            return 200, service.role_listing
        assert self.path in ("/container", f"{ROLE_PATH}pages")
        document = dict(fields)
        document["Token"] = document.pop("SessionToken")
        return 200, json.dumps(document)

    def send_reply(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        status, text = self.create_response(dict(urllib.parse.parse_qsl(body)))
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    do_GET = do_PUT = do_POST = send_reply  # noqa: N815

    def log_message(self, *_):
        pass


class CredentialService(http.server.ThreadingHTTPServer):
    """Offers the same credentials through a file, STS, and the container and instance protocols."""

    request_queue_size = 128

    def __init__(self, minio, directory):
        super().__init__(("127.0.0.1", 0), CredentialHandler)
        self._minio = minio
        self.token_path = directory / "identity-token"
        self.profile_path = directory / "aws-credentials"
        self.role_listing = "pages"
        self.secrets = []
        self.rotate_credentials()
        url = f"http://127.0.0.1:{self.server_port}"
        self.environments = {
            "file": {"AWS_SHARED_CREDENTIALS_FILE": str(self.profile_path), "AWS_PROFILE": "pages"},
            "web_identity": {
                "AWS_WEB_IDENTITY_TOKEN_FILE": str(self.token_path),
                "AWS_ROLE_ARN": ROLE_ARN,
                "AWS_ENDPOINT_URL_STS": url,
            },
            "container": {
                "AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{url}/container",
                "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(self.token_path),
            },
            "instance": {"AWS_EC2_METADATA_SERVICE_ENDPOINT": f"{url}/"},
        }
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def rotate_credentials(self):
        self.credentials = fields = self._minio.assume_role()
        self.token = f"identity+token/{len(self.secrets)}"
        self.secrets += [self.token, fields["SecretAccessKey"], fields["SessionToken"]]
        self.token_path.write_text(f"{self.token}\n")
        lines = [
            "\ufeff# Rotated by an agent.",
            "[default]",
            "aws_access_key_id=other",
            "[pages]",
            f"aws_access_key_id = {fields['AccessKeyId']}",
            f"aws_secret_access_key = {fields['SecretAccessKey']}",
            f"AWS_SESSION_TOKEN = {fields['SessionToken']}",
        ]
        self.profile_path.write_text("\r\n".join(lines), encoding="utf-8")

    def close(self):
        self.shutdown()
        self.server_close()


@pytest.fixture
def service(minio, tmp_path):
    with contextlib.closing(CredentialService(minio, tmp_path)) as result:
        yield result


@pytest.fixture
def new_cluster(tmp_path_factory):
    """A cluster that has not started, and inherits no AWS variable."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        variables = cluster.environment.items()
        cluster.environment = {name: value for name, value in variables if "AWS_" not in name}
        yield cluster


def read_outputs(cluster):
    texts = [(cluster.directory / "cluster.json").read_text()]
    for node in cluster.list_nodes():
        texts += [Path(f"/proc/{node.pid}/cmdline").read_text(), fetch_url(node.metrics_url)]
        texts.append(Path(node.log_file).read_text())
    return "".join(texts)


@pytest.mark.parametrize("source", ["file", "web_identity", "container", "instance"])
def test_revoked_credentials_are_replaced(minio, service, new_cluster, load_database, source):
    cluster = new_cluster
    with contextlib.closing(RevokingProxy(minio.address)) as proxy:
        cluster.environment |= service.environments[source]
        cluster.environment["AWS_ENDPOINT_URL_S3"] = f"http://{proxy.address}/"
        cluster.start("--object-store=s3://pages/eu/1", *SIZE_OPTIONS)
        load_database(cluster)
        old_token = service.credentials["SessionToken"]
        service.rotate_credentials()
        proxy.revoked_tokens.add(old_token)
        cluster.run("database", "create", "second", "--shards=1")
        cluster.run("shard", "split", "db", "--shard=1")
        wait_until(lambda: minio.find_paths("eu/1/**/*.layer"), "the parent has flushed")
        cluster.verify_database("db")
        outputs = read_outputs(cluster)
        cluster.stop()
    assert "service_without_tls" in outputs
    assert [secret for secret in service.secrets if secret in outputs] == []


def test_session_token_of_the_environment_is_sent(minio, new_cluster):
    fields = minio.assume_role()
    new_cluster.environment |= {
        "AWS_ACCESS_KEY_ID": fields["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": fields["SecretAccessKey"],
        "AWS_SESSION_TOKEN": fields["SessionToken"],
        "AWS_ENDPOINT_URL": f"http://{minio.address}",
    }
    new_cluster.start("--object-store=s3://pages", *SIZE_OPTIONS)
    new_cluster.run("database", "create", "db", "--shards=1")
    assert minio.find_paths("metadata/markers/*")


def test_failing_source_is_an_outage_for_a_known_node(minio, service, new_cluster, load_database):
    cluster = new_cluster
    cluster.environment |= service.environments["web_identity"]
    cluster.start(f"--object-store={minio.bucket_url}", *SIZE_OPTIONS)
    load_database(cluster)
    service.token_path.write_text("foreign-secret")
    cluster.restart_node("shard-1")
    log_path = Path(cluster.get_node("shard-1").log_file)
    wait_until(lambda: "InvalidIdentityToken" in log_path.read_text(), "the node logs the cause")
    service.rotate_credentials()
    cluster.run("shard", "split", "db", "--shard=1")
    wait_until(lambda: minio.find_paths("**/*.layer"), "the parent has flushed")
    cluster.verify_database("db")
    assert "foreign-secret" not in read_outputs(cluster)


def test_credentials_in_place_of_the_role_name_are_not_logged(minio, service, new_cluster):
    cluster = new_cluster
    cluster.environment |= service.environments["instance"]
    cluster.start(f"--object-store={minio.bucket_url}", *SIZE_OPTIONS)
    service.role_listing = json.dumps(service.credentials)
    cluster.restart_node("shard-1")
    log_path = Path(cluster.get_node("shard-1").log_file)
    wait_until(lambda: "is not a role name" in log_path.read_text(), "the node logs the cause")
    assert service.credentials["SecretAccessKey"] not in read_outputs(cluster)


def test_incomplete_settings_are_refused(minio, new_cluster, tmp_path):
    endpoint = {"AWS_ENDPOINT_URL_S3": f"http://{minio.address}"}
    token_file = {"AWS_WEB_IDENTITY_TOKEN_FILE": str(tmp_path / "missing")}
    (tmp_path / "profiles").write_text("[default]\ntest-secret\n")
    cases = [
        (CREDENTIALS, "AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL must be set"),
        (CREDENTIALS | {"AWS_ENDPOINT_URL_S3": minio.bucket_url}, "without a path"),
        (CREDENTIALS | {"AWS_ENDPOINT_URL_S3": minio.address}, "needs the scheme"),
        (endpoint, "S3 needs credentials"),
        (endpoint | {"AWS_SECRET_ACCESS_KEY": "test-secret"}, "must be set together"),
        (endpoint | CREDENTIALS | {"AWS_SESSION_TOKEN": "test-secret\r"}, "control character"),
        (endpoint | token_file, "needs AWS_ROLE_ARN"),
        (endpoint | token_file | {"AWS_ROLE_ARN": ROLE_ARN}, "AWS_ENDPOINT_URL_STS or"),
        (endpoint | {"AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "missing")}, "No such file"),
        (endpoint | {"AWS_SHARED_CREDENTIALS_FILE": str(tmp_path / "profiles")}, "profiles:2: "),
    ]
    new_cluster.start("--plaintext", *SIZE_OPTIONS)
    arguments = ["--name=new", "--plaintext", f"--etcd={new_cluster.get_node('etcd-1').address}"]
    arguments += ["--object-store=s3://pages", f"--data-directory={tmp_path}/new"]
    base_environment = new_cluster.environment
    for environment, expected_text in cases:
        new_cluster.environment = base_environment | environment
        result = new_cluster.run("controller", *arguments, check=False)
        assert result.returncode != 0
        assert expected_text in result.stderr.decode()
        assert b"test-secret" not in result.stderr
