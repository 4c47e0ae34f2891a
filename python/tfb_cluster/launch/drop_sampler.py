"""Records what `tfb status`, `tfb diagnose` and the metrics say about drops during a run."""

import asyncio
import json
import re
import time
from contextlib import closing
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

from tfb_cluster.launch.operator_client import OperatorClient

_TIMEOUT_S = 1
# The series that the alert TfbFramesDropped fires for.
_DROP_SERIES = re.compile(r'tfb_last_drop_age_seconds{.*outcome="(.*)",responsible="(.*)"} (.*)')
_ACTIVE_DROP_S = 2.0


def _fetch_metrics(address: str) -> str | None:
    try:
        with closing(HTTPConnection(address, timeout=_TIMEOUT_S)) as connection:
            connection.request("GET", "/metrics")
            return connection.getresponse().read().decode()
    except (OSError, HTTPException):
        return None


class DropSampler:
    def __init__(self, operator: OperatorClient, sample_file: Path) -> None:
        self._operator = operator
        self._sample_file = sample_file
        self._metrics_addresses: dict[str, str] = {}

    async def sample_status(self) -> dict[str, Any] | None:
        """Returns the status. The other two sources are asked only if it shows drops."""
        status = await self._operator.get_status()
        if status is None or status["answered_by"] != status["leader"]:
            return status
        self._write_sample("status", status, status["active_drops"])
        if status["active_drops"]:
            await self._sample_diagnosis(status)
            await self._sample_metrics(status)
        return status

    async def _sample_diagnosis(self, status: dict[str, Any]) -> None:
        arguments = self._operator.build_arguments("diagnose", "--json", "--timeout", _TIMEOUT_S)
        result = await self._operator.children.run_command(*arguments)
        if result.exit_code == 0:
            drops = [
                {
                    "reason": finding["cause"],
                    "nodes": [n["name"] for n in finding["cost_by_node"] if n["drop_count"] > 0],
                }
                for finding in json.loads(result.stdout)["findings"]
                if finding["is_active"] and finding["drop_count"] > 0
            ]
            self._write_sample("diagnose", status, drops)

    async def _sample_metrics(self, status: dict[str, Any]) -> None:
        if not self._metrics_addresses:
            targets = json.loads(await self._operator.run_command("config", "targets"))
            self._metrics_addresses = {
                entry["labels"]["node"]: entry["targets"][0] for entry in targets
            }
        page = await asyncio.to_thread(_fetch_metrics, self._metrics_addresses[status["leader"]])
        if page is not None:
            drops = [
                {"reason": reason, "nodes": [node] if node else []}
                for reason, node, age_s in _DROP_SERIES.findall(page)
                if float(age_s) < _ACTIVE_DROP_S
            ]
            self._write_sample("metrics", status, drops)

    def _write_sample(self, source: str, status: dict[str, Any], drops: list[Any]) -> None:
        sample = {
            "source": source,
            "unix_time_us": time.time_ns() // 1000,
            "ledger_record_count": status["ledger_record_count"],
            "active_drops": drops,
        }
        with self._sample_file.open("a") as output:
            output.write(json.dumps(sample) + "\n")
