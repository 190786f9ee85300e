#!/usr/bin/env python3
"""A purged file's cleaned copy lands between two backups. The older backup is restored by mistake into the old blob store, and that
cluster forgets the old trunk. Nobody purges again, so the newer backup must restore into that store. With CONTROL=1 no trunk is forgotten."""

from access_lib import *
from wc_lib import Copy


def main(tmp):
    store, cleaned = tmp / "store.toml", rng.randbytes(4 << 20)
    store.write_text(f'[store]\nfolder = "{tmp}/blobs"\n')
    first = small(tmp, "first", "--store", store)
    ada = Copy(first, "ada")
    ada.write({"data.bin": cleaned + new_secret().encode()}), ada("land", "-m", "Add the data")
    ada.write({"data.bin": None}), ada("land", "-m", "Remove the data")
    purge(first, "data.bin", 1)
    first.cli("backup", tmp / "older")
    ada.write({"data.bin": cleaned}), ada("land", "-m", "Add the cleaned data")
    first.cli("backup", tmp / "newer")
    first.cli("down", "--dir", first.dir)
    [trunk] = os.listdir(tmp / "blobs/revocations")

    first.cli("restore", tmp / "older", "--dir", tmp / "second", "--store", store)
    second = small(tmp, "second")
    if not CONTROL:
        second.cli("purge", "forget-trunk", trunk)
        set_limits(second, upload_keep_s=1)
        until(lambda: purge_is_done(second), "the purge to be done", 60)
    second.cli("down", "--dir", second.dir)
    code, output = first.cli("restore", tmp / "newer", "--dir", tmp / "third", "--store", store, "--json", code=None)
    first.cli("restore", tmp / "newer", "--dir", tmp / "with-an-empty-store")
    expect(code == 0, f"`restore` exited {code}: {output}")
    return "the newer backup was restored"


case(main, 180)
