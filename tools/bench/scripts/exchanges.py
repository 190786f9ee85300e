#!/usr/bin/env python3
"""The standard burst, alternately alone and beside 1,000 token exchanges a second. Prints one JSON line for each."""

import json
import subprocess
import sys
from pathlib import Path

from common import flags, result
from suite import Cluster, Suite, digest, scratch
from systems import sh

sys.path += [str(Path(__file__).resolve().parents[2] / tool) for tool in ("check", "cases")]
from scenarios.issuer import AUDIENCE, Issuer

BURST = "burst --scale 0.0105 --writers 2300 --bursts 1 --spacing-s 4 --seconds 12"
EXCHANGES_S = 33  # covers the warm-up and the burst
TRUST_RULE = {"audience": AUDIENCE, "subject": "job", "name": "job", "role": "read", "lifetime": "1h"}


def trust(cluster: Cluster, issuer: Issuer) -> None:
    rule = "".join(f"{key} = {json.dumps(value)}\n" for key, value in (TRUST_RULE | {"issuer": issuer.url}).items())
    sh(cluster.program, "down", "--dir", cluster.dir)
    for file in cluster.dir.glob("replica-*/node.toml"):
        file.write_text(f"{file.read_text()}\n[[sign_in.workloads]]\n{rule}")
    sh(cluster.program, "up", "--detach", "--dir", cluster.dir)


def main() -> None:
    parser = flags(__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.set_defaults(servers=None, keep=False, small_files=False, cache_disk_bytes=None)
    args = parser.parse_args()
    with scratch(args.work, is_kept=False) as work, (suite := Suite(args, Path(work))).cluster() as cluster:
        issuer, token_file = Issuer(suite.work), suite.work / "identity-token"
        token_file.write_text(issuer.key.sign(issuer.claims(sub="job")))
        trust(cluster, issuer)
        sh(suite.bench, "warm", *cluster.flags)
        command = [suite.bench, "exchanges", "--identity-token-file", token_file, "--seconds", str(EXCHANGES_S)]
        command += ["--url", cluster.address["url"], "--ca", cluster.address["ca"]]
        for _ in range(args.rounds):
            result(test="alone", **digest(cluster.replay(*BURST.split())))
            with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as exchanges:
                figures = digest(cluster.replay(*BURST.split()))
                result(test="beside", exchanges=exchanges.communicate()[0], **figures)
            assert exchanges.returncode == 0, "an exchange failed"


if __name__ == "__main__":
    main()
