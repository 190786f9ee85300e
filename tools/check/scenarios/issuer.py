"""An OpenID Connect provider on loopback, which signs in whoever its `person` names."""

import base64
import json
import secrets
import time
from email.message import Message
from pathlib import Path
from urllib.parse import parse_qsl, urlencode

from harness import run
from scenarios.loopback import Response, serve

AUDIENCE = "trunkline"


def encoded(data: bytes | dict) -> str:
    return base64.urlsafe_b64encode(data if isinstance(data, bytes) else json.dumps(data).encode()).decode().rstrip("=")


class Key:
    def __init__(self, folder: Path) -> None:
        self.id = secrets.token_hex(4)
        self.file = folder / f"{self.id}.pem"
        run("openssl", "genrsa", "-out", self.file, "2048")
        modulus = run("openssl", "rsa", "-in", self.file, "-noout", "-modulus")[1].decode().partition("=")[2]
        self.public = {
            "kty": "RSA",
            "alg": "RS256",
            "use": "sig",
            "kid": self.id,
            "e": "AQAB",
            "n": encoded(bytes.fromhex(modulus)),
        }

    def sign(self, claims: dict, key_id: str | None = None) -> str:
        text = encoded({"alg": "RS256", "typ": "JWT", "kid": key_id or self.id}) + "." + encoded(claims)
        return text + "." + encoded(run("openssl", "dgst", "-sha256", "-sign", self.file, stdin=text.encode())[1])


class Issuer:
    def __init__(self, folder: Path) -> None:
        self.key, self.url, self.is_down = Key(folder), serve(self.answer), False
        self.person: dict = {}
        self.disabled: set[str] = set()
        self.grants: dict[str, dict] = {}  # The claims behind each code, which also serves as the refresh token.

    def claims(self, **others: object) -> dict:
        """A claim that is given as None is left out."""
        claims = {"iss": self.url, "aud": AUDIENCE, "iat": int(time.time()), "exp": int(time.time()) + 3600} | others
        return {name: value for name, value in claims.items() if value is not None}

    def answer(self, path: str, _: Message, body: bytes) -> Response | None:
        route, _separator, query = path.partition("?")
        asked, status = dict(parse_qsl(query or body.decode())), 200
        reply: dict
        if self.is_down:
            return None
        if route == "/authorize":
            self.grants[code := secrets.token_hex(8)] = self.person | {"nonce": asked["nonce"]}
            return 302, {"Location": asked["redirect_uri"] + "?" + urlencode({"code": code, "state": asked["state"]})}, b""
        if route == "/keys":
            reply = {"keys": [self.key.public]}
        elif route == "/token":
            grant = self.grants[code := asked.get("code") or asked["refresh_token"]]
            reply = {
                "access_token": "unused",
                "token_type": "Bearer",
                "refresh_token": code,
                "id_token": self.key.sign(self.claims(**grant)),
            }
            if grant["sub"] in self.disabled:
                status, reply = 400, {"error": "invalid_grant"}
        else:
            endpoints = {"authorization_endpoint": "/authorize", "token_endpoint": "/token", "jwks_uri": "/keys", "issuer": ""}
            reply = {name: self.url + place for name, place in endpoints.items()}
        return status, {"Content-Type": "application/json"}, json.dumps(reply).encode()
