"""A client of a node's HTTP port that checks each reply of the admin API against openapi.yaml."""

import http.client
import json
import re
import urllib.parse
from dataclasses import dataclass, field
from typing import Any

import jsonschema
import yaml

from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster

SPECIFICATION = yaml.safe_load((REPOSITORY_DIRECTORY / "docs/openapi.yaml").read_text())


def resolve_reference(element: Any) -> Any:
    if "$ref" not in element:
        return element
    section, name = element["$ref"].split("/")[-2:]
    return SPECIFICATION["components"][section][name]


def validate_content(container: Any, document: Any) -> None:
    """container is a response or a request body of the specification."""
    schema = resolve_reference(container)["content"]["application/json"]["schema"]
    components = {"components": SPECIFICATION["components"]}
    jsonschema.Draft202012Validator(schema | components).validate(document)


def create_token(cluster: Cluster, scope: str, *options: str) -> str:
    return str(cluster.run_json("token", "create", f"--scope={scope}", *options)["token"])


@dataclass
class Reply:
    status: int
    headers: dict[str, str]
    text: str

    def parse_json(self) -> Any:
        return json.loads(self.text)


@dataclass
class HttpClient:
    address: str
    token: str | None = None
    succeeded_operation_ids: set[str] = field(default_factory=set)

    @classmethod
    def connect(cls, cluster: Cluster, node_name: str | None = None) -> "HttpClient":
        """Selects the active controller by default. The token has the scope cluster-admin."""
        node = cluster.get_node(node_name or cluster.find_active_controller())
        return cls(
            urllib.parse.urlsplit(node.metrics_url).netloc, create_token(cluster, "cluster-admin")
        )

    def send(self, method: str, target: str, body: str | None = None, **headers: str) -> Reply:
        defaults = {"Content-Type": "application/json"}
        if self.token:
            defaults["Authorization"] = f"Bearer {self.token}"
        overrides = {name.replace("_", "-"): value for name, value in headers.items()}
        connection = http.client.HTTPConnection(self.address, timeout=120)
        try:
            connection.request(method, target, body, defaults | overrides)
            response = connection.getresponse()
            return Reply(response.status, dict(response.headers), response.read().decode())
        finally:
            connection.close()

    def request(self, method: str, template: str, body: Any = None, **values: Any) -> Reply:
        """values fill the placeholders of template, and the others become query parameters."""
        operation = SPECIFICATION["paths"][template][method.lower()]
        names = {resolve_reference(item)["name"] for item in operation.get("parameters", [])}
        path = re.sub(
            r"{(\w+)}", lambda match: urllib.parse.quote(str(values[match[1]]), safe=""), template
        )
        query = {name: value for name, value in values.items() if f"{{{name}}}" not in template}
        target = f"{path}?{urllib.parse.urlencode(query)}" if query else path
        reply = self.send(method, target, json.dumps(body or {}) if method == "POST" else None)
        is_success = reply.status < 300
        response = operation["responses"][str(reply.status) if is_success else "default"]
        validate_content(response, reply.parse_json())
        if is_success:
            assert set(values) <= names, f"{set(values) - names} is not specified"
            if method == "POST":
                validate_content(operation["requestBody"], body or {})
            self.succeeded_operation_ids.add(operation["operationId"])
        return reply

    def call(self, method: str, template: str, body: Any = None, **values: Any) -> Any:
        """As request, but requires success and returns the document."""
        reply = self.request(method, template, body, **values)
        assert reply.status < 300, reply
        return reply.parse_json()
