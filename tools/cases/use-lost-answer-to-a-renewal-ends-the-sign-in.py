#!/usr/bin/env python3
"""A sign-in renews itself (guides/sign-in.md).

The provider replaces Ada's refresh token, and the connection breaks before its answer. Her next commands must work.
With CONTROL=1 the answer arrives."""

from access_lib import *


class LosingHandler(ProviderHandler):
    def answer(self, status, body, *headers):
        if CONTROL or "refresh_token" not in body:
            super().answer(status, body, *headers)
        else:
            self.server.RequestHandlerClass = ProviderHandler


def main(tmp):
    provider = Provider(tmp)
    laptop = Laptop(small(tmp, "cluster", *provider.describe(lifetime="5s")))
    laptop.login()
    ada = laptop.person()
    provider.RequestHandlerClass = LosingHandler
    until(lambda: ada.send("GET", "/v1/head")[0] == 401, "the token to end", 40)
    laptop.said("head")
    code, output = laptop.said("head")
    expect(code == 0, f"`head` says: {output}")
    return "the sign-in goes on"


case(main)
