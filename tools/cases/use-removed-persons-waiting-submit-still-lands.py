#!/usr/bin/env python3
"""A person with a waiting submit is disabled at the identity provider, and their token expires. Nothing may land
on their authority afterwards. With CONTROL=1 an administrator also revokes the name."""

from access_lib import *


def main(tmp):
    provider = Provider(tmp)
    cluster = small(tmp, "cluster", *provider.describe(lifetime="15s"))
    olga, laptop = Person(cluster, "olga"), Laptop(cluster)
    cluster.cli("token", "bind", "olga", "--subject", "00u2")
    cluster.land({"POLICY": 'owners = ["olga"]\n'})
    laptop.login()
    ada = laptop.person()
    version = ada.save("fix", {"a": "text"})
    same(ada.post("fix", "submit", wait=True)[0], 202, "the waiting submit")
    provider.refresh_tokens.clear()
    if CONTROL:
        cluster.cli("token", "revoke", "ada")
    until(lambda: ada.send("GET", "/v1/draft/fix")[0] == 401, "the token to end", 40)
    olga.do("fix", "review", version=version, vote="approve")
    expect(not within(5 if CONTROL else 20, lambda: olga.draft("fix").get("seq")), "the removed person's submit landed")
    return "the promise holds"


case(main)
