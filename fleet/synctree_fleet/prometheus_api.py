"""Queries the HTTP API of Prometheus."""

import http.client
import json
import urllib.error
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from .classes import Table
from .files import InputError

QUERY_TIMEOUT_S = 30

Labels = dict[str, str]
Vector = list[tuple[Labels, float]]


class PrometheusClient:
    def __init__(self, url: str, timeout_s: float = QUERY_TIMEOUT_S) -> None:
        if not url.startswith(("http://", "https://")):
            raise InputError(f"--prometheus must start with http:// or https://, got {url!r}")
        self.url, self.timeout_s = url.rstrip("/"), timeout_s

    def fetch_result(self, endpoint: str, **parameters: object) -> list[Table]:
        url, body = f"{self.url}/api/v1/{endpoint}", urllib.parse.urlencode(parameters).encode()
        try:
            with urllib.request.urlopen(url, body, self.timeout_s) as response:
                return json.load(response)["data"]["result"]
        except urllib.error.HTTPError as error:
            cause = f"{error}: {error.read(300).decode(errors='replace').strip()}"
        except (OSError, ValueError, KeyError, http.client.HTTPException) as error:
            cause = str(getattr(error, "reason", error))
        raise InputError(f"cannot query Prometheus at {self.url}: {cause}")

    def query_vector(self, expression: str, time_s: float) -> Vector:
        result = self.fetch_result("query", query=expression, time=time_s)
        return [(series["metric"], float(series["value"][1])) for series in result]

    def query_vectors(self, expressions: dict[str, str], time_s: float) -> dict[str, Vector]:
        """Evaluates the expressions in parallel, at one time."""
        with ThreadPoolExecutor(len(expressions)) as executor:
            vectors = executor.map(
                lambda expression: self.query_vector(expression, time_s), expressions.values()
            )
            return dict(zip(expressions, vectors))

    def query_points(
        self, expression: str, start_s: float, end_s: float, step_s: float
    ) -> list[tuple[float, float]]:
        """Returns the times and values of an expression that has at most one series."""
        result = self.fetch_result(
            "query_range", query=expression, start=start_s, end=end_s, step=step_s
        )
        return [(time_s, float(value)) for series in result for time_s, value in series["values"]]
