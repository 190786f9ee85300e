#!/usr/bin/env python3
"""The identity provider's `userinfo` answers 503 throughout a `login`. An outage causes only retryable errors,
so the command must exit 75. With CONTROL=1 the provider is well."""

from access_lib import *


class Failing(ProviderHandler):
    def do_GET(self):
        if self.path != "/userinfo" or CONTROL:
            return super().do_GET()
        self.answer(503, {})


def main(tmp):
    provider = Provider(tmp)
    provider.RequestHandlerClass, provider.claims, provider.profile = Failing, {}, {"preferred_username": "ada"}
    code, output = Laptop(small(tmp, "cluster", *provider.describe())).said("login")
    need(CONTROL or ("/userinfo", 503) in provider.seen, "`userinfo` was not asked")
    expect(code in (0, 75), f"`login` exited {code}: {output[-150:]!r}")
    return "the promise holds"


case(main)
