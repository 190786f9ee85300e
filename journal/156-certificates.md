# Certificates of two years, which nodes reread

**What holds today.** Regional caches and Git gateways get certificates that are valid from 94 days before their issue until 730 days after. Replicas and the authority keep ten years.
Every node rereads its certificate and key every 2 s, and reports the expiry as a metric.

Apple's systems refuse a server's certificate that is valid for over 825 days, even from a private authority. Ours were valid for 4,019 days. I had no Mac, so only the lifetime is tested.

| Option | Verdict |
|---|---|
| Short certificates for all nodes | A missed renewal would also stop the log. Browsers rarely open a replica |
| Nodes renew by themselves | Some node would need the authority's key, which today only the operator's folder has |
| Reload on SIGHUP | One more step on each machine, and tools that replace the files do not send it |
| **Reread the files** | Chosen. A pair whose key does not match the certificate is ignored, so the two files can be copied in any order |

`init` on an existing folder already issued new certificates, so renewal needs no new command. The price is real: a cluster whose operator ignores the alert for 60 days loses its caches after two years.
The authority itself cannot be renewed without a restart.
