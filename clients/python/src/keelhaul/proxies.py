"""What may stand between a client and a gateway."""

import hashlib
import ipaddress
import re
import urllib.request
from urllib.parse import urlsplit

import aiohttp


def proxy_for(url: str) -> str | None:
    """That of `HTTPS_PROXY`, unless the URL is plain HTTP, on loopback or in `NO_PROXY`.

    aiohttp's `trust_env` would ask on a thread for each request, and take a password from `.netrc` in place of the key.
    """
    parts, settings = urlsplit(url), urllib.request.getproxies_environment()
    host, proxy = parts.hostname or "", settings.get("https")
    if parts.scheme != "https" or not proxy or host == "localhost" or urllib.request.proxy_bypass(parts.netloc):
        return None
    if any(_is_in(host, network) for network in ("127.0.0.0/8", "::1", *settings.get("no", "").split(","))):
        return None
    return proxy if "://" in proxy else f"http://{proxy}"


def _is_in(host: str, network: str) -> bool:
    try:
        return ipaddress.ip_address(host) in ipaddress.ip_network(network.strip(), strict=False)
    except ValueError:
        return False


def describe_answer(response: aiohttp.ClientResponse, body: bytes) -> str:
    """For an answer that is not the API's."""
    target = f", to {response.headers['Location']}" if "Location" in response.headers else ""
    server = f", from {response.headers['Server']}" if "Server" in response.headers else ""
    status = f"HTTP {response.status} {response.reason}"
    if title := re.search(b"<title>([^<]{1,200})", body[:4096]):
        status += f", titled {title[1].decode(errors='replace')!r}"
    return f"the answer is not a gateway's: {status}{target} ({response.content_type}{server})"


def describe_error(cause: BaseException) -> str:
    """The `repr` of some of aiohttp's errors shows the key, and their text a proxy's password."""
    if isinstance(cause, aiohttp.ClientHttpProxyError):
        return f"the proxy answered HTTP {cause.status} {cause.message}"
    if isinstance(cause, aiohttp.ClientResponseError):
        return f"the answer is not HTTP/1.1, as when the port expects TLS: {' '.join(cause.message.split())}"
    if isinstance(cause, aiohttp.ClientConnectorSSLError):
        return f"the TLS handshake failed, as when the port expects http://: {cause.os_error}"
    return f"{type(cause).__name__}: {cause}".removesuffix(": ")


def _packed(address: tuple[str, int] | None) -> bytes:
    if not address:
        return b""
    host = ipaddress.IPv6Address(address[0] if ":" in address[0] else f"::ffff:{address[0]}")
    return host.packed + address[1].to_bytes(2, "big")


class Response(aiohttp.ClientResponse):
    """An answer that knows the two ends of its connection, which a short body frees at once."""

    own_end = far_end = b""

    async def start(self, connection: aiohttp.connector.Connection) -> aiohttp.ClientResponse:
        if transport := connection.transport:
            self.own_end, self.far_end = (_packed(transport.get_extra_info(end)) for end in ("sockname", "peername"))
        return await super().start(connection)

    def connection_mark(self) -> str:
        """What a gateway calls this connection, if it is the other end."""
        return hashlib.sha256(self.own_end + self.far_end).hexdigest()
