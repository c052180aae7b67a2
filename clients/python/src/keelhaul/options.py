"""How a client is made, whether it blocks or not."""

import json
import os
from abc import ABC, abstractmethod
from collections.abc import Sequence
from pathlib import Path
from typing import Any, TypeVar

TIMEOUT_SECONDS = 10.0

AnyClient = TypeVar("AnyClient", bound="BaseClient")


class BaseClient(ABC):
    def __init__(
        self,
        gateways: Sequence[str],
        key: str,
        *,
        ca: str | None = None,
        timeout: float = TIMEOUT_SECONDS,
        retry_refusals: bool = True,
    ) -> None:
        """`ca` is the certificate, in PEM, of the authority to trust for `https` URLs.

        A call gives up after `timeout` seconds. With `retry_refusals` off, a refusal such as `overloaded` is
        raised at once instead of being waited out.
        """
        self._open(gateways, key, ca, timeout, retry_refusals)

    @abstractmethod
    def _open(self, gateways: Sequence[str], key: str, ca: str | None, timeout: float, retry: bool) -> None: ...

    @classmethod
    def from_cluster_file(
        cls: type[AnyClient],
        path: str | os.PathLike[str] = ".keelhaul/cluster.json",
        *,
        broker: int = 0,
        **options: Any,
    ) -> AnyClient:
        """A client with a broker's key from `cluster.json`. Broker 0 is the venue. `options` are the constructor's."""
        cluster = json.loads(Path(path).read_bytes())
        key = cluster.get("keys", {}).get(str(broker))
        if key is None:
            raise ValueError(f"{path} has no key of broker {broker}")
        return cls(cluster["gateways"], key, ca=cluster.get("gateway_ca", cluster.get("ca")), **options)
