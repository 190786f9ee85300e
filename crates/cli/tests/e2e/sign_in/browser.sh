#!/usr/bin/env bash
# Goes through the provider's pages from the address $1, as the person with the subject $SUBJECT.
set -euo pipefail
cookies=$(mktemp -p "$PWD")
visit() { curl -sL --noproxy '*' -b "$cookies" -c "$cookies" -o /dev/null -w '%{url_effective}' "$@"; }
login_page=$(visit "$1")
consent_page=$(visit -d "prompt=login&login=$SUBJECT&password=any" "$login_page")
if [[ -z ${ON_ANOTHER_MACHINE:-} ]]; then
  visit -d prompt=consent "$consent_page"
else
  visit -d prompt=consent "$consent_page" --max-redirs 1 -w '%{redirect_url}\n' || true
fi
